"""Which of a program's processes a failed save waits for."""

import os
import signal
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from tests.runner.harness import eventually
from wattlease.runner import procfs
from wattlease.runner.bystanders import LEAST_WAIT_S, Bystanders

SHELL = ["bash", "-c", "read line"]


@pytest.mark.parametrize(
    ("command", "looks", "waited_for"),
    [(SHELL, 1, False), (SHELL, 2, True), (["cat"], 1, True)],
    ids=["a shell's fork before its exec", "a subshell that lasts", "a program's fork"],
)
def test_a_monitors_twin_makes_it_needed_unless_it_is_a_shells_fork(command, looks, waited_for):
    with ExitStack() as stack:
        monitor, twin = (
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE)).pid for _ in "ab"
        )
        eventually(lambda: procfs.title(monitor) == procfs.title(twin) == command[0])
        pids, clock = [monitor], SimpleNamespace(now_s=0.0)
        program = SimpleNamespace(pid=os.getpid(), processes=lambda: map(procfs.look, pids))
        bystanders = Bystanders(SimpleNamespace(on_any_rank=bool), True, clock)
        bystanders.begin_order(program, signal.SIGUSR1)
        pids.append(twin)
        for _ in range(looks):
            bystanders.look(program)
        pids.remove(twin)
        bystanders.look(program)
        bystanders.note_save(0.1)
        bystanders.begin_order(program, signal.SIGUSR1)
        clock.now_s += LEAST_WAIT_S + 1
        bystanders.look(program)
        assert bystanders.have_had_their_time() != waited_for
