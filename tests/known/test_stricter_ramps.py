import pytest

from tests.known.marks import known
from tests.lab.backends.simulated.stored import stored_plans
from tests.lab.backends.simulated.test_runs import UNCLAIMED_RISES
from tests.lab.backends.simulated.test_stored import OVER_DELIVERED
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("the book claims rises by the ratings, and this hardware is worse")
@pytest.mark.parametrize("seed", UNCLAIMED_RISES)
def test_every_rise_is_claimed_on_hardware_that_is_worse_than_rated(seed):
    assert Run(draw_plan(seed)).play().violations == []


@known("an event is over-delivered by more than the cover that its site needs")
@pytest.mark.parametrize("seed", OVER_DELIVERED)
def test_an_event_keeps_the_minutes_ramp_but_for_the_cover_that_it_needs(seed):
    assert Run(stored_plans()[seed]).play().violations == []
