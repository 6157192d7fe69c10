"""What stops and caps have been seen to do."""

from collections.abc import Mapping
from typing import Protocol, TypeVar

from msgspec import Struct

from wattlease.model.stop_curves import StopMeasure

KEPT_STOPS = 64
"""For each kind. They stand only for jobs from before format 5 that have yet to be measured."""


class CapSpeed(Struct, frozen=True, array_like=True, gc=False):
    settle_s: float
    """How long a server type's caps were seen to take."""
    rated_s: float
    """The site's `cap_settle_s` at the time."""
    gradual: bool = False
    """Most were read part of the way down, on course to take about their rated time or longer."""
    quick_share: float | None = None
    """If instead they were all seen to take a small share of their rated time: 0 or a half."""


class ThrottleSpeed(Struct, frozen=True, array_like=True, gc=False):
    settle_s: float
    """How long a server type's throttles were seen to take; 0 if no longer than rated."""
    left: float
    """The share of a job's draw on which they had no effect; 1 if they are of no use."""
    samples: int

    @property
    def is_poor(self) -> bool:
        return bool(self.settle_s or self.left)


class StopSample(Struct, frozen=True, array_like=True, gc=False):
    job: int
    measure: StopMeasure


Samples = dict[str, list[StopSample]]
"""By `stop_kind`, oldest first."""


def stop_kind(server_type: str, workload: str, sliced: bool) -> str:
    return f"{'slice' if sliced else 'freeze'} {server_type} {workload}"


def workload_of(kind: str) -> str:
    return kind.split(" ", 2)[-1]


class Measurable(Protocol):
    stop: StopMeasure | None


Job = TypeVar("Job", bound=Measurable)


def add_samples(kept: Samples, new: Samples, jobs: Mapping[int, Job]) -> list[Job]:
    """Returns the jobs whose own figures changed. Each counts once, however often it is tried."""
    changed = []
    for kind, samples in new.items():
        measures = {sample.job: sample.measure for sample in samples}
        others = [sample for sample in kept.get(kind, []) if sample.job not in measures]
        kept[kind] = [*others, *samples][-KEPT_STOPS:]
        for number in filter(jobs.__contains__, measures):
            jobs[number].stop = measures[number]
            changed.append(jobs[number])
    return changed
