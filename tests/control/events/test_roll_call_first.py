"""Under `ramp_mw_per_min`, nothing is shed for an urgent request until its servers answer."""

import pytest

from tests.control.power.test_minute_ramp import (
    FULL_MW,
    LIMIT_MW,
    gentle_site,
    largest_change_mw,
    on_first_throttle,
    silence_hall,
)
from wattlease.model import api

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def stall_relays(live, for_s):
    for relay in live.cluster.relays:
        relay.freeze()
        live.world.after(for_s, relay.thaw)


def is_throttling(live):
    return live.leader.server_table.throttled.any()


def assert_refused_with_no_fall(live, answer):
    assert answer.result == "refused"
    assert not is_throttling(live)
    live.wait(25)
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize(("deadline_s", "drop_mw"), [(10, 0.08), (3, 0.08), (1, 0.07)])
def test_a_request_that_is_refused_keeps_the_minutes_limit(deadline_s, drop_mw):
    live = gentle_site(halls=2)
    silence_hall(live, "0")
    assert_refused_with_no_fall(live, live.event("e", deadline_s, drop_mw=drop_mw))


@pytest.mark.parametrize(("deadline_s", "stall_s"), [(10, 6), (1, 6), (1, 0.95)])
def test_no_order_waits_in_stalled_relays_or_follows_them_too_late(deadline_s, stall_s):
    live = gentle_site()
    stall_relays(live, stall_s)
    assert_refused_with_no_fall(live, live.event("e", deadline_s, drop_mw=0.06))


def test_relays_that_are_too_slow_for_a_second_trip_get_no_orders():
    live = gentle_site()
    stall_relays(live, 0.52)
    on_first_throttle(live, lambda: stall_relays(live, 0.52))
    answer = live.event("e", 1, drop_mw=0.06)
    assert answer.result == "refused" and not is_throttling(live)


def test_a_large_site_waits_for_its_servers_too():
    live = gentle_site()
    live.leader.is_large = True
    live.wait(0.5)
    stall_relays(live, 6)
    assert_refused_with_no_fall(live, live.event("e", 1, drop_mw=0.06))


def test_an_amendment_that_is_refused_sheds_nothing_more():
    live = gentle_site()
    first = live.event("e", 1, hold_s=60, drop_mw=0.01)
    live.wait(15)
    held_mw, since = live.power_mw(), live.world.calendar()
    stall_relays(live, 3)
    assert not live.ask(api.AmendEvent("e", 1, drop_mw=0.06)).accepted
    live.wait(15)
    power_mw = live.window_mw(since, first.end)
    assert held_mw - LIMIT_MW / 2 < power_mw.min() <= power_mw.max() <= first.target_mw


@pytest.mark.parametrize("deadline_s", [1, 3, 10])
def test_an_offer_is_still_taken_and_kept_with_the_whole_fault_budget_spent(deadline_s):
    live = gentle_site()
    offer_mw = live.event("?", deadline_s, drop_mw=99).feasible_mw
    live.cluster.leader().kill()
    live.cluster.relays[0].freeze()
    live.cluster.network.cut.update([live.cluster.servers[0].name])
    live.assert_kept(live.event("e", deadline_s, hold_s=5, drop_mw=offer_mw))


def test_a_request_that_those_who_answer_can_meet_is_accepted_past_the_budget():
    live = gentle_site(halls=2)
    silence_hall(live, "0")
    live.assert_kept(live.event("e", 3, hold_s=5, drop_mw=0.02))


def test_a_mandatory_order_waits_for_no_roll_call():
    live = gentle_site()
    stall_relays(live, 1)
    live.send(api.SubmitEvent(api.EventRequest("e", 2, 30, drop_mw=0.06, mandatory=True)))
    live.wait(0.1)
    assert is_throttling(live)


def test_an_offer_leaves_slow_relays_time_for_the_roll_call():
    def offer_mw(mw_per_min):
        live = gentle_site(mw_per_min=mw_per_min)
        live.leader.agendas.answers_per_s = lambda: 85  # So 30 answers are sure within a second.
        live.wait(0.5)
        return live.event("?", 1, drop_mw=99).feasible_mw

    # Half the servers can be ordered, and the cover for ignored throttles comes out of that half.
    # Nine servers would give 0.17, and eleven 0.32.
    assert 0.2 < offer_mw(LIMIT_MW) / offer_mw(None) < 0.3


def test_servers_that_are_lost_as_their_orders_leave_cost_a_fall_but_no_false_promise():
    """This is a stated limit. journal/roll-call-first.md shows that no program could avoid both."""
    live = gentle_site(halls=2)
    on_first_throttle(live, lambda: silence_hall(live, "0"))
    assert live.event("e", 1, drop_mw=0.07).result == "refused"
    live.cluster.network.cut.clear()
    live.wait(15)
    assert largest_change_mw(live) > LIMIT_MW
    live.wait(420)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
