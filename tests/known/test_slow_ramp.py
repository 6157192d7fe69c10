import lzma
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest

from tests.control.power.test_ramp import SITE, STEP_S, quiet_book, take
from tests.known.marks import known, require
from wattlease.control.ramp.claims import Course
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every rise is charged as instant")
@pytest.mark.parametrize("seed", range(20))
def test_rises_that_take_their_rated_time_use_most_of_the_limit(seed):
    rng, ramp, now = Random(seed), quiet_book(), 0.0
    times = np.arange(0, 40, STEP_S)
    power_w = np.zeros(len(times))
    while now < 30:
        quick, each_w = rng.random() < 0.5, np.full(rng.choice((20, 2000)), 2000.0)
        count = take(ramp, each_w, now, Course.STEP if quick else Course.CAP)
        lands = now + rng.choice((0, SITE.timing.raise_s))
        power_w += count * 2000 * np.clip((times - lands) / (0.2 if quick else 2.0), 0, 1)
        now += rng.uniform(0.05, 0.5)
    second = round(1 / STEP_S)
    if (power_w[second:] - power_w[:-second]).max() > 1e6:
        pytest.fail("it passed the limit")
    assert power_w[-1] > 0.55 * 28e6


@pytest.mark.full
@pytest.mark.virtual
@known("swings leave a ninth of a tight limit, and routine saves keep taking that")
def test_a_site_with_a_tight_limit_and_frequent_saves_is_steady_within_minutes():
    packed = (Path(__file__).with_name("plans") / "91401414.json.xz").read_bytes()
    violations = Run(msgspec.json.decode(lzma.decompress(packed), type=SimPlan)).play().violations
    require(all("steady" in each.message for each in violations), f"it breaks more: {violations}")
    assert violations == []
