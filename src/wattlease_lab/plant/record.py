"""The plant's part of a drill's record."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import astuple

from wattlease.model.jobs import StopReason

Why = StopReason | Literal["timeout"]
"""Why an instance stopped."""
Line = dict[str, Any]
"""One object of history.jsonl."""


class MeterSample(Struct, gc=False):
    """One row of meter.csv."""

    t_s: float
    site_w: float
    work_rate: float
    work_full: float
    paused_servers: int
    paused_unpausable: int
    off_servers: int
    halls_w: list[float]
    jobs_too_slow: int | None = None
    """None, and no column, on a site where no job has a least speed."""

    @property
    def extras(self) -> tuple[str, ...]:
        """The names of the columns that follow the halls'."""
        return () if self.jobs_too_slow is None else ("jobs_too_slow",)

    def header(self) -> str:
        halls = (f"hall{number}_w" for number in range(len(self.halls_w)))
        return ",".join([*self.__struct_fields__[:-2], *halls, *self.extras])

    def values(self) -> list[float]:
        extras = [] if self.jobs_too_slow is None else [self.jobs_too_slow]
        return [*astuple(self)[:-2], *self.halls_w, *extras]

    def row(self) -> str:
        halls = ",".join(f"{hall_w:.1f}" for hall_w in self.halls_w)
        return (
            f"{self.t_s:.4f},{self.site_w:.1f},{self.work_rate:.4f},{self.work_full:.4f},"
            f"{self.paused_servers},{self.paused_unpausable},{self.off_servers},{halls}"
            + ("" if self.jobs_too_slow is None else f",{self.jobs_too_slow}")
        )


class PartialJob(Struct, array_like=True):
    """One step of a plant's own servers of a job that also runs on other plants."""

    t_s: float
    job: str
    speed: float
    """Its slowest server's, while none is stopped."""
    edges: list[tuple[float, bool]]
    """When its first server stopped (True) or its last one resumed, in seconds since 1970."""
    throttle: float = 1.0
    """Its most throttled server's."""


def merge_samples(
    plants: Sequence[Sequence[MeterSample]], lines: Iterable[Line]
) -> list[MeterSample]:
    """Add up several plants' samples, at the first one's times.

    `work_full` comes from the history, since two plants both count a job that moved between them.
    """
    changes = list(_work_full(lines))
    change_times = [t_s for t_s, _ in changes]
    times = [[sample.t_s for sample in samples] for samples in plants]
    merged = []
    for t_s in times[0]:
        parts = [
            samples[max(0, bisect_right(own_times, t_s) - 1)]
            for samples, own_times in zip(plants, times, strict=True)
        ]
        too_slow = [part.jobs_too_slow for part in parts if part.jobs_too_slow is not None]
        merged.append(
            MeterSample(
                t_s,
                sum(part.site_w for part in parts),
                sum(part.work_rate for part in parts),
                changes[max(0, bisect_right(change_times, t_s) - 1)][1],
                sum(part.paused_servers for part in parts),
                sum(part.paused_unpausable for part in parts),
                sum(part.off_servers for part in parts),
                [sum(hall) for hall in zip(*(part.halls_w for part in parts), strict=True)],
                sum(too_slow) if too_slow else None,
            )
        )
    return merged


def _work_full(lines: Iterable[Line]) -> Iterator[tuple[float, float]]:
    values: dict[str, float] = {}
    total = 0.0
    yield 0.0, total
    for line in sorted(lines, key=lambda line: line["t_s"]):
        if line["type"] == "instance_start" and line["job"] not in values:
            values[line["job"]] = line["value"]
            total += line["value"]
        elif line["type"] == "instance_stop" and line["why"] == "done":
            total -= values.pop(line["job"], 0.0)
        yield line["t_s"], total
