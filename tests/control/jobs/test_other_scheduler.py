"""A site whose jobs another scheduler starts."""

import dataclasses
from dataclasses import replace
from datetime import timedelta

import pytest
from msgspec import structs

from tests.control.live import DAY_S, LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from tests.runner.sites import SCENARIO
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import LEAST_SHARE
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.scenario.schema import JobGroup, parse

SLURM = {"slurm": {}}


def report(live, busy=0, left_s=None):
    names = [server.name for server in live.cluster.site.servers]
    occupied = (api.Occupied(tuple(names[len(names) - busy :]), left_s),) if busy else ()
    return live.ask(api.ReportOccupancy(occupied))


def book_with_room(live, room_mw):
    offer = live.event("?", 10, notice_s=DAY_S, drop_mw=99, **live.fixed())
    limit_mw = offer.baseline_mw - offer.feasible_mw + room_mw
    assert live.event("e", 10, notice_s=DAY_S, limit_mw=limit_mw).result == "accepted"


@pytest.fixture
def live():
    return LiveSite(sections=SLURM, jobs=(JobGroup("work", 10),))


def test_with_the_adapter_silent_only_what_caps_give_on_every_server_is_offered(live):
    assert live.status().scheduler_silent
    refusal = live.event("blind", 10, notice_s=15, drop_mw=0.02)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert "adapter is silent" in refusal.reason
    report(live)
    assert not live.status().scheduler_silent
    assert live.event("told", 10, notice_s=15, drop_mw=0.02).result == "accepted"


def test_an_adapter_that_cannot_hold_starts_counts_as_silent_and_status_says_why(live):
    report(live)
    for _ in range(6):
        live.wait(1)
        live.ask(api.ReportOccupancy((), "no hold"))
    assert (live.status().scheduler_silent, live.status().scheduler_fault) == (True, "no hold")
    report(live)
    live.wait(1)
    assert (live.status().scheduler_silent, live.status().scheduler_fault) == (False, None)


def test_a_far_booking_holds_only_the_jobs_that_could_be_running_then(live):
    report(live)
    event = live.take_floor("far", 10, notice_s=20 * DAY_S)
    [hold] = report(live).holds
    assert 0 < (event.start - hold.since).total_seconds() < 300
    assert hold.until > event.end
    assert live.ask(api.ReserveStart("work", 4, time_limit_s=120)).granted
    assert not live.ask(api.ReserveStart("work", 4, time_limit_s=21 * DAY_S)).granted
    assert not live.ask(api.ReserveStart("work", 1)).granted
    # Until its stop has been measured, a job that may be frozen counts like one that may not.
    assert not live.ask(api.ReserveStart("work", 1, pause="freeze")).granted


def test_a_start_that_may_share_a_server_is_charged_for_the_gang_that_it_would_tie():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 1, nodes=10),))
    report(live)
    book_with_room(live, 0.0115)
    assert not live.ask(api.ReserveStart("work", 1, shares=True)).granted
    assert live.ask(api.ReserveStart("work", 1)).granted


def test_a_granted_start_raises_no_alarm_once_it_is_seen_too(live):
    report(live)
    book_with_room(live, 0.0115)
    assert all(live.ask(api.ReserveStart("work", 1)).granted for _ in range(2))
    for _ in range(8):
        report(live, busy=2)
        live.wait(1)
        assert not live.status().at_risk


def test_grants_add_up_before_their_jobs_are_seen(live):
    report(live)
    book_with_room(live, 0.01)
    assert [live.ask(api.ReserveStart("work", 1)).granted for _ in range(4)] == [1, 1, 0, 0]


@pytest.mark.parametrize(("left_s", "at_risk"), [(120, False), (2 * DAY_S, True), (None, True)])
def test_reported_load_endangers_a_booking_only_if_it_can_last_until_then(live, left_s, at_risk):
    report(live)
    live.take_floor("e", 10, notice_s=DAY_S)
    report(live, busy=6, left_s=left_s)
    live.wait(1.5)
    status = live.status()
    assert (status.unregistered_servers, status.at_risk) == (6, at_risk)


def test_unregistered_load_runs_free_until_an_event_and_then_shows_as_slowed():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 20, registered=False),))
    status = live.status()
    assert (status.unregistered_servers, status.scheduler_silent) == (20, True)
    assert status.power_mw == pytest.approx(0.122, rel=0.01)
    live.take_offer("e", 10)
    live.wait(12)
    assert live.status().work_share < 0.9


def added_w(live, request):
    """To the site's floor, if this start were granted."""
    floors = live.agenda().floor_cache
    with_it = replace(floors, arrivals=live.leader.arrivals.let_in(floors.snapshot, request))
    return with_it.floor(WHOLE_SITE, True).power_w - floors.floor(WHOLE_SITE, True).power_w


def test_a_start_that_outgrows_its_type_of_server_counts_on_the_others():
    kinds = structs.replace(GPU, count=5), structs.replace(GPU, name="big", count=1)
    workloads = WORK, structs.replace(WORK, name="hungry", server_type="big")
    live = LiveSite(sections=SLURM, server_types=kinds, workloads=workloads, jobs=())
    assert added_w(live, api.ReserveStart("hungry", 5, pause="never")) >= 5 * 3500


def test_a_start_that_joins_one_part_of_a_job_leaves_only_caps_for_all_its_parts():
    live = LiveSite(12, sections=SLURM, layout={"halls": 2}, jobs=(JobGroup("work", 0),))
    for hall in "01":
        names = tuple(x.name for x in live.cluster.site.servers if x.hall == hall)
        spec = JobSpec("work", servers=len(names), pause="freeze", external="slurm:1")
        assert live.ask(api.SubmitJob(f"part{hall}", spec, names)).id
    live.wait(30)
    start = api.ReserveStart("work", 1, pause="never", shares=True)
    assert added_w(live, start) >= 12 * 3500 * (1 - LEAST_SHARE)


def test_no_event_slows_a_job_whose_limit_a_silent_adapter_cannot_move():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 20, registered=False),))
    report(live, busy=20, left_s=600)
    assert live.event("running", 10, hold_s=300, drop_mw=0.002).result == "accepted"
    live.wait(7)
    refusal = live.event("new", 10, drop_mw=0.003)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert "lent no time" in refusal.reason
    assert {firm.firm_mw for firm in live.ask(api.GetOffer()).firm} == {0}
    assert not live.ask(api.AmendEvent("running", 1, hold_s=900)).accepted
    assert live.ask(api.AmendEvent("running", 1, hold_s=200)).accepted
    assert live.event("after its limit", 10, notice_s=DAY_S, limit_mw=0.12).result == "accepted"
    report(live, busy=20, left_s=600)
    assert live.event("heard", 10, drop_mw=0.003).result == "accepted"


def test_a_new_leader_takes_jobs_that_it_has_had_no_report_of_to_have_limits(live):
    spec = JobSpec("work", pause="freeze", external="slurm:1")
    live.ask(api.SubmitJob("slurm-1", spec, (live.cluster.site.servers[-1].name,)))
    live.wait(1)
    assert live.event("e", 10, notice_s=DAY_S, limit_mw=0.12).result == "refused"


def test_a_far_booking_that_any_job_could_bear_is_held_too(live):
    report(live)
    assert live.event("slight", 10, notice_s=DAY_S, limit_mw=0.12).result == "accepted"
    assert len(report(live).holds) == 1


def test_a_start_is_charged_with_all_that_an_earlier_event_may_lend_it(live):
    report(live)
    live.take_floor("second", 10, notice_s=3600)
    assert live.event("first", 10, hold_s=10, notice_s=1800, limit_mw=0.12).result == "accepted"
    assert not live.ask(api.ReserveStart("work", 4, time_limit_s=3600 - 600)).granted
    assert live.ask(api.ReserveStart("work", 4, time_limit_s=3600 - 900)).granted


def test_a_grant_counts_for_as_long_as_its_job_may_take_to_start(live):
    report(live)
    book_with_room(live, 0.0115)
    assert live.ask(api.ReserveStart("work", 2)).granted
    live.wait(api.GRANT_LIFE_S)
    assert not live.ask(api.ReserveStart("work", 2)).granted


def test_the_alarm_counts_a_granted_start_that_has_yet_to_be_seen(live):
    report(live)
    book_with_room(live, 0.0082)
    report(live, busy=1, left_s=120)
    live.wait(1.5)
    assert live.ask(api.ReserveStart("work", 2)).granted
    report(live, busy=1)
    live.wait(1.5)
    assert live.status().at_risk
    live.wait(12)
    assert not live.status().at_risk


def test_a_new_leader_goes_on_pacing_the_jobs_that_queued_up_in_an_event():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 2),), layout={"ramp_mw_per_s": 0.01})
    report(live)
    assert live.event("e", 10, hold_s=5, drop_mw=0.002).result == "accepted"
    live.wait(40)
    live.cluster.leader().kill()
    live.wait(8)
    assert not all(live.ask(api.ReserveStart("work", 2)).granted for _ in range(8))


def test_a_start_at_full_speed_is_charged_its_whole_draw(live):
    report(live)
    book_with_room(live, 0.0082)
    assert not live.ask(api.ReserveStart("work", 2, full_speed=True)).granted
    assert live.ask(api.ReserveStart("work", 2)).granted


def test_grants_that_are_counted_twice_make_no_room_for_another():
    live = LiveSite(8, sections=SLURM, jobs=(JobGroup("work", 2),))
    report(live)
    book_with_room(live, 0.013)
    assert live.ask(api.ReserveStart("work", 3)).granted
    report(live, busy=3)
    live.wait(1)
    assert not live.ask(api.ReserveStart("work", 3)).granted


def reserve(live, mw, notice_s=0):
    start = live.world.calendar(notice_s)
    request = ReserveRequest(f"r{mw}", mw, start, start + timedelta(hours=1), 10, 30)
    return live.ask(api.BookReserve(request))


@pytest.mark.parametrize("notice_s", [0, 600])
def test_an_armed_reserve_holds_starts_through_its_period_and_a_call_at_its_end(live, notice_s):
    report(live)
    start = live.world.calendar(notice_s)
    assert reserve(live, 0.02, notice_s).result == "accepted"
    answer = report(live)
    [hold] = answer.holds
    assert hold.standing and hold.since <= max(start, answer.at)
    assert hold.until >= start + timedelta(hours=1, seconds=30)


def test_a_reserve_is_refused_while_the_adapter_is_silent(live):
    assert "adapter is silent" in reserve(live, 0.01).reason
    report(live)
    assert reserve(live, 0.011).result == "accepted"


def test_the_adapter_is_told_that_the_job_of_a_server_that_is_cut_off_is_slowed():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 10),))
    assert live.ask(api.ListJobs(affected=True)).total == 0
    server = int(live.snapshot().units.heads[0])
    live.cluster.servers[server].agent.kill()
    live.wait(15)
    [job] = live.ask(api.ListJobs(affected=True)).items
    assert list(job.servers) == [live.cluster.site.servers[server].name]


def paused_site(seed):
    """Caps save so little there that an event of 13.5 kW pauses the three cheap servers."""
    real = parse(SCENARIO)
    jobs = [JobGroup("w", 1, nodes=nodes, pause="freeze") for nodes in (2, 1)]
    live = LiveSite(
        8,
        sections=SLURM,
        seed=seed,
        layout={"ramp_mw_per_s": 0.02},
        server_types=real.server_types,
        workloads=real.workloads,
        physics=real.physics,
        jobs=(*jobs, JobGroup("w", 2, weight=1000, pause="freeze")),
    )
    for _ in range(13):
        report(live)
        live.wait(1)
    live.wait(seed * 0.037)
    return live


def any_start_is_granted(live):
    for tenth in range(60):
        if tenth % 10 == 0:
            report(live)
        if live.ask(api.ReserveStart("w", 1, pause="freeze")).granted:
            return True
        live.wait(0.1)
    return False


EVENT = api.SubmitEvent(api.EventRequest("event", 10, 100, drop_mw=0.0135))


@pytest.mark.parametrize("seed", range(1, 5))
def test_no_start_is_granted_the_room_of_a_job_that_is_paused_as_cover(seed):
    live = paused_site(seed)
    snapshot = live.snapshot()
    cheap = min(snapshot.units.heads, key=lambda head: snapshot.allocations.weight[head])
    agent = live.cluster.servers[int(cheap)].agent
    agent.freeze()
    live.world.after(0.6 + 0.5 * (seed % 4), agent.thaw)
    assert live.ask(EVENT).result == "accepted"
    live.wait(1)
    assert not any_start_is_granted(live)


@pytest.mark.parametrize("seed", range(1, 9))
def test_an_event_that_starts_now_does_not_wait_for_a_start_that_rounding_put_ahead(seed):
    live = paused_site(seed)
    assert live.ask(EVENT).result == "accepted"
    [limit] = live.leader.commitments.of("event")
    snapshot = live.snapshot()
    live.leader.commitments.near = [dataclasses.replace(limit, start=snapshot.now + 1e-6)]
    live.leader.events.time_shedding(snapshot)
    assert live.leader.commitments.waits_until(limit) <= snapshot.now
    assert not any_start_is_granted(live)
