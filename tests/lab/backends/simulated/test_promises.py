"""Ways in which an event was once accepted and then missed, or refused for no good reason.

A refusal keeps any promise, so each test also says what must have been accepted.
"""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, accepted, cut, offer, play, site
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import (
    Amend,
    EventOptions,
    Flood,
    Resubmit,
    SimPlan,
    SiteMeterPlan,
)
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.variations import DAY_S
from wattlease_lab.record import InstanceStart
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ScenarioEvent, ScenarioFault

SEEDS = (1, 2, 3)


@pytest.mark.parametrize("reads", ["jobs", "nodes", "preview"])
def test_a_flood_of_reads_delays_no_event_and_causes_no_election(reads):
    booked = offer("booked", 10, deadline_s=2, hold_s=5, notice_s=18)
    urgent = ScenarioEvent("urgent", 14, deadline_s=1, hold_s=1, drop_mw=0.02, expect="accept")
    figures = play(site(events=(booked, urgent)), floods=(Flood(11, 25, 100, reads),))
    assert accepted(figures)["booked-offer"] > 0.5


def test_an_offer_allows_for_jobs_whose_safe_points_are_far_apart():
    jobs = (JobGroup("work", 20, checkpoint_gb=1, pause="step", pause_s=120),)
    figures = play(site(jobs=jobs, events=(offer("e", 10, deadline_s=60, hold_s=10),)))
    assert accepted(figures)["e-offer"] > 0.1


def test_jobs_whose_safe_points_are_close_are_paused_for_an_offer():
    jobs = (JobGroup("work", 5, nodes=4, pause="step", pause_s=3),)
    figures = play(site(jobs=jobs, events=(offer("e", 10, deadline_s=10, hold_s=10),)))
    assert accepted(figures)["e-offer"] > 0.5


@pytest.mark.parametrize("seed", SEEDS)
def test_waiting_jobs_do_not_start_behind_a_booking_that_is_made_again(seed):
    jobs = JobGroup("work", 10), JobGroup("work", 5, nodes=2, pausable=False, arrive_s=11)
    booking = offer("e", 10, deadline_s=10, hold_s=5, notice_s=20)
    options = {"e": EventOptions(resubmit=Resubmit(at_s=12, times=100, gap_s=0))}
    assert accepted(play(site(20, seed, jobs=jobs, events=(booking,)), options=options))


def test_halls_with_one_deadline_share_the_storage():
    halls = tuple(offer(f"h{n}", 10, 70, hold_s=5, notice_s=1, hall=n) for n in range(3))
    layout = {"halls": 3, "stores": 6, "storage_gb_per_s": 20}
    scenario = site(42, layout=layout, events=halls, faults=(cut(11, 80, "hall"),))
    options = {each.id: EventOptions(keeps_start=True, retakes=2) for each in halls}
    assert len(accepted(play(scenario, options=options))) == len(halls)


def test_a_parking_offer_just_after_a_cancel_waits_for_the_ramp():
    deep = offer("deep", 10, deadline_s=10, hold_s=600, cancel_s=23)
    park = offer("park", 23.2, deadline_s=40, hold_s=5)
    jobs = (JobGroup("work", 40, checkpoint_gb=1),)
    layout = {"ramp_mw_per_s": 0.008}
    scenario = site(40, layout=layout, jobs=jobs, events=(deep, park), faults=(cut(23.5, 50),))
    assert accepted(play(scenario))["park-offer"] > 0.7


@pytest.mark.parametrize("pausable", [False, True])
@pytest.mark.parametrize("at_s", [45, 105])
def test_a_slow_swing_does_not_break_a_hold(at_s, pausable):
    """One of the two times, half a period apart, is late in the gang's low phase."""
    phased = JobProfile("phased", "gpu", busy_w=3300, slowdown=0.5, swing=0.35, swing_period_s=120)
    jobs = JobGroup("work", 14), JobGroup("phased", 1, nodes=6, weight=50, pausable=pausable)
    event = offer("e", at_s, deadline_s=10, hold_s=50)
    if pausable:
        event = replace(event, drop_mw=0.017, expect="accept")
    assert accepted(play(site(workloads=(WORK, phased), jobs=jobs, events=(event,))))


@pytest.mark.parametrize("notice_s", [0, 15, 60])
def test_busy_servers_with_no_job_are_only_capped(notice_s):
    half = ScenarioEvent(
        "e", 10, 10, 5, drop_mw=0.06, notice_s=notice_s, expect="refuse", take_offer=True
    )
    figures = play(site(jobs=(JobGroup("work", 20, registered=False),), events=(half,)))
    assert accepted(figures)["e-offer"] > 0.1


def test_a_parking_event_leaves_room_for_small_events_before_it():
    def small(name, at_s, **amount):
        return ScenarioEvent(name, at_s, deadline_s=10, hold_s=120, **amount, take_offer=True)

    events = (
        offer("park", 10, deadline_s=90, hold_s=5),
        replace(small("above-the-load", 12, limit_mw=1.0), expect="accept"),
        replace(small("kilowatt", 13, drop_mw=0.001), expect="accept"),
        small("standing", 14, drop_mw=99),
    )
    scenario = site(layout={"storage_gb_per_s": 20}, events=events)
    figures = play(scenario, options={"standing": EventOptions(quote="standing")})
    assert {"park-offer", "standing"} <= accepted(figures).keys()


def test_a_booking_weeks_away_does_not_keep_a_crashed_gang_queued():
    far = offer("far", 10, deadline_s=10, hold_s=1800, notice_s=20 * DAY_S, cancel_s=60)
    crash = ScenarioFault("crash", "agent", at_s=12, pick="hottest", for_s=1)
    scenario = site(24, jobs=(JobGroup("work", 5, nodes=4),), events=(far,), faults=(crash,))
    run = Run(finish(SimPlan(scenario, "budget")))
    outcome = run.play()
    assert outcome.violations == []
    assert "far-offer" in accepted(outcome.figures)
    assert [
        line for line in run.record.lines(InstanceStart) if crash.at_s < line.t_s < far.cancel_s
    ]


def test_a_booked_drop_that_ended_jobs_have_met_costs_no_work():
    jobs = JobGroup("work", 14), JobGroup("work", 6, work_s=12)
    booked = ScenarioEvent("e", 10, 10, hold_s=10, drop_mw=0.025, notice_s=40, expect="accept")
    (event,) = play(site(jobs=jobs, events=(booked,))).events
    assert (event.fallen_mw, event.work_lost) == (0, pytest.approx(0, abs=0.01))


def test_a_drop_with_no_load_left_to_take_it_from_is_kept():
    booked = ScenarioEvent("e", 10, 10, hold_s=10, drop_mw=0.05, notice_s=25, expect="accept")
    play(site(jobs=(JobGroup("work", 20, work_s=12),), events=(booked,)))


def test_a_drop_from_the_grids_baseline_ignores_the_load():
    jobs = JobGroup("work", 14), JobGroup("work", 6, work_s=12)
    booked = ScenarioEvent("e", 10, 10, hold_s=10, drop_mw=0.03, notice_s=40, expect="accept")
    options = {"e": EventOptions(baseline_mw=0.13)}
    (event,) = play(site(jobs=jobs, events=(booked,)), options=options).events
    assert event.target_mw == pytest.approx(0.1)
    assert event.work_lost < 0.01


@pytest.mark.parametrize("cancel_s", [17, 22, 27])
def test_a_window_that_is_cancelled_early_has_still_delivered(cancel_s):
    """The three times meet the swing in different phases."""
    swinging = JobProfile(
        "swinging", "gpu", busy_w=4000, slowdown=0.5, swing=0.1, swing_period_s=16
    )
    jobs = JobGroup("work", 16), JobGroup("swinging", 1, nodes=4, pausable=False)
    event = ScenarioEvent(
        "e", cancel_s - 7, 5, 600, drop_mw=0.015, cancel_s=cancel_s, expect="accept"
    )
    play(site(workloads=(WORK, swinging), jobs=jobs, events=(event,)))


def test_a_site_meter_that_reads_a_third_is_not_believed():
    limit = ScenarioEvent("e", 10, deadline_s=5, hold_s=10, limit_mw=0.08)
    play(site(events=(limit,)), site_meter=SiteMeterPlan(fault="one_phase"))


def test_load_that_only_the_site_meter_sees_is_counted():
    figures = play(
        site(events=(offer("e", 10, 10, 10),)), site_meter=SiteMeterPlan(overhead_mw=0.03)
    )
    assert accepted(figures)["e-offer"] > 0.5


@pytest.mark.parametrize(
    "amend",
    [
        Amend(22, depth=3, within_s=2),
        Amend(22, hold_s=25),
        Amend(12, later_s=-3, deadline_s=2),
    ],
    ids=["deeper", "longer", "sooner"],
)
@pytest.mark.main_job
def test_an_amended_event_is_kept_through_a_failover(amend):
    event = ScenarioEvent("e", 10, 5, hold_s=10, drop_mw=0.02, notice_s=5, expect="accept")
    faults = ScenarioFault("kill", "leader", at_s=amend.at_s + 1, for_s=3), cut(amend.at_s + 1, 20)
    options = {"e": EventOptions(amendments=(amend,))}
    run = Run(finish(SimPlan(site(events=(event,), faults=faults), "budget", options=options)))
    assert run.play().violations == []
    assert [each.revision for each in run.commitments] == [1]
