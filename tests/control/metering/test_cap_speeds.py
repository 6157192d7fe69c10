"""Caps that are slower than rated count as slow once an event has shown it."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def after_one_event(**physics):
    jobs = (JobGroup("work", 20, pausable=False),)
    live = LiveSite(jobs=jobs, physics=PhysicsSettings(**physics))
    live.wait(10)
    event = live.event("shows them", 15, hold_s=1, drop_mw=0.02)
    if event.result == "refused":  # Caps that fail need more cover.
        assert event.feasible_mw > 0.019
        event = live.event("the most", 15, hold_s=1, drop_mw=event.feasible_mw)
    assert event.result == "accepted"
    live.wait(45)
    return live


@pytest.mark.parametrize(
    "settle_s", [5, *(pytest.param(x, marks=pytest.mark.full) for x in (3, 8))]
)
def test_a_short_deadline_is_met_with_slow_caps_and_by_the_next_leader(settle_s):
    live = after_one_event(true_cap_settle_s=settle_s, cap_fail_rate=0, cap_stuck_share=0)
    live.cluster.leader().kill()
    live.wait(15)
    assert 0.9 * settle_s < live.leader.inventory.ratings.cap_settle_s < 1.4 * settle_s
    event = live.take_offer("e", 3, hold_s=5)
    live.wait((event.due - live.world.calendar(0)).total_seconds() + 0.05)
    assert event.baseline_mw - event.target_mw > 0.004
    assert live.power_mw() <= 1.03 * event.target_mw


@pytest.mark.parametrize(
    "physics",
    [{}, {"true_cap_fail_rate": 0.5}, {"true_tail_share": 0.1}, {"cap_settle_s": 0.2}],
    ids=["rated", "ignored", "fans", "quick"],
)
def test_other_caps_keep_their_rating(physics):
    live = after_one_event(**physics)
    assert live.leader.history.cap_settle_s
    assert live.leader.inventory.ratings == live.cluster.site.ratings


def test_leases_that_lapse_in_a_failover_do_not_make_slow_caps_look_quick():
    slow = PhysicsSettings(true_cap_settle_s=5, cap_fail_rate=0, cap_stuck_share=0)
    jobs, work = (JobGroup("work", 8, pausable=False),), replace(WORK, busy_w=7000)
    live = LiveSite(8, seed=0, workloads=(work,), jobs=jobs, physics=slow)
    live.wait(10)
    offer_mw = live.event("?", 10, drop_mw=9).feasible_mw
    assert live.event("e", 10, hold_s=14, drop_mw=offer_mw / 2).result == "accepted"
    live.wait(17.6)
    learned_s = live.leader.inventory.ratings.cap_settle_s
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.cluster.leader().kill()
    live.wait(4)
    live.cluster.network.cut.clear()
    live.wait(15)
    assert live.leader.inventory.ratings.cap_settle_s == learned_s > 4
