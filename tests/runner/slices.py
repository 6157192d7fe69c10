"""Looking at throttled jobs from outside."""

import os
import random
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from tests.daemons.rig import small_site
from tests.daemons.test_installed import WATTLEASE, light
from tests.runner.harness import eventually, is_throttled, scan, throttle
from wattlease.config import sitefile
from wattlease.model.jobs import JobSpec
from wattlease.model.timing import Ratings
from wattlease.runner import procfs
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.slicing import FOLDER_VARIABLE

SHARE = 0.25
HOLD_S = float(os.environ.get("WATTLEASE_TEST_HOLD_S", "0"))
"""For a longer hold than CI has time for."""


def _command(pid: int) -> str:
    try:
        return os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).replace("\0", " ")
    except OSError:
        return ""


def slicers(folder: Path) -> list[procfs.Process]:
    table = procfs.everything()
    return [p for p in table if bytes(folder) in (procfs.variable(p.pid, FOLDER_VARIABLE) or b"")]


def cpu_s(processes) -> float:
    ticks = 0
    for process in processes:
        fields = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b") ")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


class Servers:
    """Real daemons on servers that cannot cap and have no leader, so each throttles its job."""

    def __init__(self, yard, folder: Path, names: str, cgroups: bool) -> None:
        self._yard, self._folder, self._names = yard, folder, names
        jobs = {"cgroups": cgroups, "trust_clock": True}
        site = small_site(servers=len(names), relays=2)
        servers = tuple(map(lambda server, name: replace(server, name=name), site.servers, names))
        ratings = Ratings(cap_settle_s=0.1, meter_lag_s=0.1)
        site = replace(site, servers=servers, ratings=ratings, sections={"jobs": jobs})
        (folder / "site.toml").write_text(sitefile.dumps(site), "utf-8")
        subprocess.run([*WATTLEASE, "init", "site.toml"], cwd=folder, check=True)
        settings = JobSettings(**jobs)
        states = {name: yard.folder / name for name in names}
        self.runners = [
            ProcessRunner(state / "jobs", name, settings, state / "watchdog.launched")
            for name, state in states.items()
        ]
        yard.runners += self.runners

    def launch(self, spec: JobSpec) -> None:
        for rank, runner in enumerate(self.runners):
            runner.launch(self._yard.start(replace(spec, pause="slice"), rank))

    @contextmanager
    def daemons(self):
        """They are killed at the end, wherever in a slice that is."""
        started = []
        for name in self._names:
            state = self._yard.folder / name
            places = ["--keys", f"secrets/nodes/{name}", "--state", state]
            places += ["--site", "site.toml", "--watchdog", state / "watchdog"]
            for role in ("agent", "guard"):
                started.append(subprocess.Popen([*light(role), *places], cwd=self._folder))
        try:
            yield started
        finally:
            for daemon in started:
                daemon.kill()
                daemon.wait()

    def hold(self, workers: list[procfs.Process], least_s: float) -> None:
        """Throttle under daemons that are in turn killed, absent and frozen, and then let go."""
        third_s = max(least_s, HOLD_S) / 3
        free = _cores_used(workers, 2)
        with self.daemons():
            eventually(lambda: all(map(is_throttled, self.runners)))
            used = [_cores_used(workers, third_s)]
        used.append(_cores_used(workers, third_s))
        with self.daemons() as daemons:
            time.sleep(random.uniform(1, 2))
            for daemon in daemons:
                daemon.send_signal(signal.SIGSTOP)
            used.append(_cores_used(workers, third_s))
        shares = [round(cores / free, 4) for cores in used]
        print(f"held {3 * third_s:.0f} s; free {free:.2f} cores; shares {shares}")
        # Other tests take cores too, so the job may get more of them in a slice than when free.
        assert all(0.3 * SHARE * free < cores < 1.2 * SHARE * len(workers) for cores in used)
        for runner in self.runners:
            assert scan(runner).exit_code is None, runner.log(1)
            throttle(runner, 1)


def _cores_used(workers: list[procfs.Process], seconds: float) -> float:
    before = cpu_s(workers)
    time.sleep(seconds)
    return (cpu_s(workers) - before) / seconds


def workers(word: str, folder: Path, count: int, but: str = "") -> list[procfs.Process]:
    """The job's processes that have `word` in their commands and no children: not launchers."""
    table = procfs.everything()
    parents = {process.parent for process in table}
    found = [
        process
        for process in table
        if process.pid not in parents
        and process.name != but
        and word in (command := _command(process.pid))
        and str(folder) in command
    ]
    assert len(found) == count, found
    return found
