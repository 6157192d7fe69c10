"""Slices by the kernel's CPU bandwidth limit, which needs no process to keep them.

The kernel gives a cgroup a quota of CPU time in each period, and stops it when that is spent.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from wattlease.model.slices import Pattern
from wattlease.runner.procfs import Process

LONGEST_PERIOD_S = 1.0
"""The kernel's limit."""
MICRO = 1_000_000


class Bandwidth:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._unified = (path / "cpu.max").exists()

    @classmethod
    def create(cls, name: str) -> "Bandwidth | None":
        """None where no cgroup with the CPU controller can be made."""
        for line in os.fsdecode(Path("/proc/self/mounts").read_bytes()).splitlines():
            _, point, kind, options, *_ = line.split()
            if kind == "cgroup2" or (kind == "cgroup" and "cpu" in options.split(",")):
                path = Path(point, name)
                with suppress(OSError):
                    path.mkdir(exist_ok=True)
                    if any((path / file).exists() for file in ("cpu.max", "cpu.cfs_quota_us")):
                        return cls(path)
                    path.rmdir()
        return None

    def take(self, processes: Iterable[Process]) -> None:
        for process in processes:
            (self._path / "cgroup.procs").write_text(str(process.pid), "ascii")

    def limit(self, pattern: Pattern, cores: float) -> None:
        """The job gets the pattern's duty only if it keeps exactly `cores` busy."""
        period_s = min(pattern.period_s, LONGEST_PERIOD_S)
        self._set(str(round(pattern.duty * cores * period_s * MICRO)), round(period_s * MICRO))

    def lift(self) -> None:
        self._set("max" if self._unified else "-1", MICRO)

    def remove(self) -> None:
        self._path.rmdir()

    def _set(self, quota_us: str, period_us: int) -> None:
        if self._unified:
            (self._path / "cpu.max").write_text(f"{quota_us} {period_us}", "ascii")
        else:
            (self._path / "cpu.cfs_period_us").write_text(str(period_us), "ascii")
            (self._path / "cpu.cfs_quota_us").write_text(quota_us, "ascii")
