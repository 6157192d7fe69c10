"""Runners on folders that a job's user can reach."""

import io
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

import wattlease.job
from wattlease.model.jobs import JobSpec, Shard
from wattlease.model.ports import LocalCheckpoint, Rank, SaveError
from wattlease.model.tasks import Start
from wattlease.runner import procfs
from wattlease.runner.folders import CHECK_FAILED
from wattlease.runner.instance import RankInMemory
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings, job_account
from wattlease.runner.throttle import ServerThrottle
from wattlease.shards import pack

Found = TypeVar("Found")

REPOSITORY = Path(__file__).parents[2]


def eventually(look: Callable[[], Found | None], timeout_s: float = 30) -> Found:
    deadline = time.monotonic() + timeout_s
    while not (found := look()):
        assert time.monotonic() < deadline, f"still {found!r} after {timeout_s} s"
        time.sleep(0.02)
    return found


@cache
def job_python() -> str:
    """Under root, our own interpreter may be in a home that the job's user cannot enter."""
    if os.geteuid() != 0:
        return sys.executable
    account = job_account(JobSettings())
    for python in (sys.executable, "/usr/bin/python3"):
        try:
            subprocess.run([python, "-c", "import json"], user=account.uid, check=True)
        except (OSError, subprocess.CalledProcessError):
            continue
        return python
    raise RuntimeError(f"no Python here can be run by {account.name}")


class Yard:
    """A public folder with the programs, a place for results, and any number of servers."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.results = folder / "results"
        self.runners: list[ProcessRunner] = []
        shutil.copytree(Path(__file__).parent / "programs", folder, dirs_exist_ok=True)
        shutil.copytree(REPOSITORY / "examples", folder / "examples")
        shutil.copytree(Path(wattlease.job.__file__).parent, folder / "lib/wattlease/job")
        (folder / "lib/wattlease/__init__.py").touch()
        for path in [folder, *folder.rglob("*")]:
            path.chmod(0o755)
        self.results.mkdir()
        self.results.chmod(0o777)
        self.env = {"PYTHONPATH": f"{folder / 'lib'}:{sysconfig.get_path('purelib')}"}

    def runner(self, name: str = "a", cgroups: bool = True, **settings) -> ProcessRunner:
        jobs = JobSettings(cgroups=cgroups, **settings)
        self.runners.append(ProcessRunner(self.folder / name, name, jobs))
        return self.runners[-1]

    def work(self, name: str = "a") -> Path:
        return eventually(lambda: next((self.folder / name).glob("ranks/*/work"), None))

    def start(self, spec: JobSpec, rank: int = 0, token: int = 1) -> Start:
        # The id decides a gang's ports, so tests that run side by side each have their own.
        return Start(
            0, token, 1, self.folder.name, spec, rank, ("127.0.0.1",) * spec.servers, secret="ours"
        )

    def check(self, *words: str) -> tuple[str, ...]:
        """One of the ready checks, for a program that writes `done` when it has finished."""
        return job_python(), str(self.folder / "lib/wattlease/job/checks.py"), *words, "--done=done"

    def stepper(self, steps: int = 10**9, **options) -> JobSpec:
        command = (job_python(), str(self.folder / "stepper.py"), str(steps))
        return JobSpec("w", command, checkpoint="api", env=self.env, **options)

    def launch_gang(self, spec: JobSpec, cgroups: bool = True) -> list[ProcessRunner]:
        gang = [self.runner("abcd"[rank], cgroups) for rank in range(spec.servers)]
        for rank, runner in enumerate(gang):
            runner.launch(self.start(spec, rank))
        return gang

    def move(self, gang: list[ProcessRunner], spec: JobSpec, number: int) -> list[ProcessRunner]:
        """What a leader, agents and stores do between them."""
        for runner in gang:
            runner.save(number, hold=True)
        moved = []
        for rank, runner in enumerate(gang):
            saved = snapshot(runner, number)
            eventually(lambda runner=runner: scan(runner).held == number)
            first = self.start(spec, rank, token=2)
            start = Start(0, 2, 1, first.job_id, spec, rank, first.hosts, number, Shard(0, b"", ()))
            start = replace(start, rehearsal=scan(runner).rehearsal)
            target = self.runner(f"moved{rank}")
            ship(saved.folder, target.restore_folder(start))
            moved.append((target, start))
        for runner in gang:
            stop(runner, "moved")
        for target, start in moved:
            target.launch(start)
        return [target for target, _ in moved]


def ship(source: str, target: str) -> None:
    with pack.open_folder(source) as folder:
        stream = io.BytesIO(b"".join(pack.pack(folder, pack.measure(folder))))
    with pack.open_folder(target) as folder:
        pack.Unpacker(stream.read).unpack(folder)


def shell(script: str, **options) -> JobSpec:
    return JobSpec("w", ("sh", "-c", script), **options)


def scan(runner: ProcessRunner) -> Rank:
    rank = runner.scan()
    assert rank is not None
    return rank


def snapshot(runner: ProcessRunner, number: int) -> LocalCheckpoint:
    return eventually(lambda: runner.snapshot(number))


def refusal(runner: ProcessRunner, number: int) -> str:
    """The cause with which a save is answered."""
    try:
        saved = snapshot(runner, number)
    except SaveError as error:
        return str(error)
    raise AssertionError(f"it was saved in {saved.folder}")


def exit_code(runner: ProcessRunner, timeout_s: float = 60) -> int | None:
    eventually(lambda: scan(runner).exit_code is not None, timeout_s)
    return scan(runner).exit_code


def fails_its_check(runner: ProcessRunner, number: int = 1) -> bool:
    return exit_code(runner) == CHECK_FAILED and runner.snapshot(number) is None


def stop(runner: ProcessRunner, why="fenced") -> None:
    runner.stop(why)
    eventually(lambda: runner.scan() is None)


def kill_deputies(yard: Yard) -> None:
    """So that only an agent is left to find the processes that outlive a keeper."""
    for process in procfs.everything():
        if str(yard.folder).encode() in (procfs.variable(process.pid, "RECORD") or b""):
            procfs.send([process], signal.SIGKILL)


def pause(runner: ProcessRunner) -> None:
    runner.pause()
    eventually(lambda: not scan(runner).pausing)


def throttle_of(runner: ProcessRunner) -> ServerThrottle:
    """As a daemon of this runner's server would have it."""
    return ServerThrottle(RankInMemory(runner._memory, runner._server, runner._calendar))


def is_throttled(runner: ProcessRunner) -> bool:
    return any(runner._memory.path.glob("*/private/gripped"))


def throttle(runner: ProcessRunner, share: float = 0.25) -> None:
    throttle_of(runner).set_share(share)
    eventually(lambda: scan(runner) and is_throttled(runner) == (share < 1))


def steps(runner: ProcessRunner) -> int:
    return int(["0", *re.findall(r"^step (\d+)\b", runner.log(1), re.MULTILINE)][-1])


def advances(runner: ProcessRunner) -> bool:
    before = steps(runner)
    return eventually(lambda: steps(runner) > before + 2)


def stands_still(runner: ProcessRunner) -> bool:
    time.sleep(0.1)  # For output that is still in the pipe.
    before = runner.log(1)
    time.sleep(0.3)
    return runner.log(1) == before
