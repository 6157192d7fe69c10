"""Choosing each lease's grace, so that a site that loses its leader falls at an even pace.

The units stand in a queue. A unit's grace is the time that all those up to it take to fall from
their present draws to their safe caps. Those that are worth least go first, so a short outage costs
little. Those under a coming limit go before all others, so that their scope keeps to its glide.
No lease ends while paths would be flooring jobs for a hall's limit. With `ride_through_s`, the
whole queue waits that long, unless a glide needs it sooner.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, enough, excess, select
from wattlease.control.decisions import Decisions
from wattlease.control.limits import Limit
from wattlease.control.power import leaderless
from wattlease.control.power.ceiling_keeper import SPARE_GRACE_S, CeilingKeeper
from wattlease.control.power.glides import Glides
from wattlease.control.power.shared_pace import lapsing_w
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.minute import bound_for_w
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.drafts import draft_for
from wattlease.control.servers.graces import Graces
from wattlease.control.servers.shadow import TAKER, change_of
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model.spreading import spread_evenly
from wattlease.model.timing import LeaseTime

EVERY_S = 1.0
WORTH_SENDING_S = 1.0
"""New graces cost every relay a table, so they wait until one has moved by this much."""
WORTH_HURRYING_S = 2.0
"""Raises that would take less to fall again wait for the next choice, as an even climb's do."""


@dataclass(eq=False)
class Stagger:
    allocations: Allocations
    server_table: ServerTable
    decisions: Decisions
    book: RampBook
    calm: Callable[[LeaseTime], bool]
    """Whether a new term would cost no commitment any of its time."""
    _chosen_at: LeaseTime = LONG_AGO
    _ride_s: float = 0.0

    def __post_init__(self) -> None:
        revision = self.allocations.ledger.revision
        self.ceilings = CeilingKeeper(self.server_table, self.decisions, revision)
        self._unsent: Graces | None = None
        """Those that wait for the log. They go out together, or two units would share a turn."""
        self._queued_w: Floats | None = None
        """What each server was bound for when the newest graces were worked out."""

    def tick(self, view: SiteSnapshot, glides: Glides, any_begun: bool) -> None:
        graces, now, ahead = self.server_table.graces, view.now, glides.ahead
        if graces is None:
            return
        self.ceilings.tick(view, graces, any_begun or bool(ahead))
        if self._unsent is None and now >= self._chosen_at + EVERY_S:
            self._chosen_at = now
            fresh_w = self.book.minute.fresh_w if self.book.minute else 0.0
            self._ride_s = min(view.inventory.site.ride_through_s, max(glides.far_until - now, 0.0))
            new = graces_for(view, graces, ahead, fresh_w, self._ride_s)
            if not graces.chosen or np.abs(new.extra_s - graces.extra_s).max() >= WORTH_SENDING_S:
                self._unsent = new
            self._queued_w = view.likely.level_w(view.cap_w, view.run)
            self._forget_former_grace(now)
        if self._unsent and self.ceilings.allows_graces(self._unsent.extra_s, view):
            self.server_table.stagger(graces.replaced_by(self._unsent, now))
            self._unsent = None

    def follow_raises(self, view: SiteSnapshot) -> None:
        """Bring turns forward for the raises that have just been ordered, to go out with them.

        A leader that was lost before its next choice would leave the site to fall from too high.
        """
        table, site = self.server_table, view.inventory.site
        if not (table.graces and site.turns_s and table.raise_from.any()) or self._queued_w is None:
            return
        ordered_w = view.likely.level_w(view.cap_w, view.run)
        ordered_w = select(table.raise_from != 0, view.likely.running_w(table.cap_w), ordered_w)
        risen_s = (ordered_w - self._queued_w) * ~view.silent / site.lapse_w_per_s
        if table.graces.chosen and risen_s.sum() >= WORTH_HURRYING_S:
            self._queued_w = ordered_w
            sooner = _brought_forward(table.graces, risen_s, view.silent, self._ride_s)
            table.stagger(table.graces.replaced_by(sooner, view.now))
            if self._unsent:
                self._unsent = _brought_forward(self._unsent, risen_s, view.silent, self._ride_s)

    def _forget_former_grace(self, now: LeaseTime) -> None:
        """Once no lease from before this term can be left, the log need not allow for any."""
        site = self.allocations.inventory.site
        over_at = self.server_table.since + site.self_cap_s(site.ratings)
        if site.former_grace_s and now > over_at and self not in self.decisions and self.calm(now):
            site = replace(site, former_grace_s=0.0)
            if not draft_for(site, self.allocations).unfinished:
                change = change_of(site, self.allocations.ledger, "the longer leases have ended")
                self.decisions.decide(self, change, TAKER)


def graces_for(
    view: SiteSnapshot, given: Graces, ahead: list[Limit], fresh_w: float, ride_s: float = 0.0
) -> Graces:
    """Those to take the place of the `given` ones.

    The first `fresh_w` get none, since the fall is measured from the site's 10 s mean.
    """
    site, units = view.inventory.site, view.units
    kept, held_s, left_s = _of_the_silent(view, given)
    extra_s: Floats
    if not site.turns_s:
        extra_s = taper_s = np.zeros(view.inventory.count)
    else:
        pace_w, order = site.lapse_w_per_s, _queue(view, ahead)
        each_s = lapse_falls_w(view) / pace_w
        fixed = left_s[lapsing := np.flatnonzero(kept)]
        # The estimate of one that this leader has never heard is already at its safe cap.
        unknown = kept & (view.envelope.standing.heard == LONG_AGO)
        each_s = np.where(unknown, lapsing_w(view) / pace_w, each_s)
        fixed_s, each_s[lapsing] = each_s[lapsing], 0.0
        # A target for the whole site needs every lease, so none can be put off behind its stairs.
        flights = leaderless.flights((x for x in ahead if x.scope != WHOLE_SITE), view).values()
        stairs = leaderless.busy_times_s(flights, view.now + site.timing.lease_s)
        fixed, fixed_s = np.append(fixed, stairs[0]) - ride_s, np.append(fixed_s, stairs[1])
        turn_s, ends_s = units.sum(each_s), np.empty(units.count)
        ends_s[order] = _around(excess(np.cumsum(turn_s[order]) - fresh_w / pace_w), fixed, fixed_s)
        ends_s *= min(site.turns_s / max(ends_s.max(initial=0), 1e-9), 1.0)
        extra_s = np.minimum(units.spread(ends_s), site.turns_s).astype(float)
        # A server whose cap fails cannot taper, so it falls as its turn begins.
        extra_s = excess(extra_s - units.spread(turn_s) * view.draws.capless)
        tapers = turn_s > view.ratings.cap_check_s
        taper_s = np.minimum(units.spread(turn_s * tapers), extra_s)
        extra_s = extra_s + ride_s
    # Should a silent server get a lease after all, it keeps its turn, so its ceiling can come down.
    extra_s = np.where(kept, left_s, extra_s)
    taper_s = np.minimum(np.where(kept, given.taper_s, taper_s), extra_s)
    return given._replace(extra_s=extra_s, taper_s=taper_s, held_s=np.where(kept, held_s, extra_s))


def _brought_forward(given: Graces, risen_s: Floats, silent: Mask, ride_s: float) -> Graces:
    """Each turn ends sooner by what has risen behind it. No grace grows, so none needs the log."""
    order = np.argsort(given.extra_s, kind="stable")
    sums_s = np.cumsum(risen_s[order], dtype=float)
    last = given.extra_s[order].searchsorted(given.extra_s, side="right") - 1
    waits_s = np.minimum(given.extra_s, ride_s)
    extra_s = np.maximum(given.extra_s - excess(sums_s[-1] - sums_s[last]) * ~silent, waits_s)
    taper_s = np.minimum(given.taper_s, extra_s - waits_s)
    held_s = np.where(silent, given.held_s, extra_s)
    return given._replace(extra_s=extra_s, taper_s=taper_s, held_s=held_s)


def _of_the_silent(view: SiteSnapshot, given: Graces) -> tuple[Mask, Floats, Floats]:
    """The silent servers whose turns are known, their graces, and what is left of those.

    With no ceilings to go by, a new leader takes a server's place in the queue for the best guess.
    """
    table, heard = view.envelope.server_table, view.envelope.standing.heard
    heard = np.where(heard > LONG_AGO, heard, table.since)
    held_s = given.held_s if given.chosen else given.inherited_until(heard) - SPARE_GRACE_S - heard
    most_s = given.extra_s if given.chosen else given.longest_s
    known = given.chosen or table.inherited is not None
    return view.silent & known, held_s, np.clip(heard + held_s - view.now, 0, most_s)


def lapse_falls_w(view: SiteSnapshot) -> Floats:
    """How far each server falls as its lease ends. One whose cap fails pauses its job instead."""
    draws = view.likely.with_capless(view.draws.capless)
    runs_on = view.run & ~(view.draws.capless & view.throttles)
    left_w = select(draws.capless, draws.level_w(view.cap_w, runs_on), view.safe_cap_w)
    return excess(bound_for_w(view) - left_w)


def _queue(view: SiteSnapshot, ahead: list[Limit]) -> Ints:
    """Units of one weight are shuffled, so that no rack's leases all end together."""
    units = view.units
    spared = [~units.within(scope) for scope in dict.fromkeys(x.scope for x in ahead)]
    order = np.lexsort((spread_evenly(units.heads), units.weight, *reversed(spared)))
    if len(spared) < 2:
        return order
    # No scope goes further than its target needs, while another is still short of its own.
    rank, falls_w = np.full(units.count, len(ahead)), lapse_falls_w(view) * view.controlled
    for place, limit in enumerate(ahead):
        each_w = units.sum_within(falls_w, limit.scope)
        needed_w = leaderless.gap_w(limit, view) + ramp_limit.usual_move_w(view.inventory.site)
        rows = order[(rank[order] > place) & (each_w[order] > 0)]
        rank[rows[: enough(each_w[rows], needed_w - each_w[rank < place].sum())]] = place
    return order[np.argsort(rank[order], kind="stable")]


def _around(ends_s: Floats, fixed: Floats, fixed_s: Floats) -> Floats:
    """These ends of turns, put off by stairs and by silent servers' turns, which nothing can move.

    Each of those ends at its time in `fixed`, and is as long as `fixed_s` says.
    """
    order = np.argsort(fixed, kind="stable")
    order = order[fixed[order] > 0]
    taken_s = np.append(0.0, np.cumsum(fixed_s[order]))
    free_s = np.maximum.accumulate(fixed[order] - taken_s[1:])
    put_off_s: Floats = ends_s + taken_s[free_s.searchsorted(ends_s)]
    return put_off_s
