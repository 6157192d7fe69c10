"""What capping costs load that belongs to no known job."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.servers.profiles import UNREGISTERED
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def test_it_is_slowed_from_what_it_drew_and_not_from_its_servers_peak():
    work = replace(WORK, slowdown=UNREGISTERED.slowdown)
    live = LiveSite(workloads=(work,), jobs=(JobGroup("work", 20, registered=False),))
    preview = live.ask(api.PreviewEvent(api.EventRequest("e", 10, 30, drop_mw=0.01)))
    assert live.event("e", 10, drop_mw=0.01).result == "accepted"
    live.wait(35)
    share = (live.power_mw() * 1e6 / 20 - GPU.idle_w) / (work.busy_w - GPU.idle_w)
    live.wait(30)
    true_loss = 1 - share**work.slowdown
    assert live.ask(api.GetTrace("e")).figures.work_lost == pytest.approx(true_loss, rel=0.15)
    assert preview.work_lost == pytest.approx(true_loss, rel=0.15)
