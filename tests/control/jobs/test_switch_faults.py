"""What the leader makes of wrong switches and missing readings."""

import pytest

from tests.control.live import LiveSite
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.model import leases
from wattlease.model.ports import DeviceError
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.scenario.schema import JobGroup


def test_a_wrong_off_does_not_end_the_job_of_a_server_that_reports():
    live = LiveSite(4)
    leader, clock = live.leader, live.cluster.leader().clock
    token = int(leader.allocations.token[0])
    for _ in range(5):
        leader.jobs.sleep._reading[0] = clock.read(), token
        leader.jobs.sleep.switch_read(0, False, clock.read())
        live.wait(2)
    assert leader.allocations.token[0] == token
    assert leader.allocations.job_on(0).state == "running"


def test_an_empty_server_with_no_reading_may_draw_anything():
    live = LiveSite(4, jobs=(JobGroup("work", 3),))
    (empty,) = (live.leader.allocations.head < 0).nonzero()[0]
    readings = live.leader.server_table.readings
    readings["flags"][empty] |= leases.BLIND
    readings["draw_w"][empty] = 0
    snapshot = live.snapshot()
    assert not snapshot.envelope.metered[empty]
    assert confirmed(snapshot, snapshot.now).terms.level_w[empty] >= readings["cap_w"][empty]
    assert snapshot.estimate_w[empty] >= live.leader.inventory.idle_w[empty]


def test_but_it_is_not_taken_to_draw_that_in_a_baseline(monkeypatch):
    live, read_w = LiveSite(4, jobs=(JobGroup("work", 3),)), PlantServer.read_w
    idle_w = live.leader.inventory.idle_w[0]

    def failing_if_idle(server):
        if (reading_w := read_w(server)) < 1.5 * idle_w:
            raise DeviceError("503")
        return reading_w

    monkeypatch.setattr(PlantServer, "read_w", failing_if_idle)
    live.wait(18)
    assert live.snapshot().draws.blind.sum() == 1
    assert live.event("?", 10, drop_mw=99).baseline_mw == pytest.approx(live.power_mw(), rel=0.02)
