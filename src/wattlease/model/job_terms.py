"""The settings of the site file that a job outlives.

Its servers are told its slices once, as it starts, and its stop is measured as a difference from
what is rated. Both keep their old meaning when the file changes.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from wattlease.model.jobs import JobSpec
from wattlease.model.site import ServerType, Site, Workload
from wattlease.model.slices import pattern_of
from wattlease.model.timing import Ratings

ANY_RAMP = 1e9
"""No job is too large for this limit."""


class SliceTerms(Struct, frozen=True, array_like=True, gc=False):
    """What decides how long a job's slices are, and whether it is too large to have any."""

    clock_error_s: float
    step_w: float
    """One server's rise from a stop, even under the lowest cap."""
    ramp_mw_per_s: float
    ramp_mw_per_min: float | None

    @classmethod
    def giving(cls, spec: JobSpec, run_s: float | None) -> "SliceTerms | None":
        """Terms under which this job has slices of that length. With 0 it has none."""
        if run_s is None or not (bare := pattern_of(spec, ratings=Ratings(clock_error_s=0.0))):
            return None
        return cls(max(run_s - bare.run_s, 0.0) / 2, 1.0, ANY_RAMP if run_s else 0.0, None)


class StopBasis(Struct, frozen=True, array_like=True, gc=False):
    """What an agent measures a stop against."""

    idle_w: float
    pause_settle_s: float
    meter_lag_s: float
    meter_bias: float
    meter_noise: float

    @classmethod
    def of(cls, idle_w: float, ratings: Ratings) -> "StopBasis":
        return cls(idle_w, *(getattr(ratings, name) for name in cls.__struct_fields__[1:]))


class JobTerms(NamedTuple):
    """Each is by workload."""

    slices: dict[str, SliceTerms]
    stops: dict[str, StopBasis]

    @classmethod
    def of(
        cls,
        kinds: Iterable[ServerType],
        workloads: Iterable[Workload],
        ratings: Ratings,
        ramps: tuple[float, float | None],
    ) -> "JobTerms":
        named, terms = {kind.name: kind for kind in kinds}, cls({}, {})
        for workload in workloads:
            kind = named[workload.server_type]
            step_w = workload.least_step_w(kind)
            terms.slices[workload.name] = SliceTerms(ratings.clock_error_s, step_w, *ramps)
            terms.stops[workload.name] = StopBasis.of(kind.idle_w, ratings)
        return terms

    @classmethod
    def at(cls, site: Site) -> "JobTerms":
        ramps = site.ramp_mw_per_s, site.ramp_mw_per_min
        return cls.of(site.server_types, site.workloads, site.ratings, ramps)

    def voids_stop(self, workload: str, measured_under: dict[str, StopBasis]) -> bool:
        """Whether a stop that was measured under those terms says nothing under these."""
        bases = {measured_under.get(workload), self.stops.get(workload)}
        return len(bases - {None}) > 1
