"""The bound under the acknowledged orders, kept up to date as answers come, with no further look.

A bound is made of terms that add up, one for each server. Two sets of them are worked out while
the orders are on their way: those of the last view, and those of that view once every order has
been obeyed. Each new report then only chooses which term its server has:

| its newest report                                     | its term             |
| ----------------------------------------------------- | -------------------- |
| is in the state that the view has                     | that of the view     |
| acknowledges its order, and shows it obeyed in time   | the one once obeyed  |
| shows anything else, or the server was sent a raise   | its peak             |

Anything else may be a start, a lapse, a restart, a save or a failed cap.

A server that is cut off never answers, but it caps itself when its lease ends. A look counts on
that once the answer is overdue. The sum may do so as soon as those that have yet to answer are no
more than the fault budget allows: see `give_up_on_the_rest`.
"""

from typing import Any

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, excess
from wattlease.control.bounds.acknowledged import ACKNOWLEDGED
from wattlease.control.bounds.allowances import chance_cover_w
from wattlease.control.bounds.cover import unspent
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.servers.foresight import LastLook
from wattlease.control.servers.occupancy import WARM_SHARE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

TROUBLE = leases.OVER_CAP | leases.STUCK | leases.BLIND | leases.CLOCK_DOUBT
_LEVEL, _PLAIN, _VARIANCE, _HOPED = range(4)
"""The rows of a set of terms. The second and third make the cover for failed caps."""


class RunningSum:
    """For one scope at one time. Meters' errors and jobs' wants stay as the last look had them."""

    def __init__(self, last: LastLook, scope: int, at: LeaseTime, obeyed_by: LeaseTime) -> None:
        view = self._view = last.view
        self.last, self.scope, self.at, self._obeyed_by = last, scope, at, obeyed_by
        self._owing = last.owing()
        self.obeyed = last.once_obeyed(self._owing, obeyed_by)
        """The view that the orders lead to."""
        self._inside = np.broadcast_to(view.inventory.within(scope), view.inventory.count)
        self._before, self._after = _terms(view, at), _terms(self.obeyed, at)
        if len(overdue := np.flatnonzero(self._owing & view.silent)):
            self._before[_LEVEL, overdue] += _gaps_w(self.obeyed, overdue)
        self._terms = self._before * self._inside
        self._totals = self._terms.sum(axis=1, dtype=float)
        self._offset_w = max(view.offset_w(scope), self.obeyed.offset_w(scope))
        then = view.envelope.server_table
        self._heard, self._on_at = then.readings["heard"].copy(), then.switches.on_at.copy()
        self._awaited = self._owing & view.responsive & self._inside
        self.given_up: Ints = np.zeros(0, np.intp)
        """The servers that count as cut off, though their answers are not yet overdue."""
        self._lapses: Floats | float = 0.0
        """What that changes in each of the totals."""
        self._recount(np.flatnonzero((last.table.rise_cap_w > then.rise_cap_w) & self._inside))

    @property
    def mean_w(self) -> float:
        """No less than `confirmed(view, at)[scope].mean_w` would be, for a view made now."""
        return self.servers_w + self._offset_w

    @property
    def servers_w(self) -> float:
        """The same, without what meters show beyond the servers' levels."""
        totals = self._totals + self._lapses
        cover_w = chance_cover_w(totals[_PLAIN], max(totals[_VARIANCE], 0.0))
        return float(totals[_LEVEL] + cover_w)

    @property
    def gaps_w(self) -> float:
        """How much higher the ripple may be without the slices of those that were given up on."""
        return float(_gaps_w(self.obeyed, self.given_up).sum()) if len(self.given_up) else 0.0

    @property
    def hoped_w(self) -> float:
        """About the least that such a view could show. It tells only whether a look is worth it."""
        return float(self._totals[_HOPED]) + self._offset_w

    def take_news(self) -> bool:
        """Count the reports that have come since the last call. True if they lowered the sum."""
        table, hoped_w = self.last.table, self.hoped_w
        heard, on_at = table.readings["heard"], table.switches.on_at
        servers = np.flatnonzero(((heard != self._heard) | (on_at != self._on_at)) & self._inside)
        self._heard[servers], self._on_at[servers] = heard[servers], on_at[servers]
        self.given_up, self._lapses = servers[:0], 0.0
        self._recount(servers)
        return self.hoped_w < hoped_w

    def give_up_on_the_rest(self) -> None:
        """Count on the leases of the servers that have yet to answer, if those are few enough.

        Every lease that is granted from now on carries its server's order. So each of them either
        obeys or lapses within a lease's length, and counts at the higher of those two levels.
        """
        view, servers = self._view, np.flatnonzero(self._awaited)
        if not 0 < len(servers) <= unspent(view):
            return
        # Any other has sent news of its own, or could be running under an earlier leader's order.
        plain = self._terms[_LEVEL, servers] == self._before[_LEVEL, servers]
        plain &= view.current[servers] & ~view.envelope.standing.doubted[servers]
        outset = Outset.of(view, self._before[_LEVEL], view.inventory.safe_cap_w, servers[plain])
        descent = Descent(view.inventory, outset, self.at - view.now, 0.0)
        if descent.lapses_count:
            self.given_up = servers[plain]
            self._lapses = self._lapse_terms(descent, self.given_up)

    def _lapse_terms(self, descent: Descent, servers: Ints) -> Floats:
        from_w = descent.outset.level_w
        to_w = np.maximum(self._view.envelope.leaseless_w[servers], self._after[_LEVEL, servers])
        fall_w = (from_w - descent.after_lapse_w(from_w, to_w)).sum(dtype=float)
        risk = descent.lapse_risk(excess(from_w - to_w))
        return np.array([-fall_w, risk.beyond_w[self.scope], risk.variance[self.scope], 0])

    def _recount(self, servers: Ints) -> None:
        if not len(servers):
            return
        view, table = self._view, self.last.table
        report = table.readings.of(servers)
        usual = self._is_usual(servers, report)
        early_s = self._obeyed_by - self._counts_from(servers, report["heard"])
        obeyed = usual & self._owing[servers] & table.acknowledged(servers) & (early_s >= 0)
        obeyed &= _is_as_in(self.obeyed, servers, report, or_stopped=True)
        unchanged = usual & _is_as_in(view, servers, report, or_stopped=False)
        terms = np.zeros((len(self._terms), len(servers)), self._terms.dtype)
        terms[_LEVEL] = np.maximum(view.inventory.peak_w[servers], self._before[_LEVEL, servers])
        terms[_HOPED] = view.inventory.idle_w[servers]
        after = self._after.take(servers, axis=1)
        after[_HOPED] = self._hoped_w(servers, after[_LEVEL], early_s)
        terms = np.where(unchanged, self._before.take(servers, axis=1), terms)
        terms = np.where(obeyed, after, terms)
        self._totals -= self._terms.take(servers, axis=1).sum(axis=1, dtype=float)
        self._totals += terms.sum(axis=1, dtype=float)
        self._terms[:, servers] = terms
        self._awaited[servers[obeyed]] = False

    def _is_usual(self, servers: Ints, report: dict[str, Any]) -> Mask:
        """Nothing has happened there but, perhaps, a lower cap or a pause."""
        view, table = self._view, self.last.table
        then = view.envelope.server_table
        usual: Mask = self.last.may_answer[servers] & (table.spared_at[servers] < report["heard"])
        usual &= table.rise_cap_w[servers] == 0
        for name in ("session", "lapses", "token"):
            usual &= report[name] == then.readings[name][servers]
        usual &= (report["term"] == then.readings["term"][servers]) | (report["term"] == table.term)
        phase = then.readings["phase"][servers]
        held = (report["phase"] == Phase.HELD.value) & (phase == Phase.RUNNING.value)
        usual &= (report["phase"] == phase) | held
        usual &= report["flags"] & ~then.readings["flags"][servers] & TROUBLE == 0
        usual &= view.responsive[servers] | (report["draw_w"] <= then.readings["cap_w"][servers])
        # Only the meter bounds a server that runs no job of the ledger's.
        quiet_w = np.maximum(view.top_w[servers], view.inventory.idle_w[servers] * (1 + WARM_SHARE))
        usual &= view.current[servers] | (report["draw_w"] <= quiet_w)
        return usual

    def _counts_from(self, servers: Ints, heard: Floats) -> Floats:
        """When a look would take these servers' changes to have begun."""
        view = self._view
        steady_at = view.envelope.changes.steady_at(view.changed_at, view.draws, servers)
        return np.minimum(heard, np.maximum(self.last.table.obeyed_at[servers], steady_at))

    def _hoped_w(self, servers: Ints, level_w: Floats, early_s: Floats) -> Floats:
        """One that obeyed earlier than its term allows for has fallen further."""
        ratings, settled_w = self._view.ratings, self.obeyed.top_w[servers]
        runs = self.obeyed.run[servers]
        fall_s = np.where(runs, ratings.cap_settle_s, ratings.pause_settle_s).clip(1e-3)
        further_w = (self._view.top_w[servers] - settled_w) * early_s / fall_s
        return np.minimum(level_w, np.maximum(level_w - further_w, settled_w))


def _terms(view: SiteSnapshot, at: LeaseTime) -> Floats:
    terms = ACKNOWLEDGED.terms(view, at)
    rows = terms.level_w, terms.risk.beyond_w.values, terms.risk.variance.values, terms.level_w
    return np.array(rows, np.float32)


def _gaps_w(obeyed: SiteSnapshot, servers: Ints) -> Floats:
    """The ripple of `obeyed` counts on these servers' slices. Until they answer, they owe that."""
    draws, cap_w = obeyed.draws[servers], obeyed.inventory.peak_w[servers]
    return (draws.stopped_w(cap_w) - draws.trough_w(cap_w)) * (draws.sliced & ~obeyed.run[servers])


def _is_as_in(view: SiteSnapshot, servers: Ints, report: dict[str, Any], or_stopped: bool) -> Mask:
    """It has the cap that this view gives it, and its job runs, pauses or stands still as there."""
    readings, motion = view.envelope.server_table.readings, leases.RUN | leases.PAUSING
    flags, expected = report["flags"] & motion, readings["flags"][servers] & motion
    alike = (flags == expected) | (flags & expected & leases.PAUSING != 0)
    if or_stopped:
        alike |= flags == 0
    return np.logical_and(alike, report["cap_w"] == readings["cap_w"][servers])
