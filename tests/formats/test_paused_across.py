"""A paused job passes from an earlier release's runner to this one, with its keeper and slicers."""

import errno
import json
import shutil
import subprocess
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.formats.installs import (
    NO_HISTORY,
    RELEASE_0_4,
    RELEASE_0_5,
    RELEASE_0_6,
    Install,
    in_history,
)
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import (
    advances,
    eventually,
    pause,
    scan,
    snapshot,
    stands_still,
    throttle,
    throttle_of,
)
from tests.runner.slices import slicers, workers
from tests.runner.test_diskless_pauses import failing
from wattlease.model.jobs import JobSpec
from wattlease.runner import procfs
from wattlease.runner.groups import Cgroup
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.slicing import WAITING

pytestmark = [pytest.mark.full, pytest.mark.skipif(not in_history(RELEASE_0_4), reason=NO_HISTORY)]
each_pause = pytest.mark.parametrize("how", ["step", "freeze", "slice"])

OLD_RUNNER = """
import sys, msgspec, pathlib
from wattlease.model.tasks import Start
from wattlease.runner.runner import ProcessRunner
runner = ProcessRunner(sys.argv[1], "a", launched=pathlib.Path(sys.argv[2]))
start = msgspec.json.decode(sys.argv[3], type=Start)
"""


class Server:
    def __init__(self, yard, folder, how, in_use=4):  # noqa: F811
        commit = {4: RELEASE_0_4, 5: RELEASE_0_5, 6: RELEASE_0_6}[in_use]
        self.yard, self.how, self.release = yard, how, Install(folder).put_commit(commit)
        self.places = yard.folder / "a", yard.folder / "launched"
        pattern = (1.0, 0.4, 0.3) if how == "slice" else None
        self.start = replace(yard.start(yard.stepper(pause=how)), pattern=pattern, unused=in_use)

    def old(self, code):
        start = msgspec.json.encode(self.start)
        subprocess.run(
            [self.release.python, "-c", OLD_RUNNER + code, *self.places, start], check=True
        )

    def new(self):
        self.yard.runners[:] = [ProcessRunner(self.places[0], "a", launched=self.places[1])]
        return self.yard.runners[0]

    def adopt_paused(self):
        library = self.yard.folder / "lib/wattlease/job"
        shutil.copytree(self.release.source / "wattlease/job", library, dirs_exist_ok=True)
        self.old("runner.launch(start); runner.scan()")
        assert self.runs(self.new())
        self.old("runner.pause()")
        (runner := self.new()).moves_old_ranks = True
        assert scan(runner).paused and eventually(lambda: self.is_held(runner))
        return runner

    def check_orders(self, runner):
        """Once it is resumed, its old slicers go, and it takes every order as a new job does."""
        old_slicers = self.slicers().keys()
        runner.resume()
        eventually(lambda: scan(runner).least_share < 1)
        eventually(lambda: not old_slicers & self.slicers().keys())
        assert self.runs(runner)
        assert scan(runner).throttle_stops == (self.how == "step")  # Any other may be tried.
        throttle(runner)
        (program,) = workers("stepper", self.yard.folder, 1)
        for state in ("stopped", "running") * 2:
            eventually(lambda state=state: is_stopped(program, runner) == (state == "stopped"))
        throttle(runner, 1)
        if self.how != "slice":
            pause(runner)
            assert stands_still(runner)
            runner.resume()
        runner.save(1, hold=True)
        assert snapshot(runner, 1).progress_s > 0
        runner.release()
        assert self.runs(runner)

    def slicers(self):
        return {each.pid: each.name for each in slicers(self.yard.folder)}

    def is_held(self, runner):
        if self.how == "slice":
            return list(self.slicers().values()) == ["wattlease-slice"] * 2
        return stands_still(runner)

    def runs(self, runner):
        return eventually(lambda: set(self.slicers().values()) <= {WAITING}) and advances(runner)


def lose(folder):
    """The job's processes go on writing there, so one pass may not empty it."""
    eventually(lambda: shutil.rmtree(folder, ignore_errors=True) or not folder.exists())


def is_stopped(program, runner):
    cgroup = runner._instance().record.cgroup
    return procfs.look(program.pid).state == "T" or bool(cgroup and Cgroup(Path(cgroup)).frozen())


@each_pause
@pytest.mark.parametrize("in_use", [4, 5, 6])
def test_a_job_that_an_earlier_release_paused_is_adopted_and_throttled(yard, tmp_path, how, in_use):  # noqa: F811
    server = Server(yard, tmp_path, how, in_use)
    server.check_orders(server.adopt_paused())
    assert (yard.folder / "a/ranks/1-1/unpaused").is_symlink()


@pytest.mark.parametrize("disk_too", [False, True], ids=["in memory", "on the disk too"])
def test_a_throttle_can_be_lifted_after_an_old_jobs_files_are_lost(yard, tmp_path, disk_too):  # noqa: F811
    server = Server(yard, tmp_path, "slice", in_use=6)
    (runner := server.adopt_paused()).resume()
    eventually(lambda: scan(runner).least_share < 1)
    throttle(runner, 0.1)
    lose(runner._memory.path)
    if disk_too:
        lose(server.places[0])
    (program,) = workers("stepper", yard.folder, 1)
    eventually(lambda: is_stopped(program, runner))
    (runner := server.new()).moves_old_ranks = True
    eventually(lambda: scan(runner) and throttle_of(runner).is_ready() != disk_too, 10)
    throttle_of(runner).set_share(1)
    eventually(lambda: set(server.slicers().values()) <= {WAITING})
    eventually(lambda: not is_stopped(program, runner))


def test_another_schedulers_job_is_forgotten_so_that_the_leader_hands_it_over(yard, tmp_path):  # noqa: F811
    server = Server(yard, tmp_path, "slice", in_use=6)
    server.start = replace(server.start, spec=JobSpec("w", external="slurm:7"))
    server.old("runner.launch(start); assert runner.scan()")
    (runner := server.new()).moves_old_ranks = True
    eventually(lambda: runner.scan() is None)
    eventually(lambda: not server.slicers())
    runner.launch(server.start)
    assert all(scan(runner).least_share < 1 for _ in range(3))


def test_a_job_of_0_4_0_moves_to_memory_if_its_disk_takes_no_pause(yard, tmp_path, monkeypatch):  # noqa: F811
    server = Server(yard, tmp_path, "freeze")
    server.old("runner.launch(start); runner.scan()")
    runner = server.new()
    assert server.runs(runner)
    with failing(monkeypatch, errno.EROFS, server.places[0]):
        pause(runner)
    runner = server.new()
    assert scan(runner).paused and eventually(lambda: server.is_held(runner))
    runner.resume()
    assert server.runs(runner)


def test_a_pause_that_0_4_0_could_keep_only_in_its_spare_file_is_taken_over(yard, tmp_path):  # noqa: F811
    server = Server(yard, tmp_path, "freeze")
    server.old("runner.launch(start); runner.scan()")
    (spare := yard.folder / "launched.paused").write_bytes(b"paused")
    record = server.places[0] / "active/1"
    record.write_text(json.dumps(json.loads(record.read_text()) | {"spare": str(spare)}))
    runner = server.new()
    assert scan(runner).paused and not spare.exists()
    runner.resume()
    assert server.runs(runner)
