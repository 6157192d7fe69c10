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
that once the answer is overdue. The sum may do so as soon as most servers have answered:
see `give_up_on_the_rest`.
"""

from typing import Any

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, excess
from wattlease.control.bounds.acknowledged import ACKNOWLEDGED
from wattlease.control.bounds.allowances import chance_cover_w
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.frozen import derived
from wattlease.control.servers.foresight import LastLook
from wattlease.control.servers.occupancy import WARM_SHARE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.standing import LATE_ANSWER
from wattlease.model import leases
from wattlease.model.draws import failed_cap_chance
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime, Ratings

TROUBLE = leases.OVER_CAP | leases.STUCK | leases.BLIND | leases.NO_THROTTLE | leases.OVER_THROTTLE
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
        self._allow_for_early_answers()
        self._terms = self._before * self._inside
        self._totals = self._terms.sum(axis=1, dtype=float)
        self._offset_w = max(view.offset_w(scope), self.obeyed.offset_w(scope))
        then = view.envelope.server_table
        self._heard, self._on_at = then.readings["heard"].copy(), then.switches.on_at.copy()
        self._awaited = self._owing & view.responsive & self._inside
        self.asked = int(np.count_nonzero(self._awaited))
        self.given_up: Ints = np.zeros(0, np.intp)
        """The servers that count as cut off, though the view has them as responsive."""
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

    def give_up_on_the_rest(self, now: LeaseTime) -> None:
        """Count on the leases of those that have yet to answer, once most have, or all are late.

        Every lease that is granted from now on carries its server's order. So each of them either
        obeys or lapses within a lease's length, and counts at the higher of those two levels.
        """
        view, left = self._view, np.count_nonzero(self._awaited)
        overdue = now > view.now + LATE_ANSWER * view.inventory.site.timing.reach_s
        if left and (overdue or 2 * left < self.asked) and self._lapse_terms is not None:
            # Any other has sent news of its own, or may be under an earlier leader's order.
            plain = self._awaited & (self._terms[_LEVEL] == self._before[_LEVEL])
            self.given_up = np.flatnonzero(plain & view.current & ~view.envelope.standing.doubted)
            self._lapses = self._lapse_terms.take(self.given_up, axis=1).sum(axis=1, dtype=float)

    @derived
    def _lapse_terms(self) -> Floats | None:
        """By server: what giving up on it adds to its terms. None if no lease ends in time."""
        view, from_w = self._view, self._before[_LEVEL]
        to_w = np.maximum(view.envelope.leaseless_w, self._after[_LEVEL])
        caps_w = view.top_cap_w, view.safe_cap_w
        outset = Outset(view.draws, from_w, excess(from_w - to_w), *caps_w, np.zeros_like(view.run))
        descent = Descent(view.inventory, outset, self.at - view.now, 0.0)
        if not descent.lapses_count:
            return None
        change_w, risk = (
            descent.after_lapse_w(from_w, to_w) - from_w,
            descent.lapse_risk(outset.drop_w),
        )
        return np.array([change_w, risk.beyond_w.values, risk.variance.values, 0 * change_w])

    def _allow_for_early_answers(self) -> None:
        """A server whose last order is still biting starts from higher up the sooner it obeys.

        A look keeps as much of that difference as is left of the new order's fall.
        """
        view, obeyed, changes = self._view, self.obeyed, self._view.envelope.changes
        at = np.flatnonzero(self._owing)
        if not len(at := at[changes.steady_at(changes.at, view.draws, at) > view.now]):
            return
        heard, draws = view.envelope.standing.heard[at], view.draws[at]
        cap_w = changes.falling_cap_w(at, heard).astype(np.float32)
        was_w, top_w = obeyed.envelope.changes.was_w[at], obeyed.top_w[at]
        order_w = view.envelope.standing.cap_w[at]
        from_w = draws.under_w(order_w, cap_w, view.running[at])
        higher_w = excess(from_w + changes.unbitten_w(at, from_w, heard, draws.lag_s) - was_w)
        left = (self._after[_LEVEL, at] - top_w) / np.maximum(was_w - top_w, 1)
        self._after[_LEVEL, at] += higher_w * left.clip(0, 1)
        # An order that is ignored leaves all of it.
        wider = 1 + higher_w / np.maximum(was_w - top_w, 1)
        self._after[_PLAIN, at] *= wider
        self._after[_VARIANCE, at] *= wider**2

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
        # What it has fallen further by would come back too, if its cap had failed.
        further_w = excess(after[_LEVEL] - after[_HOPED])
        after[_VARIANCE] += _widened(after[_VARIANCE], further_w, view.ratings)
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
        grown = report["draw_w"] > then.readings["draw_w"][servers]
        usual &= ~(view.envelope.covered[servers] & grown)
        return usual

    def _counts_from(self, servers: Ints, heard: Floats) -> Floats:
        """When a look would take these servers' changes to have begun."""
        view = self._view
        steady_at = view.envelope.changes.steady_at(view.changed_at, view.draws, servers)
        return np.minimum(heard, np.maximum(self.last.table.obeyed_at[servers], steady_at))

    def _hoped_w(self, servers: Ints, level_w: Floats, early_s: Floats) -> Floats:
        """One that obeyed earlier than its term allows for has fallen further."""
        ratings, settled_w = self._view.ratings, self.obeyed.top_w[servers]
        capped = ~self.obeyed.throttled[servers]
        fall_s = np.where(capped, ratings.cap_settle_s, ratings.pause_settle_s).clip(1e-3)
        further_w = (self._view.top_w[servers] - settled_w) * early_s / fall_s
        return np.minimum(level_w, np.maximum(level_w - further_w, settled_w))


def _terms(view: SiteSnapshot, at: LeaseTime) -> Floats:
    terms = ACKNOWLEDGED.terms(view, at)
    plain_w = sum(risk.beyond_w.values for risk in terms.risks)
    rows = terms.level_w, plain_w, sum(risk.variance.values for risk in terms.risks), terms.level_w
    return np.array(rows, np.float32)


def _widened(variance: Floats, more_w: Floats, ratings: Ratings) -> Floats:
    """The most that a variance grows by, if a failed cap would add this much more."""
    deviation_w = more_w * float(failed_cap_chance(ratings, 0.0)) ** 0.5
    return deviation_w * (2 * np.sqrt(variance) + deviation_w)


def _is_as_in(view: SiteSnapshot, servers: Ints, report: dict[str, Any], or_stopped: bool) -> Mask:
    """It has the cap that this view gives it, and its job runs, pauses or stands still as there."""
    readings, motion = view.envelope.server_table.readings, leases.RUN | leases.PAUSING
    flags, expected = report["flags"] & motion, readings["flags"][servers] & motion
    alike = (flags == expected) | (flags & expected & leases.PAUSING != 0)
    if or_stopped:  # A promise counts only the throttle of a pause, which need not wait for a step.
        alike |= (flags == 0) | (flags & leases.PAUSING != 0)
    return np.logical_and(alike, report["cap_w"] == readings["cap_w"][servers])
