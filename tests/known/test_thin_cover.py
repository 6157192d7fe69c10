"""Events that take the whole offer, and meet a fault for which it has no room."""

import pytest

from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def take_offer(live, deadline_s, **terms):
    with setting_up():
        return live.take_offer("e", deadline_s, hold_s=10, **terms)


def until(live, moment):
    live.wait(max((moment - live.world.calendar(0)).total_seconds(), 0) + 0.05)


@pytest.mark.full
@known("each cut starts a gang's checkpoint again, and the slot has time for one")
def test_parking_is_done_in_time_though_a_partition_of_one_server_keeps_moving():
    gangs = JobGroup("work", 2, nodes=10, checkpoint_gb=160, pause_s=1)
    live = LiveSite(layout={"ramp_mw_per_s": 1, "storage_gb_per_s": 20}, jobs=(gangs,))
    event, cut = take_offer(live, 150), live.cluster.network.cut
    for turn in range(48):
        for job in live.ask(api.ListJobs()).items:
            if job.action == "saving":
                cut.clear()
                cut.update([job.servers[turn % 10]])
        live.wait(3)
    until(live, event.due)
    assert live.power_mw() <= 1.03 * event.target_mw
