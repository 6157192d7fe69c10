"""Filling in the seconds that no leader saw, from the relays' tallies or the leases' terms."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Mask
from wattlease.control.bounds.allowances import SIGMAS
from wattlease.control.bounds.tallied import (
    Told,
    bounded_w,
    proved_by_any_w,
    proved_w,
    slice_margins_w,
    slice_variance,
)
from wattlease.control.limits import BASELINE_S, lead_s
from wattlease.control.metering.history import GAP_S, History, Second
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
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
            paused = tally.paused_w, tally.paused_servers
            told.setdefault((tally.group, tally.hall), []).append((*row, *paused))
        for part, rows in told.items():
            self._series.setdefault(part, {})[relay] = Told(*np.array(sorted(rows)).T)

    def fill(
        self, observe: Callable[[LeaseTime], SiteSnapshot], overhead_w: float, now: LeaseTime
    ) -> None:
        """Call once, before this leader's first reading."""
        inventory, history, clock = self.inventory, self.history, self.clock
        last_at = history.last_s - clock.seconds(0)
        if now - last_at < GAP_S:
            return
        parts = np.unique(np.stack([inventory.first_relay, inventory.hall]), axis=1).T.tolist()
        series = [list(self._series.get((group, hall), {}).values()) for group, hall in parts]
        if not all(series):
            return
        longest = [max(each, key=lambda told: len(told.at)) for each in series]
        first_at = max(last_at + STEP_S, *(told.at[0] for told in longest))
        times = np.arange(first_at, min(told.at[-1] for told in longest), STEP_S)
        power_w, fresh_w, low_w, high_w = np.zeros((4, len(times), inventory.halls + 1))
        best_w, variance = np.zeros((2, *low_w.shape))
        snapshot, if_sliced = observe(now), slice_variance(inventory, self.allocations.duties())
        for (group, hall), told, both in zip(parts, longest, series, strict=True):
            its = (inventory.first_relay == group) & (inventory.hall == hall)
            read_w, unread_w = self._split_w(times, told, its & self.allocations.confirmed_off)
            read_w += _beat_w(times, told, snapshot, its)
            fresh_w[:, [hall, -1]] += read_w[:, None]
            power_w[:, [hall, -1]] += (read_w + unread_w)[:, None]
            low_w[:, [hall, -1]] += proved_w(times, told.at, told.fresh_w)[:, None]
            high_w[:, [hall, -1]] += bounded_w(times, both)[:, None]
            its_w, its_variance = proved_by_any_w(times, both, if_sliced[its])
            best_w[:, [hall, -1]] += its_w[:, None]
            variance[:, [hall, -1]] += its_variance[:, None]
        most_w = np.minimum(high_w, inventory.by_scope(inventory.peak_w))
        doubts_w = np.stack([power_w - fresh_w, np.maximum(most_w - power_w, 0)], axis=1)
        power_w[:, -1] += overhead_w
        wide_low_w, wide_high_w = self._widened(times, low_w, high_w)
        # A firing's target counts from the lower bound, so all that it lacks is shed as well.
        closer_w: Floats = np.minimum(best_w - SIGMAS * np.sqrt(variance), self._owed_w(times))
        bounds_w = np.maximum(wide_low_w, closer_w), wide_high_w
        held_from = self._held_from()
        for at, *at_w in zip(times.tolist(), power_w, *bounds_w, doubts_w, strict=True):
            history.held |= at >= held_from
            _add(history, clock.seconds(at), *at_w)

    def _widened(self, times: Floats, low_w: Floats, high_w: Floats) -> tuple[Floats, Floats]:
        inventory = self.inventory
        under_w, over_w = slice_margins_w(inventory, self.allocations.duties())
        high_w = high_w + over_w
        for event in self.ledger.open_events.values():
            for since, _, _ in event.spans():
                opened_s = times - self.clock.lease_time(since)
                high_w[(opened_s > -STEP_S) & (opened_s < BLUR_S)] = NEVER
        if inventory.site_metered:
            high_w[:, WHOLE_SITE] = NEVER
        return np.maximum(low_w - under_w, 0), high_w

    def _owed_w(self, times: Floats) -> Floats:
        """By time and scope: the lowest limit that a verdict may be on, or infinity.

        A bound that counts paused servers goes no higher, and so proves no excess: an agent
        reports no stop for a slice or two after it restarts, or after its slices move.
        """
        inventory, lease_time = self.inventory, self.clock.lease_time
        owed_w = np.full((len(times), inventory.halls + 1), NEVER)
        for event in self.ledger.open_events.values():
            if event.request.rack is None:
                its_w = owed_w[:, inventory.scope(event.request.hall)]
                for since, until, limit_w in event.spans():
                    inside = (lease_time(since) - BLUR_S < times) & (times < lease_time(until))
                    its_w[inside] = np.minimum(its_w[inside], limit_w)
        for record in self.ledger.standing.open.values():
            its_w = owed_w[:, inventory.scope(record.request.hall)]
            np.minimum(its_w, min((x.limit_w for x in record.steps), default=NEVER), out=its_w)
        return owed_w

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
                scope = inventory.scope(event.request.hall)
                halls = held_from[slice(None) if scope == WHOLE_SITE else slice(scope, scope + 1)]
                np.minimum(halls, self.clock.lease_time(event.due) - lead, out=halls)
        return held_from


def _beat_w(times: Floats, told: Told, snapshot: SiteSnapshot, servers: Mask) -> Floats | float:
    """What must be added to these servers' tallies so that the sliced ones count at their means.

    A relay hears a server about once in each period of its slices, and so at nearly the same point
    in them for many seconds on end. Nothing is resumed while there is no leader, so those that were
    paused then still are, and their means are as the new leader finds them. Nobody knows the mean
    of a job whose stop is still being measured, so its readings stand.
    """
    paused = servers & snapshot.responsive & ~snapshot.running & snapshot.has_job
    paused &= snapshot.envelope.server_table.readings["stopped_s"] >= 0
    known = paused & ~snapshot.units.parts.servers(snapshot.allocations.stops.unknown)
    if not (known & snapshot.draws.sliced).any():
        return 0.0
    means_w = snapshot.likely.level_w(snapshot.envelope.standing.cap_w, snapshot.running)
    mean_w = float(means_w[known].mean())
    beat_w: Floats = np.interp(times, told.at, told.paused_servers * mean_w - told.paused_w)
    return beat_w * float(known.sum() / paused.sum())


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
    turns_s = max(contact.power_w[-1] - capped_w[-1], 0) / ramp_limit.fall_pace_w_per_s(site)
    course_s = lapsed_s - site.timing.spread_s, lapsed_s + site.ratings.cap_settle_s + turns_s

    def power_w(at_s: float) -> Floats:
        done = float(np.interp(at_s, course_s, (0, 1)))
        return capped_w * done + np.array(contact.power_w) * (1 - done)

    overhead_w = np.append(np.zeros(inventory.halls), beyond_w)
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
