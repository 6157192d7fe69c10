"""What is left of the ways in which a job goes wrong or stands still."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, World
from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually
from tests.runner.test_habits import job, tell
from wattlease.adapters.slurm.stragglers import MARK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.full


@known("before a whole save, a monitor looks just like a program that is still writing")
def test_a_monitor_does_not_hold_up_a_first_save_that_fails(yard):  # noqa: F811
    wrapper = "while :; do date > log; sleep 0.3; done & exec PROGRAM"
    with setting_up():
        runner = tell(yard, job(yard, "listen(); wait(); 1 / 0", wrapper))
        eventually(lambda: "ZeroDivisionError" in runner.log(1))
    eventually(lambda: runner.log(1).count("ready") == 2, 15)


@known("its rise would have no room under the ramp limit of a leader that is only out of reach")
def test_a_job_that_is_held_for_a_move_goes_on_with_no_leader():
    live = LiveSite(4, jobs=(JobGroup("work", 1, checkpoint_every_s=1e6, checkpoint_gb=100),))

    def is_held():
        ranks = (server.agent.hardware.scan() for server in live.cluster.servers)
        return any(rank and rank.held for rank in ranks)

    live.send(api.MoveJob(live.cluster.genesis.running[0].id))
    with setting_up():
        while not is_held():
            live.wait(0.05)
            assert live.world.t_s < 600
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(120)
    assert not is_held()


@known("a booking already counts on slowing it")
def test_a_slurm_job_is_spared_for_a_step_with_a_timer_that_begins_after_a_booking():
    world = World()
    world.slurm.add(1, "g1", limit_min=6000)
    world.cluster.book(DAY_S, 60)
    world.run(5)
    world.slurm.change("1", comment=MARK)
    world.run(10)
    assert world.cluster.live[0].spec.full_speed
