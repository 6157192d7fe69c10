"""A job is paused and resumed though its state disk takes no change, or is gone."""

import errno
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, pause, scan, shell
from tests.runner.slices import slicers
from wattlease.model.slices import Pattern
from wattlease.runner import procfs
from wattlease.runner.diskless import RankNote
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.slicing import SLICING, WAITING

either_pause = pytest.mark.parametrize("how", ["freeze", "slice"])


class Server:
    def __init__(self, yard, how):
        self.yard, self.how = yard, how
        self.disk, self.launched = yard.folder / "a", yard.folder / "launched"
        self.restart()
        pattern = Pattern(1.0, 0.4, 0.3) if how == "slice" else None
        start = yard.start(shell("exec sleep 900", pause=how))
        self.runner.launch(replace(start, pattern=pattern))
        scan(self.runner)
        eventually(self.sleepers)
        eventually(self.is_free)

    def restart(self):
        self.runner = ProcessRunner(self.disk, "a", JobSettings(cgroups=False), self.launched)
        self.yard.runners[:] = [self.runner]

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
        return self._is("T", SLICING)


@contextmanager
def failing(monkeypatch, code):
    def rename(*_):
        raise OSError(code, "the disk has failed")

    with monkeypatch.context() as patched:
        patched.setattr(Path, "rename", rename)
        yield


@either_pause
@pytest.mark.parametrize("paused_before", [False, True])
def test_on_a_read_only_disk_and_when_it_is_back(yard, monkeypatch, how, paused_before):
    server = Server(yard, how)

    def turn(paused):
        (pause if paused else ProcessRunner.resume)(server.runner)
        eventually(server.is_held if paused else server.is_free)
        server.restart()
        assert scan(server.runner).paused == paused

    turn(paused_before)
    with failing(monkeypatch, errno.EROFS):
        for paused in (not paused_before, paused_before, not paused_before):
            turn(paused)
    turn(paused_before)
    turn(not paused_before)


def test_a_job_is_ended_on_a_read_only_disk_and_forgotten_when_it_is_back(yard, monkeypatch):
    server = Server(yard, "freeze")
    with failing(monkeypatch, errno.EROFS):
        server.runner.stop("cancelled")
        eventually(lambda: not server.sleepers())
    eventually(lambda: server.runner.stop("cancelled") or server.runner.scan() is None)


@either_pause
def test_a_guard_pauses_with_no_disk_and_the_next_agent_resumes(yard, how, request):
    server = Server(yard, how)
    request.addfinalizer(server.restart)  # Through which the yard stops it.
    shutil.rmtree(server.disk, ignore_errors=True)
    RankNote.beside(server.launched).pause("a")
    eventually(server.is_held)
    server.restart()
    assert scan(server.runner).paused
    server.runner.resume()
    eventually(lambda: scan(server.runner) and server.is_free())
