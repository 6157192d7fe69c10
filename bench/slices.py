"""Slices on a real gang of three PyTorch ranks: `python bench/slices.py`, as root.

Shares are of the same gang's free run, just before.
"""

import os
import shutil
import sys
import tempfile
import time
from importlib.util import find_spec
from itertools import pairwise
from pathlib import Path

from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, pattern_of
from wattlease.model.tasks import Start
from wattlease.runner import procfs
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.slicing import FOLDER_VARIABLE

RANKS = 3
STALLS = 25
FREE_S, HELD_S = 4, 8 * PERIOD_S
PYTHON = "/usr/bin/python3" if os.geteuid() == 0 else sys.executable
"""The job's user must be able to run it."""


def having(words):
    def has(pid):
        with open(f"/proc/{pid}/cmdline", "rb") as file:
            return os.fsencode(words) in file.read().replace(b"\0", b" ")

    return [each for each in procfs.everything() if each.name.startswith("py") and has(each.pid)]


def slicers_in(folder):
    table = procfs.everything()
    return [p for p in table if bytes(folder) in (procfs.variable(p.pid, FOLDER_VARIABLE) or b"")]


def cpu_s(processes):
    threads = [
        each for process in processes for each in Path(f"/proc/{process.pid}/task").iterdir()
    ]
    return sum(int((thread / "schedstat").read_bytes().split()[0]) for thread in threads) / 1e9


def stop(runner):
    runner.stop("done")
    while runner.scan() is not None:
        time.sleep(0.02)


class Gang:
    def __init__(self, folder, cgroups, least_run, wait_s):
        folder.chmod(0o777)
        self.folder, self.ends = folder, folder / "ends-0"
        program = shutil.copy(Path(__file__).with_name("programs") / "gang_steps.py", folder)
        libraries = str(Path(find_spec("torch").origin).parents[1])
        command = PYTHON, program, str(folder / "ends"), str(wait_s)
        env = {"PYTHONPATH": libraries, "GLOO_SOCKET_IFNAME": "lo"}
        spec = JobSpec("any", command, RANKS, pause="slice", least_run=least_run, env=env)
        settings = JobSettings(cgroups=cgroups, trust_clock=True)
        self.pattern = pattern_of(spec)
        self.runners = [ProcessRunner(folder / str(n), str(n), settings) for n in range(RANKS)]
        for rank, runner in enumerate(self.runners):
            runner.launch(Start(0, 1, 1, folder.name, spec, rank, ("127.0.0.1",) * RANKS))
            runner.scan()
        while not (self.ends.exists() and self.ends.stat().st_size):
            if self.runners[0].scan().exit_code is not None:
                raise RuntimeError(self.runners[0].log(1))
            time.sleep(0.2)
        self.ranks, self.slicers = having(program), slicers_in(folder)

    def watch(self, seconds):
        """Steps a second, cores, the longest step, and the slicers' cores on one server."""
        since, used, kept = time.time(), cpu_s(self.ranks), cpu_s(self.slicers)
        time.sleep(seconds)
        ends = [end for end in map(float, self.ends.read_text("ascii").split()) if end > since]
        longest_s = max(b - a for a, b in pairwise([since, *ends, time.time()]))
        cores, slicers = cpu_s(self.ranks) - used, (cpu_s(self.slicers) - kept) / RANKS
        return len(ends) / seconds, cores / seconds, longest_s, slicers / seconds

    def stop(self):
        for runner in self.runners:
            stop(runner)


def measure(cgroups, least_run, wait_s):
    name = "freezer" if cgroups else "signals"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        gang = Gang(Path(folder), cgroups, least_run, wait_s)
        try:
            free = gang.watch(FREE_S)
            rss_mb = int(procfs.status(gang.slicers[0].pid)["VmRSS"][0]) / 1000
            for runner in gang.runners:
                runner.pause()
            time.sleep(1)
            speed, cores, longest_s, slicers = gang.watch(HELD_S)
        finally:
            gang.stop()
    print(
        f"{name} duty {gang.pattern.duty:5.1%}, {'waiting' if wait_s else 'busy':7}: "
        f"speed {speed / free[0]:6.1%}, CPU {cores / free[1]:6.1%}, "
        f"longest step {longest_s:.2f} s; "
        f"slicers {free[3]:.2%} of a core, {slicers:.2%} when paused, {rss_mb:.0f} MB each",
        flush=True,
    )


def measure_stalls(cgroups):
    """The deepest stalls as a job sees them, with four busy processes of its own on each core."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        Path(folder).chmod(0o755)
        ticker = shutil.copy(Path(__file__).parents[1] / "tests/runner/programs/ticker.py", folder)
        spinner = "sh -c 'while :; do :; done' & " * 4 * len(os.sched_getaffinity(0))
        script = f"{spinner} {PYTHON} {ticker} stalls"
        spec = JobSpec("any", ("sh", "-c", script), least_run=0.01)
        runner = ProcessRunner(folder, "bench", JobSettings(cgroups=cgroups))
        runner.launch(Start(0, 1, 1, "bench", spec, 0, ("127.0.0.1",)))
        try:
            time.sleep(2)
            runner.pause()
            time.sleep(STALLS * PERIOD_S)
            lines = Path(folder, "ranks/1-1/work/stalls").read_text("ascii").splitlines()
        finally:
            stop(runner)
    stalls = sorted(float(end) - float(begin) for begin, end in map(str.split, lines))
    planned_s = PERIOD_S - pattern_of(spec).run_s
    print(
        f"cgroups={cgroups}: {len(stalls)} stalls planned at {planned_s:.3f} s: "
        f"median {stalls[len(stalls) // 2]:.3f} s, longest {stalls[-1]:.3f} s"
    )


if __name__ == "__main__":
    for cgroups in (True, False):
        measure_stalls(cgroups)
    for least_run, wait_s in ((0.25, 0), (0.01, 0), (0.25, 0.03)):
        for cgroups in (True, False):
            measure(cgroups, least_run, wait_s)
