"""Holds cgroups to a share of their cores by a CPU quota, and puts back the quotas that they had.

The kernel keeps a quota with no process of ours, and no system call is interrupted by it. Any
number of processes may do this side by side: all that they need to agree on is in the cgroups and
in a folder of notes. journal/cpu-throttle.md has the measurements behind each rule.
"""

import os
import threading
import time
import zlib
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.runner.core_counts import CoreCounts
from wattlease.runner.cpu_cgroups import NO_QUOTA, CpuCgroup
from wattlease.system import clock

MARK_US = 37
"""Our quotas end in these two digits, so any other is the owner's. Schedulers write round ones."""
LEAST_QUOTA_US = 1000
"""The kernel takes none that is lower."""
REFILL_WAIT_S = 0.11
"""A little over the usual period. An idle cgroup has no refill to wait for."""
REFILL_LOOK_S = 0.001
REST = 4
"""Between two looks for refills it rests at least this many times as long as a look takes."""


class QuotaNote(Struct, frozen=True):
    cgroup: CpuCgroup
    found_us: int
    """The quota that its owner last gave it."""
    cores: float
    """As `CoreCounts` gives them. The count only rises while the cgroup is throttled."""


class Quotas:
    """A cgroup may be removed at any moment, so an error for one holds up no other."""

    def __init__(self, notes: Path) -> None:
        self._notes = notes
        self._counts = CoreCounts()

    def hold(self, cgroups: Collection[CpuCgroup], share: float) -> bool:
        """These, and no others. It waits for up to 0.2 s. False if one would take no quota."""
        self.release(but=cgroups)
        self._counts.follow(cgroups, held=set(filter(_has_ours, cgroups)))
        failed: list[CpuCgroup] = []
        at_refill: dict[CpuCgroup, int] = {}
        for cgroup in cgroups:
            try:
                had_us, wanted_us = self._work_out(cgroup, share)
                if had_us != wanted_us and _is_ours(had_us) and not self._counts.is_idle(cgroup):
                    at_refill[cgroup] = wanted_us
                elif had_us != wanted_us:
                    cgroup.set_quota(wanted_us)
            except (OSError, KeyError):
                failed.append(cgroup)
        _set_at_refills(at_refill)
        return not any(os.path.exists(cgroup.path) for cgroup in failed)

    def recount(self, give_up: Callable[[], bool]) -> None:
        """For the next `hold`. It waits for up to 0.2 s, or until `give_up` is true."""
        self._counts.recount_one(give_up)

    def release(self, but: Collection[CpuCgroup] = ()) -> None:
        """A note lasts as long as its cgroup, since another process may be about to set a quota."""
        if not but:
            self._counts = CoreCounts()
        for file in set(self._notes.glob("*.json")) - set(map(self._file, but)):
            with suppress(OSError):
                if (note := _read(file)) is None or not os.path.exists(note.cgroup.path):
                    file.unlink()
                elif _is_ours(note.cgroup.quota_us()[0]):
                    note.cgroup.set_quota(note.found_us)

    def _work_out(self, cgroup: CpuCgroup, share: float) -> tuple[int, int]:
        """The quota that it has, and the one that it should have. Its note is written first."""
        had_us, period_us = cgroup.quota_us()
        noted = _read(self._file(cgroup))
        cores = self._counts.cores(cgroup, noted.cores if noted and _is_ours(had_us) else 1)
        found_us = (noted.found_us if noted else NO_QUOTA) if _is_ours(had_us) else had_us
        if (note := QuotaNote(cgroup, found_us, cores)) != noted:
            self._write(note)
        whole_us = cores * period_us if found_us == NO_QUOTA else min(cores * period_us, found_us)
        wanted_us = max(int(share * whole_us), LEAST_QUOTA_US) // 100 * 100 + MARK_US
        return had_us, wanted_us

    def _file(self, cgroup: CpuCgroup) -> Path:
        path = os.fsencode(cgroup.path)  # The guard must not load hashlib, which takes megabytes.
        return self._notes / f"{zlib.crc32(path):08x}{zlib.crc32(path[::-1]):08x}.json"

    def _write(self, note: QuotaNote) -> None:
        self._notes.mkdir(0o700, exist_ok=True)
        draft = self._notes / f"{threading.get_native_id()}.draft"
        draft.write_bytes(msgspec.json.encode(note))
        draft.replace(self._file(note.cgroup))


def _is_ours(quota_us: int) -> bool:
    return quota_us > 0 and quota_us % 100 == MARK_US


def _has_ours(cgroup: CpuCgroup) -> bool:
    with suppress(OSError):
        return _is_ours(cgroup.quota_us()[0])
    return False


def _read(file: Path) -> QuotaNote | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(file.read_bytes(), type=QuotaNote)
    return None


def _set_at_refills(quotas_us: dict[CpuCgroup, int]) -> None:
    """Each write gives a cgroup a whole new quota at once, so ten a second would double its share.

    Just after the kernel's own refill, a write adds next to nothing.
    """
    until = clock.now() + REFILL_WAIT_S
    periods: dict[CpuCgroup, int] = {}
    while quotas_us:
        began = clock.now()
        for cgroup in list(quotas_us):
            with suppress(OSError):  # The next call of `hold` finds that out too.
                count = cgroup.periods()
                if periods.setdefault(cgroup, count) == count and began < until:
                    continue
                # Its owner may have written meanwhile, or another process may have let it go.
                if _is_ours(had_us := cgroup.quota_us()[0]) and had_us != quotas_us[cgroup]:
                    cgroup.set_quota(quotas_us[cgroup])
            del quotas_us[cgroup]
        if quotas_us:
            time.sleep(max(REFILL_LOOK_S, REST * (clock.now() - began)))
