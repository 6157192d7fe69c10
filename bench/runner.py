"""What the process runner costs: `python bench/runner.py`, as root to include cgroups."""

import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable

from wattlease.job import meeting
from wattlease.model.jobs import JobSpec
from wattlease.model.ports import Rank
from wattlease.model.tasks import Start
from wattlease.runner import procfs
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings

PROCESSES = 64
REPEATS = 100
JOB = f"for i in $(seq {PROCESSES - 1}); do sleep 1000 & done; echo ready; wait"


def timed_ms(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return 1000 * (time.perf_counter() - began)


def pause_fully(runner: ProcessRunner) -> None:
    runner.pause()
    while isinstance(rank := runner.scan(), Rank) and rank.pausing:
        pass


def measure(folder: str, cgroups: bool) -> None:
    runner = ProcessRunner(folder, "bench", JobSettings(cgroups=cgroups))
    start = Start(0, 1, 1, "bench", JobSpec("any", ("sh", "-c", JOB), pause="freeze"), 0, ("host",))
    times = {"launch": [timed_ms(lambda: runner.launch(start))]}
    try:
        while "ready" not in runner.log(1):
            time.sleep(0.05)
        calls = {
            "scan": runner.scan,
            "pause": lambda: pause_fully(runner),
            "paused scan": runner.scan,
            "resume": runner.resume,
        }
        for _ in range(REPEATS):
            for name, call in calls.items():
                times.setdefault(name, []).append(timed_ms(call))
        table = procfs.everything()
        keeper = min((p for p in table if p.parent == os.getpid()), key=lambda p: p.started)
        keeper_mb = int(procfs.status(keeper.pid)["VmRSS"][0]) / 1000
    finally:
        runner.stop("done")
        while runner.scan() is not None:
            time.sleep(0.01)
    print(f"cgroups={cgroups}: {len(table)} processes here, keeper {keeper_mb:.0f} MB")
    for name, each in times.items():
        print(f"  {name:12} median {statistics.median(each):6.2f} ms, worst {max(each):6.2f} ms")


def measure_meeting(size: int) -> None:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    guests = []
    for rank in range(1, size):
        guests.append(os.fork())
        if guests[-1] == 0:
            guest = meeting.join("127.0.0.1", port, 1, rank, size)
            for _ in range(REPEATS):
                guest.maximum([0] * meeting.WIDTH)
            os._exit(0)
    chair = meeting.join("127.0.0.1", port, 1, 0, size)
    rounds = [timed_ms(lambda: chair.maximum([0] * meeting.WIDTH)) for _ in range(REPEATS)]
    for pid in guests:
        os.waitpid(pid, 0)
    chair.close()
    print(f"{size} ranks agree over TCP: median {statistics.median(rounds):.2f} ms")


if __name__ == "__main__":
    for cgroups in (True, False):
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            measure(folder, cgroups)
    for size in (2, 64, 512):
        measure_meeting(size)
