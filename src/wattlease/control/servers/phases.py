"""Choosing each sliced job's phase, so that slices add up to a steady draw.

It is not enough that all of them together are steady. An event slices one hall, or only the
cheaper jobs, and a cut takes neighbours. So each job belongs to several groups, and gets the slot
that leaves the least ripple in all of them.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable, Sequence
from math import log2

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.servers.ripple import SLOTS, Pulses, clipped_slice
from wattlease.control.servers.traits import can_pause_together
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Site
from wattlease.model.slices import SLOT_S, pattern_of

SLOTS_APART = 35
"""Near the golden share of a period, so that any few of its multiples in a row lie far apart."""


def _groups(spec: JobSpec, hall: str) -> tuple[Hashable, ...]:
    """Jobs whose weights are close are sliced at about the same price."""
    worth, size = round(2 * log2(spec.weight)), int(log2(spec.servers) / 2)
    return (
        (),
        (hall,),
        (spec.workload, worth),
        (spec.workload, size, hall),
        (spec.workload, size, 0),
    )


class Phases:
    """The ripple of each group of placed jobs, as declared.

    Each is two periods, end to end: with no cap, as slices begin, and under the lowest cap.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        self._ripples_w: defaultdict[Hashable, Floats] = defaultdict(lambda: np.zeros(2 * SLOTS))
        self._shapes_w: dict[tuple[str, int], Floats] = {}
        self._placed: dict[int, tuple[tuple[Hashable, ...], Floats, JobSpec]] = {}
        self._counted: set[int] = set()
        """Those of the placed jobs that are in the ripples."""
        self._parts: dict[str | None, dict[int, float]] = {}
        """By another scheduler's name for a job: the phase of each of its parts."""

    def choose(self, job: int, spec: JobSpec, first_server: int) -> float:
        """The job counts from now on, so that others in the same round keep clear of it."""
        self.remove(job)
        if (shapes_w := self._shapes_of(spec)) is None:
            return 0.0
        groups = _groups(spec, self._site.servers[first_server].hall)
        ripple_w = np.sum([self._ripples_w[group] for group in groups], axis=0)
        # Rounded, so that the first of two equal slots is taken whatever the arithmetic's last bit.
        overlaps = (shapes_w * ripple_w).sum(axis=1).round(1)
        slot = int(np.argmin(overlaps))
        if not can_pause_together([spec], self._site):
            # It is in no ripple, so all such jobs would get one slot. Yet a server with no lease
            # and a stuck cap slices its job by itself, and those slices must not coincide.
            slot = job * SLOTS_APART % SLOTS
        phase_s = round(slot * SLOT_S, 6)
        # Another scheduler's job has a part in each hall, and its ranks must run together.
        phase_s = next(iter(self._parts.get(spec.external, {}).values()), phase_s)
        self.add(job, spec, first_server, phase_s)
        return phase_s

    def add(self, job: int, spec: JobSpec, first_server: int, phase_s: float) -> None:
        self.remove(job)
        if (shapes_w := self._shapes_of(spec)) is not None:
            groups = _groups(spec, self._site.servers[first_server].hall)
            self._placed[job] = groups, shapes_w[round(phase_s / SLOT_S) % SLOTS], spec
            if spec.external:
                self._parts.setdefault(spec.external, {})[job] = phase_s
            self._recount(self._parts.get(spec.external, [job]))

    def remove(self, job: int) -> None:
        if job in self._placed:
            self._count(job, False)
            *_, spec = self._placed.pop(job)
            if spec.external:
                del self._parts[spec.external][job]
                self._recount(self._parts[spec.external])
                if not self._parts[spec.external]:
                    del self._parts[spec.external]

    def _recount(self, parts: Collection[int]) -> None:
        """Count all parts of a job, or none. Others must not fill gaps that it never leaves."""
        specs = [self._placed[part][2] for part in parts]
        can_be_sliced = can_pause_together(specs, self._site)
        for part, spec in zip(parts, specs, strict=True):
            self._count(part, can_be_sliced and not spec.full_speed)

    def _count(self, job: int, counts: bool) -> None:
        if counts != (job in self._counted):
            self._counted ^= {job}
            groups, shape_w, spec = self._placed[job]
            ripple_w = shape_w * (spec.servers if counts else -spec.servers)
            for group in groups:
                self._ripples_w[group] += ripple_w

    def _shapes_of(self, spec: JobSpec) -> Floats | None:
        """One server's ripple, with a row for each slot in which its slice might begin."""
        site = self._site
        if (pattern := pattern_of(spec, ratings=site.ratings)) is None:
            return None
        key = spec.workload, round(pattern.run_s / SLOT_S * 4)
        if key not in self._shapes_w:
            workload = site.workload_named[spec.workload]
            kind, each = site.type_named[workload.server_type], np.ones(SLOTS)
            span_w = each * max(min(workload.busy_w, kind.peak_w) - kind.idle_w, 1.0)
            shapes = (
                clipped_slice(span_w, room_w, each * pattern.run_s, site.ratings.pause_settle_s)
                for room_w in (span_w, each * (kind.min_cap_w - kind.idle_w))
            )
            starts_s = np.arange(SLOTS) * SLOT_S
            self._shapes_w[key] = np.hstack([Pulses(starts_s, *x).each_w() for x in shapes])
        return self._shapes_w[key]


def phases_for(site: Site, jobs: Sequence[tuple[JobSpec, Sequence[int]]]) -> list[float]:
    """For jobs, each with its servers, that were placed on an empty site in this order."""
    phases = Phases(site)
    return [phases.choose(number, spec, servers[0]) for number, (spec, servers) in enumerate(jobs)]
