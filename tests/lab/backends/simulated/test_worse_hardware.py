"""Hardware that is worse than its ratings, in the ways that random runs found to matter."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import accepted, offer, play, site
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings, ScenarioFault

SLOW_FANS = PhysicsSettings(true_tail_share=0.1, true_tail_s=60)


@pytest.mark.parametrize("faults", [(), (ScenarioFault("kill", "leader", at_s=45, for_s=5),)])
def test_a_server_whose_fans_still_run_is_switched_off_in_time(faults):
    jobs = (JobGroup("work", 20, checkpoint_gb=5),)
    scenario = site(jobs=jobs, physics=SLOW_FANS, events=(offer("e", 20, 50, 10),), faults=faults)
    figures = play(replace(scenario, site=replace(scenario.site, ramp_mw_per_s=0.1)))
    assert accepted(figures)["e-offer"] > 0.85  # Idle servers would draw 19%.
