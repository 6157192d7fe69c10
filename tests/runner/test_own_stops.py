"""Slices continue only the processes that they have stopped."""

import fcntl
import os
import signal
import subprocess

import pytest

from tests.runner.harness import eventually, scan, shell, throttle
from wattlease.runner import procfs
from wattlease.runner.own_stops import OwnStops
from wattlease.runner.stop_signals import send_one


def is_stopped(process):
    return procfs.look(process.pid).state == "T"


@pytest.fixture
def process():
    """It is in a group of its own, since an orphaned group ignores a terminal's signals."""
    with subprocess.Popen(["sleep", "900"], process_group=0) as child:
        yield procfs.look(child.pid)
        child.kill()


@pytest.fixture
def twins(tmp_path):
    OwnStops(path := tmp_path / "list").begin()
    return OwnStops(path), OwnStops(path)


def stall(twins, process):
    for slicer in twins:
        assert slicer.stop([process], send_one)
        eventually(lambda: is_stopped(process))


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGTSTP])
@pytest.mark.parametrize("when", ["in a slice", "in a stall"])
def test_a_process_that_another_stops_stays_stopped_until_they_continue_it(
    twins, process, number, when
):
    if when == "in a stall":
        stall(twins, process)
    os.kill(process.pid, number)
    for _ in range(3):
        eventually(lambda: is_stopped(process), 10)
        stall(twins, process)
        for slicer in twins:
            slicer.resume([process], send_one)
    eventually(lambda: is_stopped(process), 10)
    os.kill(process.pid, signal.SIGCONT)
    stall(twins, process)
    twins[1].resume([process], send_one)
    assert not is_stopped(process)


@pytest.mark.parametrize("fault", ["lost", "torn", "locked by a hung slicer"])
def test_no_fault_of_the_list_leaves_a_process_stopped(twins, process, tmp_path, fault):
    stall(twins, process)
    with (path := tmp_path / "list").open("r+b", buffering=0) as file:
        if fault == "lost":
            path.unlink()
        elif fault == "torn":
            file.write(b"[")
        else:
            fcntl.flock(file, fcntl.LOCK_EX)
        for _ in range(2):
            twins[1].resume([process], send_one)
            assert not is_stopped(process)
            eventually(lambda: twins[1].stop([process], send_one))
            eventually(lambda: is_stopped(process))


def test_real_slicers_and_a_lifted_throttle_leave_it_alone_and_slice_the_rest(yard):
    script = "sleep 900 & echo $! $$; while :; do sleep 0.02; done"
    runner = yard.runner(cgroups=False)
    runner.launch(yard.start(shell(script, pause="slice")))
    words = eventually(lambda: scan(runner) and runner.log(1)).split()
    theirs, ours = (procfs.look(int(word)) for word in words)
    os.kill(theirs.pid, signal.SIGSTOP)
    throttle(runner)
    for stopped in (True, False) * 3:
        eventually(lambda stopped=stopped: is_stopped(ours) == stopped)
    throttle(runner, 1)
    eventually(lambda: not is_stopped(ours))
    assert is_stopped(theirs)
