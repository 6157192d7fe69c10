"""What a fleet's event may claim: the load that it counts from, less what other events claim."""

from collections.abc import Iterable
from datetime import timedelta

import numpy as np

from wattlease.fleet.sites import Sites
from wattlease.fleet.state import Split
from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.figures import counted_from_w
from wattlease.ledger.overlaps import Claimant, shared
from wattlease.ledger.records import EventRecord, Point, StartLoad
from wattlease.model.views import Period

BASELINE = timedelta(seconds=10)
"""A site's baseline is its mean over this long, and stands still while an event holds it down."""


def start_load(event: EventRecord, split: Split, sites: Sites, now_s: float) -> StartLoad | None:
    """The sum of the sites' baselines, if that is to be logged now. After the window they move."""
    logged = event.start_load is not None and event.start_load.start == event.start
    if logged or not event.start.timestamp() <= now_s < event.end.timestamp():
        return None
    facts = {name: contact.facts for name, contact in sites.contacts.items()}
    load_w = sum((facts.get(name) or stake).baseline_w for name, stake in split.items())
    return StartLoad(event.start, [Period(event.start - BASELINE, event.start, load_w / 1e6)])


def shared_w(event: EventRecord, points: list[Point], events: Iterable[EventRecord]) -> Floats:
    """By point: the part of the drop that others claim. `events` is in order of acceptance."""
    at_s = np.array([point.offset_s for point in points]) + event.origin.timestamp()
    power_w = np.array([point.power_w for point in points])
    traced = (it for it in events if points and it.target_w and (it.points or not it.closed))
    present = {
        it.request.id: it
        for it in traced
        if it.due.timestamp() <= at_s[-1] and at_s[0] <= it.end.timestamp()
    }
    if len(present) < 2 or event.request.id not in present:
        return np.zeros(len(points))
    claimants = [_claimant(it, at_s, power_w) for it in present.values()]
    return shared(claimants)[list(present).index(event.request.id)]


def _claimant(event: EventRecord, at_s: Floats, power_w: Floats) -> Claimant:
    from_w, owed_drop_w = counted_from_w(event), np.full(len(at_s), np.nan)
    for since, until, owed_w in event.spans():
        owed_drop_w[(since.timestamp() <= at_s) & (at_s < until.timestamp())] = from_w - owed_w
    return Claimant(None, from_w - power_w, owed_drop_w)
