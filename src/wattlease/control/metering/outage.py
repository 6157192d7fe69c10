"""Filling in the seconds that no leader saw, from the relays' tallies or the leases' terms."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.clock import CalendarClock
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.inventory import WHOLE_SITE, Inventory
from wattlease.control.fleet.state import Fleet
from wattlease.control.metering.history import History, Second, with_site
from wattlease.control.power.limits import BASELINE_S, lead_s
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Tally
from wattlease.model.timing import LeaseTime

STEP_S = 0.5
GAP_S = 2.5
"""No lease lapses in a shorter gap, so a straight line across it is as good."""
TALLIES_APART_S = 1.0
FRESH_ERROR = 0.03
"""A tally's readings are of mixed ages, so they prove this share less than their sum."""

Told = tuple[LeaseTime, float, float]
"""A tally's time, its power and the fresh part of that."""


@dataclass(eq=False)
class OutageBackfill:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    fleet: Fleet
    history: History
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._series: dict[tuple[int, int], list[Told]] = {}

    def hear(self, tallies: list[Tally], offset_s: float) -> None:
        told: dict[tuple[int, int], list[Told]] = {}
        for tally in tallies:
            told.setdefault((tally.group, tally.hall), []).append(
                (tally.stamp + offset_s, tally.power_w, tally.fresh_w)
            )
        for part, series in told.items():
            self._series[part] = max(self._series.get(part, []), series, key=len)

    def fill(self, overhead_w: float, now: LeaseTime) -> None:
        """Call once, before this leader's first reading."""
        inventory, history, clock = self.inventory, self.history, self.clock
        last_at = history.last_s - clock.seconds(0)
        if now - last_at < GAP_S:
            return
        parts = np.unique(np.stack([inventory.first_relay, inventory.hall]), axis=1).T.tolist()
        series = [self._series.get((group, hall)) for group, hall in parts]
        known = [np.array(sorted(each)).T for each in series if each]
        if not known or len(known) < len(parts):
            return
        first_at = max(last_at + STEP_S, *(at[0] for at, *_ in known))
        times = np.arange(first_at, min(at[-1] for at, *_ in known), STEP_S)
        power_w, least_w = np.zeros((2, len(times), inventory.halls + 1))
        power_w[:, -1] = overhead_w
        for (_, hall), (at, part_w, fresh_w) in zip(parts, known, strict=True):
            power_w[:, [hall, -1]] += np.interp(times, at, part_w)[:, None]
            least_w[:, [hall, -1]] += proved_w(times, at, fresh_w)[:, None]
        held_from = self._held_from()
        power_w -= self._switched_off_w()
        for at, *at_w in zip(times.tolist(), power_w, least_w, strict=True):
            history.held |= at >= held_from
            _add(history, clock.seconds(at), *at_w)

    def _switched_off_w(self) -> Floats:
        """A tally goes on counting the last draw of a server that has been switched off."""
        inventory, readings = self.inventory, self.fleet.readings
        tallied_w = np.minimum(readings["draw_w"], inventory.safe_cap_w)
        above_off_w = np.maximum(tallied_w - inventory.off_w, 0)
        return with_site(inventory.by_hall(above_off_w * self.allocations.confirmed_off))

    def _held_from(self) -> Floats:
        """For each hall, when an open event first held it down."""
        inventory = self.inventory
        lead = lead_s(inventory.site.timing, inventory.site.ratings)
        held_from = np.full(inventory.halls, NEVER)
        for event in self.ledger.open_events.values():
            if event.cancelled_at is None or (event.due - event.end).total_seconds() < lead:
                scope = inventory.scope(event.request.hall)
                halls = held_from[slice(None) if scope == WHOLE_SITE else slice(scope, scope + 1)]
                np.minimum(halls, self.clock.lease_time(event.due) - lead, out=halls)
        return held_from


def proved_w(times: Floats, at: Floats, fresh_w: Floats) -> Floats:
    """The lower of the tallies on either side, and nothing where they are far apart."""
    after = np.searchsorted(at, times).clip(0, len(at) - 1)
    before = (after - 1).clip(0)
    near = at[after] - at[before] <= TALLIES_APART_S
    least_w: Floats = np.minimum(fresh_w[before], fresh_w[after]) * near * (1 - FRESH_ERROR)
    return least_w


def run_down_w(
    history: History,
    inventory: Inventory,
    clock: CalendarClock,
    beyond_w: float,
    capped_w: Floats,
    now: LeaseTime,
) -> Floats:
    """Each scope's power for a leader that has heard nobody, as its predecessor's leases run out.

    The time since the last reading is filled in the same way.
    """
    site, now_s = inventory.site, clock.seconds(now)
    if (contact := history.contact) is None:
        return capped_w
    # Relays went on renewing leases after the last digest that the predecessor got.
    lapsed_s = contact.calendar_s + site.timing.relay_s + site.timing.lease_s
    course_s = lapsed_s - site.timing.spread_s, lapsed_s + site.ratings.cap_settle_s

    def power_w(at_s: float) -> Floats:
        done = float(np.interp(at_s, course_s, (0, 1)))
        return capped_w * done + np.array(contact.power_w) * (1 - done)

    overhead_w = np.append(np.zeros(inventory.halls), beyond_w)
    first_s = max(history.last_s, now_s - BASELINE_S) + STEP_S
    for at_s in np.arange(first_s, now_s, STEP_S).tolist():
        _add(history, at_s, power_w(at_s) + overhead_w, np.zeros_like(capped_w))
    return power_w(now_s)


def _add(history: History, calendar_s: float, power_w: Floats, least_w: Floats) -> None:
    watts, most_w = power_w.tolist(), [NEVER] * len(power_w)
    history.add(Second(calendar_s, watts, watts, history.work_share, least_w.tolist(), most_w))
