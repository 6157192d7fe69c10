"""The bounds at the moment of a view, as fresh readings narrow them. Verdicts rest on these."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.bounds.acknowledged import ACKNOWLEDGED, confirmed
from wattlease.control.bounds.allowances import meter_deviation
from wattlease.control.bounds.bound import Bound, bound
from wattlease.control.bounds.terms import ServerTerms
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import DIPPING
from wattlease.model.timing import LeaseTime

FRESH_RENEWALS = 1.5
"""A renewal, and its retry through the other relay."""
LEAST_READ = 0.5
"""With fresh readings from less than this share of its servers, a scope is not measured."""


class Witnessed(NamedTuple):
    """The servers' power: one element for each scope."""

    low_w: Floats
    likely_w: Floats
    high_w: Floats


def witnessed(
    view: SiteSnapshot, limited: Collection[int], scopes: Sequence[int] = ()
) -> Witnessed:
    """In the `limited` scopes, the orders may bound the power more closely than the readings do.

    It is of the recorded scopes, unless others are given.
    """
    read, ordered = bound(view, AS_READ, view.now), confirmed(view, view.now)
    rows = []
    for scope in scopes or view.inventory.scopes.recorded:
        its = read[scope]
        high_w = its.high_w
        if scope in limited:
            # What the orders allow stands, unless the readings show more than their noise explains.
            high_w = max(_by_orders_w(view, ordered[scope], scope, high_w), its.levels_w)
        rows.append((its.low_w, its.likely_w, high_w))
    return Witnessed(*np.array(rows).T)


def _by_orders_w(view: SiteSnapshot, ordered: Bound, scope: int, read_w: float) -> float:
    """The most that orders allow the scope's servers, or `read_w` if that is less."""
    rest_w = view.overhead_w * (scope == WHOLE_SITE)
    if read_w <= ordered.mean_w - rest_w:
        return read_w  # So the other allowances need not be worked out.
    return min(ordered.high_w - rest_w, read_w)


def unmeasured_scopes(view: SiteSnapshot) -> Mask:
    """By scope: too few of its servers have just been read, or are known to be off or booting."""
    inventory, envelope = view.inventory, view.envelope
    too_few = inventory.by_scope(_known(view)) < LEAST_READ * inventory.sizes
    if not envelope.server_table.switches.any_read and envelope.dark.any():
        # One that the last leader kept off may have booted during the failover.
        too_few |= inventory.by_scope(envelope.dark) > 0
    return too_few


def is_measured(view: SiteSnapshot, scope: int) -> bool:
    """The opposite, for one row or rack."""
    envelope, inside = view.envelope, view.inventory.within(scope)
    may_have_booted = envelope.dark[inside].any() and not envelope.server_table.switches.any_read
    return bool(_known(view)[inside].mean() >= LEAST_READ) and not may_have_booted


def _known(view: SiteSnapshot) -> Mask:
    return freshly_heard(view) | view.off | view.allocations.asleep


class _AsRead:
    """The acknowledged orders, but that a steady server counts at its fresh reading."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "ReadTerms":
        if at != view.now:
            raise ValueError("readings bound only the moment of their view")
        return ReadTerms(view)


AS_READ = _AsRead()


class ReadTerms(ServerTerms):
    def __init__(self, view: SiteSnapshot) -> None:
        envelope = view.envelope
        self.view, self._fresh = view, freshly_heard(view)
        self._acknowledged = ACKNOWLEDGED.terms(view, view.now)
        self._read = envelope.metered & self._fresh
        self._read &= ~envelope.standing.rising & ~envelope.changes.frozen
        self._read &= ~envelope.standing.flagged(DIPPING)
        self._low_w, self.level_w = envelope.mean_w.copy(), envelope.mean_w.copy()
        if len(unread := np.flatnonzero(~self._read)):
            self._low_w[unread], self.level_w[unread] = self._unread_w(unread)
            self.risks = tuple(each.among(~self._read) for each in self._acknowledged.risks)

    def low_w(self) -> Floats:
        return self._low_w

    def likely_w(self) -> Floats:
        return self.view.estimate_w

    def swing_w(self) -> Floats:
        """A reading shows its job's swing."""
        return self._acknowledged.outlook.swing_w * ~self._read

    def meter_variances(self) -> tuple[Floats, Floats]:
        """One reading can prove a miss, but `kept` takes many, whose noise averages out."""
        envelope, ratings = self.view.envelope, self.view.ratings
        squares = (envelope.mean_w * self._read) ** 2
        one, many = meter_deviation(ratings, 1), meter_deviation(ratings)
        return squares * one**2, squares * many**2

    def offset_w(self, scope: int) -> float:
        """Readings include their own errors, and the site meter is a witness of its own."""
        return 0.0

    def sudden_failure_w(self, scope: int) -> float | None:
        """Nothing can make up for a cap that has already failed, so they count in whole servers."""
        return 0.0

    def _unread_w(self, servers: Ints) -> tuple[Floats, Floats]:
        """The least and the most that these can draw."""
        view, envelope, inventory = self.view, self.view.envelope, self.view.inventory
        standing, draw_w = envelope.standing, envelope.server_table.readings["draw_w"][servers]
        idle_w, off_w = inventory.idle_w[servers], inventory.off_w[servers]
        heard = self._fresh[servers] & ~envelope.draws.blind[servers]
        runs = heard & standing.running[servers]
        most_w = self._acknowledged.level_w[servers] + self._acknowledged.outlook.late_w[servers]
        most_w = np.where(envelope.dark[servers], off_w, np.maximum(most_w, idle_w))
        # A job that is let up may want more than it is thought to.
        unshed = runs & (envelope.changes.was_w[servers] <= envelope.top_w[servers])
        most_w = np.maximum(most_w, draw_w * unshed)
        lit = heard | envelope.server_table.switches.lately_on(servers, view.now)
        # One that has been told to power off does so at any moment, and cannot report that.
        lit &= ~view.allocations.asleep[servers] | view.allocations.waking[servers]
        rest_w = np.where(lit, idle_w, off_w)
        # A throttle takes a share of whatever the job wants, and a dip takes more.
        order_w = np.minimum(standing.cap_w[servers], view.cap_w[servers])
        runs &= order_w >= inventory.knee_w[servers]
        least_w = np.where(runs, np.minimum(draw_w, standing.cap_w[servers]), rest_w)
        return np.minimum(least_w, most_w), most_w


def freshly_heard(view: SiteSnapshot) -> Mask:
    timing = view.inventory.site.timing
    age_s = FRESH_RENEWALS * timing.renew_s + timing.relay_s
    return view.responsive & (view.envelope.standing.heard > view.now - age_s)
