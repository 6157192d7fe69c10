"""Random plans that once failed now pass."""

import pytest

from tests.lab.backends.simulated.stored import stored_plans
from wattlease_lab.backends.simulated.run import Run

QUICK = {60597, 66862, 65903, 905699, 908280}
"""One for each of: a boot, a dead server, a restore, a silent job's end and a late cancel."""


@pytest.mark.parametrize(
    "seed",
    [pytest.param(x, marks=[] if x in QUICK else [pytest.mark.full]) for x in stored_plans()],
)
def test_a_stored_plan_passes(seed):
    assert Run(stored_plans()[seed]).play().violations == []
