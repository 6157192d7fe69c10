"""Allocations that are carried to a changed inventory are those that the ledger would give."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.inventory import Inventory
from wattlease_lab.scenario.schema import JobGroup

JOBS = (
    JobGroup("work", 3, nodes=4, pause="default"),
    JobGroup("work", 5, weight=3),
    JobGroup("work", 2, registered=False),
)


def shuffled(site, empty):
    servers = [x for row, x in enumerate(site.servers) if row != empty]
    servers.append(replace(servers[0], name="added", hall="new"))
    Random(1).shuffle(servers)
    return replace(site, servers=tuple(servers))


def rerated(site, _):
    return replace(site, ratings=replace(site.ratings, clock_error_s=0.05), ramp_mw_per_s=0.005)


@pytest.mark.parametrize("edit", [shuffled, rerated])
def test_carried_allocations_are_as_made_afresh(edit):
    live = LiveSite(24, layout={"halls": 2}, jobs=JOBS)
    live.submit("waits", servers=12)
    was = live.leader.allocations
    inventory = Inventory(edit(was.inventory.site, np.flatnonzero(was.head < 0)[0]), True)
    carried, fresh = Allocations(inventory, was.ledger, was), Allocations(inventory, was.ledger)
    assert was.unregistered.any()
    assert (carried.servers_of, carried.waiting) == (fresh.servers_of, fresh.waiting)
    placed = fresh.number > 0
    for name, values in vars(fresh).items():
        if isinstance(values, np.ndarray):
            np.testing.assert_equal(getattr(carried, name)[..., placed], values[..., placed], name)
    assert carried.head.tolist() == fresh.head.tolist()
