"""The gaps that cut-off servers and ended jobs leave in the slices, judged by the true power."""

from random import Random

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.control.power.test_ramp import steepest_w
from wattlease.control.plan.spares import spares
from wattlease.control.power.ladder import RUNGS, Ladder
from wattlease.model import api
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.checks.ramp import FIRST_BEATS_S
from wattlease_lab.scenario.schema import JobGroup

RAMP_W = 12_500
pytestmark = pytest.mark.full


def sliced_site(servers, nodes=1, ramp_w=RAMP_W, mw_per_min=None, **tables):
    jobs = (JobGroup("work", servers // nodes, nodes, pause="default"),)
    layout = {"ramp_mw_per_s": ramp_w / 1e6, "ramp_mw_per_min": mw_per_min}
    live = LiveSite(servers, jobs=jobs, layout=layout, **tables)
    while not live.status().steady:
        live.wait(1)
    return live


def by_phase(live):
    return sorted(live.leader.ledger.state.jobs.values(), key=lambda job: job.phase_s)


def cut_as_slices_begin(hold_s):
    live = sliced_site(100)
    live.cluster.network.cut.update(job.servers[0] for job in by_phase(live)[:5])
    event = live.take_offer("e", 2, hold_s=hold_s)
    live.wait(3)
    return live, event


def shifts_s(live):
    ranks = (server.agent.hardware.scan() for server in live.cluster.servers)
    return [rank.shift_s if rank else 0.0 for rank in ranks]


def test_the_ramp_limit_holds_when_half_of_the_sliced_jobs_are_cancelled():
    live = sliced_site(60)
    live.take_offer("e", 1, hold_s=6)
    live.wait(6)
    since_s = live.world.t_s
    for job in Random(2).sample(live.cluster.genesis.running, 30):
        live.send(api.CancelJob(job.id))
    live.wait(60)
    assert steepest_w(live, since_s) <= RAMP_W
    assert live.status().jobs == {"running": 30, "cancelled": 30}


def test_cancelled_jobs_of_one_phase_are_gone_before_the_window_ends():
    live = sliced_site(60)
    event = live.take_offer("e", 1, hold_s=60)
    live.wait(6)
    since_s = live.world.t_s
    for job in by_phase(live)[:15]:
        live.send(api.CancelJob(job.id))
    live.wait(50)
    assert live.status().jobs["cancelled"] == 15
    live.wait(10)
    assert steepest_w(live, since_s) <= RAMP_W
    assert live.window_mw(event.due, event.end, None).max() <= 1.03 * event.target_mw


def test_the_limit_holds_when_servers_of_one_phase_are_cut_off_as_slices_begin():
    live, event = cut_as_slices_begin(hold_s=12)
    since_s = live.world.t_s
    live.wait(10)
    assert steepest_w(live, since_s) <= RAMP_W
    assert any(shifts_s(live))
    live.wait(120)
    live.assert_kept(event)
    assert steepest_w(live, since_s) <= RAMP_W
    assert not np.array(shifts_s(live))[live.snapshot().running].any()


def test_a_new_leader_goes_by_the_shifts_that_the_agents_report():
    live, event = cut_as_slices_begin(hold_s=30)
    since_s = live.world.t_s
    live.wait(5)
    live.cluster.leader().kill()
    live.wait(10)
    snapshot = live.snapshot()
    believed_s = snapshot.draws.phase_s - snapshot.allocations.phase_s
    assert any(shifts_s(live))
    assert believed_s == pytest.approx(shifts_s(live), abs=1e-3)
    live.wait(25)
    assert steepest_w(live, since_s) <= RAMP_W
    assert live.window_mw(event.due, event.end, None).max() <= 1.03 * event.target_mw
    assert live.ask(api.GetEvent("e")).verdict in ("kept", "unknown")


def test_the_gap_of_servers_that_lose_power_is_filled_after_its_first_beats():
    live = sliced_site(100)
    live.take_offer("e", 2, hold_s=30)
    live.wait(6)
    for job in by_phase(live)[:5]:
        live.cluster.plant.crash(live.cluster.site.index_of[job.servers[0]], live.world.now)
    since_s = live.world.t_s + FIRST_BEATS_S
    live.wait(20)
    assert steepest_w(live, since_s) <= RAMP_W


def test_a_site_of_gangs_slices_only_as_many_as_leave_room_for_the_worst_cut():
    live = sliced_site(200, nodes=2, ramp_w=25_000)
    left_out = spares(snapshot := live.snapshot())
    assert 0 < left_out.sum() < 100
    assert (Ladder(snapshot, 1e9).rungs[snapshot.units.servers(left_out), 0] > 2 * RUNGS).all()
    sliced = {
        int(number) for number in snapshot.allocations.number[snapshot.units.heads][~left_out]
    }
    worst = [job for job in by_phase(live) if job.number in sliced][:5]
    live.cluster.network.cut.update(name for job in worst for name in job.servers)
    event = live.take_offer("e", 2, hold_s=15)
    since_s = live.world.t_s + FIRST_BEATS_S
    live.wait(25)
    assert steepest_w(live, since_s) <= 25_000
    live.assert_kept(event)


def crash_in_slices(dark_s):
    """A third of the site loses power. Their slices were neighbours, so the gap is a deep one."""
    live = sliced_site(24)
    live.take_offer("e", 2, hold_s=60)
    live.wait(8)
    faults = ScenarioFaults(live.cluster, DiskFaults(live.cluster, careful=True))
    faults.strike("crash", "agent", [job.servers[0] for job in by_phase(live)[:8]], dark_s)
    return live


def test_a_gap_that_opens_with_no_leader_is_filled_as_soon_as_one_can_tell():
    live = crash_in_slices(dark_s=60)
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(10)
    assert steepest_w(live, live.world.t_s - 3) > RAMP_W
    for controller in live.cluster.controllers:
        controller.revive()
    while not (live.cluster.leader() and live.leader and live.leader.settled):
        live.wait(0.05)
    since_s = live.world.t_s + FIRST_BEATS_S
    live.wait(15)
    assert steepest_w(live, since_s - 1) <= RAMP_W


def test_the_book_has_a_claim_for_the_gap_of_servers_that_may_be_booting():
    live = crash_in_slices(dark_s=1.5)
    live.wait(5)
    assert live.snapshot().silent.sum() == 8
    assert live.leader.ramp.book.standing.ripple_w >= steepest_w(live, live.world.t_s - 2.5)


def test_rises_keep_their_room_while_silent_servers_may_or_may_not_be_slicing():
    ramp_w = 80_000
    live = sliced_site(120, ramp_w=ramp_w)
    live.cluster.network.cut.update(job.servers[0] for job in by_phase(live)[:24])
    assert live.event("e", 10, hold_s=5, drop_mw=0.34).result == "accepted"
    live.wait(14)
    assert live.leader.ramp.book.room_w > 0.2 * ramp_w
    since_s, held_mw = live.world.t_s, live.power_mw()
    live.wait(11)
    assert (live.power_mw() - held_mw) * 1e6 > 1.2 * ramp_w
    assert steepest_w(live, since_s) <= ramp_w
