"""Learning what jobs really draw, and how much a cap really slows them."""

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, sum_by
from wattlease.control.inventory import Inventory
from wattlease.control.roster import Roster
from wattlease.model.timing import LeaseTime

PRIOR_WEIGHT = 0.02
"""The declared slowdown counts as much as one job seen at 87% of its power."""
PROBE_S = 10.0
PROBE_VALUE_SHARE = 0.05
MEMORY = 0.9
SLOWDOWN_RANGE = (0.01, 3.0)


class Profiles:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        workloads = inventory.site.workloads
        self.busy_w = np.array([each.busy_w for each in workloads] or [0.0])
        self.swing = np.array([each.swing for each in workloads] or [0.0])
        self.swing_period_s = np.array([each.swing_period_s for each in workloads] or [1.0])
        self._declared = np.array([each.slowdown for each in workloads] or [1.0])
        self._products = np.zeros(len(self._declared))
        self._squares = np.zeros(len(self._declared))
        self.slowdown = self._declared.copy()
        self._probed_since = np.full(len(self._declared), NEVER)

    def want_w(self, roster: Roster, seen_w: Floats) -> Floats:
        """Each job's mean draw a server with no cap, from those of `seen_w` that are not 0.

        A job is taken to be like the rest of its workload unless it differs by more than a swing
        or a meter's bias explains. That keeps noise out of the plan, so that it does not flap.
        """
        gangs, kinds = roster.gangs, len(self.busy_w)
        workload = roster.workload[gangs.heads]
        seen, total_w = gangs.sum(seen_w > 0), gangs.sum(seen_w)
        pool = sum_by(workload, seen, kinds)
        self.busy_w = np.where(
            pool > 0, sum_by(workload, total_w, kinds) / np.maximum(pool, 1), self.busy_w
        )
        usual_w = self.busy_w[workload]
        apart_w = np.where(seen > 0, total_w / np.maximum(seen, 1) - usual_w, 0.0)
        explained_w = usual_w * (self.swing[workload] + 2 * self._inventory.site.ratings.meter_bias)
        return np.where(np.abs(apart_w) > explained_w, usual_w + apart_w, usual_w)

    def probes(self, roster: Roster, able: Mask, now: LeaseTime) -> Mask:
        """One cheap job of each unmeasured workload, to be capped for a few seconds.

        A workload that is declared to suffer much from a cap would never get one, and so the
        declaration would never be corrected.
        """
        gangs = roster.gangs
        probes = np.zeros(gangs.count, bool)
        unknown = np.flatnonzero((self._squares == 0) & (now < self._probed_since + PROBE_S))
        if not len(unknown):
            return probes
        value, workload = roster.weight[gangs.heads] * gangs.size, roster.workload[gangs.heads]
        able = able & (value < PROBE_VALUE_SHARE * value.sum())
        for kind in unknown:
            if len(rows := np.flatnonzero(able & (workload == kind))):
                probes[rows[np.argmin(value[rows])]] = True
                self._probed_since[kind] = min(self._probed_since[kind], now)
        return probes

    def learn_slowdown(self, roster: Roster, share: Floats, speed: Floats, usable: Mask) -> None:
        """Fit speed = share ** slowdown for each workload, from one figure a job."""
        chosen = np.flatnonzero(usable & (speed > 0.01) & (share > 0.01) & (share < 0.98))
        if not len(chosen):
            return
        workload = roster.workload[roster.gangs.heads[chosen]]
        x, y = np.log(share[chosen]), np.log(speed[chosen])
        self._products = MEMORY * self._products + sum_by(workload, x * y, len(self._declared))
        self._squares = MEMORY * self._squares + sum_by(workload, x * x, len(self._declared))
        fitted = (self._products + PRIOR_WEIGHT * self._declared) / (self._squares + PRIOR_WEIGHT)
        self.slowdown = np.clip(fitted, *SLOWDOWN_RANGE)
