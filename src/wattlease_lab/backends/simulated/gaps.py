"""Notes each gap that a fault or a job's own end leaves in the slices, for the ramp's checker.

It goes by the plant and by the leases that agents truly got, so no leader can excuse itself.
"""

from collections import deque
from collections.abc import Callable, Iterable
from math import inf

import numpy as np
from msgspec.structs import replace

from wattlease.model.site import Site
from wattlease.model.slices import PERIOD_S
from wattlease_lab.backends.simulated.footprint_oracle import AskedHold
from wattlease_lab.checks.findings import Gap
from wattlease_lab.checks.ramp import excused_until_s
from wattlease_lab.plant.plant import Plant
from wattlease_lab.promised import LEAD_S
from wattlease_lab.record import Floats

MISSED_RENEWALS = 2
"""A server is cut off once its last lease is this many renewals older than another server's."""


class GapWatch:
    def __init__(self, site: Site, plant: Plant, leased_at_s: Callable[[], Floats]) -> None:
        """`leased_at_s` gives, by server, when it last got a lease that a leader stood behind."""
        self._site, self._plant, self._leased_at_s = site, plant, leased_at_s
        self._idle_w = np.array([site.type_named[each.type].idle_w for each in site.servers])
        self._tops_w = deque([np.zeros(len(site.servers))], maxlen=2)
        """By server: its highest draw in the last period, and in this one."""
        self._slicing, self._cut, self._missing = np.zeros((3, len(site.servers)), bool)
        self._begun_s, self._stepped_s = -inf, 0.0
        self.gaps: list[Gap] = []
        self.waits_for_leaders = False
        """Past the fault budget, failovers can take up all the time in which a gap is excused."""

    def step(self, t_s: float, led: bool, is_booting: Callable[[int], bool]) -> None:
        """`led`: there is a leader, and it has had the time to tell which servers are silent.

        A server that is booting after a crash looks just like one that slices behind a cut.
        """
        if t_s // PERIOD_S != self._stepped_s // PERIOD_S:
            self._tops_w.append(np.zeros(len(self._idle_w)))
        np.maximum(self._tops_w[-1], self._plant.draws(), out=self._tops_w[-1])
        step_s, self._stepped_s = max(t_s - self._stepped_s, 0.0), t_s
        unled = self.waits_for_leaders and not led
        for index, gap in enumerate(self.gaps):
            if gap.t_s < t_s <= excused_until_s(gap) and (unled or is_booting(gap.server)):
                self.gaps[index] = replace(gap, hidden_s=gap.hidden_s + step_s)
        for server in self._plant.take_ended_slices():
            self._note(server, t_s)
        self._watch_cuts(t_s)

    def in_windows(self, holds: Iterable[AskedHold]) -> tuple[Gap, ...]:
        """The gaps that opened while the site was held down. None is excused after that."""
        lead_s = inf if self._site.ramp_mw_per_min else 2 * LEAD_S
        spans_s = sorted((max(x.asked_s, x.due_s - lead_s), x.end_s) for x in holds)

        def held_until_s(t_s: float) -> float:
            for from_s, end_s in spans_s:
                t_s = max(t_s, end_s) if from_s <= t_s else t_s
            return t_s

        return tuple(replace(gap, window_end_s=held_until_s(gap.t_s)) for gap in self.gaps)

    def _watch_cuts(self, t_s: float) -> None:
        """A cut-off server leaves a gap as others' slices begin, and may begin its own late."""
        able, slicing = self._plant.slices()
        if not (slicing.any() or self._slicing.any()):
            return
        # A few jobs that take others' turns open no gap, and must not renew the excuse.
        if (slicing & ~self._slicing).sum() > self._slicing.sum():
            self._begun_s, self._missing[:] = t_s, False
        leased_at_s = self._leased_at_s()
        cut = leased_at_s < leased_at_s.max() - MISSED_RENEWALS * self._site.timing.renew_s
        missing = cut & able & ~slicing & ~self._missing
        for server in np.flatnonzero(missing).tolist():
            self._note(server, max(float(leased_at_s[server]), self._begun_s))
        for server in np.flatnonzero(self._cut & ~cut & slicing & ~self._slicing).tolist():
            self._note(server, t_s)
        self._slicing, self._cut, self._missing = slicing, cut, (self._missing | missing) & cut

    def _note(self, server: int, t_s: float) -> None:
        top_w = max(each_w[server] for each_w in self._tops_w)
        self.gaps.append(Gap(t_s, server, max(float(top_w - self._idle_w[server]), 0.0)))
