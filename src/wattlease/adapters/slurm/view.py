"""Slurm's running jobs and what can end them, as read at the start of a pass."""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Set
from dataclasses import dataclass, field, replace
from functools import cached_property

from msgspec import structs

from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.notes import allowed_end
from wattlease.adapters.slurm.ports import JobChange, JobStep, Policy, QueueEntry, SlurmReservation
from wattlease.model.api import Occupied

LEFT_BITS = 7
"""Times left are rounded up to this many binary digits, so that a report has few groups."""


@dataclass(frozen=True)
class SlurmView:
    now: float
    jobs: list[QueueEntry]
    steps: list[JobStep]
    reservations: list[SlurmReservation]
    policy: Policy
    ending: list[QueueEntry] = field(default_factory=list)
    """Those that are on their way out. They are not in `jobs`."""
    waiting: list[QueueEntry] = field(default_factory=list)
    """Nor are those that have their nodes, and that our prolog keeps from starting."""
    promises: list[HoldSpan] = field(default_factory=list)
    """When an accepted event, a reserve or a standing limit may slow jobs, as last heard."""
    kills_stragglers: Callable[[QueueEntry], bool] = lambda _: False
    """Whether a job's own `srun` would, by its `--wait`."""
    steps_unread: Set[str] = frozenset()
    """The ids of the jobs whose steps may be missing from `steps`."""

    def after(self, changes: Mapping[str, JobChange]) -> "SlurmView":
        """So that a later change in this pass keeps the notes that these have written."""
        if not changes:
            return self
        jobs = [_after(job, changes[job.id]) if job.id in changes else job for job in self.jobs]
        return replace(self, jobs=jobs)

    @cached_property
    def reservation_named(self) -> dict[str, SlurmReservation]:
        return {reservation.name: reservation for reservation in self.reservations}

    @cached_property
    def handles(self) -> set[str]:
        return {job.handle for job in self.jobs}

    @cached_property
    def free_at(self) -> dict[str, float]:
        """For each busy node, the last of its jobs' limits."""
        return _last_by_node(self.jobs, lambda job: job.ends_at)

    def occupancy(self, servers: Container[str]) -> list[Occupied]:
        groups: dict[float | None, list[str]] = defaultdict(list)
        leaving = _last_by_node(self.ending, lambda _: self.now)
        for node, free_at in (leaving | _last_by_node(self.jobs, self._last_end)).items():
            if node in servers:
                groups[_rounded(max(free_at - self.now, 0) + self.policy.overrun_s)].append(node)
        return [Occupied(tuple(nodes), left_s) for left_s, nodes in groups.items()]

    def _last_end(self, job: QueueEntry) -> float:
        return self.now + max(allowed_end(job) - self.now, 0) * self.policy.stretch(job)

    def evicted_at(self, job: QueueEntry) -> float:
        """When the end of its reservation kills it."""
        reservation = self.reservation_named.get(job.reservation)
        if reservation is None or "FLEX" in reservation.flags:
            return math.inf
        return reservation.ends_at + self.policy.reservation_overrun_s

    def on(self, servers: Set[str]) -> list[QueueEntry]:
        """The jobs that have one of these, with all their components."""
        ids = self.with_components([job for job in self.jobs if not servers.isdisjoint(job.nodes)])
        return [job for job in self.jobs if job.id in ids]

    def with_components(self, jobs: list[QueueEntry]) -> set[str]:
        """Their ids, and those of the other components of any heterogeneous job among them."""
        wholes = {job.whole for job in jobs}
        return {job.id for job in self.jobs if job.whole in wholes}


def _after(job: QueueEntry, change: JobChange) -> QueueEntry:
    comment = job.admin_comment if change.admin_comment is None else change.admin_comment
    reservation = job.reservation if change.reservation is None else change.reservation
    return structs.replace(job, admin_comment=comment, reservation=reservation)


def _last_by_node(jobs: list[QueueEntry], end: Callable[[QueueEntry], float]) -> dict[str, float]:
    ends = sorted(((end(job), job.nodes) for job in jobs), key=lambda each: each[0])
    return {node: at for at, nodes in ends for node in nodes}


def _rounded(left_s: float) -> float | None:
    if math.isinf(left_s):
        return None
    unit_s = 1 << max(0, int(left_s).bit_length() - LEFT_BITS)
    return float(math.ceil(left_s / unit_s) * unit_s)
