"""A gang's ranks wait for each other only briefly, so a launch that has begun is finished."""

import numpy as np

from wattlease.control.arrays import Ints, Mask
from wattlease.control.budgets import PlainLimit
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase


def unlaunched(snapshot: SiteSnapshot) -> Mask:
    return (snapshot.phase == Phase.READY.value) & snapshot.current & ~snapshot.run


def launch_room_w(snapshot: SiteSnapshot, limit: PlainLimit) -> float:
    """No launch that adds more than this can fit, whatever is done to the other jobs."""
    return limit.target_w - snapshot.inventory.total(snapshot.draws.rest_w, limit.scope)


def half_launched(snapshot: SiteSnapshot) -> Mask:
    """Every server of the gangs that have some ranks launched, and others ready to be."""
    units, waits = snapshot.units, unlaunched(snapshot)
    if not waits.any():
        return waits
    launched = snapshot.current & (snapshot.phase >= Phase.READY.value) & ~waits
    return units.servers((units.tally(waits) > 0) & (units.tally(launched) > 0))


def in_one_go(snapshot: SiteSnapshot, servers: Ints) -> Ints:
    """For each of these raises, in their order: the last one that must have room with it."""
    places, row = np.arange(len(servers)), snapshot.units.row[servers]
    begins = (unlaunched(snapshot) & ~half_launched(snapshot))[servers]
    last = np.zeros(snapshot.units.count + 1, int)
    last[row[begins]] = places[begins]
    return np.where(begins, last[row], places)
