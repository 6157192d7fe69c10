from random import Random

import numpy as np
import pytest

from tests.control.power.test_ramp import SITE, STEP_S, quiet_ramp


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every rise is charged as instant")
@pytest.mark.parametrize("seed", range(20))
def test_rises_that_take_their_rated_time_use_most_of_the_limit(seed):
    rng, ramp, now = Random(seed), quiet_ramp(), 0.0
    times = np.arange(0, 40, STEP_S)
    power_w = np.zeros(len(times))
    while now < 30:
        quick, each_w = rng.random() < 0.5, np.full(rng.choice((20, 2000)), 2000.0)
        count = ramp.take(each_w * quick, each_w * (not quick), now)
        lands = now + rng.choice((0, SITE.timing.raise_s))
        power_w += count * 2000 * np.clip((times - lands) / (0.2 if quick else 2.0), 0, 1)
        now += rng.uniform(0.05, 0.5)
    second = round(1 / STEP_S)
    if (power_w[second:] - power_w[:-second]).max() > 1e6:
        pytest.fail("it passed the limit")
    assert power_w[-1] > 0.55 * 28e6
