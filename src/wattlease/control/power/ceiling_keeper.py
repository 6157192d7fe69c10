"""Keeping the logged `Ceilings` true and close, on a site with `ramp_mw_per_min`.

A longer grace or a raise waits until the log allows it. Every few seconds the
ceilings are brought down to what the servers may really hold. With no limit near and few servers
silent, nothing would be shed for want of them, so the log then has none and nothing waits.
"""

from dataclasses import replace

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.decisions import Decisions
from wattlease.control.plan.round import RoundPlan
from wattlease.control.servers.ceilings import Ceilings
from wattlease.control.servers.graces import Graces
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import CeilingsLifted, CeilingsSet
from wattlease.model.leases import OVER_THROTTLE
from wattlease.model.minute_ramp import MOST_GRACE_S

RENEW_S = 5.0
"""A successor counts what has fallen in this long as still there: at most 6% of the limit."""
LOOK_S = 0.5
"""Jobs are paused whole, so in between a larger fall is looked for this often."""
SPARE_GRACE_S = 2
"""Graces waver with the jobs' draws. So much above them, a ceiling seldom has to be lifted."""


class CeilingKeeper:
    def __init__(self, server_table: ServerTable, decisions: Decisions, revision: int) -> None:
        self._revision = revision
        self._server_table, self._decisions = server_table, decisions
        self._allowed = server_table.inherited
        """What both the log and any entry on its way there allow. None allows anything."""
        self._wanted: Ceilings | None = None
        """All that has been asked for since the ceilings were last brought down."""
        self._granted: Ceilings | None = None
        """What the servers held at that time."""
        self._asked_at = np.full(len(server_table.run), LONG_AGO)
        """By server: when a raise was last wanted."""
        self._logging, self._renewed_at, self._looked_at = False, LONG_AGO, LONG_AGO

    def tick(self, view: SiteSnapshot, graces: Graces, limit_is_near: bool) -> None:
        allowed = self._allowed
        if allowed and (self._server_table.rise_cap_w > allowed.cap_w).any():
            raise ValueError("a raise is higher than the log allows")
        needed = limit_is_near or view.silent.sum() > view.inventory.silent_budget
        needed &= ramp_limit.has_minute_limit(view.inventory.site)
        if self._logging:
            return
        if view.now < self._renewed_at + RENEW_S:
            self._follow_steps(view, graces)
        elif needed and not view.allocations.maintenance:
            present = self._present(view, graces)
            self._set(self._settled(present, view), view)
            self._granted, self._wanted, self._renewed_at = present, None, view.now
        elif allowed:
            self._granted = None
            self._log(CeilingsSet(None), None)

    def allows_graces(self, extra_s: Floats, view: SiteSnapshot) -> bool:
        """If not, it has the log asked."""
        if self._allowed is None or (extra_s <= self._allowed.grace_s).all():
            return True
        self._ask_for(_nothing(view)._replace(grace_s=_with_spare_s(extra_s)), view)
        return False

    def within(self, planned: RoundPlan, view: SiteSnapshot) -> RoundPlan:
        """The plan, less the raises that the log has yet to allow. A later round makes those."""
        raises, allowed = planned.rises.raises, self._allowed
        if allowed is None:
            return planned
        if not len(raises.servers):
            return planned
        wanted = _nothing(view)
        wanted.cap_w[raises.servers], wanted.run[raises.servers] = np.ceil(raises.cap_w), True
        self._ask_for(wanted, view)
        # They are in their order of worth, so none may take the room of one that waits.
        rows = view.units.row[raises.servers]
        waits = np.logical_or.accumulate(np.isin(rows, rows[wanted.above(allowed)[raises.servers]]))
        return replace(planned, rises=planned.rises._replace(raises=raises[~waits]))

    def _follow_steps(self, view: SiteSnapshot, graces: Graces) -> None:
        """Log a large fall as soon as it has settled, or a successor would shed as much again."""
        if not (allowed := self._allowed) or view.now < self._looked_at + LOOK_S:
            return
        self._looked_at, present = view.now, self._present(view, graces)
        calm = np.maximum(view.changed_at, self._asked_at) <= view.now - view.ratings.cap_check_s
        lower = allowed._replace(
            cap_w=np.where(calm, present.cap_w, allowed.cap_w),
            run=np.where(calm, present.run, allowed.run),
        )
        before_w, after_w = (view.draws.level_w(x.cap_w, x.run).sum() for x in (allowed, lower))
        if before_w - after_w > ramp_limit.usual_move_w(view.inventory.site):
            self._set(lower, view)

    def _settled(self, present: Ceilings, view: SiteSnapshot) -> Ceilings:
        """A successor could not tell that a server's power is still on its way down."""
        falling = view.changed_at > view.now - view.ratings.cap_check_s
        falling &= view.envelope.standing.heard > LONG_AGO
        had = self._granted if view.ratings.cap_check_s <= RENEW_S else None
        had_w, ran = (had.cap_w, had.run) if had else (np.ceil(view.inventory.peak_w), falling)
        cap_w = np.maximum(present.cap_w, had_w * falling)
        settled = present._replace(cap_w=cap_w, run=present.run | (ran & falling))
        return settled.combined(self._wanted or settled, np.maximum)

    def _present(self, view: SiteSnapshot, graces: Graces) -> Ceilings:
        """A successor would not know that a cap has failed, so a failed cap is no ceiling."""
        timing, allocations = view.inventory.site.timing, view.allocations
        uncapped = view.draws.capless | view.inventory.shadow
        left_s = view.lapse_at - timing.lease_s - timing.guard_s - view.now
        left_s = np.where(uncapped, graces.longest_s, left_s)
        grace_s = _with_spare_s(np.clip(left_s, graces.extra_s, graces.longest_s))
        rise_cap_w = self._server_table.rise_cap_w
        uncapped = uncapped | (view.flags & OVER_THROTTLE != 0)
        cap_w = np.maximum(np.where(uncapped, view.inventory.peak_w, view.top_cap_w), rise_cap_w)
        run = view.top_run | (rise_cap_w > 0) | ~allocations.pausable | view.inventory.shadow
        standing = view.envelope.standing
        unheard_s = _with_spare_s(np.clip(view.now - standing.heard, 1, MOST_GRACE_S))
        instances = allocations.number, allocations.token
        return Ceilings(grace_s, np.ceil(cap_w), run, unheard_s, *instances)

    def _ask_for(self, wanted: Ceilings, view: SiteSnapshot) -> None:
        self._wanted = wanted.combined(self._wanted or wanted, np.maximum)
        self._asked_at[wanted.run] = view.now
        if self._logging or (allowed := self._allowed) is None:
            return
        if len(servers := np.flatnonzero(wanted.above(allowed))):
            lifted = allowed.combined(wanted, np.maximum)
            if allowed is self._server_table.inherited:  # The log's may number servers otherwise.
                self._set(lifted, view)
            else:
                self._log(CeilingsLifted(*lifted.lift(servers)), lifted)

    def _set(self, ceilings: Ceilings, view: SiteSnapshot) -> None:
        site, history = view.allocations.inventory.site.digest, self._server_table.history
        self._log(CeilingsSet(ceilings.for_the_log(site, history, self._revision)), ceilings)

    def _log(self, entry: CeilingsSet | CeilingsLifted, ceilings: Ceilings | None) -> None:
        before = self._allowed

        def settle(allowed: Ceilings | None) -> None:
            self._allowed, self._logging = allowed, False

        both = before and ceilings and before.combined(ceilings, np.minimum)
        self._allowed, self._logging = both or before or ceilings, True
        self._decisions.append(entry, "", lambda: settle(ceilings), lambda: settle(before))


def _nothing(view: SiteSnapshot) -> Ceilings:
    """Ceilings that allow nothing, for the present instances."""
    count, jobs = view.inventory.count, view.allocations
    none = np.zeros(count, np.uint16), np.zeros(count, np.float32), np.zeros(count, bool)
    unheard_s = np.zeros(count, np.uint16)
    return Ceilings(*none, unheard_s, jobs.number, jobs.token)


def _with_spare_s(grace_s: Floats) -> Ints:
    return (np.ceil(grace_s) + SPARE_GRACE_S * (grace_s > 0)).astype(np.uint16)
