"""A cgroup of the kernel's CPU controller, in either version of cgroups."""

import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from wattlease.runner import procfs

NO_QUOTA = -1


class CpuUse(NamedTuple):
    """Totals since the cgroup was made. The times are summed over all cores."""

    ran_s: float
    held_back_s: float
    periods: int


class CpuCgroup(Struct, frozen=True, array_like=True):
    """Its calls raise `OSError` once the cgroup is removed."""

    path: str
    accounts: str
    """Where its CPU time is counted. In v1 that is another controller, which may be apart."""

    def child(self, name: str | Path) -> "CpuCgroup":
        return CpuCgroup(str(Path(self.path, name)), str(Path(self.accounts, name)))

    @property
    def is_v1(self) -> bool:
        return Path(self.path, "cpu.cfs_quota_us").exists()

    def takes_a_quota(self) -> bool:
        with suppress(OSError):
            return self.use().ran_s >= 0 and self.quota_us()[1] > 0
        return False

    def holds(self, other: "CpuCgroup") -> bool:
        return Path(other.path).is_relative_to(self.path)

    def quota_us(self) -> tuple[int, int]:
        """The CPU time that it may use in each period, and that period."""
        if self.is_v1:
            return int(self._read("cpu.cfs_quota_us")), int(self._read("cpu.cfs_period_us"))
        quota, period = self._read("cpu.max").split()
        return NO_QUOTA if quota == "max" else int(quota), int(period)

    def set_quota(self, quota_us: int) -> None:
        """Its period stays as it is."""
        if self.is_v1:
            Path(self.path, "cpu.cfs_quota_us").write_text(str(quota_us), "ascii")
        else:
            quota = "max" if quota_us == NO_QUOTA else quota_us
            Path(self.path, "cpu.max").write_text(f"{quota} {self.quota_us()[1]}", "ascii")

    def use(self) -> CpuUse:
        counts = self._counts()
        if "usage_usec" in counts:
            ran_s, held_back_s = counts["usage_usec"] / 1e6, counts.get("throttled_usec", 0) / 1e6
        else:
            ran_s = int(Path(self.accounts, "cpuacct.usage").read_bytes()) / 1e9
            held_back_s = counts.get("throttled_time", 0) / 1e9
        return CpuUse(ran_s, held_back_s, counts.get("nr_periods", 0))

    def periods(self) -> int:
        """It counts one up as the kernel hands out the next quota, unless the cgroup is idle."""
        return self._counts().get("nr_periods", 0)

    def join(self, pid: int = 0) -> None:
        """Move a process here, by default the calling one."""
        for path in {self.path, self.accounts}:
            Path(path, "cgroup.procs").write_bytes(b"%d" % pid)

    def remove(self) -> None:
        for path in {self.path, self.accounts}:
            with suppress(OSError):
                Path(path).rmdir()

    def _counts(self) -> dict[str, int]:
        lines = map(str.split, self._read("cpu.stat").splitlines())
        return {name: int(count) for name, count in lines}

    def _read(self, name: str) -> str:
        return Path(self.path, name).read_text("ascii")


class CpuHierarchy:
    """Where this server has mounted the CPU controller."""

    def __init__(self, mount_table: str | None = None) -> None:
        self._tops: dict[str, Path] = {}
        """By the name of a v1 controller. The name of v2 is empty."""
        for line in (mount_table or procfs.mount_table()).splitlines():
            _, point, kind, options, *_ = line.split()
            names = {"cgroup": options.split(","), "cgroup2": [""]}.get(kind, [])
            self._tops |= dict.fromkeys(names, procfs.mount_point(point))
        self.is_v1 = "cpu" in self._tops

    def cgroup_of(self, membership: Iterable[str]) -> CpuCgroup | None:
        """From lines such as `procfs.cgroups` gives. None if they name none of this controller."""
        lines = (re.fullmatch(r"\d+:([^:]*):/(.*)", line) for line in membership)
        paths = {name: line[2] for line in lines if line for name in line[1].split(",")}
        names = ("cpu", "cpuacct") if self.is_v1 else ("", "")
        if not all(name in paths and name in self._tops for name in names):
            return None
        return CpuCgroup(*(str(self._tops[name] / paths[name]) for name in names))

    def cgroup_at(self, path: str) -> CpuCgroup | None:
        return self.cgroup_of([f"0:,cpu,cpuacct:/{path.strip('/')}"])


def make_cpu_cgroup(name: str, job_in_v2: Path | None) -> CpuCgroup | None:
    """For a rank of our own, before it has a process. None where it could be given no quota."""
    hierarchy = CpuHierarchy()
    if hierarchy.is_v1:
        own = hierarchy.cgroup_of(procfs.cgroups("self"))
        return own and _make_in_v1(own.child(name))
    return enable_in_v2(job_in_v2) if job_in_v2 else None


def _make_in_v1(cgroup: CpuCgroup) -> CpuCgroup | None:
    with suppress(OSError):
        for path in (cgroup.path, cgroup.accounts):
            Path(path).mkdir(exist_ok=True)
        if cgroup.takes_a_quota():
            return cgroup
    cgroup.remove()
    return None


def enable_in_v2(job: Path) -> CpuCgroup | None:
    """The controller is handed down by the rank's cgroup, and by the one above that.

    One that has processes is left alone. The kernel would make it the root of a threaded tree, in
    which no rank's cgroup could hold a process.
    """
    for above in (job.parent.parent, job.parent):
        with suppress(OSError):
            if not (above / "cgroup.procs").read_bytes():
                (above / "cgroup.subtree_control").write_bytes(b"+cpu")
    cgroup = CpuCgroup(str(job), str(job))
    return cgroup if cgroup.takes_a_quota() else None
