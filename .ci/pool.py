"""Runs commands side by side, the longest first.

A task in real time has first call on cores that no other is given. A simulation owns no core:
it runs at idle priority, in the time that the others leave. journal/ci.md has the measurements.
"""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

OUT = Path("out/ci")
UNSHARE = ("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc")


@dataclass(eq=False)
class Task:
    name: str
    """`lane/part`, which also names its files."""
    command: list[str]
    expected_s: float
    cores: int = 1
    """How many it owns. With none, it runs at idle priority on any."""
    load: float = 1
    """How many cores it is expected to keep busy."""
    isolated: bool = True
    """Whether it has a network and processes of its own. Installs need the machine's network."""
    needs: tuple["Task", ...] = ()
    then: Callable[[], Iterable["Task"]] = tuple
    """The tasks that follow from it, which are known only once it has ended."""
    tests: list[str] = field(default_factory=list)
    """The ids of the tests that it must report on."""
    code: int | None = None
    took_s: float = 0.0

    def file(self, suffix):
        return OUT / f"{self.name}.{suffix}"


def start(task, cores):
    command = ["taskset", "-c", ",".join(map(str, cores))]
    if task.isolated:
        priority = "normal" if task.cores else "idle"
        command += [*UNSHARE, sys.executable, ".ci/inside.py", priority, task.file("machine.json")]
    task.file("log").parent.mkdir(parents=True, exist_ok=True)
    with task.file("log").open("w") as log:
        return subprocess.Popen(
            [*command, *task.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def next_task(waiting, free_cores, spare_load):
    """Those that own cores go first, since simulations can fill any gap that they leave."""
    ready = [task for task in waiting if all(each.code is not None for each in task.needs)]
    ready.sort(key=lambda task: -task.expected_s)
    # Nothing passes the first of them, or tasks on one core would keep the wider ones to the end.
    owner = next((task for task in ready if task.cores), None)
    if owner and owner.cores <= free_cores:
        return owner
    return next((task for task in ready if not task.cores and task.load <= spare_load), None)


def run(tasks):
    """Yields each task as it ends. A task runs though one that it needs has failed."""
    waiting, running = list(tasks), {}
    every_core = sorted(os.sched_getaffinity(0))
    free, spare_load = every_core.copy(), len(every_core)
    try:
        while waiting or running:
            for task in waiting:
                task.cores = min(task.cores, len(every_core))
            while task := next_task(waiting, len(free), spare_load):
                cores, free = free[: task.cores], free[task.cores :]
                spare_load -= task.load
                waiting.remove(task)
                process = start(task, cores or every_core)
                running[process.pid] = task, process, cores, time.monotonic()
            pid = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT).si_pid
            task, process, cores, began = running.pop(pid)
            task.code, task.took_s = process.wait(), time.monotonic() - began
            free += cores
            spare_load += task.load
            waiting += task.then()
            yield task
    finally:
        for _, process, _, _ in running.values():
            process.kill()
