"""A job that idles for a routine checkpoint lowers the load, and so what a reserve has."""

import pytest
from msgspec.structs import replace

from tests.control.events.test_reserves import take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease_lab.scenario.schema import JobGroup


def until_it_saves(live):
    for _ in range(4000):
        if live.cluster.plant.physics.moving[0]:
            return live.world.t_s
        live.wait(0.05)
    raise RuntimeError("it never saved")


def draw(live, servers, busy_w):
    for server in range(servers):
        live.cluster.plant.physics.load(server, replace(WORK, busy_w=busy_w), 0.0)


@pytest.mark.parametrize(("every_s", "notice_s"), [(20, 35), (45, 87)])
def test_a_save_just_before_a_booked_drop_does_not_move_its_target(every_s, notice_s):
    gang = JobGroup("work", 1, nodes=5, pausable=False, checkpoint_every_s=every_s, checkpoint_gb=1)
    others = JobGroup("work", 7, pausable=False, checkpoint_every_s=1e6)
    live = LiveSite(12, jobs=(gang, others))
    until_it_saves(live)
    live.wait(15)
    start_s, saves = live.world.t_s + notice_s, 0
    event = live.event("e", 10, notice_s=notice_s, drop_mw=0.002)
    while live.world.t_s < start_s + 3:
        live.wait(0.05)
        if live.cluster.plant.physics.moving[0]:
            saves += 1
            draw(live, 5, GPU.idle_w)
            live.wait(8)
            draw(live, 5, WORK.busy_w)
    assert saves
    live.assert_kept(event)


@pytest.mark.parametrize(("share", "periods"), [(0.3, 1), (1.0, 2)])
def test_a_routine_save_waits_a_period_only_if_a_reserve_cannot_spare_its_load(share, periods):
    every_s, others = 30, JobGroup("work", 10, checkpoint_every_s=1e6)
    saving = JobGroup("work", 1, nodes=2, checkpoint_every_s=every_s, checkpoint_gb=1)
    live = LiveSite(12, jobs=(saving, others))
    saved_s = until_it_saves(live)
    live.wait(12)
    take_offer(live, "r", share)
    assert until_it_saves(live) - saved_s == pytest.approx(periods * every_s, abs=every_s / 2)


def test_the_whole_offer_of_a_reserve_is_delivered_just_after_a_routine_save():
    saving = JobGroup("work", 1, nodes=4, checkpoint_every_s=80, checkpoint_gb=20)
    live = LiveSite(12, jobs=(saving, JobGroup("work", 8, checkpoint_every_s=1e6)))
    take_offer(live, "r")
    until_it_saves(live)
    draw(live, 4, GPU.idle_w)
    live.wait(8)
    assert_delivers(live, "r")
