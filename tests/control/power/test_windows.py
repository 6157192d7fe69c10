"""What holds from an event's acceptance to its verdict."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def test_a_new_leader_holds_a_window_in_which_every_calendar_leapt_ahead():
    live = LiveSite()
    event = live.event("e", 5, hold_s=30, drop_mw=0.03)
    live.wait(8)
    live.world.skip(120)
    live.wait(5)
    live.cluster.leader().kill()
    live.wait(20)
    assert live.power_mw() <= event.target_mw
    live.wait(15)
    assert live.power_mw() > 0.99 * event.baseline_mw


def test_a_refusal_with_nothing_on_offer_names_no_floor():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),))
    assert "no drop is firm" in live.event("e", 10, drop_mw=0.001, baseline_mw=0.005).reason


def test_status_shows_a_verdict_as_soon_as_the_event_does():
    live = LiveSite()
    live.event("e", 2, hold_s=4, drop_mw=0.03)
    live.wait(7)
    while (verdict := live.ask(api.GetEvent("e")).verdict) == "pending":
        live.status()
    assert [event.verdict for event in live.status().events] == [verdict]


@pytest.mark.parametrize("seed", [1, 2])
def test_a_cap_that_is_ignored_once_costs_no_job_its_full_speed(seed):
    jobs = (JobGroup("work", 34, pausable=False),)
    live = LiveSite(40, seed=seed, jobs=jobs, physics=PhysicsSettings(cap_fail_rate=0.15))
    live.submit("urgent", servers=6, full_speed=True)
    live.wait(15)
    live.take_offer("e", 14)
    for _ in range(50):
        live.wait(0.2)
        snapshot = live.snapshot()
        assert snapshot.cap_w[snapshot.allocations.full_speed].min() >= 6100


@pytest.mark.parametrize("before_s", [0.3, 1.3])
def test_a_window_is_not_judged_while_its_extension_is_being_logged(before_s):
    live = LiveSite()
    live.event("e", 2, hold_s=8, drop_mw=0.03)
    live.wait(9.8 - before_s)
    stalled = [x for x in live.cluster.controllers if x is not live.cluster.leader()]
    for follower in stalled:
        follower._begin_sync = lambda: None
    live.send(api.AmendEvent("e", 1, hold_s=60))
    live.wait(before_s + 5)
    for follower in stalled:
        del follower._begin_sync
        follower._begin_sync()
    live.wait(3)
    event = live.ask(api.GetEvent("e"))
    assert (event.revision, event.verdict) == (1, "pending")
