"""Reserves are sold at deadlines that a trigger's measured time supports, and use what is left."""

import pytest

from tests.control.events.test_reserves import book, highest_mw, kill_controllers, take_offer
from tests.control.live import LiveSite
from wattlease.control.events import reach
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobProfile

pytestmark = pytest.mark.slow


@pytest.fixture
def live():
    return LiveSite(20)


def delay_orders(live, delay_s):
    agents = frozenset(live.cluster.site.index_of)
    live.cluster.network.conditions.append(NetworkConditions(distance_s=delay_s, receivers=agents))


def assert_delivers(live, mw, deadline_s, meanwhile=lambda: None):
    live.wait(2)
    before_mw, due_s = live.power_mw(), live.world.t_s + deadline_s
    live.ask(api.CallReserve("r", "call"))
    meanwhile()
    live.wait(due_s - live.world.t_s)
    assert highest_mw(live, 8) < before_mw - 0.95 * mw


def test_a_quick_site_sells_a_third_of_a_second_and_measuring_lowers_nothing(live):
    seen = len(live.cluster.samples)
    mw = take_offer(live, "r", deadline_s=0.33)
    live.wait(3)
    assert len({sample.site_w for sample in live.cluster.samples[seen:]}) == 1
    assert_delivers(live, mw, 0.33)


def test_answers_to_a_measurement_are_not_taken_for_stuck_meters():
    live = LiveSite(
        20, workloads=(JobProfile("work", "gpu", 6500, slowdown=0.5, true_busy_w=5500),)
    )
    live.wait(12)
    book(live, "r", 0.01)
    live.wait(3)
    assert live.status().baseline_range_mw is None


def test_a_slow_site_refuses_half_a_second_under_any_leader_and_keeps_what_it_sells(live):
    delay_orders(live, 0.4)
    refusal = book(live, "quick", 0.03, deadline_s=0.5)
    assert refusal.feasible_mw == 0 and "by the last measurement" in refusal.reason
    live.cluster.leader().kill()
    live.wait(15)
    assert live.ask(api.GetReserveOffer(indicative=True)).firm[0].firm_mw == 0
    assert_delivers(live, take_offer(live, "r", deadline_s=1.2), 1.2)


def test_a_reserve_is_at_risk_once_the_site_is_found_to_have_slowed(live):
    take_offer(live, "r", 0.5, deadline_s=0.5)
    delay_orders(live, 0.4)
    live.world.skip(reach.RENEW_S)
    live.wait(8)
    assert [risk.id for risk in live.status().risks] == ["r"]


@pytest.mark.parametrize("deadline_s", [10, 40])
def test_a_reserve_with_time_in_hand_pauses_nothing_and_gives_little_more(live, deadline_s):
    before_mw, mw = live.status().power_mw, 0.015
    book(live, "r", mw, deadline_s=deadline_s)
    seen = len(live.cluster.samples)
    assert_delivers(live, mw, deadline_s)
    samples = live.cluster.samples[seen:]
    assert not any(sample.paused_servers for sample in samples)
    owing = [x.site_w / 1e6 for x in samples if x.t_s > live.world.t_s - 8]
    assert before_mw - min(owing) < 1.2 * mw


@pytest.mark.parametrize("after_s", [0.0, 0.5, 0.65, 0.8, 1.5])
def test_a_reserve_that_waits_is_whole_whenever_every_controller_is_lost(live, after_s):
    mw = take_offer(live, "r", 0.8, deadline_s=10)
    assert_delivers(live, mw, 10, lambda: (live.wait(after_s), kill_controllers(live)))
