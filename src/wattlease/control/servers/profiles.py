"""Learning what jobs really draw, and how much a cap really slows them."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.frozen import freeze
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.readings import ServerReadings
from wattlease.control.servers.speed_curves import SLOWDOWN_RANGE, SpeedCurves, SpeedFits
from wattlease.control.servers.traits import LARGE_UNIT
from wattlease.model.leases import MEAN_SAMPLES
from wattlease.model.site import Workload
from wattlease.model.timing import LeaseTime

PEAK_NOISE = 0.03
"""An agent's peak is the highest of many noisy readings."""
RAISE_RETRIED_S = 6.0
"""A job is not taken to want less than it declared until it has been watched for this long,
nor ever to want just its lowest cap."""
PROBE_S = 10.0
PROBE_VALUE_SHARE = 0.05
UNREGISTERED = Workload("", "", busy_w=1e9, slowdown=0.5)
"""Load that belongs to no known job may want its server's peak."""


class Profiles:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        workloads = (*inventory.site.workloads, UNREGISTERED)
        self.declared_w = np.array([each.busy_w for each in workloads])
        self.busy_w = self.declared_w.copy()
        self.swing = np.array([each.swing for each in workloads])
        self.swing_period_s = np.array([each.swing_period_s for each in workloads])
        self._slow = self.swing_period_s > MEAN_SAMPLES * inventory.site.timing.renew_s
        self._slow &= self.swing > 0
        slowdown = np.minimum([each.slowdown for each in workloads], SLOWDOWN_RANGE[1])
        self._declared = self._curves = freeze(SpeedCurves(slowdown, slowdown))
        self._fits, self._own_fits = SpeedFits.none(len(workloads)), SpeedFits.none(0)
        self._own_jobs: Ints = np.zeros(0, int)
        """The large jobs that have been seen under a cap, by the sorted numbers of their heads."""

    def speed_curves(self, allocations: FrozenAllocations, servers: Ints) -> SpeedCurves:
        """Of the jobs on these servers. `_curves` has the workloads', and then the large jobs'."""
        row = allocations.workload[servers]
        if len(own := self._own_jobs):
            number = allocations.number[allocations.units.head[servers]]
            place = own.searchsorted(number).clip(max=len(own) - 1)
            row = np.where(own[place] == number, len(self.busy_w) + place, row)
        return self._curves.of(row)

    def new_span_w(self, workload: int) -> tuple[float, float]:
        """The least and most that a job draws a server, until it has been watched."""
        want_w, swing = max(self.declared_w[workload], self.busy_w[workload]), self.swing[workload]
        return want_w * (1 - swing), want_w * (1 + swing)

    def want_w(
        self, allocations: FrozenAllocations, readings: ServerReadings, measured: Mask
    ) -> Floats:
        """Each job's mean draw a server with no cap.

        A job is taken to be like the rest of its workload unless it differs by more than a swing
        or a meter's bias explains. That keeps noise out of the plan, so that it does not flap.
        Until it has been watched through a whole swing, its phase is unknown: it is then taken to
        be as declared, as far as the readings allow.
        """
        parts, kinds = allocations.units.parts, len(self.busy_w)
        workload = allocations.workload[parts.heads]
        swing, slow = self.swing[workload], self._slow[workload]
        measured, ripe = self._telling(allocations, readings, measured)
        seen = parts.sum(measured)
        mean_w, peak_w, watched_s = (
            parts.sum(readings[name] * measured) / np.maximum(seen, 1)
            for name in ("want_w", "peak_w", "watched_s")
        )
        # An agent's mean follows a slow swing up and down, so only its peak tells anything.
        seen_w = np.where(slow, peak_w / (1 + swing), mean_w)
        # A raise that the hardware ignored holds the first readings down, and so the mean.
        seen_w = np.maximum(seen_w, peak_w / (1 + swing + PEAK_NOISE))
        early = watched_s < RAISE_RETRIED_S
        whole = ripe & ~(early & (seen_w < self.declared_w[workload] * (1 - swing - PEAK_NOISE)))
        pool = sum_by(workload, seen * whole, kinds)
        pooled_w = sum_by(workload, seen * whole * seen_w, kinds) / np.maximum(pool, 1)
        self.busy_w = np.where(pool > 0, pooled_w, self.busy_w)

        usual_w, bias = self.busy_w[workload], 2 * self._inventory.site.ratings.meter_bias
        apart = np.abs(seen_w - usual_w) > usual_w * (swing * ~slow + bias)
        declared_w = np.maximum(self.declared_w[workload], usual_w)
        most_w = np.maximum(mean_w / np.maximum(1 - swing, 0.1), seen_w)
        refuted = np.where(slow, peak_w, mean_w) > declared_w * (1 + swing + bias)
        refuted |= ~slow & ~early & (seen > 0) & (most_w * (1 + bias) < declared_w)
        # A mean that sinks through a trough takes nothing back from the crest that was seen.
        crested = peak_w > declared_w * (1 + swing + bias)
        unsure_w = np.where(crested, peak_w / (1 + swing), declared_w)
        unsure_w = np.where(refuted, np.maximum(most_w, seen_w), unsure_w)
        return np.where(whole, np.where(apart, seen_w, usual_w), unsure_w)

    def _telling(
        self, allocations: FrozenAllocations, readings: ServerReadings, measured: Mask
    ) -> tuple[Mask, Mask]:
        """The servers that speak for their jobs, and by job whether they have seen a whole swing.

        One whose raise was ignored, or whose agent has restarted, would pull its gang's mean down.
        """
        parts, workload, want_w = allocations.units.parts, allocations.workload, readings["want_w"]
        least_w = self.declared_w * (1 - self.swing - PEAK_NOISE)
        pinned = np.abs(want_w / self._inventory.min_cap_w - 1) < PEAK_NOISE
        measured = measured & ~(pinned & (want_w < least_w[workload]))
        whole_s = self.swing_period_s * (self.swing > 0)
        watched = measured & (readings["watched_s"] >= whole_s[workload])
        ripe = parts.tally(watched) > 0
        return watched | (measured & parts.servers(~ripe)), ripe

    def probes(
        self, allocations: FrozenAllocations, able: Mask, probed_since: Floats, now: LeaseTime
    ) -> Mask:
        """One cheap job of each unmeasured workload, to be capped for a few seconds.

        A workload that is declared to suffer much from a cap would never get one, and so the
        declaration would never be corrected. This notes in `probed_since` when each workload began.
        """
        units = allocations.units
        probes = np.zeros(units.count, bool)
        unknown = np.flatnonzero(self._fits.untried & (now < probed_since + PROBE_S))
        if not len(unknown):
            return probes
        value, workload = (
            units.value,
            allocations.workload[units.heads],
        )
        able = able & (value < PROBE_VALUE_SHARE * value.sum())
        for kind in unknown:
            if len(rows := np.flatnonzero(able & (workload == kind))):
                probes[rows[np.argmin(value[rows])]] = True
                probed_since[kind] = min(probed_since[kind], now)
        return probes

    def learn_slowdown(
        self, allocations: FrozenAllocations, share: Floats, speed: Floats, usable: Mask
    ) -> None:
        """Fit the speed curve of each workload and of each large job, from one figure a job."""
        chosen = np.flatnonzero(usable & (speed > 0.01) & (share > 0.01) & (share < 0.98))
        if not len(chosen):
            return
        workload = allocations.workload[allocations.units.heads[chosen]]
        self._fits = self._fits.after(workload, share[chosen], speed[chosen])
        usual = self._fits.curves(self._declared)
        large = chosen[allocations.units.size[chosen] >= LARGE_UNIT]
        heads = self._learn_own(allocations, large, share[large], speed[large])
        own = self._own_fits.curves(usual.of(allocations.workload[heads]))
        self._curves = freeze(SpeedCurves(*map(np.append, usual, own)))

    def _learn_own(
        self, allocations: FrozenAllocations, rows: Ints, share: Floats, speed: Floats
    ) -> Ints:
        """Take in these units' readings, and forget ended jobs. Returns the heads of those left."""
        heads, was = allocations.units.heads, self._own_jobs
        number = allocations.number[heads]
        kept = np.union1d(rows, np.flatnonzero(np.isin(number, was)))
        kept = kept[np.argsort(number[kept])]
        self._own_jobs = jobs = number[kept]
        fits = self._own_fits.rearranged(np.where(np.isin(jobs, was), was.searchsorted(jobs), -1))
        self._own_fits = fits.after(jobs.searchsorted(number[rows]), share, speed)
        return heads[kept]
