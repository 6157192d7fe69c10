"""Filling in the seconds that no leader saw, from what the relays tallied."""

import numpy as np

from wattlease.control.limits import lead_s
from wattlease.control.office import Office
from wattlease.model.leases import Tally
from wattlease.model.timing import LeaseTime

STEP_S = 0.5
GAP_S = 2.5
"""No lease lapses in a shorter gap, so a straight line across it is as good."""


class Outage:
    def __init__(self, office: Office) -> None:
        self._office = office
        self._series: dict[tuple[int, int], list[tuple[LeaseTime, float]]] = {}

    def hear(self, tallies: list[Tally], offset_s: float) -> None:
        told: dict[tuple[int, int], list[tuple[LeaseTime, float]]] = {}
        for tally in tallies:
            told.setdefault((tally.group, tally.hall), []).append(
                (tally.stamp + offset_s, tally.power_w)
            )
        for part, series in told.items():
            self._series[part] = max(self._series.get(part, []), series, key=len)

    def fill(self, overhead_w: float, now: LeaseTime) -> None:
        """Call once, before this leader's first reading."""
        office = self._office
        inventory, history, clock = office.inventory, office.history, office.clock
        last_at = history.last_s - clock.seconds(0)
        if now - last_at < GAP_S:
            return
        parts = np.unique(np.stack([inventory.first_relay, inventory.hall]), axis=1).T.tolist()
        series = [self._series.get((group, hall)) for group, hall in parts]
        known = [np.array(sorted(each)).T for each in series if each]
        if not known or len(known) < len(parts):
            return
        first_at = max(last_at + STEP_S, *(at[0] for at, _ in known))
        times = np.arange(first_at, min(at[-1] for at, _ in known), STEP_S)
        power_w = np.zeros((len(times), inventory.halls + 1))
        power_w[:, -1] = overhead_w
        for (_, hall), (at, part_w) in zip(parts, known, strict=True):
            power_w[:, [hall, -1]] += np.interp(times, at, part_w)[:, None]
        lead = lead_s(inventory.site.timing, inventory.site.ratings)
        begins = [
            (clock.lease_time(event.due) - lead, inventory.scope(event.request.hall))
            for event in office.ledger.open_events.values()
            if event.cancelled_at is None or (event.due - event.end).total_seconds() < lead
        ]
        for at, at_w in zip(times.tolist(), power_w, strict=True):
            for begin, scope in begins:
                history.held[scope if scope >= 0 else slice(None)] |= at >= begin
            history.add(clock.seconds(at), at_w, at_w, 1.0)
