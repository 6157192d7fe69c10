"""What to expect of each job's stop: what it was seen to give, and until then nothing."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.frozen import alias
from wattlease.ledger.records import State
from wattlease.ledger.stops import stop_kind
from wattlease.model.site import Site
from wattlease.model.stop_curves import NO_FALL, StopMeasure

NO_FREEZE = StopMeasure(left=1.0)
"""A freeze takes nothing from it."""


class StopProfiles:
    """Arguments have one element a job. `own` is not a number where nothing has been measured."""

    def __init__(self, site: Site, sliced: Mask, own: Floats) -> None:
        self._site = site
        self.unknown: Mask = np.isnan(own[0])
        """By job: its stop has not been measured, so it counts only by its cap."""
        unmeasured = np.array([self.of(None, each).values for each in (False, True)]).T
        self.by_job: Floats = np.where(self.unknown, unmeasured[:, sliced.astype(int)], own)
        self.by_job[2] = self.by_job[2].clip(0)

    def inherit(self, state: State, numbers: Ints, workload: Ints, sliced: Mask) -> None:
        """Earlier releases promised events on a sample of each workload, and those promises stand.

        So their jobs count by the sample until they have been measured themselves.
        """
        last = state.last_sampled
        old, kinds = self.unknown & (numbers > 0) & (numbers <= last), 2 * workload + sliced
        for kind in np.unique(kinds[old]).tolist():
            its = self._site.workloads[kind // 2]
            if samples := state.stops.get(stop_kind(its.server_type, its.name, bool(kind % 2))):
                measures = np.array([x.measure.values for x in samples]).T
                self.by_job[:, old & (kinds == kind)] = _usual(measures)

    def foreseen(self, jobs: Mask, workload: Ints, sliced: Mask) -> "StopProfiles":
        """As if these unmeasured jobs had been measured. No promise may rest on it.

        Each stops like the measured jobs of its workload, or as rated if there is none.
        """
        later, kinds = alias(self), 2 * workload + sliced
        later.unknown, later.by_job = self.unknown & ~jobs, self.by_job.copy()
        for kind in np.unique(kinds[jobs]).tolist():
            measures = self.by_job[:, ~self.unknown & (kinds == kind)]
            later.by_job[:, jobs & (kinds == kind)] = _usual(measures) if measures.size else 0.0
        return later

    def of(self, measure: StopMeasure | None, sliced: bool) -> StopMeasure:
        """No slice is narrower than its length, though a slow meter can make it look so."""
        if measure is not None:
            return StopMeasure(measure.lag_s, measure.left, max(measure.overrun_s, 0.0))
        if sliced:
            return NO_FALL
        return NO_FREEZE

    def stop_s(self, ahead_s: float) -> float:
        """The time to allow for stops: for the slowest that is of any use with this notice."""
        settle_s, (lag_s, _, overrun_s) = self._site.ratings.pause_settle_s, self.by_job
        spare_s = ahead_s - self._site.timing.reach_s
        useful = (lag_s < spare_s) & (overrun_s < NO_FALL.overrun_s)
        return max(min(settle_s + float(lag_s[useful].max(initial=0)), spare_s), settle_s)


def _usual(measures: Floats) -> Floats:
    """One column of figures that stands for all of these columns."""
    lag_s, left, overrun_s = measures
    falls = overrun_s < NO_FALL.overrun_s
    lag_s = lag_s[falls] if falls.any() else lag_s
    return np.array((lag_s.max(), left.mean(), max(overrun_s.mean(), 0)))[:, None]
