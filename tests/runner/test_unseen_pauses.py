"""No program finds its child stopped, as a shell with job control would, and runs ahead."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

from tests.runner.harness import eventually
from wattlease.runner import procfs
from wattlease.runner.brakes import SignalBrake
from wattlease.runner.groups import SignalledGroup

ROUNDS = 40
WORK = "sleep 600"
THREADED = f"""
import os, subprocess, threading
threading.Thread(target=lambda: os.waitpid(os.spawnvp(os.P_NOWAIT, "sleep", {WORK.split()}),
                                           os.WUNTRACED)).start()
"""
WAITERS = {
    "shell": ["bash", "-c", f"set -m; {WORK}; exit"],
    "shell_in_a_shell": ["bash", "-c", f"set -m; bash -c 'set -m; {WORK}; exit'; exit"],
    "thread": [sys.executable, "-c", THREADED],
}
"""Each ends as soon as it finds its child stopped."""


class Tree(SignalledGroup):
    alive = end = None

    def __init__(self, root):
        super().__init__()
        self.root = root

    def members(self):
        """Children first, since the order must not matter."""
        table = procfs.everything()
        found = [each for each in table if each.session == self.root.pid]
        return sorted(found, key=lambda each: each.started, reverse=True)

    def states(self):
        return {member.state for member in self.members()}

    def worker(self):
        return next((member for member in self.members() if member.name == "sleep"), None)


@contextmanager
def slow_parents(command):
    """On one core, where parents have the idle priority, a child takes its signal first."""
    tree = Tree(subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL))
    try:
        worker, core = eventually(tree.worker), {min(os.sched_getaffinity(0))}
        for member in tree.members():
            for thread in map(int, os.listdir(f"/proc/{member.pid}/task")):
                os.sched_setaffinity(thread, core)
                if member.pid != worker.pid:
                    os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        yield tree
    finally:
        procfs.send(tree.members(), signal.SIGKILL)
        tree.root.wait()


def soon(test):
    deadline = time.monotonic() + 30
    while not test():
        assert time.monotonic() < deadline
        time.sleep(0.002)


def assert_unseen(tree, hold):
    before = {member.pid for member in tree.members()}
    for _ in range(ROUNDS):
        soon(lambda: hold(True) and tree.states() == {"T"})
        soon(lambda: hold(False) and tree.states() <= {"S"})
        assert tree.root.poll() is None
        assert {member.pid for member in tree.members()} == before


@pytest.fixture
def brake():
    with open(os.devnull, "wb") as bell:
        yield lambda tree: SignalBrake(tree, os.dup(bell.fileno()))


@pytest.mark.parametrize("waiter", WAITERS)
def test_no_parent_sees_a_freeze(waiter):
    with slow_parents(WAITERS[waiter]) as tree:
        assert_unseen(tree, lambda stopped: tree.freeze() if stopped else not tree.thaw())


@pytest.mark.parametrize("waiter", WAITERS)
def test_no_parent_sees_the_slices_of_two_slicers(waiter, brake):
    with slow_parents(WAITERS[waiter]) as tree:
        twins = brake(tree), brake(tree)
        assert_unseen(tree, lambda stopped: min(twin.hold(stopped, True) for twin in twins))


def test_a_child_that_only_the_twin_has_found_is_continued_before_its_parent(brake):
    class Outdated(Tree):
        def members(self):
            return [member for member in super().members() if member.name != "sleep"]

    with slow_parents(WAITERS["shell"]) as tree:
        behind = brake(Outdated(tree.root))
        soon(lambda: behind.hold(True, True))
        soon(lambda: tree.freeze() and tree.states() == {"T"})
        soon(lambda: behind.hold(False, True) and "T" not in tree.states())
        assert_unseen(tree, lambda stopped: tree.freeze() if stopped else not tree.thaw())


def test_a_parent_that_cannot_stop_until_its_child_runs_a_program_keeps_no_child_running(tmp_path):
    """`posix_spawn` holds the parent in the kernel, here until somebody opens the pipe."""
    os.mkfifo(pipe := tmp_path / "pipe")
    opening = f"[(os.POSIX_SPAWN_OPEN, 0, {str(pipe)!r}, os.O_RDONLY, 0)]"
    script = f"import os; os.posix_spawn('/bin/true', ['true'], {{}}, file_actions={opening})"
    tree = Tree(subprocess.Popen([sys.executable, "-c", script], start_new_session=True))
    try:
        soon(lambda: len(tree.members()) == 2 and tree.states() == {"D", "S"})
        soon(lambda: tree.freeze() and tree.states() == {"D", "T"})
    finally:
        procfs.send(tree.members(), signal.SIGKILL)
        tree.root.wait()
