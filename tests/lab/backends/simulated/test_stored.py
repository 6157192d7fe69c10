"""Random plans that once failed now pass, but for those that are `OPEN`."""

import pytest

from tests.lab.backends.simulated.stored import stored_plans
from wattlease_lab.backends.simulated.run import Run

QUICK = {60597, 66862, 65903, 905699, 908280}
"""One for each of: a boot, a dead server, a restore, a silent job's end and a late cancel."""
SLOW = "probes wait in turn for safe points, so the site is not steady within 300 s"
OPEN = {
    905444: "one noisy reading clears a stuck cap that is 6% under its job's draw",
    1008606: "a leader that has just thawed takes a server that went off meanwhile to be on",
    47104435: "a cap that is slower than rated rises into a resume's second, 0.2% over the limit",
    2001277: SLOW,
    2001630: SLOW,
}


def marks_of(seed):
    marks = [] if seed in QUICK else [pytest.mark.full]
    if why := OPEN.get(seed):
        marks.append(pytest.mark.xfail(strict=True, raises=AssertionError, reason=why))
    return marks


@pytest.mark.parametrize(
    "seed",
    [pytest.param(seed, marks=marks_of(seed)) for seed in stored_plans()],
)
def test_a_stored_plan_passes(seed):
    assert Run(stored_plans()[seed]).play().violations == []
