"""What is left of the ways in which a job goes wrong, stands still or is not kept apart."""

import os
import subprocess
import time

import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import DAY_S, World
from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, exit_code, pause, scan, shell
from tests.runner.test_habits import MAPS_THE_CODE, job, starts, tell
from wattlease.adapters.slurm.stragglers import MARK
from wattlease.model import api
from wattlease.runner import procfs
from wattlease.runner.settings import JobSettings, job_account
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.full


@known("with its error hidden, it looks just like a worker with no state")
def test_a_first_save_that_fails_behind_a_wrapper_gives_no_checkpoint(yard):  # noqa: F811
    with setting_up():
        spec = job(yard, "listen(); wait(); rank and 1 / 0; save()", MAPS_THE_CODE, servers=2)
        _, failing = tell(yard, spec)
        eventually(lambda: scan(failing).exit_code or failing.snapshot(1))
    assert scan(failing).exit_code


@known("before a whole save, a monitor looks just like a program that is still writing")
def test_a_monitor_does_not_hold_up_a_first_save_that_fails(yard):  # noqa: F811
    wrapper = "while :; do date > log; sleep 0.3; done & exec PROGRAM"
    with setting_up():
        runner = tell(yard, job(yard, "listen(); wait(); 1 / 0", wrapper))
        eventually(lambda: "ZeroDivisionError" in runner.log(1))
    eventually(lambda: runner.log(1).count("ready") == 2, 15)


@known("it is looked for only when the job is stopped")
@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
def test_work_that_a_gang_starts_by_ssh_is_paused_with_it(yard):  # noqa: F811
    peer, runner = "192.0.2.20", yard.runner(cgroups=False)
    spec = shell("echo ready; sleep 900", servers=2, pause="freeze")
    with setting_up():
        runner.launch(replace(yard.start(spec), hosts=("127.0.0.1", peer)))
        starts(runner, 1)
    session = {"env": {"SSH_CONNECTION": f"{peer} 50000 192.0.2.1 22"}}
    with subprocess.Popen(
        ["/bin/sleep", "900"], user=job_account(JobSettings()).uid, **session
    ) as work:
        try:
            with setting_up():
                pause(runner)
            time.sleep(2)
            assert procfs.look(work.pid).state == "T"
        finally:
            work.kill()


@known("an id of its own would have no name, and no right to an earlier job's results")
def test_a_job_with_no_user_cannot_change_another_ones_files(yard):  # noqa: F811
    for name in "ab":
        runner = yard.runner(name)
        runner.launch(yard.start(shell(f"echo {name} > {yard.results}/result")))
        with setting_up():
            exit_code(runner)
    assert (yard.results / "result").read_text() == "a\n"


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
