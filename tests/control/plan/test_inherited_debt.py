"""A window's mean is kept, though its excess came under an earlier leader."""

import pytest

from tests.control.live import LiveSite
from tests.control.power.test_footprints import wait_until
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("layout", [{}, {"ramp_mw_per_min": 0.02}])
def test_a_new_leader_makes_up_the_energy_that_its_window_is_over(layout):
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),), layout=layout)
    event, physics = live.event("e", 10, 100, drop_mw=0.007), live.cluster.plant.physics
    wait_until(live, event.due)
    for _ in range(75):  # Other software keeps lifting the caps.
        for server in range(8):
            physics.reset(server)
        live.wait(0.2)
    live.cluster.leader().kill()
    wait_until(live, event.end)
    assert live.window_mw(event.due, event.end).mean() <= event.target_mw
