"""Every way in which a process belongs to a job, under a stand-in for Slurm's step daemon."""

import os
import secrets
import signal
import subprocess
import sys
import time

import psutil
import pytest

from tests.runner.harness import eventually, pause, scan, throttle
from wattlease.model.jobs import JobSpec, Tenants
from wattlease.runner.brakes import SignalBrake
from wattlease.runner.groups import Cgroup
from wattlease.runner.slurm import EXTERN_STEP, SlurmJob

STEP_DAEMON = """
import socket, subprocess, sys
open("/proc/self/comm", "w").write("slurmstepd")
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
task = subprocess.Popen(["/bin/sh", "-c", sys.argv[2]], env={})
task.wait()
"""
WORK = "echo $$; exec sleep 1000"


class Node:
    def __init__(self, yard) -> None:
        self.job = str(secrets.randbelow(1 << 26))
        self.runner = yard.runner("n_1")
        self.runner.launch(yard.start(JobSpec("w", pause="freeze", external=f"slurm:{self.job}")))
        self.started: list[psutil.Process] = []
        self._folder = yard.folder

    def start(self, *command: str, **env: str) -> psutil.Process:
        """Gives the process whose id the command prints."""
        child = psutil.Popen(command, stdout=subprocess.PIPE, env=env, start_new_session=True)
        with child.stdout:
            self.started += [child, psutil.Process(int(child.stdout.readline()))]
        return self.started[-1]

    def step(self, script: str, node: str = "n_1", step: int = 0) -> psutil.Process:
        socket = f"{self._folder}/{node}_{self.job}.{step}"
        return self.start(sys.executable, "-c", STEP_DAEMON, socket, script)

    def stopped(self) -> list[psutil.Process]:
        return [each for each in self.started if each.status() == psutil.STATUS_STOPPED]

    def end(self) -> None:
        for child in [each for each in self.started if isinstance(each, psutil.Popen)]:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        self.started = []


@pytest.fixture
def node(yard):
    node = Node(yard)
    yield node
    node.end()


def test_tasks_and_their_orphans_are_frozen_whatever_their_environment(node):
    task = node.step(WORK)
    orphan = node.step(f"(sh -c '{WORK}' &); exec sleep 1000", step=1)
    node.step(WORK, node="n_2")
    node.start("/bin/sh", "-c", WORK)
    pause(node.runner)
    assert node.stopped() == [task, orphan]
    node.runner.resume()
    assert eventually(lambda: not node.stopped())


def test_a_rank_started_by_ssh_is_known_by_the_jobs_variable(node):
    rank = node.start("/bin/sh", "-c", WORK, SLURM_JOB_ID=node.job, SLURMD_NODENAME="head")
    node.start("/bin/sh", "-c", WORK, SLURM_JOB_ID=f"{node.job}0")
    pause(node.runner)
    assert {each.pid for each in node.stopped()} == {rank.pid}


@pytest.mark.parametrize("context", ["prolog_slurmd", "epilog_slurmd", "prolog_slurmctld"])
def test_the_sites_own_scripts_and_their_children_are_never_frozen(node, context):
    script = f"env -i /bin/sh -c '{WORK}'; :"
    node.start("/bin/sh", "-c", script, SLURM_JOB_ID=node.job, SLURM_SCRIPT_CONTEXT=context)
    task = node.step(f"SLURM_SCRIPT_CONTEXT=prolog_task exec /bin/sh -c '{WORK}'")
    pause(node.runner)
    assert node.stopped() == [task]


def test_jobs_that_are_registered_as_one_are_found_together(node):
    first = node.job
    tasks = [node.step(WORK)]
    node.job = second = f"{first}1"
    tasks.append(node.step(WORK))
    node.job = f"{first}2"
    node.step(WORK)
    members = SlurmJob(f"slurm:{first},{second}", "n_1", print).members()
    assert [each.pid for each in members] == [task.pid for task in tasks]


def test_an_adopted_session_is_known_by_the_jobs_cgroup(node):
    group = Cgroup.create(f"job_{node.job}")
    if group is None:
        pytest.skip("no cgroup v2 is writable")
    placeholder = node.step(WORK, step=EXTERN_STEP)
    rank = node.start("/bin/sh", "-c", WORK)
    sshd = node.start("/bin/sh", "-c", "printf sshd >/proc/$$/comm; echo $$; sleep 1000; :")
    try:
        for each in (placeholder, rank, sshd):
            (group.job / "cgroup.procs").write_text(str(each.pid), "ascii")
        pause(node.runner)
        assert rank in node.stopped() and sshd not in node.stopped()
    finally:
        node.end()
        eventually(group.end)


@pytest.mark.parametrize("extern", [False, True])
def test_finding_no_process_is_an_error_and_no_pause(node, extern):
    if extern:
        placeholder = node.step(WORK, step=EXTERN_STEP)
        eventually(lambda: placeholder.name() == "sleep")
    node.runner.pause()
    assert scan(node.runner).pausing
    assert node.runner.log(1).count("found no process") == 1
    task = node.step(WORK)
    assert eventually(lambda: not scan(node.runner).pausing) and node.stopped() == [task]


def test_a_job_stays_sliced_between_its_steps_and_the_next_is_sliced_too(node):
    first, searches = node.step(WORK), []

    class Watched(SlurmJob):
        def members(self):
            searches.append(super().members())
            return searches[-1]

    def after_a_search(*order):
        count = len(searches)
        edges = (False, True), order
        eventually(
            lambda: [brake.hold(*x) for x in edges] and searches[count:] and not searches[-1]
        )
        time.sleep(0.1)
        return brake.hold(*order)

    group = Watched(f"slurm:{node.job}", "n_1", print)
    brake = SignalBrake(group, os.open(os.devnull, os.O_WRONLY))
    eventually(lambda: brake.hold(True, True) and node.stopped() == [first])
    brake.hold(False, True)
    node.end()
    eventually(lambda: not group.members())
    assert after_a_search(True, True)
    second = node.step(WORK, step=1)

    def a_period():
        brake.hold(False, True)
        in_hand = brake.hold(True, True)
        time.sleep(0.05)
        return in_hand and node.stopped() == [second]

    eventually(a_period)

    brake.hold(False, False)
    node.end()
    eventually(lambda: not group.members())
    time.sleep(0.5)
    brake.hold(False, False)
    eventually(lambda: not brake.hold(True, True))  # A new pause must find the job again.


class Sliced:
    """A task in the cgroup that Slurm's v2 plugin would give it, with a slicer's brake on it."""

    def __init__(self, node, cgroup):
        self.node, self.cgroup = node, cgroup
        self.group = SlurmJob(f"slurm:{node.job}", "n_1", print)

    def task(self, script):
        return self.node.step(f"echo $$ > {self.cgroup}/cgroup.procs; {script}")

    def brake(self):
        return SignalBrake(self.group, os.open(os.devnull, os.O_WRONLY))

    def frozen(self):
        return "frozen 1" in (self.cgroup / "cgroup.events").read_text("ascii")


@pytest.fixture
def sliced(node):
    group = Cgroup.create(f"job_{node.job}")
    if group is None:
        pytest.skip("no cgroup v2 is writable")
    (task := group.path / "step_0/user/task_0").mkdir(parents=True)
    yield Sliced(node, task)
    node.end()
    eventually(lambda: not group.alive())
    for path in (task, *task.parents[:2]):
        path.rmdir()
    group.remove()


def test_slices_use_a_tasks_own_freezer_and_signal_only_what_is_outside_it(sliced, tmp_path):
    heard = tmp_path / "heard"
    task = sliced.task(f"trap 'echo > {heard}' CONT; echo $$; sleep 1000 & wait; wait")
    by_ssh = sliced.node.start("/bin/sh", "-c", WORK, SLURM_JOB_ID=sliced.node.job)
    brake = sliced.brake()
    for _ in range(3):
        eventually(lambda: brake.hold(True, True) and sliced.frozen() and sliced.node.stopped())
        assert {each.pid for each in sliced.node.stopped()} == {by_ssh.pid}
        eventually(lambda: brake.hold(False, True) and not sliced.frozen())
        eventually(lambda: not sliced.node.stopped())
    sliced.group.thaw()
    time.sleep(0.2)
    assert task.is_running() and not heard.exists()


@pytest.mark.parametrize("by", ["a new slicer", "a daemon"])
def test_a_freezer_that_a_dead_slicer_has_left_is_thawed(sliced, by):
    sliced.task(WORK)
    (sliced.cgroup / "cgroup.freeze").write_text("1", "ascii")
    eventually(sliced.frozen)
    brake = sliced.brake()
    act = sliced.group.thaw if by == "a daemon" else lambda: brake.hold(False, False)
    eventually(lambda: [act(), not sliced.frozen()][1])


def test_a_task_that_runs_its_own_sshd_is_sliced_by_signals_which_leave_that_awake(sliced):
    sshd = sliced.task("printf sshd >/proc/$$/comm; echo $$; sleep 1000; :")
    [work] = eventually(sshd.children)
    eventually(lambda: work.name() == "sleep")  # Until its exec, it has its parent's name.
    brake = sliced.brake()
    eventually(lambda: brake.hold(True, True) and work.status() == psutil.STATUS_STOPPED)
    assert not sliced.frozen() and sshd.status() != psutil.STATUS_STOPPED


def test_a_shared_server_slices_only_the_tenants_that_it_was_last_told_of(node, yard):
    first, kept = node.job, node.step(WORK, node="shared")
    node.job = second = str(int(first) + 1)
    spared = node.step(WORK, node="shared")
    runner = yard.runner("shared")
    runner.launch(yard.start(JobSpec("w", external="slurm:@on-shared", tenants=Tenants((first,)))))
    throttle(runner)
    eventually(lambda: node.stopped() == [kept])
    assert runner.set_tenants(Tenants((second,), revision=2))
    assert runner.set_tenants(Tenants((first, second), revision=1))

    def stopped_within_a_period():
        return {each for _ in range(50) for each in time.sleep(0.02) or node.stopped()}

    eventually(lambda: stopped_within_a_period() == {spared})
    throttle(runner, 1)
    assert eventually(lambda: not node.stopped())
