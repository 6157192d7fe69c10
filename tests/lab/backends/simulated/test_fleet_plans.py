"""Random plans of fleets that once failed, one a file in `fleet_plans`, named by their seeds."""

import lzma
from pathlib import Path

import msgspec
import pytest

from wattlease.fleet import membership
from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.run import FleetRun

PLANS = sorted(Path(__file__).with_name("fleet_plans").glob("*.json.xz"))


def run_of(stored):
    plan = msgspec.json.decode(lzma.decompress(stored.read_bytes()), type=FleetPlan)
    return FleetRun(plan)


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.parametrize("stored", PLANS, ids=lambda path: path.name.removesuffix(".json.xz"))
def test_a_fleets_plan_that_once_failed_passes(stored):
    assert run_of(stored).play().violations == []


@pytest.mark.full
@pytest.mark.virtual
def test_a_leader_that_stops_logging_its_sites_baselines_is_caught(monkeypatch):
    """In this plan a site is lost together with the fleet's leader."""
    run = run_of(next(each for each in PLANS if each.name.startswith("53500228")))
    has_moved = membership._has_moved
    monkeypatch.setattr(
        membership, "_has_moved", lambda *facts: has_moved(*facts) and not run.world.zero
    )
    assert any("not its newest" in each.message for each in run.play().violations)
