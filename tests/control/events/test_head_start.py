"""An urgent request's pauses leave before it is judged, but only if it is sure to be admitted."""

import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def with_a_ladder(servers=20, **tables):
    live = LiveSite(servers, **tables)
    live.leader.is_large = True
    live.wait(0.5)
    return live


def is_covered(live, name="e", deadline_s=1, hold_s=5, **terms):
    request = api.EventRequest(name, deadline_s, hold_s, **{"drop_mw": 0.02} | terms)
    return live.leader.head_start.fire(request, live.cluster.leader().clock.read())


@pytest.mark.parametrize("pause", [None, "default"])
@pytest.mark.parametrize("share", [0.4, 1])
def test_its_pauses_are_sent_before_the_site_is_looked_at_and_it_is_kept(pause, share):
    live = with_a_ladder(jobs=(JobGroup("work", 20, pause=pause),))
    drop_mw, leader, seen = share * live.ask(api.GetOffer()).firm[0].firm_mw, live.leader, []
    submit = leader.submit

    def watched(*given):
        seen.append(((~leader.server_table.run).sum(), leader.outbox.drain()))
        submit(*given)

    leader.submit = watched
    event = live.event("e", 1, hold_s=5, drop_mw=drop_mw)
    [(paused, unsent)] = seen
    assert unsent is None and share * 20 - 1 <= paused <= share * 20 + 3
    live.wait(8)
    assert live.window_mw(event.due, event.end).max() <= 1.03 * event.target_mw


def test_a_ladder_covers_no_request_that_may_be_refused_or_can_wait_and_serves_only_once():
    live = with_a_ladder()
    assert not is_covered(live, drop_mw=1.02 * live.ask(api.GetOffer()).firm[0].firm_mw)
    assert not is_covered(live, deadline_s=0.3)
    assert not is_covered(live, deadline_s=10)
    assert not is_covered(live, start=live.world.calendar(60))
    assert not is_covered(live, hold_s=DAY_S)
    assert not is_covered(live, baseline_mw=0.03)
    assert live.leader.server_table.run.all()
    assert is_covered(live) and not is_covered(live, "second")


def test_a_promise_voids_the_ladder_and_a_repeat_fires_none():
    live = with_a_ladder()
    kept = live.leader.head_start._kept
    assert live.event("booked", 10, notice_s=DAY_S, drop_mw=0.01).result == "accepted"
    assert live.leader.head_start._kept is not kept or not is_covered(live)
    live.wait(1)
    assert not is_covered(live, "booked") and is_covered(live)
