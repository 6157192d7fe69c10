"""Routine checkpoints that lower the load from which a booked drop is owed."""

from tests.control.jobs.test_saves_before_a_drop import draw, until_it_saves
from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import JOB_MW, fallen_mw
from tests.known.marks import known, require
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease_lab.scenario.schema import JobGroup


@known("a save waits one period and no more, which can end just before the start")
def test_a_save_that_has_waited_a_period_is_no_fall_in_load_before_a_booked_drop():
    gang = JobGroup("work", 1, nodes=5, pausable=False, checkpoint_every_s=45, checkpoint_gb=1)
    others = JobGroup("work", 7, pausable=False, checkpoint_every_s=1e6)
    live = LiveSite(12, jobs=(gang, others))
    until_it_saves(live)
    live.wait(15)
    start_s = live.world.t_s + 87
    require(live.event("e", 10, notice_s=87, drop_mw=0.002).result == "accepted", "refused")
    while live.world.t_s < start_s + 3:
        live.wait(0.05)
        if live.cluster.plant.physics.moving[0]:
            draw(live, 5, GPU.idle_w)
            live.wait(8)
            draw(live, 5, WORK.busy_w)
    assert fallen_mw(live, "e") < 0.5 * JOB_MW
