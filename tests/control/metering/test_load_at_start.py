"""A drop that is accepted in another event is owed without the load that has ended since."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import JOB_MW, lighten, restart_controllers
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def lighter_mw(live):
    """With load that has only grown lighter, of which an answer counts what the jobs lack."""
    return (live.leader.history.baseline_w(-1) - live.load_w()) / 1e6


def have_moved(live):
    return any(job.why == "moved" for job in live.leader.ledger.state.jobs.values())


def half_emptied_hall():
    """Jobs have left hall 0 for its drop. Also the servers there whose jobs are too big to."""
    jobs = JobGroup("work", 14, checkpoint_gb=1), JobGroup("work", 6, checkpoint_gb=1e5)
    live = LiveSite(40, layout={"halls": 2}, jobs=jobs)
    live.event("e", 10, hold_s=20, notice_s=100, hall="0", drop_mw=0.02)
    live.wait(20)
    assert have_moved(live)
    staying = np.flatnonzero(live.snapshot().allocations.checkpoint_gb[:20] > 1)
    return live, staying[:2]


def draw_less(live, servers, by_w=4000):
    physics = live.cluster.plant.physics
    physics._high_w[servers] -= by_w
    physics._low_w[servers] -= by_w


@pytest.mark.parametrize("failover_s", [None, 0, 4])
def test_a_drop_follows_the_meter_after_jobs_have_been_moved_for_it(failover_s):
    live, staying = half_emptied_hall()
    draw_less(live, staying)
    if failover_s is not None:
        live.wait(failover_s)
        live.cluster.leader().kill()
    live.wait(85 - (failover_s or 0))
    assert live.fallen_mw(hall="0") == pytest.approx(0.008, rel=0.1)


@pytest.mark.parametrize("crashes", [False, True])
def test_a_job_that_grows_lighter_and_then_leaves_falls_only_once(crashes):
    live, staying = half_emptied_hall()
    draw_less(live, staying[:1])
    live.wait(15)
    if crashes:
        live.cluster.servers[staying[0]].agent.hardware.stop("done")
    else:
        number = live.leader.allocations.number[staying[0]]
        live.ask(api.CancelJob(live.leader.ledger.state.jobs[number].id))
    live.wait(70)
    assert live.fallen_mw(hall="0") == pytest.approx(JOB_MW, rel=0.1)


def test_jobs_that_read_their_input_again_after_their_moves_are_no_fall_in_load():
    live = LiveSite(40, layout={"halls": 2}, jobs=(JobGroup("work", 20, checkpoint_gb=1),))
    physics, load = live.cluster.plant.physics, live.cluster.plant.physics.load
    physics.load = lambda server, _, *more: load(server, replace(WORK, busy_w=1800), *more)
    live.event("e", 10, hold_s=20, notice_s=60, hall="0", drop_mw=0.02)
    live.wait(62)
    assert have_moved(live)
    assert live.fallen_mw(hall="0") < 0.001


def test_a_dip_that_is_over_before_the_start_is_no_fall_in_load():
    live = LiveSite(21, jobs=(JobGroup("work", 20),))
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    event = live.event("e", 10, notice_s=60, drop_mw=0.95 * offer_mw)
    lighten(live, 2)
    live.wait(15)
    lighten(live, 2, by_w=-4000)
    live.assert_kept(event)


def test_jobs_that_an_earlier_event_holds_back_are_no_fall_in_load():
    live = LiveSite()
    live.event("first", 5, hold_s=60, drop_mw=0.04)
    live.event("e", 5, notice_s=40, drop_mw=0.02)
    live.wait(45)
    assert live.fallen_mw() < 0.001


def strays(**site):
    jobs = JobGroup("work", 6), JobGroup("work", 2, registered=False)
    live = LiveSite(8, jobs=jobs, **site)
    live.wait(15)
    return live, min(live.cluster.plant.unregistered())


def idle(live, server):
    live.cluster.plant.physics.load(server, replace(WORK, busy_w=GPU.idle_w), 0.0)
    live.cluster.plant._unregistered.pop(server)


@pytest.mark.parametrize("ends", ["never", "before", "meanwhile", "after"])
@pytest.mark.parametrize("change", ["failover", "site"])
def test_a_new_leader_in_an_earlier_event_follows_load_of_no_known_job(change, ends):
    live, stray = strays(changeable=True)
    assert live.event("first", 5, hold_s=60, drop_mw=0.001).result == "accepted"
    assert live.event("e", 5, notice_s=25, drop_mw=0.002).result == "accepted"
    for stage in ("before", "meanwhile", "after"):
        live.wait(5)
        if stage == ends:
            idle(live, stray)
        if stage == "meanwhile" and change == "failover":
            live.cluster.leader().kill()
        elif stage == "meanwhile":
            [workload] = live.site_in_force().workloads
            assert live.apply(workloads=(replace(workload, busy_w=6300.0),)).applied
    live.wait(12)
    assert live.fallen_mw() == pytest.approx(JOB_MW * (ends != "never"), abs=0.0005)


def test_the_site_follows_load_of_no_known_job_beside_another_halls_event():
    live, stray = strays(layout={"halls": 2})
    other = str(1 - live.leader.inventory.hall[stray])
    assert live.event("first", 5, hold_s=90, hall=other, drop_mw=0.001).result == "accepted"
    assert live.event("e", 5, notice_s=40, drop_mw=0.002).result == "accepted"
    idle(live, stray)
    live.wait(42)
    assert lighter_mw(live) == pytest.approx(JOB_MW, abs=0.0005)


def drop_beside_a_silent_server(ends, notice_s=0):
    live = LiveSite(20)
    silent = live.cluster.servers[3]
    live.cluster.network.cut.update([silent.name])
    live.wait(1)
    if ends:
        silent.agent.hardware.stop("done")
    live.wait(18)
    event = live.event("e", 5, hold_s=25, notice_s=notice_s, drop_mw=0.03)
    live.wait(notice_s + 8)
    return live, silent, event


@pytest.mark.parametrize(("notice_s", "failover"), [(0, False), (0, True), (20, True)])
def test_a_job_that_is_found_to_have_ended_unseen_does_not_move_the_target(notice_s, failover):
    live, _, event = drop_beside_a_silent_server(ends=True, notice_s=notice_s)
    if failover:
        live.cluster.leader().kill()
    live.cluster.network.cut.clear()
    live.assert_kept(event)


def test_a_drop_is_kept_while_the_server_stays_silent():
    live, _, event = drop_beside_a_silent_server(ends=True)
    live.assert_kept(event)


def test_a_job_that_is_heard_again_may_end_and_cast_no_doubt():
    live, silent, event = drop_beside_a_silent_server(ends=False)
    live.cluster.network.cut.clear()
    live.wait(4)
    silent.agent.hardware.stop("done")
    live.wait(4)
    live.cluster.leader().kill()
    live.assert_kept(event)


def test_a_booking_is_kept_though_no_controller_remembers_the_load_at_its_start():
    live = LiveSite()
    live.event("first", 5, hold_s=40, drop_mw=0.01)
    drop = live.event("e", 5, hold_s=10, notice_s=25, drop_mw=0.02)
    limit = live.event("limit", 5, hold_s=10, notice_s=25, limit_mw=0.11)
    live.wait(10)
    restart_controllers(live)
    live.assert_kept(drop)
    live.assert_kept(limit)


def test_a_drop_whose_start_is_older_than_the_record_is_refused():
    live = LiveSite(4)
    live.wait(240)
    refusal = live.event("e", 300, notice_s=-240, drop_mw=0.002)
    assert (refusal.result, "baseline_mw" in refusal.reason) == ("refused", True)
    assert live.event("fixed", 300, notice_s=-240, drop_mw=0.002, **live.fixed()).target_mw
    assert live.event("limit", 300, notice_s=-240, limit_mw=0.022).target_mw
    assert live.event("recent", 300, notice_s=-120, drop_mw=0.002).target_mw


@pytest.mark.parametrize(
    ("held", "failover"), [(False, False), (False, True), (True, False), (True, True)]
)
def test_to_cancel_a_job_that_waits_is_no_fall_in_load(held, failover):
    live = LiveSite(8, jobs=(JobGroup("work", 1, 4), JobGroup("work", 4)))
    gang = next(x for x in live.leader.ledger.state.jobs.values() if x.spec.servers == 4)
    live.ask(api.DrainNode(gang.servers[0]))
    live.cluster.servers[live.cluster.site.index_of[gang.servers[0]]].agent.hardware.stop("done")
    live.wait(25)
    assert live.state(gang.id) == "queued"
    assert live.event("e", 5, notice_s=15, drop_mw=0.004).result == "accepted"
    if held:
        assert live.event("first", 2, hold_s=30, drop_mw=0.001).result == "accepted"
    if failover:
        live.cluster.leader().kill()
    live.wait(8)
    live.ask(api.CancelJob(gang.id))
    live.wait(9)
    assert live.fallen_mw() < 0.0005


def test_a_drop_just_after_an_event_lacks_the_jobs_that_ended_though_others_are_past_their_peak():
    live = LiveSite(8)
    draw_less(live, np.arange(4, 8))
    live.wait(15)
    assert live.event("first", 2, hold_s=20, drop_mw=0.001).result == "accepted"
    live.end_jobs(3)
    live.wait(6)
    assert live.event("e", 5, drop_mw=0.002).fallen_mw == pytest.approx(3 * JOB_MW, rel=0.05)


def test_a_new_leader_in_an_event_takes_a_job_that_ends_at_what_it_last_drew():
    live = LiveSite(8)
    draw_less(live, np.arange(3))
    live.wait(15)
    assert live.event("e", 5, notice_s=20, drop_mw=0.002).result == "accepted"
    assert live.event("first", 2, hold_s=30, drop_mw=0.02).result == "accepted"
    live.wait(3)
    live.cluster.leader().kill()
    live.wait(4)
    live.end_jobs(3)
    live.wait(15)
    assert live.fallen_mw() == pytest.approx(3 * (JOB_MW - 0.004), abs=0.0005)


@pytest.mark.parametrize(("passes", "failover"), [(True, False), (True, True), (False, False)])
def test_a_light_phase_that_passes_under_a_cap_is_no_fall_in_load(passes, failover):
    live = LiveSite(12, layout={"halls": 2}, jobs=(JobGroup("work", 12, pausable=False),))
    assert live.event("e", 5, notice_s=45, drop_mw=0.002).result == "accepted"
    assert live.event("first", 2, hold_s=90, hall="0", drop_mw=0.002).result == "accepted"
    light = np.flatnonzero(live.leader.inventory.hall == 1)[:3]
    draw_less(live, light)
    live.wait(15)
    assert live.event("cap", 5, hold_s=90, hall="1", limit_mw=0.0345).result == "accepted"
    live.wait(8)
    if failover:
        live.cluster.leader().kill()
    if passes:
        draw_less(live, light, by_w=-4000)
    live.wait(25)
    assert lighter_mw(live) == pytest.approx(0 if passes else 0.012, abs=0.001)


def test_a_light_job_that_ends_in_a_failover_falls_only_once():
    live = LiveSite(12, layout={"halls": 2})
    assert live.event("e", 5, notice_s=30, drop_mw=0.002).result == "accepted"
    assert live.event("first", 2, hold_s=90, hall="0", drop_mw=0.002).result == "accepted"
    light = np.flatnonzero(live.leader.inventory.hall == 1)[:3]
    draw_less(live, light)
    live.wait(15)
    jobs = [live.leader.allocations.job_on(server).id for server in light]
    live.leader.loads.advance = lambda *_: None
    live.ask_together([api.CancelJob(name) for name in jobs])
    live.wait(2)
    live.cluster.leader().kill()
    live.wait(16)
    assert live.fallen_mw() == pytest.approx(3 * JOB_MW, rel=0.05)
