"""Metering a row or a rack.

A site has thousands, so none has a record of its power until something is promised there. Its
baseline therefore comes from the table of loads, which has every server's recent mean.
"""

from datetime import timedelta

import numpy as np

from wattlease.control.arrays import NEVER, Mask
from wattlease.control.bounds.readings import is_measured, witnessed
from wattlease.control.limits import BASELINE_S
from wattlease.control.load.keeper import LoadKeeper
from wattlease.control.metering.history import ScopeSecond
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.ratings import RatingKeeper
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase


def unrecorded_baseline_w(
    snapshot: SiteSnapshot, scope: int, loads: LoadKeeper, held: Mask, ratings: RatingKeeper
) -> float:
    """Only an event's holding down is thought away, and not a lapsed lease's or a rating's."""
    inventory = snapshot.inventory
    free = snapshot.run & (snapshot.cap_w + 1 > snapshot.free_high_w)
    counted = snapshot.controlled & snapshot.staying & (free | held[inventory.hall])
    if inventory.rated:
        counted &= free | ~ratings.may_slow(snapshot)
    # A job that waits for its launch may have a figure in the table, but has drawn nothing here.
    counted &= (snapshot.phase >= Phase.RUNNING.value) | snapshot.allocations.unregistered
    each_w = np.where(counted, loads.as_read_w(snapshot, held), snapshot.estimate_w)
    return inventory.total(each_w, scope)


def unrecorded_seconds(snapshot: SiteSnapshot, commitments: Commitments) -> dict[str, ScopeSecond]:
    """By title: a sample for each promise in a row or a rack whose trace may have begun."""
    ahead = timedelta(seconds=commitments.lead_s + 2 * BASELINE_S)
    until = commitments.clock.calendar(snapshot.now) + ahead
    scope_of = {
        x: scope for x, (scope, start) in commitments.in_unrecorded().items() if start < until
    }
    if not (scopes := sorted(set(scope_of.values()))):
        return {}
    bounds_w = np.transpose(witnessed(snapshot, scopes, scopes)).tolist()
    estimated_w, samples = snapshot.estimate_w * ~snapshot.envelope.metered, {}
    for scope, (low_w, power_w, high_w) in zip(scopes, bounds_w, strict=True):
        high_w = high_w if is_measured(snapshot, scope) else NEVER
        unread_w = snapshot.inventory.total(estimated_w, scope)
        samples[scope] = ScopeSecond(power_w, unread_w, low_w, high_w)
    return {title: samples[scope] for title, scope in scope_of.items()}
