"""The ledger's standing limits on this leader's clock: their bands, and the limits to govern by."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.limits import EARLY_S, LINGER_S, Limit, lead_s
from wattlease.control.plan.levels import levels
from wattlease.control.power.bands import Band
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.limit_steps import split
from wattlease.ledger.standing import StandingRecord, TakenLimit
from wattlease.ledger.state import Ledger
from wattlease.model.api import MAX_NOTICE_S
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

HORIZON_S = 3 * MAX_NOTICE_S
"""One with no end is taken to last this long from now, which is past all that can be booked."""
HORIZON_STEP_S = 86_400.0
"""How often the horizon moves on."""
PART = 10**6
"""No part of an event has this place, so no event's limit has the identity of one of these."""


@dataclass(eq=False)
class MovingLimits:
    inventory: Inventory
    ledger: Ledger
    clock: CalendarClock
    proposed: list[StandingRecord] = field(default_factory=list)
    """Acceptances on their way into the log."""
    unlogged: list[tuple[str, TakenLimit]] = field(default_factory=list)
    """Limits on their way into the log, by standing limit. They may tighten, but not loosen."""
    bands: tuple[Band, ...] = ()
    limits: list[Limit] = field(default_factory=list)
    """What is owed now, and each lower step that is to come."""
    harmless_w: dict[str, float] = field(default_factory=dict)
    """By standing limit that has a mandatory limit under its floor: the lowest level that breaks no
    other promise. Until that has been worked out, the floor stands for it."""
    _bands_until: LeaseTime = LONG_AGO

    def bookings_changed(self) -> None:
        self._bands_until = LONG_AGO

    def rebuild(self, now: LeaseTime) -> None:
        logged = self.ledger.standing.open
        if not (logged or self.proposed or self.bands):
            return
        live = [x for x in logged.values() if not x.cancelled_at and now < self._end(x)]
        known = {(band.id, band.ordered_w) for band in self.bands}
        if now >= self._bands_until or not known >= {
            (x.request.id, self._ordered_w(x)) for x in live
        }:
            proposed = (x for x in self.proposed if x.request.id not in logged)
            self.bands = tuple(self.band(record, now) for record in (*live, *proposed))
            self._bands_until = min((now + HORIZON_STEP_S, *(x.limit.end for x in self.bands)))
        bands = {band.id: band for band in self.bands}
        self.limits = [x for each in live for x in self._limits(each, bands[each.request.id], now)]

    def booked(self, now: LeaseTime) -> list[Limit]:
        """What relays must shed for if every controller is lost, as they do for a booked event.

        That is needed only where a deadline is so long that shedding does not begin at once. Each
        such standing limit gives its lowest step to come, due when its first one is.
        """
        site, to_come = self.inventory.site, dict[str, Limit]()
        for limit in self.limits:
            if now < limit.due and limit.due - limit.start > lead_s(site.timing, site.ratings):
                first = to_come.get(limit.id, limit)
                to_come[limit.id] = replace(
                    limit, due=first.due, target_w=min(first.target_w, limit.target_w)
                )
        return list(to_come.values())

    def band(self, record: StandingRecord, now: LeaseTime) -> Band:
        request = record.request
        period = self.clock.lease_time(record.start), min(self._end(record), now + HORIZON_S)
        scope, floor_w = self.inventory.scope_of(request), request.floor_mw * 1e6
        return Band(
            request.id,
            0.0,
            request.deadline_s,
            [period],
            0.0,
            scope=scope,
            floor_w=floor_w,
            ordered_w=self._ordered_w(record),
        )

    def _end(self, record: StandingRecord) -> LeaseTime:
        return record.end_s - self.clock.seconds(0) + LINGER_S

    def _limits(self, record: StandingRecord, band: Band, now: LeaseTime) -> Iterator[Limit]:
        offset_s, at_s = self.clock.seconds(0), self.clock.seconds(now)
        begun, to_come = split(record.steps_at(at_s), at_s)
        steps = [*begun[-1:], *to_come]
        lowest_w = steps[-1].limit_w if steps else NEVER
        steps += [x.step for name, x in self.unlogged if name == band.id and x.limit_w < lowest_w]
        held_w = begun[-1].limit_w if begun else NEVER
        for step in steps:
            if step.limit_w < NEVER and step.aim_s < record.end_s:
                due = step.aim_s - offset_s
                yield Limit(
                    band.id,
                    step.serial,
                    band.scope,
                    max(step.limit_w, band.floor_w),
                    record.load_w,
                    due - band.deadline_s,
                    due - EARLY_S,
                    band.limit.end,
                    PART,
                    ordered_w=self._pursued_w(record, step.limit_w),
                    moving=True,
                    shed_w=max(record.load_w - max(held_w, band.floor_w), 0.0),
                )

    def _ordered_w(self, record: StandingRecord) -> float | None:
        return self._pursued_w(record, record.latest.limit_w) if record.latest else None

    def _pursued_w(self, record: StandingRecord, limit_w: float) -> float | None:
        """How far the site goes for a limit that is under the floor. None for any other."""
        if limit_w >= (floor_w := record.request.floor_mw * 1e6):
            return None
        return max(limit_w, self.harmless_w.get(record.request.id, floor_w))


def is_being_shed_for(limit: Limit, view: SiteSnapshot, now: LeaseTime) -> bool:
    """Whether a limit that has begun still needs the time that it keeps for a failover.

    A standing limit may always have a step that is not yet due. So a step counts only until the
    servers have confirmed it, or whatever waits for a calm moment might wait for ever.
    """
    if now >= limit.due or not limit.moving:
        return now < limit.due
    return confirmed(view, limit.due)[limit.scope].mean_w > levels(limit, view).ceiling_w
