"""Admission: several commitments in one agenda, and job starts against it."""

from dataclasses import replace
from itertools import pairwise

import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup

TIGHT_STORAGE = {"halls": 3, "stores": 6, "storage_gb_per_s": 10}


def test_halls_with_one_deadline_get_the_storage_one_after_another():
    live = LiveSite(60, layout=TIGHT_STORAGE)
    alone_mw = live.event("alone", 200, drop_mw=99, hall="2").feasible_mw
    pausing_mw = live.event("pausing", 20, drop_mw=99, hall="2").feasible_mw
    some_mw = pausing_mw + 0.15 * (alone_mw - pausing_mw)
    assert [live.event(x, 200, drop_mw=some_mw, hall=x).result for x in "01"] == ["accepted"] * 2
    last = live.event("2", 200, drop_mw=alone_mw, hall="2")
    assert last.result == "refused"
    assert pausing_mw + 0.001 < last.feasible_mw < alone_mw
    slots = live.agenda().slots
    assert len(slots) >= 2
    assert all(slot.holds for slot in slots)
    assert all(one.until <= other.since for one, other in pairwise(slots))


def test_an_event_that_would_pause_jobs_that_must_be_parked_is_offered_what_caps_give():
    live = LiveSite(layout={"storage_gb_per_s": 10})
    pausing_mw = live.event("before", 10, drop_mw=99).feasible_mw
    live.take_offer("park", 200)
    refusal = live.event("deep", 10, hold_s=600, drop_mw=pausing_mw)
    assert refusal.result == "refused"
    assert "'park'" in refusal.reason
    assert 0.2 * refusal.baseline_mw < refusal.feasible_mw < 0.25 * refusal.baseline_mw


def test_parking_moves_ahead_of_an_event_that_would_pause_its_jobs():
    live = LiveSite()
    live.take_floor("park", 10, notice_s=2000)
    live.take_floor("pause", 10, notice_s=1700, hold_s=600)
    agenda = live.agenda()
    pause = next(limit for limit in agenda.limits if limit.id == "pause")
    assert all(slot.holds and slot.until < pause.due for slot in agenda.slots)
    assert live.status().risks == []


def test_a_year_of_bookings_is_accepted():
    live = LiveSite()
    for n in range(480):
        assert (
            live.event(f"e{n}", 10, 1800, (n + 1) * 0.75 * DAY_S, drop_mw=0.02).result == "accepted"
        )
    assert live.event("now", 1, drop_mw=0.02).result == "accepted"
    assert len(live.status().events) == 200


@pytest.fixture
def booked():
    """Half the servers are free, and the whole offer is booked for twenty days from now."""
    live = LiveSite(jobs=(JobGroup("work", 10, checkpoint_gb=1),))
    live.take_floor("far", 10, notice_s=20 * DAY_S, hold_s=1800)
    return live


def test_only_jobs_that_will_be_gone_or_can_be_parked_start_before_a_tight_booking(booked):
    booked.submit("endless")
    booked.submit("long", time_limit_s=21 * DAY_S)
    booked.submit("short", time_limit_s=120)
    booked.submit("movable", pause="freeze", checkpoint="api")
    booked.submit("unmeasured", pause="freeze")
    booked.wait(10)
    names = "endless", "long", "short", "movable", "unmeasured"
    states = {name: booked.state(name) for name in names}
    assert states == {
        "endless": "queued",
        "long": "queued",
        "short": "running",
        "movable": "running",
        "unmeasured": "queued",
    }
    assert booked.status().risks == []
    booked.ask(api.CancelEvent("far"))
    booked.wait(5)
    assert booked.state("endless") == "running"


def test_a_job_is_stopped_at_its_time_limit_but_gets_back_what_an_event_took():
    live = LiveSite(4)
    live.end_jobs(4)
    live.submit("job", servers=4, pause="freeze", time_limit_s=60)
    live.wait(15)
    live.take_offer("pause", 2, hold_s=40)
    live.wait(20)
    assert not live.cluster.plant.physics.running.any()
    live.wait(55)
    assert live.state("job") == "running"
    live.wait(25)
    job = live.ask(api.GetJob("job"))
    assert (job.state, job.why) == ("failed", "it ran past its time limit")


def test_a_placement_counts_before_it_is_committed():
    live = LiveSite(jobs=(JobGroup("work", 10),))
    before_w = live.agenda().floor_cache.floor(-1, True).power_w
    live.submit("gang", servers=8, pause="never")
    while not live.leader.arrivals.placing:
        live.wait(0.0002)
    assert live.leader.ledger.job_named["gang"].state == "queued"
    assert live.agenda().floor_cache.floor(-1, True).power_w > before_w + 8 * 3400


def test_a_start_waits_for_an_offer_to_be_taken_and_polling_does_not_hold_it_for_ever():
    live = LiveSite(jobs=(JobGroup("work", 10),))
    offered_mw = live.ask(api.GetOffer()).firm[2].firm_mw
    live.submit("gang", servers=8)
    live.wait(0.6)
    assert live.event("e", 10, drop_mw=offered_mw).result == "accepted"
    live.ask(api.CancelEvent("e"))
    for _ in range(10):
        live.ask(api.GetOffer())
        live.wait(0.5)
    assert live.state("gang") == "running"


def test_small_jobs_do_not_pass_a_gang_for_ever():
    live = LiveSite(8, jobs=(JobGroup("work", 0),))
    for n in range(8):
        live.submit(f"first-{n}", work_s=3 + 3 * n)
    live.submit("gang", servers=6, work_s=5)
    for n in range(100):
        live.submit(f"small-{n}", work_s=12 + n % 5)
    live.wait(70)
    assert live.state("gang") == "done"
    assert live.state("small-0") == "done", "they pass it while it could not start anyway"
    assert live.state("small-99") == "queued"


def test_a_gang_that_waits_for_endless_jobs_does_not_idle_the_rest_for_ever():
    live = LiveSite(4, jobs=(JobGroup("work", 0),))
    live.submit("first", servers=2, work_s=10)
    live.submit("gang", servers=4)
    live.submit("endless")
    live.wait(20)
    live.submit("next")
    live.wait(20)
    assert (live.state("endless"), live.state("next")) == ("running", "queued")
    live.wait(110)
    assert live.state("next") == "running"


def test_a_commitment_that_can_no_longer_be_kept_is_named_with_its_hall():
    live = LiveSite(40, layout={"halls": 2})
    live.take_floor("west", 10, notice_s=2 * DAY_S, hall="1")
    for server in live.cluster.servers[-8:]:
        server.agent.freeze()
    live.wait(8)
    assert [(risk.id, risk.hall) for risk in live.status().risks] == [("west", "1")]


def test_a_leader_whose_round_has_stalled_renews_no_lease_while_an_event_is_due():
    def lapses_after_stall(live):
        live.leader.govern = lambda snapshot: None
        live.wait(8)
        return live.status().lapses

    assert lapses_after_stall(LiveSite()) == 0
    live = LiveSite()
    live.event("e", 10, notice_s=2, drop_mw=0.02)
    assert lapses_after_stall(live) >= 20


def test_a_move_may_not_take_the_storage_that_parking_was_promised():
    jobs = JobGroup("work", 12, checkpoint_gb=40), JobGroup("work", 1, checkpoint_gb=3000)
    live = LiveSite(layout={"storage_gb_per_s": 10}, jobs=jobs)
    huge = next(job.id for job in live.cluster.genesis.running if job.spec.checkpoint_gb > 40)
    live.take_floor("park", 10, notice_s=400)
    live.wait(3)
    assert live.ask(api.MoveJob(huge)).code == "conflict"
    live.ask(api.CancelEvent("park"))
    assert live.ask(api.MoveJob(huge)).state == "leaving"


def test_jobs_that_could_not_start_and_be_parked_within_the_ramp_wait():
    live = LiveSite(100, layout={"ramp_mw_per_s": 0.005}, jobs=(JobGroup("work", 0),))
    live.event("e", 10, notice_s=60, limit_mw=0.04)
    spec = JobSpec("work", pause="freeze", checkpoint="api", checkpoint_gb=1)
    for n in range(100):
        live.send(api.SubmitJob(f"job-{n}", spec))
    live.wait(75)
    assert live.power_mw() < 0.04


def test_a_job_whose_limit_ends_it_just_before_an_event_may_run_on_where_it_is_cut_off():
    live = LiveSite(40, jobs=(JobGroup("work", 0),))
    live.event("e", 10, notice_s=400, limit_mw=0.0074)
    live.submit("soon", servers=20, time_limit_s=200)
    live.wait(5)
    assert live.state("soon") == "queued"


@pytest.mark.parametrize("why", ["postponed", "ended under a limit that needs nothing"])
def test_parked_jobs_return_once_no_event_needs_their_servers_off(why):
    live = LiveSite()
    live.event("week", 10, hold_s=7 * DAY_S, limit_mw=1)
    live.take_floor("e", 100, hold_s=20)
    live.wait(50)
    assert live.status().jobs.get("parked")
    if why == "postponed":
        assert live.ask(api.AmendEvent("e", 1, start=live.world.calendar(3000))).accepted
    live.wait(130)
    assert live.status().jobs == {"running": 20}


def test_queued_jobs_do_not_take_the_servers_of_parked_ones():
    live = LiveSite(40)
    first = {job.id for job in live.cluster.genesis.running}
    live.event("e", 100, hold_s=150, limit_mw=0.06)
    for n in range(20):
        live.submit(f"later-{n}", pause="freeze")
    live.wait(200)
    assert live.status().jobs.get("parked")
    live.wait(150)
    assert {job.id for job in live.ask(api.ListJobs(state="running")).items} == first


def test_an_offer_beside_a_chain_of_parking_bookings_lays_out_only_those_near_it():
    live = LiveSite()
    for n in range(1, 31):
        live.take_floor(f"e{n}", 10, notice_s=3000 * n)
    agenda, placed = live.agenda(), []
    assert len(agenda.slots) == 30
    place = agenda._place
    agenda._place = lambda *arguments: placed.append(arguments) or place(*arguments)
    draft = replace(agenda.limits[10], id="draft")
    assert agenda.eroded_by(draft, None, 0.0) is None
    assert len(placed) <= 3


def test_one_events_pauses_do_not_make_a_gentle_one_block_a_slot():
    live = LiveSite(40)
    live.take_floor("park", 10, notice_s=400)
    live.event("gentle", 10, notice_s=20, hold_s=600, drop_mw=0.01)
    live.take_offer("brief", 10, hold_s=20)
    live.wait(25)
    assert live.status().risks == []


def test_a_commitment_that_is_already_late_may_not_be_blocked_further():
    live = LiveSite(40, layout={"storage_gb_per_s": 20})
    live.take_offer("park", 200)
    for store in list(live.cluster.storage.stores.values())[:2]:
        store.kill()
    live.wait(60)
    for store in list(live.cluster.storage.stores.values())[:2]:
        store.revive()
    live.wait(3)
    assert [risk.id for risk in live.status().risks] == ["park"]
    assert "'park'" in live.event("pause", 10, hold_s=300, drop_mw=0.12).reason
