import pytest

from tests.control.power.test_slice_overshoot import sliced
from tests.lab.backends.simulated.sites import cut, offer, site
from wattlease.model.site import SLICE_OVERSHOOT
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@pytest.mark.parametrize("overshoot", [0.0, SLICE_OVERSHOOT])
def test_a_sliced_server_that_is_cut_off_passes_its_lowest_cap_only_by_the_overshoot(overshoot):
    story = {"events": (offer("e", 12, 10, 20),), "faults": (cut(23.0, 18),)}
    scenario = site(20, **sliced(20, PhysicsSettings(slice_overshoot=overshoot)), **story)
    assert Run(finish(SimPlan(scenario, "budget"))).play().violations == []
