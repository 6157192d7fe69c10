"""Short deadlines count only on caps that have been timed, and as slow as they were."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.metering.cap_speeds import LEAST_SAMPLES
from wattlease.model import api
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
    assert 0.9 * settle_s < live.leader.view().ratings.cap_settle_s < 1.4 * settle_s
    event = live.take_offer("e", 3, hold_s=5)
    live.wait((event.due - live.world.calendar(0)).total_seconds() + 0.05)
    assert event.baseline_mw - event.target_mw > 0.03 / settle_s
    assert live.power_mw() <= 1.03 * event.target_mw


@pytest.mark.parametrize(
    "physics",
    [{}, {"true_cap_fail_rate": 0.5}, {"true_tail_share": 0.1}, {"cap_settle_s": 0.2}],
    ids=["rated", "ignored", "fans", "quick"],
)
def test_other_caps_keep_their_rating(physics):
    live = after_one_event(**physics)
    assert live.leader.ledger.state.cap_speeds
    assert live.leader.view().ratings == live.cluster.site.ratings


def test_leases_that_lapse_in_a_failover_do_not_make_slow_caps_look_quick():
    slow = PhysicsSettings(true_cap_settle_s=5, cap_fail_rate=0, cap_stuck_share=0)
    jobs, work = (JobGroup("work", 8, pausable=False),), replace(WORK, busy_w=7000)
    live = LiveSite(8, seed=0, workloads=(work,), jobs=jobs, physics=slow)
    live.wait(10)
    offer_mw = live.event("?", 10, drop_mw=9).feasible_mw
    assert live.event("e", 10, hold_s=14, drop_mw=offer_mw / 2).result == "accepted"
    live.wait(17.6)
    learned_s = live.leader.view().ratings.cap_settle_s
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.cluster.leader().kill()
    live.wait(4)
    live.cluster.network.cut.clear()
    live.wait(15)
    assert live.leader.view().ratings.cap_settle_s == learned_s > 4


def slow_site(settle_s=5, servers=20, **job):
    slow = PhysicsSettings(true_cap_settle_s=settle_s, cap_fail_rate=0, cap_stuck_share=0)
    return LiveSite(servers, jobs=(JobGroup("work", servers, pausable=False, **job),), physics=slow)


def assert_met_when_due(live, deadline_s):
    event = live.take_offer("e", deadline_s, hold_s=10)
    live.wait((event.due - live.world.calendar(0)).total_seconds() + 0.05)
    assert live.power_mw() <= 1.03 * event.target_mw
    assert event.target_mw < 0.98 * event.baseline_mw


@pytest.mark.parametrize("job", [{}, {"registered": False}], ids=["jobs", "unregistered"])
@pytest.mark.parametrize("servers", [4, 20])
def test_the_first_short_deadline_is_met_though_caps_are_slower_than_rated(servers, job):
    assert_met_when_due(slow_site(servers=servers, **job), 4 if servers == 20 and not job else 6)


def test_slow_caps_are_still_known_once_every_controller_has_stopped():
    live = slow_site()
    for controller in live.cluster.controllers:
        controller.kill()
    for controller in live.cluster.controllers:
        controller.revive()
    while not (host := live.cluster.leader()) or not host.core.leader:
        live.wait(0.05)
    while live.leader.latest is None:
        live.wait(0.005)
    assert live.leader.view().ratings.cap_settle_s > 4.5
    live.settle()
    assert_met_when_due(live, 4)


def test_the_ignored_caps_of_a_large_event_do_not_make_all_caps_count_as_slow():
    jobs = (JobGroup("work", 160, pausable=False),)
    live = LiveSite(160, jobs=jobs, physics=PhysicsSettings(true_cap_fail_rate=0.45))
    assert live.snapshot().ratings == live.cluster.site.ratings
    live.take_offer("e", 10, hold_s=10)
    live.wait(16)
    assert live.snapshot().ratings == live.cluster.site.ratings


def test_until_a_type_is_timed_its_caps_back_no_short_deadline():
    live = LiveSite(jobs=(JobGroup("work", 0),))
    assert live.event("keeps probes off", 1, notice_s=45, hold_s=1, limit_mw=1).result == "accepted"
    for number in range(20):
        live.submit(f"new{number}", pause="never")
    live.wait(25)
    firm = {each.deadline_s: each.firm_mw for each in live.ask(api.GetOffer()).firm}
    assert firm[1] == firm[2] == 0
    assert firm[10] > 0.02
    live.wait(30)
    live.settle()
    assert live.ask(api.GetOffer()).firm[1].firm_mw > 0


def test_only_a_few_servers_are_capped_for_this_and_none_at_full_speed():
    live = LiveSite(jobs=(JobGroup("work", 0),))
    for number in range(20):
        live.submit(f"new{number}", pause="never", full_speed=number < 10)
    capped = set()
    for _ in range(60):
        live.wait(0.5)
        capped.update(live.leader.probes.caps.capped.nonzero()[0].tolist())
    assert 0 < len(capped) <= LEAST_SAMPLES
    assert not live.snapshot().allocations.full_speed[list(capped)].any()


def test_an_offer_is_refused_if_more_caps_than_rated_are_seen_to_fail_before_it_is_taken():
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    live.cluster.plant.physics.stuck[:8] = True
    assert live.event("shows them", 10, hold_s=60, drop_mw=0.015).result == "accepted"
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    while live.snapshot().draws.capless.sum() < 5:
        offer_mw = live.event(f"{live.world.t_s}", 10, drop_mw=99).feasible_mw
        live.wait(1)
    refusal = live.event("taken", 10, drop_mw=offer_mw)
    assert refusal.result == "refused"
    assert refusal.feasible_mw < offer_mw
