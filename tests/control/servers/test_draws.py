"""What the leader takes a server to draw under an order, against the lever's own definition."""

from dataclasses import replace

import numpy as np
import pytest

from wattlease.control.servers.draws import Draws

IDLE_W, KNEE_W, FLOOR_W, COUNT = 1150.0, 4650.0, 2025.0, 40
EVERYONE, EACH = np.ones(COUNT, bool), np.ones(COUNT)


def drawn(seed):
    """Some swinging jobs, of which a few want less than the lowest cap, and an order for each."""
    rng, nobody = np.random.default_rng(seed), ~EVERYONE
    low_w = rng.uniform(3000, 6000, COUNT)
    swings = {"low_w": low_w, "high_w": low_w * rng.uniform(1, 1.2, COUNT)}
    lever = {"idle_w": IDLE_W * EACH, "knee_w": KNEE_W * EACH, "floor_w": FLOOR_W * EACH}
    works = {"left": 0 * EACH, "lag_s": 0 * EACH, "dip": EACH}
    state = {"capless": nobody, "blind": nobody, "still": nobody}
    draws = Draws(IDLE_W * EACH, **swings, **state, **lever, **works)
    return draws, rng.uniform(FLOOR_W, 7400, COUNT)


@pytest.mark.parametrize("seed", range(5))
def test_a_level_and_its_swing_are_those_of_the_jobs_two_phases_and_never_pass_the_order(seed):
    draws, order_w = drawn(seed)
    share = ((order_w - IDLE_W) / (KNEE_W - IDLE_W)).clip(max=1)
    capped_w = np.minimum([draws.low_w, draws.high_w], order_w.clip(KNEE_W))
    low_w, high_w = IDLE_W + share * (capped_w - IDLE_W)
    assert draws.running_w(order_w) == pytest.approx((low_w + high_w) / 2)
    assert draws.swing_w(order_w) == pytest.approx((high_w - low_w) / 2)
    assert (draws.running_w(order_w) + draws.swing_w(order_w) <= order_w + 1e-6).all()


@pytest.mark.parametrize("left", [0.0, 0.3])
@pytest.mark.parametrize("seed", range(5))
def test_the_order_for_a_level_gives_that_level(seed, left):
    draws, order_w = drawn(seed)
    draws = replace(draws, left=left * EACH)
    level_w = draws.running_w(order_w)
    assert draws.running_w(draws.order_for_w(level_w)) == pytest.approx(level_w)


def test_a_throttle_that_has_no_effect_gives_no_more_than_the_cap():
    draws, _ = drawn(0)
    useless = replace(draws, left=EACH)
    assert useless.running_w(FLOOR_W * EACH) == pytest.approx(draws.running_w(KNEE_W * EACH))


def test_a_frozen_job_counts_at_a_tenth_until_it_is_seen_at_rest():
    (draws, _), still = drawn(0), np.arange(COUNT) % 2 == 0
    tenth_w = IDLE_W + 0.1 * (draws.running_w(KNEE_W * EACH) - IDLE_W)
    draws = replace(draws, floor_w=(IDLE_W + 0.1 * (KNEE_W - IDLE_W)) * EACH)
    frozen_w = replace(draws, still=still).level_w(KNEE_W * EACH, ~EVERYONE)
    assert frozen_w == pytest.approx(np.where(still, IDLE_W, tenth_w))
    assert draws.occupied_w(KNEE_W * EACH, ~EVERYONE) == pytest.approx(IDLE_W)
