"""An offer counts only on as many servers as the relays have been measured to hear in time."""

from functools import partial

import pytest

from tests.control.live import LiveSite
from tests.control.test_late_confirmations import assert_truly_kept
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40
PUSH_S = 0.15
"""At this pace, two relays need 3 s for an order to every server."""


def slow_down(live, push_s, relays=None):
    """As on starved cores, where a relay has a thousand servers and not twenty."""
    pushed, free_at = set(), {}

    def send(relay, slot, lease):
        if not (push_s and lease.answer):
            relay._lease(slot, lease)
        elif (order := (lease.session, lease.sequence)) not in pushed:
            pushed.add(order)
            free_at[relay] = max(free_at.get(relay, 0), live.world.now) + push_s
            relay.later(free_at[relay] - live.world.now, relay._lease, slot, lease)

    for relay in relays or live.cluster.relays:
        relay.core._to_agent = partial(send, relay)


def offer_mw(live, deadline_s):
    return live.event(f"?{live.world.t_s}", deadline_s, drop_mw=99).feasible_mw


@pytest.mark.slow
def test_a_one_second_offer_shrinks_to_what_slow_relays_can_confirm_and_grows_again():
    live = LiveSite(SERVERS, jobs=(JobGroup("work", SERVERS),))
    whole_mw = offer_mw(live, 1)
    live.leader.is_large = True
    slow_down(live, PUSH_S)
    live.wait(12)
    event = live.take_offer("e", 1, hold_s=5)
    assert 0 < event.request.drop_mw < whole_mw / 2
    slow_down(live, 0)
    assert_truly_kept(live, event)
    live.wait(90)
    assert offer_mw(live, 1) == pytest.approx(whole_mw, rel=0.03)


@pytest.mark.slow
def test_an_event_whose_answers_were_slow_shrinks_the_next_offer_before_any_probe():
    live = LiveSite(SERVERS, jobs=(JobGroup("work", SERVERS),))
    live.leader.is_large = True
    live.wait(6)
    whole_mw, probed = offer_mw(live, 1), live.leader.ledger.state.reach
    slow_down(live, PUSH_S)
    live.event("first", 1, hold_s=1, drop_mw=whole_mw)
    assert 0 < offer_mw(live, 1) < whole_mw / 2
    assert live.leader.ledger.state.reach == probed
