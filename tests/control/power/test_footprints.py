"""No commitment is kept at another's cost. Each test goes by the plant's true power."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.control.events.test_reserves import book, kill_controllers, take_offer
from tests.control.live import DAY_S, LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.jobs.capacity import Capacity
from wattlease.control.power.load import SLIP_S
from wattlease.ledger.entries import JobStopping
from wattlease.model import api
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

HALF_FULL = (JobGroup("work", 10, weight=10),)
SWINGING = replace(WORK, swing=0.2, swing_period_s=6)
LIMIT_MW = 0.035
"""Twenty servers reach this with their jobs frozen, but not with ten that can only be capped."""


def wait_until(live, at, early_s=0):
    live.wait(max(live.seconds(at) - early_s - live.world.t_s, 0))


def submit_timed_jobs(live, limit_s, count=10):
    for n in range(count):
        live.submit(f"timed-{n}", pause="never", time_limit_s=limit_s)


def booking_that_counts_on_time_limits():
    live = LiveSite(changeable=True, jobs=HALF_FULL)
    booked = live.event("booked", 10, 10, 150, limit_mw=LIMIT_MW)
    submit_timed_jobs(live, 40)
    live.wait(15)
    assert live.state("timed-9") == "running"
    return live, booked


def site_full_of_timed_jobs():
    live = LiveSite(changeable=True, jobs=())
    booked = live.event("booked", 10, 10, 165, limit_mw=0.05)
    submit_timed_jobs(live, 55, 20)
    live.wait(10)
    assert live.state("timed-19") == "running"
    return live, booked


def assert_delivers(live, name):
    """Call a reserve, and hold the true drop from the last 10 s to what was sold."""
    terms, calendar = live.ask(api.GetReserve(name)).request, live.world.calendar
    baseline_mw = live.window_mw(calendar(-10), calendar()).mean()
    window = calendar(terms.deadline_s + 0.1), calendar(terms.deadline_s + terms.hold_s)
    assert live.ask(api.CallReserve(name, f"at {live.world.t_s}")).firing
    wait_until(live, window[1])
    assert baseline_mw - live.window_mw(*window).max() >= 0.95 * terms.mw


def test_no_reserve_is_sold_whose_firing_would_stop_a_bookings_time_limits():
    live, booked = booking_that_counts_on_time_limits()
    reserve = book(live, "r", 0.033, for_s=15, deadline_s=2, hold_s=120)
    assert (reserve.result, reserve.feasible_mw) == ("refused", 0) and "'booked'" in reserve.reason
    assert book(live, "later", 0.02, from_s=400, deadline_s=2).result == "accepted"
    live.assert_kept(booked)


def test_a_standing_limit_that_would_stop_them_is_offered_a_floor_that_holds_no_job_back():
    live, booked = booking_that_counts_on_time_limits()
    terms = StandingLimitRequest("feed?", 0.1, 4)
    refused = live.ask(api.BookStandingLimit(terms))
    assert refused.result == "refused" and refused.feasible_floor_mw >= 20 * GPU.peak_w / 1e6
    terms = replace(terms, id="feed", floor_mw=refused.feasible_floor_mw)
    assert live.ask(api.BookStandingLimit(terms)).result == "accepted"
    live.ask(api.SetLimit("feed", 1, terms.floor_mw))
    live.assert_kept(booked)


def test_no_job_restarts_on_a_time_limit_that_its_own_restore_would_stop():
    live = LiveSite(jobs=HALF_FULL, layout={"storage_gb_per_s": 1.0})
    terms = {"checkpoint": "api", "checkpoint_gb": 80, "time_limit_s": 200}
    live.submit("timed", pause="never", **terms)
    live.wait(5)
    live.ask(api.CheckpointJob("timed"))
    live.wait(170)
    job = live.leader.ledger.job_named["timed"]
    assert job.checkpoint
    counted_s = Capacity(live.agenda()).arrival(job, [0]).ends_at - live.snapshot().now
    crash = JobStopping(job.number, job.token, "crashed", "queued", "a rank failed")
    live.leader.decisions.decide(job.number, crash)
    live.wait(counted_s + SLIP_S)
    assert (job.state, job.checkpoint.token < job.token) == ("failed", True)


def test_no_job_starts_on_a_time_limit_that_a_firing_could_stop():
    live = LiveSite(jobs=HALF_FULL)
    booked = live.event("booked", 10, 10, 210, limit_mw=LIMIT_MW)
    assert book(live, "r", 0.025, for_s=60, deadline_s=2, hold_s=155).result == "accepted"
    submit_timed_jobs(live, 80)
    live.wait(40)
    assert_delivers(live, "r")
    live.assert_kept(booked)


def test_a_mandatory_order_stops_no_time_limit_that_a_booking_counts_on():
    live, booked = booking_that_counts_on_time_limits()
    order = live.event("order", 5, 130, drop_mw=0.033, mandatory=True)
    live.assert_kept(booked)
    assert "nothing is shed for it, since event 'booked'" in order.reason
    assert live.ask(api.GetEvent("order")).verdict == "short"


def test_a_booking_whose_time_limits_have_slipped_is_not_given_up():
    live, booked = site_full_of_timed_jobs()
    kill_controllers(live)
    live.wait(50)
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(12)
    assert live.status().at_risk
    live.event("meanwhile", 5, 95, drop_mw=0.01)
    live.assert_kept(booked)


def test_no_minute_ramp_is_applied_whose_glide_would_stop_a_bookings_time_limits():
    live, booked = site_full_of_timed_jobs()
    live.apply(ramp_mw_per_min=0.04)
    live.assert_kept(booked)


def test_no_job_starts_on_a_time_limit_that_maintenance_could_stop():
    live = LiveSite(6, jobs=())
    booked = live.event("booked", 2, 8, 211, limit_mw=0.018)
    assert not live.ask(api.StartMaintenance(live.world.calendar(120))).ending
    submit_timed_jobs(live, 102, 6)
    live.wait(5)
    kill_controllers(live)
    live.wait(113)
    for controller in live.cluster.controllers:
        controller.revive()
    live.assert_kept(booked)


def test_no_job_is_moved_whose_failed_save_could_keep_it_into_a_booking():
    live = LiveSite(6, jobs=(), layout={"halls": 2, "ramp_mw_per_min": 1})
    assert live.event("booked", 10, 10, 300, limit_mw=0.009).result == "accepted"
    live.submit("timed", checkpoint="api", pause="freeze", time_limit_s=100)
    live.submit("other", pause="never", time_limit_s=100)
    live.wait(10)
    assert "its time limit" in live.ask(api.MoveJob("timed")).message
    live.ask(api.CancelEvent("booked"))
    assert live.ask(api.MoveJob("timed")).state == "leaving"


def test_a_mandatory_limit_pauses_no_parking_job_though_a_cap_has_failed():
    jobs = (JobGroup("work", 20, checkpoint_gb=30),)
    live = LiveSite(jobs=jobs, layout={"storage_gb_per_s": 70})
    booked = live.take_offer("booked", 10, hold_s=10, notice_s=150)
    terms = StandingLimitRequest("feed?", 1e-4, 4)
    floor_mw = live.ask(api.BookStandingLimit(terms)).feasible_floor_mw
    terms = replace(terms, id="feed", floor_mw=floor_mw)
    assert live.ask(api.BookStandingLimit(terms)).result == "accepted"
    live.cluster.plant.physics.stuck[:2] = True
    live.ask(api.SetLimit("feed", 1, 0.001, mandatory=True))
    live.assert_kept(booked)


def test_a_reserve_has_its_load_back_after_an_event_that_could_park():
    slow_boots = (replace(GPU, boot_s=60),)
    live = LiveSite(server_types=slow_boots, jobs=(JobGroup("work", 20, checkpoint_gb=1),))
    take_offer(live, "r", 0.8, from_s=140, deadline_s=2)
    live.assert_kept(live.take_offer("event", 10, hold_s=5, notice_s=60))
    wait_until(live, live.ask(api.GetReserve("r")).request.start, -1)
    assert_delivers(live, "r")


def test_a_reserve_has_its_load_back_after_an_event_under_a_minute_ramp():
    live = LiveSite(layout={"ramp_mw_per_min": 0.03})
    take_offer(live, "r", 0.8, from_s=100, deadline_s=2)
    live.take_offer("event", 10, hold_s=20)
    live.wait(101)
    assert_delivers(live, "r")


def test_no_job_is_parked_for_throughput_until_a_reserve_can_spare_it():
    live = LiveSite()
    take_offer(live, "r", 0.85, for_s=60, deadline_s=2)
    assert live.event("event", 10, 1800, 105, drop_mw=0.086).result == "accepted"
    live.wait(30)
    assert_delivers(live, "r")
    live.wait(60)
    assert live.status().jobs["parked"] > 5


def test_a_drop_leaves_room_for_a_firing_that_may_still_be_held():
    live = LiveSite()
    alone_mw = live.event("alone", 10, notice_s=20, drop_mw=99).feasible_mw
    assert book(live, "r", 0.04, for_s=5, deadline_s=2, hold_s=60).result == "accepted"
    assert 0.03 < live.take_offer("drop", 10, notice_s=20).request.drop_mw < alone_mw - 0.04
    assert live.event("limit", 10, notice_s=20, limit_mw=0.035).result == "accepted"


def test_an_event_on_slow_caps_leaves_room_for_shedding_twice():
    live = LiveSite(16, physics=PhysicsSettings(true_cap_settle_s=5))
    take_offer(live, "r", 0.5, deadline_s=2)
    event = live.take_offer("event", 10, hold_s=20)
    live.wait(13)
    assert_delivers(live, "r")
    live.assert_kept(event)


@pytest.mark.parametrize(("warning_s", "accepted"), [(2.5, False), (8, True)])
def test_beside_a_reserve_an_amendment_needs_the_same_warning_as_an_event(warning_s, accepted):
    live = LiveSite()
    take_offer(live, "r", 0.5, deadline_s=2)
    live.event("open", 10, 60, drop_mw=0.002)
    live.event("booked", 10, 60, 100, drop_mw=0.015)
    live.wait(12)
    sooner = api.AmendEvent("booked", 1, start=live.world.calendar(warning_s - 10))
    assert live.ask(sooner).accepted == accepted
    deeper = api.AmendEvent("open", 1, drop_mw=0.015, within_s=warning_s)
    assert live.ask(deeper).accepted == accepted
    assert live.ask(api.AmendEvent("open", 1 + accepted, drop_mw=0.001, attempt="2")).accepted


def test_no_job_starts_on_a_time_limit_that_smoothing_could_stop():
    layout = {"smooth": True, "ramp_mw_per_s": 0.012}
    live = LiveSite(16, jobs=(), workloads=(SWINGING,), layout=layout)
    booked = live.event("booked", 10, 10, 200, limit_mw=0.04)
    submit_timed_jobs(live, 50, 16)
    live.assert_kept(booked)


@pytest.mark.parametrize(("ramp_mw_per_s", "starts"), [(0.015, False), (0.1, True)])
def test_no_gang_starts_on_a_time_limit_that_the_caps_for_its_saves_could_stop(
    ramp_mw_per_s, starts
):
    live = LiveSite(6, jobs=(), layout={"ramp_mw_per_s": ramp_mw_per_s})
    booked = live.event("booked", 10, 10, 175, limit_mw=0.009)
    saves = {"checkpoint": "api", "checkpoint_every_s": 5, "checkpoint_gb": 20}
    live.submit("gang", servers=3, pause="never", time_limit_s=60, **saves)
    live.wait(20)
    started = live.state("gang") == "running"
    live.assert_kept(booked)
    assert started == starts


def test_no_smoothing_is_applied_that_would_take_a_reserves_load():
    jobs = (JobGroup("work", 1, nodes=16, pausable=False, checkpoint_every_s=1e6),)
    layout = {"ramp_mw_per_s": 0.012}
    live = LiveSite(16, changeable=True, jobs=jobs, workloads=(SWINGING,), layout=layout)
    take_offer(live, "r", deadline_s=10)
    live.apply(smooth=True)
    live.wait(40)
    assert_delivers(live, "r")


def test_a_reserve_that_is_booked_while_servers_are_off_counts_them_as_on(monkeypatch):
    live = LiveSite(jobs=(JobGroup("work", 20, checkpoint_gb=1, pause="step", pause_s=3),))
    wait_until(live, live.event("event", 10, 10, 60, limit_mw=0.013).due, -4)
    assert live.status().jobs["parked"] > 10
    assert book(live, "loading?", 99, from_s=170, deadline_s=2).feasible_mw == 0
    monkeypatch.setattr("wattlease.control.power.footprints.WARM_UP_S", 0.0)  # As for these jobs.
    take_offer(live, "r", from_s=170, deadline_s=2)
    live.wait(175)
    assert_delivers(live, "r")


def test_a_glide_leaves_a_reserve_its_load():
    live = LiveSite(layout={"ramp_mw_per_min": 0.07})
    take_offer(live, "r", 0.7, for_s=80, deadline_s=2.5)
    event = live.take_offer("event", 10, notice_s=86)
    live.wait(76)
    assert_delivers(live, "r")
    live.assert_kept(event)


def test_a_halls_limit_counts_from_the_load_that_the_hall_has_today():
    live = LiveSite(layout={"halls": 2})
    event = live.event("hall", 10, 60, 20, hall="0", baseline_mw=0.031, drop_mw=0.001)
    take_offer(live, "r", 0.9, from_s=30, for_s=40, deadline_s=2)
    live.wait(45)
    assert_delivers(live, "r")
    live.assert_kept(event)


def test_a_halls_event_counts_what_its_jobs_lose_in_other_halls():
    live = LiveSite(30, jobs=(JobGroup("work", 10, nodes=3, spread=True),), layout={"halls": 3})
    take_offer(live, "r", 0.4, deadline_s=2)
    event = live.take_offer("hall", 10, hold_s=40, hall="0")
    live.wait(22)
    assert_delivers(live, "r")
    live.assert_kept(event)


def test_drains_go_no_faster_than_a_reserve_can_spare_their_load():
    live = LiveSite(40, jobs=(JobGroup("work", 20),), layout={"halls": 2, "ramp_mw_per_s": 0.006})
    take_offer(live, "r", 0.9, deadline_s=2)
    drained = {x.name for x in live.cluster.site.servers if x.hall == "0"}
    live.ask_together([api.DrainNode(name) for name in sorted(drained)])
    live.wait(10)
    assert_delivers(live, "r")
    live.wait(240)
    jobs = live.ask(api.ListJobs()).items
    assert all(x.state == "running" and drained.isdisjoint(x.servers) for x in jobs)


def test_a_reserve_that_is_booked_just_after_drains_is_not_sold_their_load():
    live = LiveSite(40, jobs=(JobGroup("work", 20),), layout={"halls": 2, "ramp_mw_per_s": 0.006})
    live.ask_together([api.DrainNode(x.name) for x in live.cluster.site.servers if x.hall == "0"])
    live.wait(2)
    take_offer(live, "r", 0.9, for_s=60, deadline_s=2)
    live.wait(11)
    assert_delivers(live, "r")


@pytest.mark.parametrize("beside", ["a drop tomorrow", "a hall's limit", "nothing"])
def test_a_job_moves_while_a_long_reserve_stands(beside):
    jobs = JobGroup("work", 1, nodes=2), JobGroup("work", 10, checkpoint_every_s=1e6)
    live = LiveSite(jobs=jobs, layout={"halls": 2, "ramp_mw_per_min": 1})
    take_offer(live, "r", 0.95 if beside == "nothing" else 0.1, for_s=2 * DAY_S)
    job = live.ask(api.GetJob(live.cluster.genesis.running[0].id))
    if beside == "a drop tomorrow":
        offer_mw = live.event("drop?", 10, notice_s=DAY_S, drop_mw=99).feasible_mw
        assert live.event("drop", 10, notice_s=DAY_S, drop_mw=0.9 * offer_mw).result == "accepted"
    elif beside == "a hall's limit":
        live.take_offer("limit", 10, hold_s=600, hall=str(1 - int(job.hall)))
    live.wait(25)
    live.ask(api.DrainNode(job.servers[0]))
    live.wait(15)
    assert job.servers[0] not in live.ask(api.GetJob(job.id)).servers


def test_a_halls_booking_for_tomorrow_does_not_count_a_start_against_a_reserve():
    live = LiveSite(32, jobs=(JobGroup("work", 16, checkpoint_every_s=1e6),), layout={"halls": 2})
    for n, hall in enumerate("01"):
        live.event(hall, 10, notice_s=DAY_S + 7200 * n, hall=hall, drop_mw=0.005)
    offer_mw = book(live, "r?", 99, for_s=2 * DAY_S, deadline_s=4).feasible_mw
    assert book(live, "r", offer_mw - 0.026, for_s=2 * DAY_S, deadline_s=4).result == "accepted"
    live.submit("gang", servers=5, pause="freeze")
    live.wait(10)
    assert live.state("gang") == "running"


def test_a_mandatory_order_beside_a_reserve_promises_what_a_refusal_offers():
    live = LiveSite()
    assert book(live, "r", 0.004, deadline_s=2).result == "accepted"
    offered_mw = live.event("refused", 10, drop_mw=0.118).feasible_mw
    order = live.event("order", 10, drop_mw=0.118, mandatory=True)
    assert order.feasible_mw == pytest.approx(offered_mw, rel=0.02) and offered_mw > 0.05


def test_bookings_cannot_take_a_mandatory_orders_place():
    live = LiveSite()
    for n in range(api.MAX_LIVE_EVENTS // 400):
        edges = [live.world.calendar(DAY_S + 1800 * (401 * n + x)) for x in range(401)]
        rows = tuple(ScheduleInterval(*x, limit_mw=0.1) for x in pairwise(edges))
        assert live.ask(api.SubmitSchedule(ScheduleRequest(f"week-{n}", rows))).result == "accepted"
    assert live.event("plain", 5, 5, drop_mw=0.03).code == "over_limit"
    live.assert_kept(live.event("order", 5, 5, drop_mw=0.03, mandatory=True))


def test_a_large_gang_that_never_saves_starts_on_its_time_limit():
    live = LiveSite(6, jobs=(), layout={"ramp_mw_per_s": 0.015})
    booked = live.event("booked", 10, 10, 175, limit_mw=0.009)
    live.submit("gang", servers=3, pause="never", time_limit_s=60)
    live.wait(20)
    assert live.state("gang") == "running"
    live.assert_kept(booked)
