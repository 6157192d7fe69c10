"""A sliced server's level and pulse, against its waveform worked out moment by moment."""

import numpy as np
import pytest

from wattlease.control.groups import Groups
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.ripple import SLOTS
from wattlease.control.servers.stops import StopCurve
from wattlease.model.slices import PERIOD_S, SLOT_S

IDLE_W, SETTLE_S, COUNT = 1150.0, 0.2, 40
EVERYONE = np.ones(COUNT, bool)


def drawn(seed, **changes):
    """Some sliced servers, each a job of its own, and a cap for each."""
    rng, nobody = np.random.default_rng(seed), ~EVERYONE
    busy_w = rng.uniform(4000, 7000, COUNT)
    fields = {
        "duty": rng.uniform(0.1, 0.5, COUNT),
        "phase_s": rng.integers(SLOTS, size=COUNT) * SLOT_S,
        "stop": StopCurve(*rng.uniform(0, (1, 0.2, 0.8), (COUNT, 3)).T),
        "empty": nobody,
    } | changes
    rest_w = np.full(COUNT, IDLE_W)
    draws = Draws(rest_w, busy_w, busy_w, nobody, nobody, settle_s=SETTLE_S, **fields)
    return draws, rng.uniform(4000, 7400, COUNT)


def waveform_w(draws, cap_w, at_s):
    """A row for each time. What a job wants moves in a straight line, and the cap clips it."""
    since_s = (at_s[:, None] - draws.phase_s) % PERIOD_S
    run_s = draws.duty * PERIOD_S + draws.stop.overrun_s
    share = np.where(since_s < run_s, since_s / SETTLE_S, 1 - (since_s - run_s) / SETTLE_S)
    base_w = IDLE_W + draws.stop.left * (draws.high_w - IDLE_W)
    return np.minimum(base_w + share.clip(0, 1) * (draws.high_w - base_w), cap_w)


@pytest.mark.parametrize("seed", range(5))
def test_the_stopped_level_is_the_mean_of_the_waveform(seed):
    draws, cap_w = drawn(seed)
    true_w = waveform_w(draws, cap_w, np.arange(0, PERIOD_S, 0.001))
    assert draws.stopped_w(cap_w) == pytest.approx(true_w.mean(axis=0), abs=1)
    assert draws.trough_w(cap_w) == pytest.approx(true_w.min(axis=0), abs=1)


@pytest.mark.parametrize("seed", range(5))
def test_a_reading_is_placed_by_the_time_since_its_slice_ended(seed):
    (draws, cap_w), at_s = drawn(seed), np.arange(0, PERIOD_S, 0.07)
    stopped_s = (at_s[:, None] - draws.phase_s - draws.duty * PERIOD_S) % PERIOD_S
    placed_w = [draws.stopped_w(cap_w) + draws.above_mean_w(cap_w, each) for each in stopped_s]
    assert np.array(placed_w) == pytest.approx(waveform_w(draws, cap_w, at_s), abs=1)


@pytest.mark.parametrize("seed", range(5))
def test_the_ripple_is_the_sum_of_the_waveforms_less_its_mean(seed):
    draws, cap_w = drawn(seed)
    pulses = draws.pulses(Groups(np.arange(COUNT)), cap_w, EVERYONE)
    true_w = waveform_w(draws, cap_w, np.arange(SLOTS) * SLOT_S).sum(axis=1)
    ripple_w = pulses.ripple_w()
    assert ripple_w == pytest.approx(true_w - true_w.mean(), abs=1)
    assert pulses.each_w().sum(axis=0) == pytest.approx(ripple_w, abs=1)
    assert pulses.overlap(ripple_w) == pytest.approx(pulses.each_w() @ ripple_w, rel=1e-6)
    assert pulses.squares() == pytest.approx((pulses.each_w() ** 2).sum(axis=1), rel=0.01)


def test_a_stop_that_overruns_by_a_whole_period_gives_no_more_than_the_cap():
    draws, cap_w = drawn(0, stop=StopCurve(*np.zeros((2, COUNT)), np.full(COUNT, 3.0)))
    assert draws.stopped_w(cap_w) == pytest.approx(draws.running_w(cap_w))
    assert not draws.pulses(Groups(np.arange(COUNT)), cap_w, EVERYONE).height_w.any()


def test_a_frozen_job_keeps_what_its_stop_leaves_and_an_empty_server_nothing():
    stop = StopCurve(np.zeros(COUNT), np.full(COUNT, 0.1), np.zeros(COUNT))
    empty = np.arange(COUNT) % 2 == 0
    draws, cap_w = drawn(0, duty=np.zeros(COUNT), stop=stop, empty=empty)
    frozen_w = IDLE_W + 0.1 * (draws.high_w - IDLE_W)
    assert draws.level_w(cap_w, ~EVERYONE) == pytest.approx(np.where(empty, IDLE_W, frozen_w))
    assert draws.occupied_w(cap_w, ~EVERYONE) == pytest.approx(IDLE_W)
