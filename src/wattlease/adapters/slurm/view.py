"""Slurm's running jobs and what can end them, as read at the start of a pass."""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Set
from dataclasses import dataclass
from functools import cached_property

from wattlease.adapters.slurm import loans
from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.ports import JobStep, Policy, QueueEntry, SlurmReservation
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

    @cached_property
    def reservation_named(self) -> dict[str, SlurmReservation]:
        return {reservation.name: reservation for reservation in self.reservations}

    @cached_property
    def free_at(self) -> dict[str, float]:
        """For each busy node, the last of its jobs' limits."""
        return _last_by_node(self.jobs, lambda job: job.ends_at)

    def occupancy(self, servers: Container[str]) -> list[Occupied]:
        groups: dict[float | None, list[str]] = defaultdict(list)
        for node, free_at in _last_by_node(self.jobs, self.end_unless_slowed).items():
            if node in servers:
                groups[_rounded(max(free_at - self.now, 0) + self.policy.overrun_s)].append(node)
        return [Occupied(tuple(nodes), left_s) for left_s, nodes in groups.items()]

    def end_unless_slowed(self, job: QueueEntry) -> float:
        """If a loan for events to come were taken back now. The leader allows for those itself."""
        loan, lent_min = loans.loan_of(job), loans.lent_min(job)
        if loan is None or not loan.early:
            return job.ends_at
        own = HoldSpan(job.started_at, job.ends_at - 60 * lent_min)
        return min(max(own.until, loan.warned_end(own, self.now)), job.ends_at)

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


def _last_by_node(jobs: list[QueueEntry], end: Callable[[QueueEntry], float]) -> dict[str, float]:
    ends = sorted(((end(job), job.nodes) for job in jobs), key=lambda each: each[0])
    return {node: at for at, nodes in ends for node in nodes}


def _rounded(left_s: float) -> float | None:
    if math.isinf(left_s):
        return None
    unit_s = 1 << max(0, int(left_s).bit_length() - LEFT_BITS)
    return float(math.ceil(left_s / unit_s) * unit_s)
