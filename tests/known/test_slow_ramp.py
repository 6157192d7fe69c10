"""Resumes and raised caps that alternate at random, half of them as late as they may be."""

from random import Random

import pytest

from tests.control.power.test_ramp import SITE
from tests.control.ramp.test_pace import Recovery
from tests.known.marks import known, require
from wattlease.control.ramp.claims import Course

SLOW = known("a cap may rise at once or take its time, so room for both is kept before a resume")
SEEDS = [pytest.param(x, marks=[SLOW] * (x in (0, 2, 3, 4, 5, 6, 9, 16))) for x in range(20)]


@pytest.mark.parametrize("seed", SEEDS)
def test_rises_that_take_their_rated_time_use_most_of_the_limit(seed):
    rng, recovery, now = Random(seed), Recovery(), 0.0
    while now < 30:
        quick, servers = rng.random() < 0.5, rng.choice((20, 2000))
        course, takes_s = (Course.STEP, 0.2) if quick else (Course.TIMED_CAP, 2.0)
        recovery.ask(now, servers, course, rng.choice((0, SITE.timing.raise_s)), takes_s)
        now += rng.uniform(0.05, 0.5)
    require(recovery.steepest_w <= 1e6, "it passed the limit")
    assert recovery.power_w[-1] > 0.55 * 28e6
