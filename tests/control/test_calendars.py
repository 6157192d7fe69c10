"""One wrong calendar does not become the cluster's, even for a moment."""

from datetime import timedelta

import pytest

from tests.control.simulated import Simulated


@pytest.mark.parametrize("wrong", range(3))
def test_no_controller_governs_by_its_own_wrong_calendar_after_a_restart(wrong):
    site = Simulated()
    controllers = site.cluster.controllers
    right = controllers[wrong].calendar
    controllers[wrong].calendar = lambda: right() - timedelta(hours=1)
    led = set()
    for restarts in range(40):  # At least 8, and then until the wrong one has had a turn.
        if restarts >= 8 and controllers[wrong] in led:
            break
        for controller in controllers:
            controller.kill()
        for controller in controllers:
            site.world.run_for(0.01)
            controller.revive()
        for _ in range(300):
            site.world.run_for(0.01)
            for each in (each for each in controllers if each.core.leader):
                led.add(each)
                assert abs(each.core.calendar_s(each.clock.read()) - right().timestamp()) < 5
    assert controllers[wrong] in led
