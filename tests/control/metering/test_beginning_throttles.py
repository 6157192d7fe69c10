"""Throttles that begin inside a window put no doubt on its verdict."""

import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.bounds.readings import witnessed
from wattlease.control.scopes import WHOLE_SITE
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def test_the_witnessed_bound_is_true_and_close_while_throttles_begin():
    live = LiveSite(12, jobs=(JobGroup("work", 3, nodes=4, pause="default"),))
    live.take_offer("e", 10, hold_s=10)
    beginnings = 0
    for _ in range(150):
        live.wait(0.1)
        view = live.leader.latest
        if view.throttled.any():
            beginnings += 1
            high_w = witnessed(view, [WHOLE_SITE]).high_w[WHOLE_SITE]
            assert live.power_mw() * 1e6 <= high_w <= 1.03 * 12 * WORK.busy_w
    assert beginnings
