"""The helper that reads what the kernel has counted for some processes, many times a second.

It is a process of its own, so that it takes no time from the clients whose answers are being timed.
"""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from wattlease.system import clock
from wattlease_lab.driver.pipe import Parent

PERIOD_S = 0.005
BUSY_SHARE = 0.1
"""Samples are spaced so that taking them needs at most this much of a core."""
SPACING = 0.02
"""They also thin out, to this share of the time since the last request."""
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STATE, _USER, _KERNEL = 0, 11, 12
"""In a `stat` file, among the fields that follow the program's name."""


class SampleProcesses(Struct):
    pids: dict[str, list[int]]
    """By group."""
    requests_at: list[float]
    until: float


class Counts(Struct, array_like=True):
    """In seconds so far, as the mean of a group's main threads."""

    on_core_s: float
    queued_s: float
    """Ready to run, with no core free."""
    user_s: float
    kernel_s: float
    """With `user_s`: how its time on a core divides. The kernel gives these only in ticks."""
    on_disk: float
    """Not a time, but the share of the processes that have a thread waiting for a disk now."""


class Samples(Struct):
    at: list[float]
    counts: dict[str, list[Counts]]


class _Process:
    """Once it has ended, its counts stand still."""

    def __init__(self, pid: int) -> None:
        self._counts, self._files = (0.0, 0.0, 0.0, 0.0), list[int]()
        tasks = Path(f"/proc/{pid}/task")
        with suppress(OSError):
            others = [each / "stat" for each in tasks.iterdir() if each.name != str(pid)]
            for path in (tasks / f"{pid}/schedstat", tasks / f"{pid}/stat", *others):
                self._files.append(os.open(path, os.O_RDONLY))

    def read(self) -> tuple[float, ...]:
        on_disk = False
        with suppress(OSError, IndexError):
            on_core_ns, queued_ns, _ = map(int, os.pread(self._files[0], 100, 0).split())
            stat = _fields(self._files[1])
            ticks_s = int(stat[_USER]) * TICK_S, int(stat[_KERNEL]) * TICK_S
            self._counts = on_core_ns / 1e9, queued_ns / 1e9, *ticks_s
            on_disk = stat[_STATE] == b"D" or any(map(_is_on_disk, self._files[2:]))
        return *self._counts, on_disk

    def close(self) -> None:
        for file in self._files:
            os.close(file)


def _fields(stat_file: int) -> list[bytes]:
    return os.pread(stat_file, 300, 0).rpartition(b")")[2].split()


def _is_on_disk(stat_file: int) -> bool:
    with suppress(OSError):
        return _fields(stat_file)[_STATE] == b"D"
    return False


def _sample(order: SampleProcesses, parent: Parent) -> Samples:
    groups = {name: list(map(_Process, pids)) for name, pids in order.pids.items()}
    samples = Samples([], {name: [] for name in groups})
    while (began := clock.now()) < order.until:
        for name, processes in groups.items():
            columns = zip(*(each.read() for each in processes), strict=True)
            samples.counts[name].append(Counts(*(sum(x) / len(processes) for x in columns)))
        samples.at.append((began + (now := clock.now())) / 2)
        since_s = min((now - at for at in order.requests_at if at - 0.2 <= now), default=0.0)
        rest_s = max(PERIOD_S, (now - began) * (1 / BUSY_SHARE - 1), SPACING * since_s)
        # No order comes now, but unlike a sleep this ends if the parent does.
        parent.receive(SampleProcesses, rest_s)
    for processes in groups.values():
        for each in processes:
            each.close()
    return samples


def main() -> None:
    parent = Parent()
    while True:
        parent.reply(_sample(parent.receive(SampleProcesses), parent))


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        main()
