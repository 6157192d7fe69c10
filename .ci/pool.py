"""Runs commands side by side, the longest first, each on cores that no other is given."""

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
    inside = (*UNSHARE, sys.executable, ".ci/inside.py", task.file("machine.json"))
    command = ["taskset", "-c", ",".join(map(str, cores)), *(inside if task.isolated else ())]
    task.file("log").parent.mkdir(parents=True, exist_ok=True)
    with task.file("log").open("w") as log:
        return subprocess.Popen(
            [*command, *task.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def run(tasks):
    """Yields each task as it ends. A task runs though one that it needs has failed."""
    waiting, running = list(tasks), {}
    free = sorted(os.sched_getaffinity(0))
    most = len(free)
    try:
        while waiting or running:
            ready = [task for task in waiting if all(x.code is not None for x in task.needs)]
            for task in sorted(ready, key=lambda task: -task.expected_s):
                task.cores = min(task.cores, most)
                # Nothing passes it, or tasks on one core would keep the wider ones to the end.
                if task.cores > len(free):
                    break
                cores, free = free[: task.cores], free[task.cores :]
                waiting.remove(task)
                process = start(task, cores)
                running[process.pid] = task, process, cores, time.monotonic()
            pid = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT).si_pid
            task, process, cores, began = running.pop(pid)
            task.code, task.took_s = process.wait(), time.monotonic() - began
            free += cores
            waiting += task.then()
            yield task
    finally:
        for _, process, _, _ in running.values():
            process.kill()
