import pytest

from tests.known.marks import known
from tests.lab.backends.simulated.test_runs import UNCLAIMED_RISES
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("the book claims rises by the ratings, and this hardware is worse")
@pytest.mark.parametrize("seed", UNCLAIMED_RISES)
def test_every_rise_is_claimed_on_hardware_that_is_worse_than_rated(seed):
    assert Run(draw_plan(seed)).play().violations == []
