"""Which halls events hold down, and logging what a new leader would need to know of them."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask
from wattlease.control.limits import Limit
from wattlease.control.metering.history import History
from wattlease.control.metering.ordinary import OrdinaryHalls, covered
from wattlease.control.power.commitments import Commitments
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.loads import LoggedHolds
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime

RECOVERED = 0.001
"""A hall is back once the rises still wanted are under this share of its power."""
MAX_RECOVERY_S = 1200.0


class HallHolds:
    """A hall is held from when anything is done for an event until its power has come back."""

    def __init__(
        self,
        inventory: Inventory,
        ledger: Ledger,
        history: History,
        commitments: Commitments,
        now: LeaseTime,
    ) -> None:
        self._inventory, self._ledger = inventory, ledger
        self._history, self._commitments = history, commitments
        self._settle_s = inventory.site.ratings.cap_check_s + inventory.site.timing.renew_s
        """From a last raise until readings show its whole effect."""
        self._limited_at = np.full(inventory.halls, now)
        self._busy_at = self._limited_at.copy()
        self._last_held_token = ledger.state.last_token
        self.recovering = False
        """Some hall is no longer limited, and is not yet back."""
        self._ordinary = OrdinaryHalls(inventory.scopes, history, commitments, now)
        self._take_over(now)
        history.held |= commitments.some_unknown

    def mark(
        self, snapshot: SiteSnapshot, acting: list[Limit], holding: Mask, waiting_w: Floats
    ) -> bool:
        """Bring `History.held` up to date. True if followers need to know at once.

        The governor is `holding` these halls down, and has yet to give each server `waiting_w`.
        """
        history, now, scopes = self._history, snapshot.now, self._inventory.scopes
        events = [x for x in self._commitments.begun(now) if not x.moving]
        # Faults may be doing an event's work for it, and those seconds are not free either.
        deep = [x for x in events if x.lowest_w < x.baseline_w]
        self._ordinary.follow(snapshot, holding)
        limited = holding & (~self._ordinary.halls | covered(events, scopes))
        limited |= covered([*acting, *deep], scopes) | self._ordinary.bound_unseen(snapshot)
        # A restored site raises nothing until it has its shares again, and may be holding one.
        limited |= self._commitments.some_unknown
        begins = bool((limited & ~history.held).any())
        if limited.any():
            self._last_held_token = self._ledger.state.last_token
            self._limited_at[limited] = self._busy_at[limited] = now
        self.recovering = bool((history.held & ~limited).any())
        if self.recovering:
            self._busy_at[self._coming_back(snapshot, waiting_w)] = now
            self._busy_at[self._ordinary.at_their_limits(snapshot) & ~limited] = LONG_AGO
        unsettled = now - self._busy_at <= self._settle_s
        history.held = limited | (
            history.held & unsettled & (now - self._limited_at < MAX_RECOVERY_S)
        )
        return begins

    def unlogged(self) -> LoggedHolds | None:
        """The holds as they stand, unless the log has them so."""
        history, logged = self._history, self._ledger.state.loads.holds
        names, held = self._inventory.scopes.names, np.flatnonzero(~history.is_free[:WHOLE_SITE])
        free = {names(scope).name or "": history.free[scope] for scope in held.tolist()}
        last_s = {name: spans.last_s for name, spans in free.items()}
        logged_s = {name: x[-1].end_s if x else -np.inf for name, x in logged.halls.items()}
        if last_s == logged_s:
            return None
        site = history.free[WHOLE_SITE].newest() if free else []
        return LoggedHolds({name: x.newest() for name, x in free.items()}, site)

    def _take_over(self, now: LeaseTime) -> None:
        history, commitments, state = self._history, self._commitments, self._ledger.state
        logged = state.loads.holds
        # Only a leader raises power, so a logged hold lasts until some leader has seen it end.
        # A controller's own memory can show that. After a restore, the lost entries may have.
        seen_free = history.last_s > _began_s(logged)
        may_have_ended = seen_free or state.roll_call is not None
        goes_on = history.held.any() or commitments.acting or commitments.begun(now)
        if may_have_ended and not goes_on:
            return
        scopes = self._inventory.scopes
        index_of = {scopes.names(scope).name: scope for scope in scopes.recorded}
        by_scope = {index_of[name]: x for name, x in logged.halls.items() if name in index_of}
        history.held[[scope for scope in by_scope if scope < scopes.halls]] = True
        for scope, spans in (*by_scope.items(), (WHOLE_SITE, logged.site)):
            if spans and history.free[scope].last_s < spans[-1].end_s:
                history.free[scope].adopt(spans)

    def _coming_back(self, snapshot: SiteSnapshot, waiting_w: Floats) -> Mask:
        """The halls that wait for raises, for servers to boot, or for parked jobs."""
        inventory, allocations = self._inventory, snapshot.allocations
        # Jobs that have started since are no part of coming back, and may never stop coming.
        were_held = (allocations.token <= self._last_held_token) | allocations.unparked
        wanted_w = inventory.by_scope(waiting_w * were_held)
        halls = (wanted_w > RECOVERED * inventory.by_scope(snapshot.estimate_w))[: inventory.halls]
        halls[inventory.hall[snapshot.returning]] = True
        for job in allocations.interrupted.values() if self._ledger.job_counts["parked"] else ():
            home = inventory.site.index_of.get(job.servers[0])
            if job.state == "parked" and home is not None:
                halls[inventory.hall[home]] = True
        return halls


def _began_s(logged: LoggedHolds) -> float:
    """The calendar time from which the last of these halls was held down."""
    return max((spans[-1].end_s for spans in logged.halls.values() if spans), default=-np.inf)
