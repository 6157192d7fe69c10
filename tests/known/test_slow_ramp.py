"""Resumes and raised caps that alternate at random, half of them as late as they may be."""

from random import Random

import pytest

from tests.control.power.test_ramp import SITE
from tests.control.ramp.test_pace import Recovery
from tests.known.marks import known, require
from wattlease.control.ramp.claims import Course

SLOW = known("a cap may rise at once or take its time, so room for both is kept before a resume")
SLOW_SEEDS = {Course.CAP: range(20), Course.TIMED_CAP: (0, 2, 3, 4, 5, 6, 9, 16)}
CASES = [
    pytest.param(caps, seed, marks=[SLOW] * (seed in slow), id=f"{caps.name}-{seed}")
    for caps, slow in SLOW_SEEDS.items()
    for seed in range(20)
]


@pytest.mark.parametrize(("caps", "seed"), CASES)
def test_rises_that_take_their_rated_time_use_most_of_the_limit(caps, seed):
    rng, recovery, now = Random(seed), Recovery(), 0.0
    while now < 30:
        quick, servers = rng.random() < 0.5, rng.choice((20, 2000))
        course, takes_s = (Course.STEP, 0.2) if quick else (caps, 2.0)
        recovery.ask(now, servers, course, rng.choice((0, SITE.timing.raise_s)), takes_s)
        now += rng.uniform(0.05, 0.5)
    require(recovery.steepest_w <= 1e6, "it passed the limit")
    assert recovery.power_w[-1] > 0.55 * 28e6
