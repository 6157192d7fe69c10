"""What a fleet's event may claim: the load that it counts from, less what other events claim."""

from collections.abc import Callable, Iterable
from datetime import datetime, timedelta

import numpy as np

from wattlease.fleet.sites import Sites
from wattlease.fleet.state import Split
from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.figures import counted_from_w
from wattlease.ledger.overlaps import Claimant, shared
from wattlease.ledger.records import EventRecord, Point, StartLoad
from wattlease.model.timing import LeaseTime
from wattlease.model.views import Period

BASELINE = timedelta(seconds=10)
"""A site's baseline is its mean over this long, and stands still while an event holds it down."""


class LoadsAtStart:
    """Each site's load as an event started. Its own log has that, however late the fleet asks."""

    def __init__(self, start: datetime) -> None:
        self.start = start
        self.logged_w: dict[str, float] = {}
        self._polled_w: dict[str, float] = {}
        """For a site that had no hold then: the first load that it has reported since."""

    def poll(self, sites: Sites, now: LeaseTime) -> None:
        if sites.clock.calendar(now) < self.start:
            return
        for name, contact in sites.contacts.items():
            if contact.outlook and contact.facts and contact.in_reach(now):
                self._polled_w.setdefault(name, contact.facts.baseline_w - contact.facts.fallen_w)

    def unlogged(self, event: EventRecord, split: Split, sites: Sites) -> StartLoad | None:
        """Their sum, if it is news. It is raised only on the word of every site's log."""
        facts = {name: contact.facts for name, contact in sites.contacts.items()}
        last_known_w = {name: it.baseline_w for name, it in split.items()}
        last_known_w |= {name: it.baseline_w - it.fallen_w for name, it in facts.items() if it}
        best_w = last_known_w | self._polled_w | self.logged_w
        load_mw = sum(best_w[name] for name in split) / 1e6
        if event.start_load and event.start_load.start == self.start:
            old_mw = event.start_load.periods[0].power_mw
            if load_mw == old_mw or (load_mw > old_mw and split.keys() - self.logged_w.keys()):
                return None
        period = Period(self.start - BASELINE, self.start, load_mw)
        return StartLoad(self.start, [period], counts_a_rise=True)


def shared_w(
    event: EventRecord,
    points: list[Point],
    sold_w: Floats,
    events: Iterable[EventRecord],
    beyond_w: Callable[[EventRecord], Floats],
) -> Floats:
    """By point: the part of the drop that others claim.

    The sites' own buyers claim `sold_w` first. `events` is in order of acceptance, and `beyond_w`
    says how much more power the sites of each draw than those of this one.
    """
    at_s = np.array([point.offset_s for point in points]) + event.origin.timestamp()
    power_w = np.array([point.power_w for point in points])
    first_w: Floats = np.clip(counted_from_w(event) - power_w, 0, sold_w)
    traced = (it for it in events if points and it.target_w and (it.has_trace or not it.closed))
    present = {
        it.request.id: it
        for it in traced
        if it.due.timestamp() <= at_s[-1] and at_s[0] <= it.end.timestamp()
    }
    if len(present) < 2 or event.request.id not in present:
        return first_w
    for _, until, _ in event.spans():
        # A point at a span's very end counts toward that span, so it is shared as just before.
        at_s[np.abs(at_s - until.timestamp()) < 1e-6] -= 1e-5
    claimants = [_claimant(it, at_s, power_w + first_w + beyond_w(it)) for it in present.values()]
    return first_w + shared(claimants)[list(present).index(event.request.id)]


def _claimant(event: EventRecord, at_s: Floats, power_w: Floats) -> Claimant:
    from_w, owed_drop_w = counted_from_w(event), np.full(len(at_s), np.nan)
    for since, until, owed_w in event.spans():
        owed_drop_w[(since.timestamp() <= at_s) & (at_s < until.timestamp())] = from_w - owed_w
    return Claimant(None, from_w - power_w, owed_drop_w)
