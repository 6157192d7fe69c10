"""No loss of throttled servers, and no end of their jobs, takes a rise past the ramp limit."""

from random import Random

import pytest

from tests.control.live import LiveSite
from tests.control.ramp.sites import (
    RAMP_W,
    crash,
    cut,
    first_servers,
    jobs_of,
    mixed_site,
    site_of_gangs,
    steady,
    steepest_after_w,
    take_whole_offer,
    throttled_servers,
    throttled_site,
    wait_until,
)
from wattlease.model import api
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = pytest.mark.full
WIDER_W = 30_000


def test_half_of_the_throttled_jobs_are_cancelled():
    live = throttled_site(60)
    live.take_offer("e", 1, hold_s=6)
    live.wait(6)
    since_s = live.world.t_s
    for job in Random(2).sample(live.cluster.genesis.running, 30):
        live.send(api.CancelJob(job.id))
    live.wait(60)
    assert steepest_after_w(live, since_s) <= RAMP_W
    assert live.status().jobs == {"running": 30, "cancelled": 30}


def test_cancelled_jobs_are_gone_before_the_window_ends():
    live = throttled_site(60)
    event = live.take_offer("e", 1, hold_s=60)
    live.wait(6)
    since_s = live.world.t_s
    for job in jobs_of(live)[:15]:
        live.send(api.CancelJob(job.id))
    live.wait(50)
    assert live.status().jobs["cancelled"] == 15
    live.wait(10)
    assert steepest_after_w(live, since_s) <= RAMP_W
    assert live.window_mw(event.due, event.end, None).max() <= 1.03 * event.target_mw


def test_the_throttled_jobs_of_15_servers_finish_at_once():
    live = mixed_site(WIDER_W, gpus=80)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 6)
    plant, site = live.cluster.plant, live.cluster.site
    for name in throttled_servers(live)[:15]:
        plant._vacate(plant._board.column(site.index_of[name]), "done", live.world.now)
    live.wait(10)
    assert steepest_after_w(live, end_s - 6) <= WIDER_W


@pytest.mark.parametrize(("servers", "nodes", "ramp_w"), [(100, 1, RAMP_W), (200, 2, 25_000)])
def test_a_twentieth_of_the_servers_are_cut_off_as_throttles_begin(servers, nodes, ramp_w):
    live = throttled_site(servers, nodes, ramp_w)
    cut(live, [name for job in jobs_of(live)[:5] for name in job.servers])
    since_s, event = live.world.t_s, live.take_offer("e", 2, hold_s=12)
    live.assert_kept(event)
    live.cluster.network.cut.clear()
    live.wait(60)
    assert steepest_after_w(live, since_s) <= ramp_w
    assert not throttled_servers(live)


def test_the_leader_is_killed_after_such_a_cut():
    live = throttled_site(100)
    cut(live, first_servers(live))
    since_s, event = live.world.t_s, live.take_offer("e", 2, hold_s=30)
    live.wait(8)
    live.cluster.leader().kill()
    live.wait(35)
    assert steepest_after_w(live, since_s) <= RAMP_W
    assert live.window_mw(event.due, event.end, None).max() <= 1.03 * event.target_mw
    assert live.ask(api.GetEvent("e")).verdict in ("kept", "unknown")


@pytest.mark.parametrize(("lost", "mw_per_min"), [(5, None), (8, 0.5)])
def test_throttled_servers_lose_power_in_the_window(lost, mw_per_min):
    live = throttled_site(100, mw_per_min=mw_per_min)
    live.take_offer("e", 2, hold_s=60)
    live.wait(13)
    since_s = live.world.t_s
    crash(live, throttled_servers(live)[:lost])
    live.wait(25)
    assert steepest_after_w(live, since_s) <= RAMP_W


def test_a_third_of_the_site_loses_power_while_there_is_no_leader():
    live = throttled_site(24)
    live.take_offer("e", 2, hold_s=60)
    live.wait(8)
    since_s, faults = live.world.t_s, DiskFaults(live.cluster, careful=True)
    ScenarioFaults(live.cluster, faults).strike("crash", "agent", first_servers(live, 8), 60)
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(10)
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(25)
    assert live.leader.settled and steepest_after_w(live, since_s) <= RAMP_W


def test_rises_keep_their_room_while_silent_servers_may_or_may_not_be_throttled():
    ramp_w = 80_000
    live = throttled_site(120, ramp_w=ramp_w)
    cut(live, first_servers(live, 24))
    assert live.event("e", 10, hold_s=5, drop_mw=0.34).result == "accepted"
    live.wait(14)
    assert live.leader.ramp.book.room_w > 0.2 * ramp_w
    since_s, held_mw = live.world.t_s, live.power_mw()
    live.wait(11)
    assert (live.power_mw() - held_mw) * 1e6 > 1.2 * ramp_w
    assert steepest_after_w(live, since_s) <= ramp_w


def test_throttled_jobs_are_drained_beside_a_server_that_is_cut_off():
    jobs = (JobGroup("work", 30, pause="default", checkpoint_gb=5, checkpoint_every_s=1e6),)
    layout, physics = {"ramp_mw_per_s": RAMP_W / 1e6}, PhysicsSettings(clock_error_s=0.05)
    live = steady(LiveSite(40, jobs=jobs, layout=layout, physics=physics))
    live.take_offer("e", 1, hold_s=8)
    live.wait(5)
    cut(live, jobs_of(live)[20].servers)
    live.wait(4)
    since_s, drained = live.world.t_s, first_servers(live, 9)
    for name in drained:
        live.ask(api.DrainNode(name))
    live.wait(50)
    assert steepest_after_w(live, since_s) <= RAMP_W
    assert sum(job.servers[0] in drained for job in jobs_of(live) if job.servers) <= 3


@pytest.mark.parametrize("after_s", [-1, 0.5])
def test_servers_crash_as_a_window_ends(after_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s + after_s)
    crash(live, throttled_servers(live)[:5])
    live.wait(10)
    assert steepest_after_w(live, end_s) <= RAMP_W


@pytest.mark.parametrize(
    ("ramp_w", "after_s"), [(RAMP_W, -1), (RAMP_W, 0), *((WIDER_W, x) for x in (-1, 0.5, 2, 4))]
)
def test_throttled_servers_crash_while_power_comes_back(ramp_w, after_s):
    live = mixed_site(ramp_w, gpus=80 if ramp_w == WIDER_W else 40)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s + after_s)
    lost = throttled_servers(live)[:5]
    assert [name[:3] for name in lost] == ["gpu"] * 5
    crash(live, lost)
    live.wait(10)
    assert steepest_after_w(live, end_s) <= ramp_w


@pytest.mark.parametrize("seed", range(6))
def test_a_drawn_loss(seed):
    rng = Random(f"{seed} gap")
    ramp_w = rng.choice((WIDER_W, rng.uniform(RAMP_W, 2 * WIDER_W)))
    live = mixed_site(ramp_w, rng.choice((40, 80)), rng.choice((1, 2)), seed=seed)
    fault, first = rng.choice((cut, crash)), rng.randrange(100)
    after_s, since_s = rng.choice((None, rng.uniform(-12, 0), rng.uniform(0, 8))), live.world.t_s
    gpus = [each.name for each in live.cluster.site.servers if each.type == "gpu"]

    def strike(names):
        fault(live, (names * 2)[first % len(names) :][:5])

    if after_s is None:
        strike(gpus)
    _, end_s = take_whole_offer(live)
    if after_s is not None:
        wait_until(live, end_s + after_s)
        strike([name for name in throttled_servers(live) if name in gpus] or gpus)
    wait_until(live, end_s + 12)
    live.cluster.network.cut.clear()
    live.wait(20)
    assert steepest_after_w(live, since_s) <= ramp_w


def throttles_inside_the_budget(plan):
    return plan.standard == "budget" and any(x.pause == "default" for x in plan.scenario.jobs)


@pytest.mark.parametrize("nth", range(6))
def test_a_drawn_plan_of_default_jobs(nth):
    outcome = Run([*filter(throttles_inside_the_budget, map(draw_plan, range(100)))][nth]).play()
    assert not outcome.violations, outcome.violations
