"""A job's placement and a change to the inventory may be logged in either order."""

from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.ledger import entries, state
from wattlease.ledger.records import FORMAT, State
from wattlease.model import packing
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Workload

SITE = replace(small_site(servers=3, relays=2), workloads=(Workload("w", "cpu", 1000, 0.5),))
PLACED = entries.JobPlaced(1, 0, ("n0",), (1,))


def ledger_after(*changes):
    ledger, at = state.Ledger(State()), datetime(2030, 1, 1, tzinfo=UTC)
    for change in (entries.JobSubmitted("j", JobSpec("w")), *changes):
        ledger.apply(state.encode(entries.Record(FORMAT, at, "ann", change)))
        ledger = state.Ledger(state.decode(state.encode(ledger.state)))
    return ledger


@pytest.mark.parametrize("lacking", [{"servers": SITE.servers[1:]}, {"workloads": ()}])
def test_whichever_comes_second_does_nothing(lacking):
    changed = entries.InventoryChanged(1, packing.pack(replace(SITE, **lacking)))
    assert (ledger := ledger_after(PLACED, changed)).revision == 0
    assert ledger.job_named["j"].state == "running"
    assert (ledger := ledger_after(changed, PLACED)).revision == 1
    assert ledger.job_named["j"].state == "queued"


def test_a_repeat_a_gap_or_a_late_adoption_does_nothing():
    first, other = packing.pack(SITE), packing.pack(replace(SITE, ramp_mw_per_s=2))
    late = (entries.InventoryChanged(revision, other) for revision in (0, 1, 3))
    assert ledger_after(entries.InventoryChanged(1, first), *late).state.inventory.packed == first
