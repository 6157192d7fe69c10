"""A window's mean is kept, though its excess came under an earlier leader."""

import pytest

from tests.control.live import LiveSite
from tests.control.power.test_footprints import wait_until
from wattlease.model.tree import Where
from wattlease_lab.scenario.schema import JobGroup


def lift_caps_and_kill_the_leader(live):
    for _ in range(75):  # Other software keeps lifting the caps.
        for server in range(8):
            live.cluster.plant.physics.reset(server)
        live.wait(0.2)
    live.cluster.leader().kill()


@pytest.mark.parametrize("layout", [{}, {"ramp_mw_per_min": 0.02}])
def test_a_new_leader_makes_up_the_energy_that_its_window_is_over(layout):
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),), layout=layout)
    event = live.event("e", 10, 100, drop_mw=0.007)
    wait_until(live, event.due)
    lift_caps_and_kill_the_leader(live)
    wait_until(live, event.end)
    assert live.window_mw(event.due, event.end).mean() <= event.target_mw


def test_so_it_does_on_a_rack():
    jobs, layout = (JobGroup("work", 16, pausable=False),), {"halls": 1, "rack_size": 8}
    live, rack = LiveSite(16, jobs=jobs, layout=layout), Where("0", "0-gpu-0")
    live.cluster.scope_meter.watch(rack)
    event = live.event("e", 10, 100, drop_mw=0.007, hall=rack[0], rack=rack[1])
    wait_until(live, event.due)
    lift_caps_and_kill_the_leader(live)
    wait_until(live, event.end)
    _, power_w = live.cluster.scope_meter.between(rack, *map(live.seconds, (event.due, event.end)))
    assert power_w.mean() <= event.target_mw * 1e6
