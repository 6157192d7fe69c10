"""What an agent reports of how long its throttle took, and of how much it left."""

import pytest
from pytest import approx

from tests.agent.lever_bench import ALWAYS, LeverBench
from wattlease.agent.throttle_timer import LONGEST_S, POLL_S, TOLD_FOR_S
from wattlease.model import lever


def results(reports):
    return {(it.throttle_s, it.throttle_left) for it in reports if it.throttle_s >= 0}


def timed(bench, level_w=175):
    bench.order(level_w)
    (result,) = results(bench.hold(15))
    return result


def capped_first(**options):
    bench = LeverBench(**options)
    bench.order(400)
    bench.hold(4)
    return bench


@pytest.mark.parametrize("prepare", [LeverBench, capped_first])
@pytest.mark.parametrize(("level_w", "dip_factor"), [(175, 1.0), (175, 0.5), (280, 1.0)])
def test_a_throttle_as_rated_takes_no_extra_time_and_leaves_nothing(prepare, level_w, dip_factor):
    assert timed(prepare(dip_factor=dip_factor), level_w) == (0, approx(0, abs=0.005))


@pytest.mark.parametrize("settle_s", [0.35, 0.5, 1.0, 2.0])
@pytest.mark.parametrize("lag_s", [0.5, 0.3, 0.01])
def test_a_slow_throttle_is_timed_even_behind_a_meter_that_is_quicker_than_rated(settle_s, lag_s):
    bench = capped_first()
    bench.throttle.true.settle_s, bench.machine.lag_s = settle_s, lag_s
    took_s, left = timed(bench)
    unseen_s = 0 if lag_s == 0.5 else 0.13 + 0.1 * settle_s  # Until a look shows a tenth gone.
    assert took_s <= settle_s + POLL_S
    assert max(took_s, 0.25) >= 0.97 * settle_s - unseen_s
    assert left < 0.03


@pytest.mark.parametrize("untouched", [0.05, 0.1, 0.3])
@pytest.mark.parametrize("dip_factor", [1.0, 0.5])
def test_a_weak_throttle_is_reported_with_the_share_that_it_left(untouched, dip_factor):
    bench = LeverBench(dip_factor=dip_factor)
    bench.machine.untouched = untouched
    assert timed(bench)[1] == approx(untouched, abs=0.01)


def test_a_throttle_that_does_nothing_leaves_everything():
    bench = capped_first()
    bench.throttle.ignoring = ALWAYS
    assert timed(bench) == (LONGEST_S, 1.0)


@pytest.mark.parametrize(("least_share", "timed"), [(0.7, True), (0.25, False)])
def test_a_shallow_throttle_is_timed_with_a_margin_if_its_job_allows_no_more(least_share, timed):
    bench = capped_first(least_share=least_share)
    bench.order(310)
    assert [0.05 < left < 0.15 for _, left in results(bench.hold(15))] == [True] * timed


def test_a_shallow_throttle_is_not_timed_beside_the_fall_of_a_cap():
    bench = LeverBench(0.7)
    bench.order(310)
    assert not results(bench.hold(15))


def test_a_result_is_told_for_a_few_seconds_only():
    bench = LeverBench()
    bench.order(175)
    assert results(bench.hold(4))
    bench.hold(TOLD_FOR_S)
    assert not results(bench.hold(60))


def shallow(bench):
    bench.order(310)


def already_throttled(bench):
    bench.order(370)
    bench.hold(5)
    bench.order(175)


def cap_still_moving(bench):
    bench.order(600)
    bench.hold(1)
    bench.order(175)


def frozen(bench):
    bench.order(130, run=False)


def nearly_idle(bench):
    bench.machine.want.move(110, bench.now)
    bench.hold(2)
    bench.order(175)


def raised_meanwhile(bench):
    bench.order(175)
    bench.hold(1)
    bench.order(400, rise=True)


def lowered_again(bench):
    bench.order(250)
    bench.hold(1)
    bench.order(175)


def ended_meanwhile(bench):
    bench.order(175)
    bench.hold(0.1)
    bench.machine.stop("done")


def frozen_meanwhile(bench):
    bench.order(130)
    bench.hold(0.1)
    bench.order(130, run=False)


def stalled_past_its_first_look(bench):
    bench.order(175)
    bench.now += 1.5


@pytest.mark.parametrize(
    "story",
    [
        shallow,
        already_throttled,
        cap_still_moving,
        frozen,
        nearly_idle,
        raised_meanwhile,
        lowered_again,
        ended_meanwhile,
        frozen_meanwhile,
        stalled_past_its_first_look,
    ],
)
def test_a_fall_that_proves_nothing_is_not_reported(story):
    bench = LeverBench(lever.LEAST_SHARE)
    story(bench)
    bench.hold(15)
    assert not results(bench.reports)
