"""In slices, a GPU draws more than its cap. By default, a site allows for that."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.daemons.rig import small_site
from tests.lab.backends.simulated.sites import accepted, cut, offer, play, site
from wattlease.config import sitefile
from wattlease.model import packing
from wattlease.model.roster import Assignment
from wattlease.model.site import SLICE_OVERSHOOT
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

H200 = PhysicsSettings(slice_overshoot=SLICE_OVERSHOOT, true_slice_overshoot=0.061)


def sliced(servers, physics=H200):
    jobs = (JobGroup("work", servers, pause="slice"),)
    return {"layout": {"ramp_mw_per_s": servers / 400}, "jobs": jobs, "physics": physics}


@pytest.mark.full
@pytest.mark.parametrize("deadline_s", [1, 30])
def test_the_whole_offer_is_kept_with_the_fault_budget_spent(deadline_s):
    story = {"events": (offer("e", 20, deadline_s, 40),), "faults": (cut(20.0, 70),)}
    assert accepted(play(site(100, **sliced(100), **story)))["e-offer"] > 0.5


def test_a_cap_that_slices_pass_has_not_failed():
    physics = replace(H200, true_cap_fail_rate=0.0, true_cap_stuck_share=0.0)
    live = LiveSite(20, **sliced(20, physics))
    live.take_offer("e", 10)
    live.wait(25)
    assert not live.snapshot().draws.capless.any()


def test_a_cap_that_is_stuck_is_still_found_in_slices():
    live = LiveSite(20, **sliced(20, replace(H200, true_cap_stuck_share=0.2)))
    live.take_offer("e", 10)
    live.wait(25)
    stuck = live.cluster.plant.stuck()
    assert stuck.any() and live.snapshot().draws.capless[stuck].all()


def test_another_figure_reaches_the_log_and_the_agents(tmp_path):
    usual, path = small_site(), tmp_path / "site.toml"
    path.write_text('slice_overshoot = "2%"\n' + sitefile.dumps(usual))
    changed = packing.unpack(packing.pack(sitefile.load(path)), usual)
    assert Assignment.of(changed, 0).slice_overshoot == 0.02
    assert changed.digest != replace(changed, slice_overshoot=SLICE_OVERSHOOT).digest
    assert packing.unpack(packing.pack(usual), changed).slice_overshoot == SLICE_OVERSHOOT


@pytest.mark.parametrize("written", ["7", "-0.1", "nan"])
def test_a_figure_that_is_no_share_is_refused(tmp_path, written):
    path = tmp_path / "site.toml"
    path.write_text(f"slice_overshoot = {written}\n" + sitefile.dumps(small_site()))
    with pytest.raises(ValueError, match="slice_overshoot"):
        sitefile.load(path)
