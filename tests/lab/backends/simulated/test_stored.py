"""Random plans that once failed now pass, but for those that are `OPEN`."""

import pytest

from tests.lab.backends.simulated.stored import stored_plans
from wattlease_lab.backends.simulated.run import Run

QUICK = {60597, 66862, 65903, 905699, 908280}
"""One for each of: a boot, a dead server, a restore, a silent job's end and a late cancel."""
SLOW = "process", "probes wait in turn for safe points, so the site is not steady within 300 s"
OPEN = {
    2001277: SLOW,
    2001630: SLOW,
}
"""The one rule that each breaks, and why."""


def marks_of(seed):
    marks = [] if seed in QUICK else [pytest.mark.full]
    if seed in OPEN:
        marks.append(pytest.mark.xfail(strict=True, raises=AssertionError, reason=OPEN[seed][1]))
    return marks


@pytest.mark.parametrize(
    "seed",
    [pytest.param(seed, marks=marks_of(seed)) for seed in stored_plans()],
)
def test_a_stored_plan_passes(seed):
    violations = Run(stored_plans()[seed]).play().violations
    if seed in OPEN and (others := [each for each in violations if each.rule != OPEN[seed][0]]):
        pytest.fail(f"it breaks more than is known: {others}")
    assert violations == []
