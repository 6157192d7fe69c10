"""Targets that are over, though their load is not yet back, and so is still lacking to reserves."""

from dataclasses import replace

from wattlease.control.arrays import LONG_AGO
from wattlease.control.limits import BASELINE_S, Limit
from wattlease.control.metering.history import History
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.footprints import Returning
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import EventRecord
from wattlease.ledger.restoring import RECOVERED
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime
from wattlease.model.tree import Where


class Returns:
    """An event stays open in the log until its power is back, so every leader knows of it.

    A standing limit does not, so a new leader looks for those that have lately ended.
    """

    def __init__(self, ledger: Ledger, history: History, commitments: Commitments) -> None:
        self._ledger, self._history, self._commitments = ledger, history, commitments
        self._version = -1
        self._ended: dict[str, Limit] = {}
        self._known: dict[str, tuple[Returning, LeaseTime]] = {}
        """By title, with the last time at which its power was not back."""
        self._bands: dict[str, Limit] | None = None
        """The standing limits, and those that have ended since their halls were last free."""

    def at(self, snapshot: SiteSnapshot) -> tuple[Returning, ...]:
        now, events = snapshot.now, self._ledger.open_events
        if self._version != self._commitments.version and self._history.held.any():
            self._version = self._commitments.version
            ended = (self._last_ended(event, snapshot) for event in events.values())
            self._ended = {limit.id: limit for limit in ended if limit}
        over = [(x, bool(events[x.id].departures)) for x in self._ended.values() if x.id in events]
        for limit, has_parked in (*over, *((x, False) for x in self._ended_bands(snapshot))):
            before, _ = self._known.get(limit.title, (None, LONG_AGO))
            back_to_w = self._lowest_lately_w(limit, snapshot)
            if before and abs(before.limit.end - limit.end) < 1:
                # Whatever lowers its scope again has a footprint of its own.
                back_to_w = max(back_to_w, before.back_to_w)
            self._known[limit.title] = Returning(limit, back_to_w, has_parked), now
        self._known = {x: its for x, its in self._known.items() if now < its[1] + BASELINE_S}
        return tuple(returning for returning, _ in self._known.values())

    def _ended_bands(self, snapshot: SiteSnapshot) -> list[Limit]:
        now = snapshot.now
        if self._bands is None:
            self._bands = self._inherited_bands(snapshot)
        live = {x.id: x.limit for x in self._commitments.standby.bands if x.limit.start < now}
        ended = {
            name: replace(limit, end=min(limit.end, now))
            for name, limit in self._bands.items()
            if name not in live and self._history.is_held(limit.scope, snapshot.inventory.scopes)
        }
        self._bands = live | ended
        return list(ended.values())

    def _inherited_bands(self, snapshot: SiteSnapshot) -> dict[str, Limit]:
        scopes, now_s = snapshot.inventory.scopes, snapshot.calendar_s
        return {
            name: self._commitments.moving.band(record, snapshot.now).limit
            for name, record in self._ledger.state.standing_limits.items()
            if record.taken
            and now_s - RECOVERED.total_seconds() < record.end_s <= now_s
            and scopes.find(Where.of(record.request)) is not None
        }

    def _last_ended(self, event: EventRecord, snapshot: SiteSnapshot) -> Limit | None:
        """Its deepest target, if it has been eased, cancelled or run to its end."""
        clock, now = self._commitments.clock, snapshot.now
        claims = self._commitments.standby.claims
        if event.target_w is None or (event.reserve and any(x.id == event.reserve for x in claims)):
            return None  # A reserve's claim has the return of its firings.
        if not event.has_trace and event.start > min(event.end, clock.calendar(now)):
            return None  # Nothing was done for it.
        ends = map(clock.lease_time, (event.end, *(step.until for step in event.steps)))
        if (end := max((at for at in ends if at <= now), default=None)) is None:
            return None
        inventory, request = snapshot.inventory, event.request
        levels_w = event.deepest_w, event.baseline_w
        terms = request.id, event.revision, inventory.scope_of(request), *levels_w, end, end, end
        return Limit(*terms, ordered_w=event.pursued_w)

    def _lowest_lately_w(self, limit: Limit, snapshot: SiteSnapshot) -> float:
        """No baseline from now on is lower, unless something else lowers it."""
        if not snapshot.inventory.scopes.is_recorded(limit.scope):
            return 0.0
        scope = limit.scope
        now_w = snapshot.inventory.total(snapshot.estimate_w, scope)
        now_w += snapshot.overhead_w * (scope == WHOLE_SITE)
        seconds = self._history.recent(round(BASELINE_S))
        mean_w = sum(x.power_w[scope] for x in seconds) / len(seconds) if seconds else now_w
        return min(now_w, mean_w)
