"""Faults that no offer has room for. The event may be missed, and the cluster says so."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.full
def test_a_partition_that_keeps_moving_stops_parking_and_the_miss_is_foretold_and_reported():
    gangs = JobGroup("work", 2, nodes=10, checkpoint_gb=160, pause_s=1)
    live = LiveSite(layout={"ramp_mw_per_s": 1, "storage_gb_per_s": 20}, jobs=(gangs,))
    event, cut = live.take_offer("e", 150, hold_s=10), live.cluster.network.cut
    ever_cut, warned = set(), False
    for turn in range(48):
        for job in live.ask(api.ListJobs()).items:
            if job.action == "saving":
                cut.clear()
                cut.update([job.servers[turn % 10]])
        ever_cut.update(cut)
        warned |= live.status().at_risk
        live.wait(3)
    live.wait(live.seconds(event.end) - live.world.t_s + 6)
    assert len(ever_cut) > 0.05 * len(live.cluster.servers)
    assert live.window_mw(event.due, event.end).max() > 1.03 * event.target_mw
    assert (warned, live.ask(api.GetEvent("e")).verdict) == (True, "missed")
    assert [job.restarts for job in live.ask(api.ListJobs()).items] == [0, 0]
