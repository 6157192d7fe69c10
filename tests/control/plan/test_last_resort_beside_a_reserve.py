"""An event whose caps fail takes what it lacks, and leaves a reserve the rest."""

import pytest

from tests.control.events.test_reserves import take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("fail_after_s", [0, 15])
def test_pauses_that_are_too_slow_to_count_on_are_not_given_to_every_job(fail_after_s):
    jobs = (JobGroup("work", 12, pause="step", pause_s=1.0),)
    live = LiveSite(12, jobs=jobs, layout={"ramp_mw_per_s": 0.012})
    take_offer(live, "r", 0.6, deadline_s=3)
    event, physics = live.event("e", 4, 60, drop_mw=0.012), live.cluster.plant.physics
    live.wait(fail_after_s)
    for server in (0, 1):
        physics.reset(server)
        physics.stuck[server] = True
    live.wait(10)
    assert live.window_mw(event.due, live.world.calendar()).max() <= 1.03 * event.target_mw
    assert_delivers(live, "r")
