import numpy as np
from msgspec.structs import replace

from wattlease.model.site import Controller, Relay, Server, ServerType, Site
from wattlease_lab.faults.leaseless import LeaseMonitor, out_of_reach

SITE = Site(
    "test",
    (ServerType("gpu", idle_w=100, min_cap_w=500, peak_w=1000),),
    (),
    tuple(Server(f"gpu-{index}", "gpu", "0", "0", "") for index in range(6)),
    tuple(Controller(f"controller-{index}", "", "") for index in range(3)),
    tuple(Relay(f"relay-{index}", "") for index in range(3)),
    (),
)
STATED_S = SITE.timing.self_cap_s(SITE.ratings)


def over_at(at_s: float, *, draw_w=900.0, stuck=False, ignored=0) -> int | None:
    """How many are over, of one server that is cut off at time 0."""
    watch = LeaseMonitor(SITE)
    watch.set_down({"gpu-1"}, 0)
    for now_s in (0, at_s):
        audit = watch.audit(now_s, np.full(6, draw_w), np.full(6, stuck), np.full(6, ignored))
    return audit and audit.over


def test_who_is_out_of_reach():
    def lost(*down):
        return np.flatnonzero(out_of_reach(SITE, down)).tolist()

    assert lost("controller-0", "relay-1") == []
    assert lost("gpu-4") == [4]
    assert lost("relay-2", "relay-0") == [4, 5]
    assert lost("controller-0", "controller-2") == list(range(6))


def test_a_server_above_its_safe_cap_is_caught_at_the_stated_time():
    assert over_at(STATED_S - 0.01) is None
    assert over_at(STATED_S) == 1
    assert over_at(STATED_S, draw_w=500) == 0


def test_a_least_speed_raises_the_safe_cap():
    draws_w, needed_w = np.full(6, 800.0), np.array([0, 700, 790, 800, 900, 0.0])
    assert LeaseMonitor(SITE).excess(draws_w, needed_w).tolist() == [2, 2, 1, 0, 0, 2]


def audit_with_the_quorum_lost_at_20_s(cut_ends_s, at_s):
    watch, no_quorum = LeaseMonitor(SITE), {"controller-0", "controller-1"}
    for down, since_s in (({"gpu-1"}, 0), ({"gpu-1", *no_quorum}, 20), (no_quorum, cut_ends_s)):
        watch.set_down(down, since_s)
    return watch.audit(at_s, np.full(6, 900.0), np.full(6, False), np.full(6, 0))


def test_a_server_whose_cut_ends_just_after_the_quorum_was_lost_may_have_a_lease():
    assert audit_with_the_quorum_lost_at_20_s(20.1, 20 + STATED_S - 0.01) is None
    assert audit_with_the_quorum_lost_at_20_s(20.1, 20 + STATED_S).over == 6


def test_one_whose_cut_outlasts_the_last_quorums_lease_has_none():
    cut_ends_s = 20 + SITE.timing.lease_s
    assert audit_with_the_quorum_lost_at_20_s(cut_ends_s, cut_ends_s + 0.1).over == 1


def test_under_a_minute_ramp_it_is_caught_once_the_longest_lease_has_ended():
    """3 kW at 70% of 2 kW a minute takes 129 s, which is rounded up to whole minutes."""
    watch = LeaseMonitor(site := replace(SITE, ramp_mw_per_min=0.002))
    watch.set_down({"gpu-1"}, 0)
    plant = np.full(6, 900.0), np.full(6, False), np.full(6, 0)
    assert site.self_cap_s(site.ratings) == STATED_S + 180
    assert watch.audit(STATED_S + 179.99, *plant) is None
    assert watch.audit(STATED_S + 180, *plant).over == 1


def test_a_stuck_server_is_left_aside():
    assert over_at(STATED_S, stuck=True) == 0


def test_only_ignored_commands_after_the_first_earn_more_time():
    assert over_at(STATED_S, ignored=1) == 1
    assert over_at(STATED_S + 2.4, ignored=2) == 0
    assert over_at(STATED_S + 2.6, ignored=2) == 1
