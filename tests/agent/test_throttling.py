"""The agent's throttle. On this server a share of a quarter is 175 W, and a half is 250 W."""

from itertools import groupby, pairwise
from random import Random
from statistics import mean

import pytest
from msgspec.structs import replace
from pytest import approx

from tests.agent.fakes import KIND, Bench
from tests.agent.lever_bench import ALWAYS, RATED, WANT_W, LeverBench
from wattlease.agent.throttling import GIVES_UP_FOR_S, REASSERT_S
from wattlease.model import leases, lever
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import DIPPING, NO_THROTTLE, OVER_CAP, OVER_THROTTLE, STUCK
from wattlease.model.triggers import Fire, Trigger

FROZEN = lever.LEAST_SHARE
DIP_S = lever.DIP_HOLD_S + lever.DIP_RETURN_S
TROUBLE = OVER_CAP | STUCK | OVER_THROTTLE | NO_THROTTLE


def changes(reports, flag):
    return [held for held, _ in groupby(bool(report.flags & flag) for report in reports)]


def draw_w(bench):
    return bench.machine.draw_w(bench.now)


def throttled(level_w=175, **options):
    bench = LeverBench(**options)
    bench.order(level_w)
    bench.hold(8)
    return bench


def steepest(shares, steps=100):
    """The largest gain within so many hundredths of a second."""
    return max(later - share for share, later in zip(shares, shares[steps:], strict=False))


@pytest.mark.parametrize(("level_w", "share"), [(700, 1), (400, 1), (370, 0.9), (175, 0.25)])
def test_a_level_is_a_cap_down_to_the_lowest_and_a_throttle_under_it(level_w, share):
    bench = LeverBench()
    bench.order(level_w)
    assert (bench.machine.cap_w, bench.throttle.asked) == (max(level_w, 400), approx(share))
    assert bench.report.cap_w == level_w
    reports = bench.hold(40)
    assert draw_w(bench) == approx(level_w)
    assert changes(reports, TROUBLE | DIPPING) == [False]
    assert changes(reports, leases.RUN) == [True]
    assert len({report.version for report in reports}) == 1


@pytest.mark.parametrize("least_run", [0.1, 0.2, 0.25, 0.6, 1.0])
@pytest.mark.parametrize(("level_w", "run"), [(0, True), (400, False)])
def test_a_job_that_states_its_least_run_is_never_taken_under_it(least_run, level_w, run):
    least = lever.least_share(JobSpec("training", pause="slice", least_run=least_run))
    bench = LeverBench(least, dip_factor=0.3)
    began = bench.order(level_w, run)
    reports = bench.hold(10)
    assert least_run <= min(bench.shares(began)) == approx(least, abs=0.004)
    assert bench.report.cap_w == lever.floor_w(KIND, least)
    assert changes(reports, TROUBLE | DIPPING) == [False]


def test_a_job_that_allows_no_throttle_is_only_capped():
    bench = LeverBench(1.0)
    bench.order(130)
    bench.deliver(
        replace(bench.lease(130), fire=Fire(pause=True, cap=True, latch=(Trigger(1, 1, 1.0, 0.0),)))
    )
    bench.hold(5)
    assert (bench.throttle.commands, bench.report.cap_w, draw_w(bench)) == ([], 400, 400)


def test_a_freeze_comes_with_the_deepest_throttle_which_outlasts_the_resume():
    bench = LeverBench(FROZEN)
    bench.order(400, run=False)
    assert (bench.machine.rank.paused, bench.throttle.asked) == (True, approx(FROZEN))
    assert changes(bench.hold(5), TROUBLE) == [False]
    bench.order(130, rise=True)
    bench.hold(5)
    assert (bench.machine.rank.paused, draw_w(bench)) == (False, approx(130))


def test_a_firing_takes_a_job_to_its_floor_and_does_not_stop_it():
    bench = LeverBench()
    bench.deliver(replace(bench.lease(), fire=Fire(pause=True, latch=(Trigger(1, 1, 1.0, 0.0),))))
    bench.hold(5)
    assert (bench.machine.rank.paused, draw_w(bench)) == (False, approx(175))


def test_a_server_says_what_kind_of_throttle_it_has():
    assert Bench().report.flags & NO_THROTTLE
    bench = LeverBench()
    bench.throttle.ready, bench.throttle.pulsing = False, True
    bench.hold(1.5)
    assert bench.report.flags & (NO_THROTTLE | leases.PULSES) == NO_THROTTLE | leases.PULSES
    bench.order(175)
    assert (bench.throttle.commands, bench.report.cap_w) == ([], 400)


def test_a_steady_throttle_wakes_the_agent_hardly_more_than_a_cap():
    capped, slowed = throttled(400), throttled(175)
    for bench in (capped, slowed):
        bench.machine.reads = 0
        bench.hold(60)
    assert slowed.machine.reads <= capped.machine.reads + 60 / REASSERT_S


def test_the_share_stays_when_the_lowest_cap_is_rated_anew():
    bench = throttled(250)
    bench.assignment = replace(bench.assignment, kind=replace(KIND, min_cap_w=500))
    bench.order(300)
    bench.hold(5)
    assert (bench.report.cap_w, bench.machine.share) == (300, approx(0.5))


# Commands that are ignored.


@pytest.mark.parametrize("ignored", [1, 2, 3])
def test_an_ignored_throttle_is_reported_and_repeated_until_it_takes(ignored):
    bench = LeverBench()
    bench.throttle.ignoring = ignored
    bench.order(175)
    reports = bench.hold(RATED.throttle_check_s + 0.01)
    assert bench.report.flags & OVER_THROTTLE
    reports += bench.hold((ignored - 1) * RATED.throttle_check_s + RATED.pause_settle_s)
    assert bench.machine.share == approx(0.25)
    reports += bench.hold(10)
    assert changes(reports, OVER_THROTTLE)[-2:] == [True, False]
    assert changes(reports, NO_THROTTLE | STUCK) == [False]


def test_a_step_that_is_too_small_for_the_meter_is_repeated_all_the_same():
    bench = throttled(250)
    bench.throttle.ignoring = 1
    bench.order(247)
    bench.hold(1)
    assert draw_w(bench) == approx(247)


def test_a_step_to_the_floor_that_is_ignored_twice_does_not_wait_for_the_routine_repeat():
    bench = throttled(250)
    bench.throttle.ignoring = 2
    bench.order(175)
    bench.hold(3 * RATED.cap_check_s)
    assert draw_w(bench) == approx(175)


def test_a_throttle_that_other_software_has_undone_is_set_again():
    bench = throttled()
    bench.throttle.true.move(1.0, bench.now)
    reports = bench.hold(RATED.cap_check_s + 2.5)
    assert draw_w(bench) == approx(175)
    assert True in changes(reports, OVER_THROTTLE)


def test_a_throttle_that_does_nothing_is_given_up_and_later_offered_again():
    bench = LeverBench()
    bench.throttle.ignoring = ALWAYS
    bench.order(175)
    bench.hold(6)
    assert bench.report.flags & TROUBLE == NO_THROTTLE | OVER_THROTTLE
    bench.order(1000, rise=True)
    assert changes(bench.hold(GIVES_UP_FOR_S - 10), NO_THROTTLE) == [True]
    assert changes(bench.hold(20), NO_THROTTLE) == [True, False]


def test_a_device_that_raises_is_reported_and_asked_again():
    bench = LeverBench()
    bench.throttle.broken = True
    bench.order(175)
    assert bench.report.flags & OVER_THROTTLE
    bench.hold(1)
    bench.throttle.broken = False
    bench.hold(4)
    assert (draw_w(bench), bench.report.flags & TROUBLE) == (approx(175), 0)


@pytest.mark.parametrize(("level_w", "share"), [(280, 0.5), (190, 0.25)])
def test_a_weak_throttle_is_tightened_to_meet_its_level_but_not_past_the_least(level_w, share):
    bench = LeverBench()
    bench.machine.untouched = 0.1
    began = bench.order(level_w)
    bench.hold(60)
    assert min(bench.shares(began)) == approx(share, abs=0.03)
    assert min(bench.shares(began)) >= 0.25
    assert draw_w(bench) <= max(level_w * (1 + RATED.meter_tolerance), 235)


def test_what_the_meter_made_it_take_is_not_given_back_beside_a_raise():
    bench = LeverBench()
    bench.machine.untouched = 0.2
    bench.order(310)
    bench.hold(60)
    bench.machine.untouched, before = 0.0, bench.machine.share  # Its fans have wound down.
    bench.order(1000, rise=True)
    bench.hold(5)
    assert before < 0.5 and bench.machine.share == approx(before + 0.3, abs=0.004)
    assert (bench.report.cap_w, bench.machine.cap_w) == (approx(draw_w(bench), abs=1), 400)
    bench.order(1000, rise=True)
    bench.hold(5)
    assert draw_w(bench) == WANT_W


@pytest.mark.parametrize("untouched", [0.0, 0.1])
def test_a_throttle_that_is_tighter_than_it_needs_is_reported_so_that_the_leader_can_raise_it(
    untouched,
):
    bench = LeverBench()
    bench.machine.untouched = 0.2
    bench.order(310)
    bench.hold(90)
    tight, version = bench.machine.share, bench.report.version
    assert bench.report.cap_w == 310 and tight < 0.5
    bench.machine.untouched = untouched
    bench.hold(40)
    assert bench.machine.share == tight and bench.report.version != version
    assert bench.report.cap_w == approx(draw_w(bench), abs=1.5) and draw_w(bench) < 290
    bench.order(310, rise=True)
    bench.hold(60)
    assert (bench.report.cap_w, draw_w(bench)) == (310, approx(310, rel=RATED.meter_tolerance))


def test_the_meter_of_a_shared_server_is_not_held_against_its_throttle():
    bench = LeverBench()
    bench.machine.rank.shared, bench.machine.untouched = True, 0.8
    bench.hold(1)
    bench.order(250)
    assert changes(bench.hold(20), TROUBLE) == [False]
    assert bench.machine.share == approx(0.5)


def test_a_meter_that_froze_under_a_throttle_is_found_by_the_raise():
    bench = throttled()
    bench.machine.frozen_w = draw_w(bench)
    bench.order(400, rise=True)
    bench.hold(10)
    assert bench.report.flags & leases.BLIND


# The dip.


@pytest.mark.parametrize(("dip_factor", "deepest"), [(0.3, 0.1), (0.6, 0.15), (1.0, 0.25)])
def test_a_dip_goes_as_deep_as_the_site_allows_and_returns_evenly(dip_factor, deepest):
    bench = LeverBench(dip_factor=dip_factor)
    began = bench.order(175)
    assert bool(bench.report.flags & DIPPING) == (deepest < 0.25)
    reports = bench.hold(20)
    shares = bench.shares(began + RATED.pause_settle_s)
    assert shares[0] == shares[29] == min(shares) == approx(deepest)
    assert all(later >= share - 1e-9 for share, later in pairwise(shares))
    assert steepest(shares) <= (0.25 - deepest) / lever.DIP_RETURN_S + 1e-6
    assert shares[round(DIP_S * 100)] == shares[-1] == approx(0.25)
    assert mean(shares) >= 0.2
    assert {report.cap_w for report in reports} == {175}
    assert changes(reports, TROUBLE) == [False]
    assert not bench.report.flags & DIPPING


def test_a_whole_dip_reaches_the_floor_before_the_cap_has_bitten_and_stays_under_it():
    kind = replace(KIND, min_cap_w=600)
    bench = LeverBench(dip_factor=500 / 900, kind=kind)
    began = bench.order(225)
    bench.hold(10)
    times = (began + RATED.pause_settle_s + step / 100 for step in range(950))
    assert max(map(bench.machine.draw_w, times)) <= 225 + 1e-6


def test_there_is_no_dip_above_the_floor_nor_once_the_cap_has_bitten():
    bench = LeverBench(dip_factor=0.3)
    began = bench.order(190)
    bench.hold(5)
    assert min(bench.shares(began)) == approx(0.3)
    bench.order(175)
    bench.hold(5)
    assert min(bench.shares(began)) == approx(0.25)


@pytest.mark.parametrize(
    ("idle_w", "min_cap_w", "level_w"), [(100, 400, 174.7), (100.2, 399.42, 175), (100, 400, 0)]
)
def test_a_dip_returns_however_its_level_was_rounded(idle_w, min_cap_w, level_w):
    kind = replace(KIND, idle_w=idle_w, min_cap_w=min_cap_w)
    bench = throttled(level_w, dip_factor=0.5, kind=kind)
    assert (bench.machine.share, bench.report.cap_w) == (approx(0.25, abs=1e-4), 175)


def test_a_dip_ends_at_the_floor_though_its_last_command_is_ignored():
    for after_s in (3.0, 3.5, 3.9, 4.2):
        bench = LeverBench(dip_factor=0.4)
        bench.order(175)
        bench.hold(after_s)
        bench.throttle.ignoring = 2
        bench.hold(4)
        assert bench.machine.share == approx(0.25)


def test_an_agent_that_was_stalled_in_a_dip_does_not_leap_out_of_it():
    bench = LeverBench(dip_factor=0.4)
    began = bench.order(175)
    bench.now += 3
    bench.hold(6)
    assert steepest(bench.shares(began), 20) <= 0.15 / lever.DIP_RETURN_S / 2 + 1e-6
    assert bench.machine.share == approx(0.25)


def test_an_agent_that_is_short_of_a_core_still_leaves_its_job_a_fifth():
    bench = LeverBench(dip_factor=0.4)
    began = bench.order(175)
    while bench.now < began + 21:
        bench.now += 2.5
        bench.hold(0.01)
    assert mean(bench.shares(began + RATED.pause_settle_s)[:2000]) >= 0.2


# Slopes.


def test_only_a_raise_of_its_present_version_loosens_a_throttle():
    bench = throttled(250)
    stale = bench.lease(1000, rise=True)
    bench.order(175)
    bench.deliver(replace(stale, sequence=bench.sequence + 1))
    bench.order(1000)
    bench.hold(5)
    assert (bench.report.cap_w, draw_w(bench)) == (175, approx(175))


@pytest.mark.parametrize(("level_w", "goal"), [(250, 0.5), (400, 1.0), (1000, 1.0)])
def test_a_raise_is_a_slope_of_even_steps(level_w, goal):
    bench = throttled()
    began = bench.order(level_w, rise=True)
    assert bench.report.cap_w == level_w
    reports = bench.hold(lever.SLOPE_S)
    line = [0.25 + (goal - 0.25) * step / 100 for step in range(101)]
    assert bench.shares(began) == approx(line, abs=1e-3)
    reports += bench.hold(10)
    assert draw_w(bench) == approx(min(level_w, WANT_W))
    assert changes(reports, TROUBLE | DIPPING) == [False]


@pytest.mark.parametrize("after_s", [0.1, 0.3, 0.5, 0.7])
def test_one_ignored_command_leaves_no_double_step_in_a_slope(after_s):
    bench = throttled()
    began = bench.order(400, rise=True)
    bench.hold(after_s)
    bench.throttle.ignoring = 1
    bench.hold(1.01 - after_s)
    assert steepest(bench.shares(began), 20) == approx(0.15)
    assert bench.machine.share == 1


def test_a_slope_that_is_a_little_late_still_ends_and_takes_no_larger_step():
    bench = throttled()
    began = bench.order(400, rise=True)
    bench.wait(0.3)
    bench.now += 0.3
    bench.hold(2)
    asked = [share for at, share in bench.throttle.commands if at >= began]
    assert steepest(asked, 1) == approx(0.15)
    assert (bench.machine.share, bench.report.cap_w) == (1, 400)


@pytest.mark.parametrize("phase_s", [0.0, 0.25, 0.5, 0.75])
def test_a_slope_that_is_too_late_stops_where_it_is_and_says_so(phase_s):
    bench = throttled()
    bench.hold(phase_s)
    bench.order(1000, rise=True)
    bench.wait(0.3)
    version = bench.report.version
    bench.now += 1.1
    bench.wait(0)
    assert (bench.report.cap_w, bench.machine.cap_w) == (265, 400)
    assert bench.report.version > version
    bench.hold(10)
    assert draw_w(bench) == approx(265)
    bench.order(1000, rise=True)
    bench.hold(3)
    assert draw_w(bench) == WANT_W


@pytest.mark.parametrize(("level_w", "ends_w"), [(190, 190), (340, 265)])
def test_a_lower_level_ends_a_slope_and_never_loosens_it(level_w, ends_w):
    bench = throttled()
    bench.order(1000, rise=True)
    bench.wait(0.3)
    began = bench.order(level_w)
    bench.hold(5)
    assert max(bench.shares(began)) <= 0.55 + 1e-6
    assert (bench.report.cap_w, draw_w(bench)) == (ends_w, approx(ends_w))


def test_a_raise_in_a_dip_is_one_slope_from_where_it_is():
    bench = LeverBench(dip_factor=0.4)
    bench.order(175)
    bench.hold(0.4)
    began = bench.order(280, rise=True)
    assert not bench.report.flags & DIPPING
    bench.hold(1)
    assert bench.shares(began) == approx([0.1 + step / 200 for step in range(101)], abs=1e-3)


def test_a_slope_that_is_ended_under_the_floor_returns_no_further_than_the_floor():
    bench = LeverBench(dip_factor=0.4)
    bench.order(175)
    bench.hold(0.4)
    bench.order(280, rise=True)
    began = bench.order(250)
    bench.hold(10)
    assert max(bench.shares(began)) == approx(0.25) and bench.report.cap_w == 175


# A lapse, a restart and a job's end.


def test_a_throttle_outlasts_its_lease_and_a_safe_cap_does_not_loosen_it():
    bench = throttled(250, kind=replace(KIND, safe_cap_w=700))
    began = bench.now
    bench.wait(100)
    assert not bench.report.flags & leases.LEASED
    assert (bench.machine.cap_w, max(bench.shares(began))) == (400, approx(0.5))


def test_a_lapse_alone_throttles_nothing():
    bench = LeverBench()
    bench.wait(30)
    assert (bench.throttle.commands, draw_w(bench)) == ([], 400)


def test_a_dip_returns_with_no_lease():
    bench = LeverBench(dip_factor=0.4)
    bench.deliver(replace(bench.lease(175), lease_s=0.1))
    bench.wait(10)
    assert bench.machine.share == approx(0.25)


@pytest.mark.parametrize("level_w", [175, 250, 391])
def test_a_new_agent_takes_up_the_throttle_and_can_loosen_it(level_w):
    first = throttled(level_w)
    bench = LeverBench(after=first)
    assert [report.cap_w for report in bench.reports] == [level_w] * len(bench.reports)
    bench.order(1000)
    assert changes(bench.hold(10), TROUBLE) == [False]
    assert bench.shares(first.now) == approx([(level_w - 100) / 300] * 1101)
    bench.order(1000, rise=True)
    bench.hold(3)
    assert draw_w(bench) == WANT_W


def test_a_new_agent_ends_the_dip_of_the_last():
    first = LeverBench(dip_factor=0.4)
    first.order(175)
    first.hold(0.3)
    bench = LeverBench(after=first)
    assert (bench.reports[0].cap_w, bench.reports[0].flags & DIPPING) == (175, DIPPING)
    bench.wait(DIP_S + 1)
    assert steepest(bench.shares(first.now)) <= 0.15 / lever.DIP_RETURN_S + 1e-6
    assert bench.machine.share == approx(0.25)


def test_a_new_agent_does_not_finish_the_slope_of_the_last():
    first = throttled()
    first.order(1000, rise=True)
    first.wait(0.3)
    bench = LeverBench(after=first)
    bench.wait(10)
    assert (bench.report.cap_w, draw_w(bench)) == (265, approx(265))


def test_a_new_agent_mends_a_throttle_that_the_last_did_not_see_fail():
    first = LeverBench()
    first.throttle.ignoring = 1
    first.order(175)
    bench = LeverBench(after=first)
    assert bench.machine.share == approx(0.25)


def test_a_throttle_that_the_guard_set_voids_a_raise_that_was_on_its_way():
    bench = LeverBench()
    bench.order(600)
    raising = bench.lease(1000, rise=True)
    bench.throttle.set_share(0.25)
    bench.deliver(raising)
    assert (bench.report.cap_w, bench.machine.cap_w) == (175, 400)


@pytest.mark.parametrize("after_s", [0.3, 8])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_throttle_is_lifted_after_its_job_has_wound_down_and_not_before(after_s, restarts):
    bench = LeverBench(dip_factor=0.4)
    bench.order(175)
    bench.hold(after_s)
    bench.machine.stop("done")
    ended, before_w = bench.now, draw_w(bench)
    bench = LeverBench(after=bench) if restarts else bench
    bench.wait(3.3)
    assert max(bench.machine.draw_w(ended + step / 100) for step in range(300)) <= before_w
    assert (bench.machine.share, bench.report.cap_w) == (1, 400)
    assert not bench.report.flags & (TROUBLE | DIPPING)


@pytest.mark.parametrize("least_share", [FROZEN, 0.5, 1.0])
@pytest.mark.parametrize("ignored", [0, 1])
def test_the_next_job_does_not_inherit_a_throttle(least_share, ignored):
    bench = throttled()
    bench.machine.stop("done")
    bench.order(400)
    bench.wait(bench.agent.wake_at - bench.now)
    bench.throttle.ignoring = ignored
    bench.machine.begin_job(least_share)
    bench.agent.tick(bench.now)
    bench.wait(RATED.pause_settle_s)
    assert bench.machine.share == approx(1)


def test_a_lift_that_is_ignored_twice_leaves_no_throttle_behind():
    bench = throttled()
    bench.machine.stop("done")
    bench.throttle.ignoring = 2
    bench.hold(5)
    assert bench.machine.share == 1


# A stuck cap.


def stuck(least_share=lever.LEAST_RUN):
    bench = LeverBench(least_share)
    bench.machine.ignoring = ALWAYS
    return bench


def test_a_stuck_cap_under_a_shallow_throttle_is_found_and_its_flags_hold_steady():
    bench = stuck()
    bench.order(370)
    reports = bench.hold(RATED.cap_check_s + 0.01)
    assert bench.report.flags & OVER_CAP
    reports += bench.hold(40)
    assert changes(reports, OVER_CAP) in ([False, True], [True])
    assert changes(reports, STUCK) == [False, True]


def test_a_deep_throttle_is_not_taken_for_proof_that_a_stuck_cap_works():
    bench = stuck()
    bench.order(400)
    bench.hold(10)
    bench.order(175)
    assert changes(bench.hold(120), STUCK) == [True]


def test_a_cap_that_was_ignored_under_a_throttle_is_set_again():
    bench = LeverBench()
    bench.machine.ignoring = 1
    bench.order(175)
    bench.hold(10)
    assert (draw_w(bench), bench.report.flags & TROUBLE) == (approx(175), 0)


@pytest.mark.parametrize("level_w", [1000, 400, 370, 310])
@pytest.mark.parametrize("keeper", ["wait", "leave_to_the_guard"])
def test_a_leaseless_server_that_cannot_cap_goes_to_its_floor(level_w, keeper):
    bench = stuck()
    bench.order(level_w)
    bench.hold(20)
    getattr(bench, keeper)(4.5 + 7.75 + RATED.pause_settle_s)
    assert (bench.machine.share, bench.machine.rank.paused) == (approx(0.25), False)


@pytest.mark.parametrize("seed", range(40))
def test_whatever_it_is_told_it_keeps_the_least_share_and_comes_to_the_level_it_reports(seed):
    rng = Random(seed)
    least = rng.choice((FROZEN, lever.LEAST_RUN, lever.LEAST_RUN, 0.402))
    bench = LeverBench(least, dip_factor=0.6)
    began = bench.now
    for _ in range(25):
        match rng.choice(("lower", "lower", "raise", "raise", "stall", "restart", "ignore")):
            case "lower":
                bench.order(rng.choice((0, rng.uniform(100, 500))))
            case "raise":
                bench.order(rng.uniform(130, 700), rise=True)
            case "stall":
                bench.now += rng.uniform(0, 2)
            case "restart":
                bench = LeverBench(least, dip_factor=0.6, after=bench)
                bench.order(1000)
            case "ignore":
                bench.throttle.ignoring = 1
        bench.hold(rng.choice((0.1, 0.4, 1, 6)))
    bench.hold(10)
    assert min(bench.shares(began)) >= least * (0.6 if lever.may_dip(least) else 1) - 1e-6
    assert bench.machine.share >= least - 1e-6
    assert draw_w(bench) == approx(min(bench.report.cap_w, WANT_W), abs=1)
    assert not bench.report.flags & (TROUBLE | DIPPING)
