"""A job is paused or throttled, and let go, though its state disk takes no change, or is gone."""

import errno
import os
import shutil
import signal
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    pause,
    scan,
    shell,
    snapshot,
    stands_still,
    steps,
    throttle,
    throttle_of,
)
from tests.runner.slices import slicers
from wattlease.runner import procfs
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.instance import RankInMemory
from wattlease.runner.rank_memory import RankMemory
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.slicing import WAITING, slicer_name
from wattlease.runner.throttle import ServerThrottle

either_pause = pytest.mark.parametrize("how", ["freeze", "slice"])


class Server:
    def __init__(self, yard, how):
        self.yard, self.how = yard, how
        self.disk, self.launched = yard.folder / "a", yard.folder / "launched"
        self.restart()
        start = yard.start(shell("exec sleep 900", pause=how))
        self.runner.launch(start)
        scan(self.runner)
        eventually(self.sleepers)
        eventually(self.is_free)

    def restart(self):
        self.runner = ProcessRunner(self.disk, "a", JobSettings(cgroups=False), self.launched)
        self.yard.runners[:] = [self.runner]

    def pause_as_guard(self):
        memory = RankMemory(self.launched)
        rank = RankInMemory(memory, "a", TrustedCalendar(memory.calendar))
        return rank.pause() if self.how == "freeze" else ServerThrottle(rank).slow_to_least()

    def hold(self, held=True):
        if self.how == "slice":
            throttle(self.runner, 0.25 if held else 1)
        else:
            (pause if held else ProcessRunner.resume)(self.runner)

    def is_told_to_hold(self):
        rank = scan(self.runner)
        return rank.paused if self.how == "freeze" else throttle_of(self.runner).share() == 0.25

    def sleepers(self):
        folder = str(self.disk / "ranks/1-1")
        found = (each for each in procfs.everything() if each.name == "sleep")
        return [each for each in found if procfs.has_variable(each.pid, "WATTLEASE_FOLDER", folder)]

    def _is(self, state, slicer):
        names = {each.name for each in slicers(self.yard.folder)}
        states = [each.state for each in self.sleepers()]
        return states == [state] and (self.how == "freeze" or names == {slicer})

    def is_free(self):
        return self._is("S", WAITING)

    def is_held(self):
        return self._is("T", slicer_name(0.25))


@contextmanager
def failing(monkeypatch, code, disk):
    def refusing(call):
        def move(path, to):
            if path.is_relative_to(disk):
                raise OSError(code, "the disk has failed")
            return call(path, to)

        return move

    with monkeypatch.context() as patched:
        patched.setattr(Path, "rename", refusing(Path.rename))
        patched.setattr(Path, "replace", refusing(Path.replace))
        yield


@either_pause
@pytest.mark.parametrize("paused_before", [False, True])
def test_on_a_read_only_disk_and_when_it_is_back(yard, monkeypatch, how, paused_before):
    server = Server(yard, how)

    def turn(paused):
        server.hold(paused)
        eventually(server.is_held if paused else server.is_free)
        server.restart()
        assert server.is_told_to_hold() == paused

    turn(paused_before)
    with failing(monkeypatch, errno.EROFS, server.disk):
        for paused in (not paused_before, paused_before, not paused_before):
            turn(paused)
    turn(paused_before)
    turn(not paused_before)


def test_a_job_is_ended_on_a_read_only_disk_and_forgotten_when_it_is_back(yard, monkeypatch):
    server = Server(yard, "freeze")
    with failing(monkeypatch, errno.EROFS, server.disk):
        server.runner.stop("cancelled")
        eventually(lambda: not server.sleepers())
    eventually(lambda: server.runner.stop("cancelled") or server.runner.scan() is None)


def test_a_stop_on_a_read_only_disk_is_proved_at_once_and_tidied_up_later(yard, monkeypatch):
    server = Server(yard, "freeze")
    with failing(monkeypatch, errno.EROFS, server.disk):
        eventually(lambda: server.runner.stop("crashed") or server.runner.scan() is None)
        server.restart()
        assert not server.sleepers() and server.runner.scan() is None
    assert server.runner.scan() is None and not os.listdir(server.disk / "active")
    server.runner.launch(yard.start(shell("exit 3"), token=2))
    assert exit_code(server.runner) == 3


def test_an_exit_code_counts_though_the_disk_cannot_take_it(yard, monkeypatch, hasten):
    hasten("keeper.RankFolder.write_exit_code = lambda *_: None")
    server = Server(yard, "freeze")
    with failing(monkeypatch, errno.EROFS, server.disk):
        procfs.send(server.sleepers(), signal.SIGTERM)
        assert exit_code(server.runner) == 128 + signal.SIGTERM


@either_pause
def test_a_guard_pauses_with_no_disk_and_the_next_agent_resumes(yard, how, request):
    server = Server(yard, how)
    request.addfinalizer(server.restart)  # Through which the yard stops it.
    shutil.rmtree(server.disk, ignore_errors=True)
    server.pause_as_guard()
    eventually(server.is_held)
    server.restart()
    assert server.is_told_to_hold()
    server.hold(False)
    eventually(lambda: scan(server.runner) and server.is_free())


@pytest.mark.parametrize("library", ["this release's", "an older one"])
def test_a_job_between_steps_is_paused_resumed_and_let_go_on_a_read_only_disk(
    yard, monkeypatch, library
):
    runner = ProcessRunner(disk := yard.folder / "a", "a", launched=yard.folder / "launched")
    yard.runners.append(runner)
    spec = yard.stepper(pause="step")
    if library == "an older one":  # It knows only the folder on the disk.
        spec = replace(spec, command=("env", "-u", "WATTLEASE_MEMORY", *spec.command))
    runner.launch(yard.start(spec))
    runner.save(1, hold=True)
    snapshot(runner, 1)
    with failing(monkeypatch, errno.EROFS, disk):
        runner.release()
        assert advances(runner)
        pause(runner)
        assert stands_still(runner)
        runner.resume()
        assert not scan(runner).paused and advances(runner)


@either_pause
def test_a_pause_outlives_the_loss_of_the_folder_in_memory(yard, how):
    server = Server(yard, how)
    server.hold()
    eventually(server.is_held)
    shutil.rmtree(RankMemory(server.launched).path)
    assert server.is_told_to_hold()
    eventually(lambda: scan(server.runner) and server.is_held())
    server.hold(False)
    eventually(lambda: scan(server.runner) and server.is_free())


def test_a_job_that_cannot_reach_its_orders_is_not_started(yard):
    if os.geteuid() != 0:
        pytest.skip("only under root is the job another user")
    (closed := yard.folder / "closed").mkdir(0o700)
    yard.runners.append(runner := ProcessRunner(yard.folder / "a", "a", launched=closed / "run"))
    runner.launch(yard.start(yard.stepper()))
    assert exit_code(runner) == 127 and str(closed) in scan(runner).cause


def test_a_gang_that_is_held_for_a_move_does_no_work_when_one_state_folder_is_lost(yard):
    def start_agent(name):
        launched = yard.folder / f"{name}.launched"
        yard.runners.append(ProcessRunner(yard.folder / name, name, launched=launched))
        return yard.runners[-1]

    gang, spec = [start_agent(name) for name in "ab"], yard.stepper(servers=2, pause="freeze")
    for rank, runner in enumerate(gang):
        runner.launch(yard.start(spec, rank))
    assert advances(gang[0])
    for runner in gang:
        runner.save(1, hold=True)
    assert all(snapshot(runner, 1) for runner in gang) and stands_still(gang[1])
    before = steps(gang[1])
    (yard.folder / "a").rename(yard.folder / "lost")
    assert scan(start_agent("a")).exit_code is None
    time.sleep(2)
    assert steps(gang[1]) == before
