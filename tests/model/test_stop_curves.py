from random import Random

import pytest

from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, pattern_of
from wattlease.model.stop_curves import NO_FALL, StopMeasure, StopReading, has_fallen, measure_stop

PATTERN = pattern_of(JobSpec("work", pause="slice"))
TOP, SETTLE_S = 0.65, 0.2


def share_at(after_s, queue_s, left, settle_s, sliced):
    """Steps the wanted draw toward running or stopped, a millisecond at a time."""
    share = 1.0
    for tick in range(round(after_s * 1000)):
        since_s = tick / 1000 % PERIOD_S if sliced else tick / 1000
        runs = since_s < queue_s or (sliced and since_s >= PERIOD_S - PATTERN.run_s)
        share = min(max(share + (1 if runs else -1) * (1 - left) / settle_s / 1000, left), 1)
    return share


def readings(queue_s=0.0, left=0.0, settle_s=SETTLE_S, late_s=0.0, cap=TOP, sliced=True, seed=1):
    rng, after_s, found = Random(seed), -0.5, []
    while not found or found[-1].after_s < (PERIOD_S if sliced else 5):
        share = min(share_at(after_s - late_s, queue_s, left, settle_s, sliced), cap)
        found.append(StopReading(after_s, share + rng.gauss(0, 0.01) * (share + 0.2)))
        after_s += rng.uniform(0.04, 0.07)
    return found


@pytest.mark.parametrize("cap", [TOP, 0.8, 1.0])
@pytest.mark.parametrize(("queue_s", "left"), [(0, 0), (0.4, 0), (0, 0.12), (0.9, 0.3)])
def test_a_slice_shows_its_queue_and_what_is_left_whatever_the_cap(cap, queue_s, left):
    measure = measure_stop(readings(queue_s, left, cap=cap), TOP, SETTLE_S, PATTERN)
    assert measure.lag_s == pytest.approx(queue_s, abs=0.04)
    assert measure.overrun_s == pytest.approx(queue_s, abs=0.025)
    assert measure.left == pytest.approx(left, abs=0.01)


def test_a_queue_longer_than_the_gap_gives_nothing():
    assert measure_stop(readings(queue_s=1.75), TOP, SETTLE_S, PATTERN) == NO_FALL


def test_a_late_meter_delays_the_fall_and_does_not_widen_the_slice():
    measure = measure_stop(readings(late_s=0.2), TOP, SETTLE_S, PATTERN)
    assert measure.lag_s == pytest.approx(0.2, abs=0.04)
    assert measure.overrun_s < 0.025


def test_a_meter_quicker_than_rated_does_not_hide_a_queue():
    measure = measure_stop(readings(queue_s=0.4, late_s=-0.4), TOP, SETTLE_S, PATTERN)
    assert measure.lag_s == pytest.approx(0.4, abs=0.04)


def test_a_slow_fall_counts_as_late():
    measure = measure_stop(readings(settle_s=0.6), TOP, SETTLE_S, PATTERN)
    assert measure.lag_s == pytest.approx(0.4, abs=0.06)


def test_a_frozen_job_is_watched_past_its_queue():
    seen = readings(queue_s=3, left=0.1, sliced=False)
    assert not has_fallen([each for each in seen if each.after_s < 3.2], TOP)
    assert has_fallen(seen, TOP)
    measure = measure_stop(seen, TOP, SETTLE_S, None)
    assert measure.values == pytest.approx((3, 0.1, 0), abs=0.03)
    assert measure_stop(readings(queue_s=9, sliced=False), TOP, SETTLE_S, None).left == 1


def test_a_job_that_was_resting_anyway_shows_nothing():
    assert measure_stop(readings(cap=0.2), TOP, SETTLE_S, PATTERN) is None


@pytest.mark.parametrize("values", [(float("nan"), 0, 0), (-1, 0, 0), (0, 1.5, 0), (0, 0, 1e9)])
def test_impossible_figures_are_known_as_such(values):
    assert NO_FALL.plausible
    assert not StopMeasure(*values).plausible


@pytest.mark.parametrize("queue_s", [0, 0.1, 0.4, 1.2])
def test_a_meter_with_no_lag_does_not_make_a_stop_seem_a_period_late(queue_s):
    """It shows two gaps, and noise decides which of them is the lower."""
    for seed in range(12):
        seen = readings(queue_s, settle_s=0.05, late_s=-0.5, seed=seed)
        assert measure_stop(seen, TOP, SETTLE_S, PATTERN).lag_s == pytest.approx(queue_s, abs=0.11)
