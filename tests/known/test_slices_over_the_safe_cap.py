import pytest

from tests.control.power.test_slice_overshoot import sliced
from tests.known.marks import known, require
from tests.lab.backends.simulated.sites import cut, offer, site
from wattlease.model.site import SLICE_OVERSHOOT
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.plant.plant import Plant
from wattlease_lab.scenario.schema import PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("slices go on with no lease, and no cap is lower than the lowest")
def test_a_sliced_server_that_is_cut_off_keeps_to_a_safe_cap_that_is_its_lowest(monkeypatch):
    monkeypatch.setattr(Plant, "cappable_draws", Plant.capped_draws)
    story = {"events": (offer("e", 12, 10, 20),), "faults": (cut(23.0, 18),)}
    scenario = site(20, **sliced(20, PhysicsSettings(slice_overshoot=SLICE_OVERSHOOT)), **story)
    broken = Run(finish(SimPlan(scenario, "budget"))).play().violations
    require(all("safe cap" in str(each) for each in broken), broken)
    assert not broken
