"""Jobs' work: never back past a checkpoint, none lost to a move, and kept on two machines."""

from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import (
    CheckpointAck,
    CopiesAudit,
    DrillRecord,
    InstanceStart,
    InstanceStop,
)

ROUNDING_S = 1e-3


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    yield from _check_progress(record)
    yield from _check_copies(record)


def _check_progress(record: DrillRecord) -> Iterator[Finding]:
    floors: dict[str | int, tuple[float, str]] = {}
    for line in record.history:
        if not isinstance(line, InstanceStart | InstanceStop | CheckpointAck):
            continue
        floor_s, cause = floors.get(line.job, (0.0, "its beginning"))
        if line.progress_s < floor_s - ROUNDING_S:
            yield Finding(
                "progress",
                f"job {line.job} was back at {line.progress_s:.3f} s of work at {line.t_s:.2f} s, "
                f"behind the {floor_s:.3f} s of {cause}",
            )
        elif isinstance(line, CheckpointAck):
            floors[line.job] = (line.progress_s, "its acknowledged checkpoint")
        elif isinstance(line, InstanceStop) and line.why in ("moved", "parked"):
            floors[line.job] = (line.progress_s, f"the instance that was {line.why}")


def _check_copies(record: DrillRecord) -> Iterator[Finding]:
    for ack in record.lines(CheckpointAck):
        if len(set(ack.stores)) < 2:
            yield Finding(
                "copies",
                f"job {ack.job} had a checkpoint acknowledged at {ack.t_s:.2f} s "
                f"that was only on {sorted(set(ack.stores))}",
            )
    for audit in record.lines(CopiesAudit):
        if audit.lost:
            yield Finding("copies", f"{audit.lost} checkpoints have a shard with no intact copy")
