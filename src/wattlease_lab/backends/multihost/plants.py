"""The records of the machines' plants, brought to one clock."""

from collections import Counter, deque
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from wattlease.model.site import Site
from wattlease_lab import record
from wattlease_lab.backends.multihost import draws
from wattlease_lab.backends.multihost.host import (
    DRAWS_SUFFIX,
    METER_SUFFIX,
    PARTIAL_SUFFIX,
    PLANT_SUFFIX,
)
from wattlease_lab.backends.multihost.layout import Machine, SpreadError
from wattlease_lab.backends.multihost.machine_log import Began, MachineRun
from wattlease_lab.backends.multihost.outside import DOWN_KINDS
from wattlease_lab.faults.leaseless import LeaseMonitor
from wattlease_lab.plant.record import MeterSample, PartialJob, merge_samples

_DOWN_KINDS = {"kill", "pause", "cut", "wipe", "rollback", "crash", *DOWN_KINDS}


class PlantRecord:
    def __init__(self, machine: Machine, machine_runs: Iterable[MachineRun]) -> None:
        began = [
            (machine_run, each)
            for machine_run in machine_runs
            for each in machine_run.entries
            if isinstance(each, Began)
        ]
        if not began:
            raise SpreadError(f"there is no record of the halls on {machine.name}")
        self.machine, self._path, self._late_s = machine, began[0][0].path, began[0][1].t_s
        self.meter = record.read_meter(self._path.with_suffix(METER_SUFFIX))
        self.meter.t_s[:] += self._late_s
        own = record.read_history(self._path.with_suffix(PLANT_SUFFIX))
        # Jobs that already run are listed at 0, however late this plant was told of it.
        self.lines = [replace(line, t_s=line.t_s and line.t_s + self._late_s) for line in own]

    def samples(self) -> list[MeterSample]:
        return [_sample(row, self.meter.halls) for row in self.meter.rows.tolist()]

    def partial_jobs(self) -> list[PartialJob]:
        path = self._path.with_suffix(PARTIAL_SUFFIX)
        try:
            return msgspec.json.Decoder(PartialJob).decode_lines(path.read_bytes())
        except (OSError, msgspec.DecodeError) as error:
            raise record.RecordError(f"{path}: {error}") from error

    def lease_audits(self, site: Site, faults: Sequence[record.FaultLine]) -> Iterator[record.Line]:
        """`faults` are every machine's, in order."""
        watch, own = LeaseMonitor(site), self.machine.servers(site)
        due = deque(fault for fault in faults if fault.kind in _DOWN_KINDS)
        down: Counter[str] = Counter()
        every = np.zeros((3, len(site.servers)), np.uint64)
        for t_s, rows in draws.read(self._path.with_suffix(DRAWS_SUFFIX)):
            now_s = t_s + self._late_s
            while due and due[0].t_s <= now_s:
                fault = due.popleft()
                names = [name for name in fault.names if site.index_of.get(name, own[0]) in own]
                (down.update if fault.phase == "begin" else down.subtract)(names)
                watch.set_down(set(+down), fault.t_s)
            every[:, own.start : own.stop] = rows
            if audit := watch.audit_excess(now_s, every[0], every[1] > 0, every[2]):
                yield audit


def _sample(row: list[float], halls: int) -> MeterSample:
    sums = len(record.METER_COLUMNS)
    counts, extras = map(int, row[4:sums]), map(int, row[sums + halls :])
    values = [*row[:4], *counts, row[sums : sums + halls], *extras]
    return msgspec.convert(
        dict(zip(MeterSample.__struct_fields__, values, strict=False)), MeterSample
    )


def site_meter(
    plants: Sequence[PlantRecord], history: Iterable[record.Line], end_s: float
) -> record.MeterTrace:
    lines = [msgspec.to_builtins(line) for line in history]
    samples = merge_samples([plant.samples() for plant in plants], lines)
    return record.MeterTrace.from_rows(
        [sample.values() for sample in samples if sample.t_s <= end_s], plants[0].meter.extras
    )
