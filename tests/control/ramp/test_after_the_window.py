"""Once a window has ended, no rise passes the ramp limit though throttled servers are cut off."""

from random import Random

import pytest

from tests.control.ramp.sites import (
    RAMP_W,
    cut,
    first_servers,
    site_of_gangs,
    steepest_after_w,
    take_whole_offer,
    throttled_servers,
    wait_until,
)

pytestmark = pytest.mark.full


@pytest.mark.parametrize("after_s", [-1, 6])
def test_servers_that_missed_their_throttles_come_back(after_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W)
    cut(live, first_servers(live))
    event, end_s = take_whole_offer(live)
    wait_until(live, end_s + after_s)
    live.cluster.network.cut.clear()
    wait_until(live, end_s + 14)
    assert not live.snapshot().silent.any()
    assert steepest_after_w(live, end_s) <= RAMP_W
    live.assert_kept(event)


@pytest.mark.parametrize(("cut_s", "killed_s"), [(-5, -0.2), (-1, 0.5), (0.5, -0.2)])
def test_throttled_servers_are_cut_off_and_the_leader_is_killed(cut_s, killed_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 5)
    lost = throttled_servers(live)[:5]
    assert len(lost) == 5
    faults = {cut_s: lambda: cut(live, lost), killed_s: lambda: live.cluster.leader().kill()}
    for after_s in sorted(faults):
        wait_until(live, end_s + after_s)
        faults[after_s]()
    wait_until(live, end_s + 14)
    live.cluster.network.cut.clear()
    live.wait(8)
    assert steepest_after_w(live, end_s) <= RAMP_W


def test_silent_servers_stay_throttled_and_keep_no_other_job_so():
    live = site_of_gangs(pairs=0, lone=30, ramp_w=RAMP_W)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 1)
    cut(live, throttled_servers(live)[:5])
    live.wait(60)
    throttle = live.cluster.plant.physics.throttle
    assert (throttle < 1).sum() == 5
    live.cluster.network.cut.clear()
    live.wait(20)
    assert (throttle == 1).all() and live.snapshot().run.all()
    assert steepest_after_w(live, end_s) <= RAMP_W


@pytest.mark.parametrize(("seed", "share"), [(1, 1.0), (3, 0.5)])
def test_agents_that_stall_part_way_along_their_slopes_keep_the_limit(seed, share):
    live, rng = site_of_gangs(pairs=0, lone=200, ramp_w=30_000), Random(seed)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s + 1)
    for _ in range(9):
        stall_s = rng.uniform(0.15, 0.5)
        stalled = [agent for agent in live.cluster.agents if rng.random() < share]
        for agent in stalled:
            agent.freeze()
        live.wait(stall_s)
        for agent in stalled:
            agent.thaw()
        live.wait(rng.uniform(1.3, 1.8))
    assert steepest_after_w(live, end_s) <= 30_000
    live.wait(10)
    assert not live.snapshot().throttled.any()
