"""Notes each gap that a fault or a job's own end leaves in the slices, for the ramp's checker."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease_lab.checks.findings import Gap
from wattlease_lab.checks.ramp import excused_until_s
from wattlease_lab.plant.plant import Plant


class GapWatch:
    def __init__(self, plant: Plant, servers: int) -> None:
        self._plant = plant
        self._pulse_w = np.zeros(servers)
        self._slicing, self._unheard = np.zeros((2, servers), bool)
        self._begun_s = 0.0
        self.gaps: list[Gap] = []
        self._stepped_s = 0.0
        self.waits_for_leaders = False
        """Past the fault budget, failovers can take up all the time in which a gap is excused."""

    def step(self, t_s: float, led: bool, is_booting: Callable[[int], bool]) -> None:
        """`led`: there is a leader, and it has had the time to tell which servers are silent.

        A server that is booting after a crash looks just like one that slices behind a cut.
        """
        step_s, self._stepped_s = max(t_s - self._stepped_s, 0.0), t_s
        unled = self.waits_for_leaders and not led
        for index, gap in enumerate(self.gaps):
            if gap.t_s < t_s <= excused_until_s(gap) and (unled or is_booting(gap.server)):
                self.gaps[index] = replace(gap, hidden_s=gap.hidden_s + step_s)
        for server in self._plant.take_ended_slices():
            self.gaps.append(Gap(t_s, server, float(self._pulse_w[server])))

    def looked(self, snapshot: SiteSnapshot, t_s: float) -> None:
        """A server that is cut off leaves its gap as others' slices begin, until it is back."""
        if len(snapshot.run) != len(self._pulse_w):
            return
        able = snapshot.draws.sliced & snapshot.allocations.pausable
        top_w = np.minimum(snapshot.draws.high_w, snapshot.loosest_cap_w)
        self._pulse_w = np.where(able, top_w - snapshot.inventory.idle_w, self._pulse_w)
        slicing = able & ~snapshot.run & snapshot.responsive
        unheard = able & snapshot.silent
        if slicing.any() or self._slicing.any():
            # A few jobs that take others' turns open no gap, and must not renew the excuse.
            if begun := (slicing & ~self._slicing).sum() > self._slicing.sum():
                self._begun_s = t_s
            # Silence shows only some time after the cut.
            heard_s = t_s + snapshot.envelope.standing.heard - snapshot.now
            since_s = np.where(unheard, np.maximum(heard_s, self._begun_s), t_s)
            for server in np.flatnonzero((unheard != self._unheard) | (unheard & begun)).tolist():
                self.gaps.append(Gap(float(since_s[server]), server, float(self._pulse_w[server])))
        self._slicing, self._unheard = slicing, unheard
