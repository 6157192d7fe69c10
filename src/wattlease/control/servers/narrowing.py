"""The envelope at the moment of a snapshot, as readings narrow it. Verdicts rest on this."""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.bounds.allowances import METER_SIGMAS, meter_deviation, swing_margins_w
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot

FRESH_RENEWALS = 1.5
"""A renewal, and its retry through the other relay."""
LEAST_READ = 0.5
"""With fresh readings from less than this share of its servers, a scope is not measured."""


class Bounds(NamedTuple):
    low_w: Floats
    high_w: Floats


class Narrowed:
    """Totals have one element for each hall, and then one for the site's servers."""

    def __init__(self, snapshot: SiteSnapshot) -> None:
        self._snapshot, self._inventory = snapshot, snapshot.inventory
        self._envelope = envelope = snapshot.envelope
        standing, timing = envelope.standing, snapshot.inventory.site.timing
        age_s = FRESH_RENEWALS * timing.renew_s + timing.relay_s
        self._fresh = standing.responsive & (standing.heard > standing.now - age_s)
        self._read = envelope.metered & self._fresh & ~standing.rising & ~envelope.changes.frozen
        self._unread = np.flatnonzero(~self._read)
        self.servers = self._bounds()

    def unmeasured(self) -> Mask:
        """Too few of its servers have just been read, or are known to be off or booting."""
        inventory, snapshot = self._inventory, self._snapshot
        known = self._fresh | snapshot.off | snapshot.allocations.asleep
        unmeasured = inventory.by_scope(known) < LEAST_READ * inventory.sizes
        if not self._envelope.server_table.switches.any_read:
            # One that the last leader kept off may have booted during the failover.
            unmeasured |= inventory.by_scope(self._envelope.dark) > 0
        return unmeasured

    def totals(self, limited: Iterable[int]) -> Bounds:
        """Jobs are sliced only for a limit, so only the `limited` scopes allow for a ripple."""
        snapshot, by_scope = self._snapshot, self._inventory.by_scope
        low_w, read_w = map(by_scope, self.servers)
        under_w, over_w = self._noise_w()
        high_w = read_w + over_w + self._unread_margins_w()
        for scope in limited:
            ripple_w = snapshot.ripple_now_w(scope)
            # What the orders allow stands, unless the readings show more than their noise explains.
            shown_w = read_w[scope] + max(ripple_w - over_w[scope], 0.0)
            high_w[scope] = max(min(high_w[scope] + ripple_w, self._ordered_w(scope)), shown_w)
        return Bounds(np.maximum(low_w - under_w, 0), high_w)

    def _bounds(self) -> Bounds:
        envelope, inventory, at = self._envelope, self._inventory, self._unread
        low_w, high_w = envelope.mean_w.copy(), envelope.mean_w.copy()
        if not len(at):
            return Bounds(low_w, high_w)
        standing, draw_w = envelope.standing, envelope.server_table.readings["draw_w"][at]
        heard = self._fresh[at] & ~envelope.draws.blind[at]
        runs = heard & standing.running[at]
        most_w = (envelope.high(standing.now).level_w + envelope.late_w)[at]
        most_w = np.where(envelope.dark[at], inventory.off_w[at], most_w.clip(inventory.idle_w[at]))
        # A job that is let up may want more than it is thought to.
        unshed = runs & (envelope.changes.was_w[at] <= envelope.top_w[at])
        high_w[at] = np.maximum(most_w, draw_w * unshed)
        lit = heard | envelope.server_table.switches.lately_on(at, standing.now)
        rest_w = np.where(lit, inventory.idle_w[at], inventory.off_w[at])
        least_w = np.where(runs, np.minimum(draw_w, standing.cap_w[at]), rest_w)
        low_w[at] = np.minimum(least_w, high_w[at])
        return Bounds(low_w, high_w)

    def _ordered_w(self, scope: int) -> float:
        """The highest instant of the scope's servers, by orders and the errors seen so far."""
        snapshot, envelope = self._snapshot, self._envelope
        outlook = envelope.high(snapshot.now)
        return (
            envelope.total_w(outlook, scope)
            - envelope.overhead_w * (scope == WHOLE_SITE)
            + self._inventory.total(envelope.late_w, scope)
            + snapshot.swing_margin_w(self._job_swing_w, scope)
            + snapshot.meter_margin_w(outlook.level_w, scope)
            + snapshot.ripple_now_w(scope)
        )

    @cached_property
    def _job_swing_w(self) -> Floats:
        return self._snapshot.units.sum(self._envelope.swing_w)

    def _noise_w(self) -> tuple[Floats, Floats]:
        """Under the readings' sum, and over it. One can prove a miss, but `kept` takes many."""
        envelope, by_scope, read = self._envelope, self._inventory.by_scope, self._read
        squares = by_scope((envelope.mean_w * read) ** 2)
        misplaced = np.zeros_like(squares)
        if (slicing := read & ~envelope.top_run & envelope.draws.sliced).any():
            # A wrong idea of where a reading lies in its pattern is noise that shows its own size.
            misplaced = by_scope(((envelope.mean_w - envelope.top_w) * slicing) ** 2)
        ratings = self._inventory.site.ratings
        under_w, over_w = (
            METER_SIGMAS * np.sqrt(squares * deviation**2 + misplaced)
            for deviation in (meter_deviation(ratings, 1), meter_deviation(ratings))
        )
        return under_w, over_w

    def _unread_margins_w(self) -> Floats | float:
        """Cover for the swings and the failed caps that no reading would show."""
        if not len(self._unread):
            return 0.0
        snapshot, inventory, unread = self._snapshot, self._inventory, ~self._read
        risks = self._envelope.high(snapshot.now).risks.among(unread)
        swing_w = swing_margins_w(self._envelope.swing_w * unread, snapshot.units)
        return swing_w + risks.margins_w(inventory)
