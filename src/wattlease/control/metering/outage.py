"""Filling in the seconds that no leader saw, from the relays' tallies or the leases' terms."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask
from wattlease.control.bounds.tallied import (
    Told,
    bounded_w,
    proved_by_any_w,
)
from wattlease.control.limits import BASELINE_S, lead_s
from wattlease.control.metering.history import GAP_S, History, Second
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Tally
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

STEP_S = 0.5
BLUR_S = 1.5
"""A tally holds readings from this long before its time."""


@dataclass(eq=False)
class OutageBackfill:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    server_table: ServerTable
    history: History
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._series: dict[tuple[int, int], dict[str, Told]] = {}

    def hear(self, relay: str, tallies: list[Tally], offset_s: float) -> None:
        told: dict[tuple[int, int], list[tuple[float, ...]]] = {}
        for tally in tallies:
            row = tally.stamp + offset_s, tally.power_w, tally.fresh_w, tally.high_w or NEVER
            told.setdefault((tally.group, tally.section), []).append(row)
        for part, rows in told.items():
            self._series.setdefault(part, {})[relay] = Told(*np.array(sorted(rows)).T)

    def fill(self, overhead_w: float, now: LeaseTime) -> None:
        """Call once, before this leader's first reading."""
        inventory, history, clock = self.inventory, self.history, self.clock
        scopes = inventory.scopes
        last_at = history.last_s - clock.seconds(0)
        if now - last_at < GAP_S:
            return
        parts = np.unique(np.stack([inventory.first_relay, scopes.section]), axis=1).T.tolist()
        series = [list(self._series.get((group, at), {}).values()) for group, at in parts]
        if not all(series):
            return
        longest = [max(each, key=lambda told: len(told.at)) for each in series]
        first_at = max(last_at + STEP_S, *(told.at[0] for told in longest))
        times = np.arange(first_at, min(told.at[-1] for told in longest), STEP_S)
        power_w, fresh_w, low_w, high_w = np.zeros((4, len(times), len(scopes.recorded)))
        for (group, section), told, both in zip(parts, longest, series, strict=True):
            its = (inventory.first_relay == group) & (scopes.section == section)
            has = [x for x in scopes.recorded if section in scopes.sections_of(x)]
            read_w, unread_w = self._split_w(times, told, its & self.allocations.confirmed_off)
            fresh_w[:, has] += read_w[:, None]
            power_w[:, has] += (read_w + unread_w)[:, None]
            low_w[:, has] += proved_by_any_w(times, both)[:, None]
            high_w[:, has] += bounded_w(times, both)[:, None]
        most_w = np.minimum(high_w, inventory.by_scope(inventory.peak_w))
        doubts_w = np.stack([power_w - fresh_w, np.maximum(most_w - power_w, 0)], axis=1)
        power_w[:, -1] += overhead_w
        bounds_w = low_w, self._widened(times, high_w)
        held_from = self._held_from()
        for at, *at_w in zip(times.tolist(), power_w, *bounds_w, doubts_w, strict=True):
            history.held |= at >= held_from
            _add(history, clock.seconds(at), *at_w)

    def _widened(self, times: Floats, high_w: Floats) -> Floats:
        inventory, high_w = self.inventory, high_w.copy()
        for event in self.ledger.open_events.values():
            for since, _, _ in event.spans():
                opened_s = times - self.clock.lease_time(since)
                high_w[(opened_s > -STEP_S) & (opened_s < BLUR_S)] = NEVER
        if inventory.site_metered:
            high_w[:, WHOLE_SITE] = NEVER
        return high_w

    def _split_w(self, times: Floats, told: Told, off: Mask) -> tuple[Floats, Floats]:
        """What is known to have been drawn, and what is guessed of servers that were not heard.

        A relay goes on counting the last draw of a server that has been switched off. If it has
        restarted since then it has none, and so there is nothing to take away.
        """
        inventory = self.inventory
        last_w = np.clip(
            self.server_table.readings["draw_w"], inventory.idle_w, inventory.safe_cap_w
        )
        unread_w = np.maximum(told.power_w - told.fresh_w - last_w[off].sum(), 0)
        read_w = told.fresh_w + inventory.off_w[off].sum()
        return np.interp(times, told.at, read_w), np.interp(times, told.at, unread_w)

    def _held_from(self) -> Floats:
        """For each hall, when an open event first held it down."""
        inventory = self.inventory
        lead = lead_s(inventory.site.timing, inventory.site.ratings)
        held_from = np.full(inventory.halls, NEVER)
        for event in self.ledger.open_events.values():
            if event.cancelled_at is None or (event.due - event.end).total_seconds() < lead:
                halls = list(inventory.scopes.halls_of([inventory.scope_of(event.request)]))
                np.minimum.at(held_from, halls, self.clock.lease_time(event.due) - lead)
        return held_from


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
    lapsed_s = contact.calendar_s + site.timing.relay_s + site.timing.lease_s + site.ride_through_s
    turns_s = max(contact.power_w[-1] - capped_w[-1], 0) / (site.lapse_w_per_s or NEVER)
    course_s = lapsed_s - site.timing.spread_s, lapsed_s + site.ratings.cap_settle_s + turns_s

    def power_w(at_s: float) -> Floats:
        done = float(np.interp(at_s, course_s, (0, 1)))
        return capped_w * done + np.array(contact.power_w) * (1 - done)

    overhead_w = np.append(np.zeros(len(capped_w) - 1), beyond_w)
    first_s = max(history.last_s, now_s - BASELINE_S) + STEP_S
    for at_s in np.arange(first_s, now_s, STEP_S).tolist():
        guess_w, bounds_w = power_w(at_s), (np.zeros_like(capped_w), capped_w + NEVER)
        doubts_w = np.array([guess_w, inventory.by_scope(inventory.peak_w) - guess_w]).clip(0)
        _add(history, at_s, guess_w + overhead_w, *bounds_w, doubts_w)
    return power_w(now_s)


def _add(
    history: History,
    calendar_s: float,
    power_w: Floats,
    low_w: Floats,
    high_w: Floats,
    doubts_w: Floats,
) -> None:
    watts, bounds_w = power_w.tolist(), (low_w.tolist(), high_w.tolist())
    history.add(Second(calendar_s, watts, watts, history.work_share, *bounds_w), doubts_w)
