"""A server that is turned on by hand, where an event counts on its being off."""

from tests.control.live import LiveSite
from wattlease_lab.plant.switches import press_switch
from wattlease_lab.scenario.schema import JobGroup


def test_a_limit_that_is_accepted_just_after_a_boot_by_hand_is_kept():
    live = LiveSite(8, jobs=())

    def floor_mw(name, deadline_s):
        refusal = live.event(name, deadline_s, limit_mw=1e-6)
        return refusal.baseline_mw - refusal.feasible_mw + 2e-5

    first = live.event("first", 120, 600, limit_mw=floor_mw("first?", 120))
    assert first.result == "accepted", first.reason
    live.wait(130)
    limit_mw = floor_mw("second?", 2)
    assert live.power_mw() < 1e-3, "the servers are not all off"
    assert press_switch(live.cluster.board, 0, live.world.now), "the switch is out of reach"
    if live.event("second", 2, 12, limit_mw=limit_mw).result == "accepted":
        live.wait(2)
        for _ in range(100):
            live.wait(0.1)
            assert live.power_mw() <= 1.03 * limit_mw


def test_running_jobs_leave_room_for_a_boot_by_hand_in_the_window():
    live = LiveSite(12, jobs=(JobGroup("work", 3, pausable=False),))
    assert live.event("e", 60, 120, limit_mw=0.018).result == "accepted"
    live.wait(80)
    [*_, server] = live.snapshot().off.nonzero()[0]
    assert press_switch(live.cluster.board, server, live.world.now)
    for _ in range(100):
        live.wait(0.1)
        assert live.power_mw() <= 1.03 * 0.018
