"""Routine checkpoints keep clear of the seconds from which a booked drop is owed."""

from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import JOB_MW, fallen_mw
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


def test_the_leaders_own_save_is_no_fall_in_load_before_a_booked_drop():
    gang = JobGroup("work", 1, nodes=5, pausable=False, checkpoint_every_s=40, checkpoint_gb=1)
    others = JobGroup("work", 7, pausable=False, checkpoint_every_s=1e6)
    live = LiveSite(12, jobs=(gang, others))
    until_it_saves(live)
    live.wait(15)
    event = live.event("e", 10, notice_s=35, drop_mw=0.002)
    assert event.result == "accepted"
    for _ in range(700):
        live.wait(0.05)
        if live.cluster.plant.physics.moving[0]:
            draw(live, 5, GPU.idle_w)
            live.wait(8)
            draw(live, 5, WORK.busy_w)
            break
    live.wait(12)
    assert fallen_mw(live, "e") < 0.5 * JOB_MW
    assert until_it_saves(live) < 200
