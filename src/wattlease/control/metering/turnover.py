"""Jobs that start and end, at what they really draw.

A scope's demand is kept in declared watts, which do not move as more is learned of the jobs. So
each job's difference from its declaration is counted once, as it comes or goes.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.envelope import PRESSED
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.metering.history import History
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

REPORTED_S = 2.5
"""A job's end is normally known within this: a report, its retry, and the next look at demand."""
STRAY_GAIN = 0.2
"""Load of no known job is priced at the mean of about five readings."""


class Ends(NamedTuple):
    """Jobs that have ended, or may have. There is one element for each of their servers."""

    halls: Ints
    fall_w: Floats
    last_ran_at: Floats

    def before_w(self, at: LeaseTime, scope: int) -> float:
        """The fall in a scope's load that may have come before a time, with nobody told."""
        within = (self.halls == scope) | (scope == WHOLE_SITE)
        return float(self.fall_w[within & (self.last_ran_at < at - REPORTED_S)].sum())


NO_ENDS = Ends(np.zeros(0, int), np.zeros(0), np.zeros(0))


def _is_early(snapshot: FleetSnapshot) -> bool:
    """A meter goes on showing a job that left just before this leader came."""
    return snapshot.now < snapshot.envelope.fleet.since + 2 * REPORTED_S


class Turnover:
    def __init__(self, allocations: Allocations, history: History, contact_at: LeaseTime) -> None:
        """`contact_at` is when the last leader heard from most servers."""
        self._allocations, self._inventory = allocations, allocations.inventory
        self._history = history
        self._away = set(allocations.interrupted)
        """Jobs that have left their servers and not ended."""
        self._contact_at, self._inherited = contact_at, False
        self._ran_at = np.full(self._inventory.count, contact_at)
        self._heard_running_at = np.full(self._inventory.count, LONG_AGO)
        self._sessions = self._tokens = np.zeros(self._inventory.count, np.uint64)
        self._last: tuple[Ints, Floats, Floats] | None = None
        self._stray_w = np.full(self._inventory.count, np.nan)
        """Above idle. It is not known until the server has been heard."""
        self._any_stray = True

    def note(self, snapshot: FleetSnapshot, declared_w: Floats) -> tuple[Floats, Ends]:
        """By hall: how much more demand has changed than the declarations say."""
        draws, inventory = snapshot.draws, self._inventory
        number = self._allocations.number.copy()
        real_w = (draws.low_w + draws.high_w) / 2 - inventory.idle_w
        if self._last is None:
            self._ran_at[snapshot.silent] = LONG_AGO
        was, was_declared_w, was_real_w = self._last or (number, declared_w, real_w)
        self._last = number, declared_w, real_w
        changed = np.flatnonzero(number != was)
        ended, started = self._sort_out(changed, was[changed], number[changed])
        more_w = np.zeros(inventory.halls)
        np.add.at(more_w, inventory.hall[ended], was_declared_w[ended] - was_real_w[ended])
        np.add.at(more_w, inventory.hall[started], real_w[started] - declared_w[started])
        unseen_w = self._inherit_strays(snapshot)
        strays, come_w = self._follow_strays(snapshot)
        np.add.at(more_w, inventory.hall[strays], come_w)
        gone = np.append(ended, strays[come_w < 0])
        fall_w = np.append(was_real_w[ended], -come_w[come_w < 0])
        ends = Ends(inventory.hall[gone], fall_w, self._ran_at[gone])
        if len(emptied := np.flatnonzero(unseen_w)):
            more_w -= unseen_w
            lost = emptied, unseen_w[emptied], np.full(len(emptied), self._contact_at)
            ends = Ends(*(np.append(*both) for both in zip(ends, lost, strict=True)))
        self._ran_at[changed] = snapshot.now
        runs = snapshot.responsive & (snapshot.phase < Phase.DONE)
        np.copyto(self._ran_at, snapshot.now, where=runs)
        return more_w, ends

    def crashes(self, snapshot: FleetSnapshot) -> Ends:
        """Servers just found to have gone down under a job, which was guessed to draw meanwhile."""
        last_ran_at, readings = self._heard_running_at, snapshot.envelope.fleet.readings
        rebooted = (readings["session"] != self._sessions) & (readings["token"] != self._tokens)
        down = (snapshot.off & ~self._allocations.asleep) | rebooted
        at, inventory = np.flatnonzero(down & (last_ran_at > LONG_AGO)), self._inventory
        ends = Ends(inventory.hall[at], inventory.peak_w[at], last_ran_at[at])
        runs = snapshot.responsive & snapshot.current & (snapshot.phase < Phase.DONE)
        np.copyto(last_ran_at, np.where(runs, readings["heard"], LONG_AGO), where=~snapshot.silent)
        self._sessions, self._tokens = readings["session"].copy(), readings["token"].copy()
        last_ran_at[at] = LONG_AGO
        return ends

    def unheard(self, snapshot: FleetSnapshot) -> Ends:
        """Jobs with no word from any server. Bounds on power already count all that those draw.

        So if one has ended, only what it was thought to have lost is missing from the fall.
        """
        if self._last is None or not (silent := snapshot.silent & snapshot.has_job).any():
            return NO_ENDS
        gangs, inventory = snapshot.gangs, self._inventory
        at = np.flatnonzero(silent & gangs.servers(gangs.tally(silent) == gangs.size))
        lost_w = self._last[2][at] + inventory.idle_w[at] - snapshot.estimate_w[at]
        return Ends(inventory.hall[at], lost_w.clip(0), self._ran_at[at])

    def _sort_out(self, servers: Ints, was: Ints, now: Ints) -> tuple[Ints, Ints]:
        """Those of the servers whose job has ended, and those whose job is new."""
        jobs, left = self._allocations.ledger.state.jobs, set(was.tolist()) - {0}
        over = {number for number in left if number not in jobs or jobs[number].finished}
        new = set(now.tolist()) - {0} - left - self._away
        self._away = set(self._allocations.interrupted)
        return servers[np.isin(was, list(over))], servers[np.isin(now, list(new))]

    def _inherit_strays(self, snapshot: FleetSnapshot) -> Floats:
        """Once, by hall: the stray load that the last leader knew of, and that has gone."""
        inventory, told = self._inventory, self._history.strays
        if self._inherited or _is_early(snapshot) or len(told) != inventory.halls:
            self._inherited |= not _is_early(snapshot)
            return np.zeros(inventory.halls)
        self._inherited, stray = True, self._allocations.unregistered & snapshot.hot
        count, demand_w = np.array(told).T
        each_w, at = demand_w / np.maximum(count, 1), stray & (count > 0)[inventory.hall]
        self._stray_w[at] = each_w[inventory.hall[at]]
        unheard = snapshot.silent & ~snapshot.has_job
        gone_w: Floats = each_w * np.maximum(count - inventory.by_hall(stray | unheard), 0)
        return gone_w

    def _follow_strays(self, snapshot: FleetSnapshot) -> tuple[Ints, Floats]:
        """Where load of no known job has come or gone, and by how much. It declares nothing."""
        stray, inventory = self._allocations.unregistered & snapshot.hot, self._inventory
        if _is_early(snapshot) or not (self._any_stray or stray.any()):
            return NO_ENDS.halls, NO_ENDS.fall_w
        was_w, capped = self._stray_w, self._history.held[inventory.hall]
        seen_w = snapshot.envelope.fleet.readings["draw_w"] - inventory.idle_w
        unknown, busy = np.isnan(was_w), was_w > 0
        at_cap = seen_w + inventory.idle_w > snapshot.envelope.standing.cap_w * PRESSED
        first_w = np.where(unknown & capped & at_cap, inventory.peak_w - inventory.idle_w, seen_w)
        now_w = np.where(busy, was_w + (seen_w - was_w) * STRAY_GAIN * ~capped, first_w) * stray
        self._stray_w = np.where(unknown & snapshot.silent, np.nan, now_w)
        self._any_stray = bool(stray.any() or np.isnan(self._stray_w).any())
        counts, sums_w = inventory.by_hall(stray).astype(int), inventory.by_hall(now_w)
        self._history.strays = list(zip(counts.tolist(), sums_w.tolist(), strict=True))
        changed = np.flatnonzero(~unknown & (busy != stray))
        return changed, now_w[changed] - was_w[changed]
