"""A report's mean, when jobs are throttled and only the relays saw part of the window."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("down_s", [1.5, 6])
@pytest.mark.parametrize(("servers", "gang"), [(4, 2), (8, 1), (12, 4)])
def test_a_reports_mean_is_true_across_outages_of_every_controller(servers, gang, down_s):
    live = LiveSite(servers, jobs=(JobGroup("work", servers // gang, gang, pause="slice"),))
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    event = live.event("e", 10, hold_s=25, drop_mw=0.8 * offer_mw)
    live.wait(11)
    for _ in range(2):
        for controller in live.cluster.controllers:
            controller.kill()
        live.wait(down_s)
        for controller in live.cluster.controllers:
            controller.revive()
        live.wait(6)
    live.wait(15)
    true_mw = live.window_mw(event.due, event.end).mean()
    assert live.ask(api.GetTrace("e")).figures.mean_mw == pytest.approx(true_mw, rel=0.02)
