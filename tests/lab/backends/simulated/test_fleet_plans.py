"""Random plans of fleets that once failed, one a file in `fleet_plans`, named by their seeds."""

import lzma
from pathlib import Path

import msgspec
import pytest

from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.run import FleetRun

PLANS = sorted(Path(__file__).with_name("fleet_plans").glob("*.json.xz"))


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.parametrize("stored", PLANS, ids=lambda path: path.name.removesuffix(".json.xz"))
def test_a_fleets_plan_that_once_failed_passes(stored):
    plan = msgspec.json.decode(lzma.decompress(stored.read_bytes()), type=FleetPlan)
    assert FleetRun(plan).play().violations == []
