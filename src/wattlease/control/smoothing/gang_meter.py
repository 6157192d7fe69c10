"""Reading a whole job's draw from its servers' meters, whose errors average out."""

from collections.abc import Iterator
from math import hypot, sqrt

import numpy as np

from wattlease.control.arrays import Ints
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.smoothing.troughs import GangReading
from wattlease.model.leases import Phase
from wattlease.model.timing import Ratings

NOISE_SIGMAS = 6.0
"""The highest and the lowest of a few dozen noisy means lie within this many deviations."""
FAST_RENEWALS = 3.0
"""Servers report in turn, so their mean blurs a swing whose period is under this many renewals.
But each of them is then read in another phase, so the spread of their readings shows it."""
PHASE_QUANTILES, QUANTILES_APART = (0.1, 0.9), 2.56
"""Where that spread is read, and by how many deviations meters' errors alone put the two apart."""
QUANTILE_WORTH = 1 / 3
"""Such a quantile is about as noisy as the mean of this share of its meters."""
LEAST_NOISE_W = 2.0
"""Caps are whole watts, so no finer difference means anything."""


def noise_w(ratings: Ratings, draw_w: float, meters: int) -> float:
    """The most by which noise alone can make two means of this many meters differ."""
    return NOISE_SIGMAS * ratings.meter_noise * draw_w / sqrt(meters) + LEAST_NOISE_W


def _spread_noise_w(ratings: Ratings, draw_w: float, meters: int) -> float:
    """The same for the two quantiles of this many meters, which their biases also put apart."""
    deviation_w = hypot(ratings.meter_noise, ratings.meter_bias / sqrt(3)) * draw_w
    apart_w = QUANTILES_APART * deviation_w * (1 - 1 / meters)
    return apart_w + noise_w(ratings, draw_w, max(round(meters * QUANTILE_WORTH), 1))


class GangMeter:
    """For some units of one table. It is made anew when a job comes or goes."""

    def __init__(self, snapshot: SiteSnapshot, rows: Ints) -> None:
        units = snapshot.units
        chosen = np.zeros(units.count, bool)
        chosen[rows] = True
        servers = np.flatnonzero(units.servers(chosen))
        workloads = len(snapshot.profiles.busy_w)
        gang = units.row[servers] * workloads + snapshot.allocations.workload[servers]
        order = np.argsort(gang, kind="stable")
        self._servers = servers[order]
        self._starts = np.flatnonzero(np.diff(gang[order], prepend=-1))
        self._sizes = np.diff(self._starts, append=len(servers))
        self.gangs: list[Ints] = np.split(self._servers, self._starts[1:])
        """The servers of each unit. One that runs several workloads has a gang for each."""
        workload = snapshot.allocations.workload[self._servers[self._starts]]
        fast_s = FAST_RENEWALS * snapshot.inventory.site.timing.renew_s
        self._is_fast = (snapshot.profiles.swing_period_s[workload] < fast_s).tolist()

    def read(self, snapshot: SiteSnapshot) -> Iterator[GangReading | None]:
        """One for each gang. It is None while the job saves, is paused or is getting new caps."""
        at, starts, envelope = self._servers, self._starts, snapshot.envelope
        controlled, cap_w = snapshot.controlled[at], envelope.standing.cap_w[at]
        at_work = (snapshot.phase[at] == Phase.RUNNING.value) & snapshot.current[at]
        at_work &= snapshot.running[at] & snapshot.run[at] & ~snapshot.throttled[at]
        disturbed = np.logical_or.reduceat(controlled & ~at_work, starts)
        obeys = controlled & ~snapshot.draws.capless[at]
        highest_w = np.maximum.reduceat(cap_w * obeys, starts)
        leading = obeys & (cap_w >= highest_w.repeat(self._sizes) - 1)
        # A cap that the last leader ordered may still be moving, though its server seems settled.
        settled_at = envelope.server_table.since + snapshot.ratings.cap_check_s
        read = leading & snapshot.verified[at] & (envelope.standing.heard[at] > settled_at)
        counts, wanted = (np.add.reduceat(x, starts, dtype=np.intp) for x in (read, leading))
        draw_w = envelope.server_table.readings["draw_w"][at]
        mean_w = np.add.reduceat(draw_w * read, starts, dtype=float) / counts.clip(1)
        peak_w = snapshot.inventory.peak_w[at[starts]]
        columns = counts * (~disturbed & (2 * counts > wanted)), mean_w, highest_w, peak_w
        rows = zip(*(column.tolist() for column in columns), strict=True)
        for gang, (count, its_w, its_cap_w, its_peak_w) in enumerate(rows):
            low_w = top_w = its_w
            unsure_w, spread_of = noise_w(snapshot.ratings, its_w, max(count, 1)), 0
            if count and self._is_fast[gang]:
                own = slice(starts[gang], starts[gang] + self._sizes[gang])
                low_w, top_w = np.quantile(draw_w[own][read[own]], PHASE_QUANTILES).tolist()
                unsure_w, spread_of = _spread_noise_w(snapshot.ratings, its_w, count), count
            reading = GangReading(low_w, top_w, its_cap_w, unsure_w, its_peak_w, spread_of)
            yield reading if count else None
