"""A firing whose baseline only relays saw owes what was sold, and little more."""

import pytest

from tests.control.events.test_reserves import book, kill_controllers
from tests.control.live import LiveSite
from wattlease.control.bounds.tallied import FRESH_ERROR
from wattlease.model import api
from wattlease_lab.scenario.schema import GridSettings, JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]
MW, FALL_S, HOLD_S = 0.04, 20, 25


def fired(deadline_s, down_s, event_mw=0.0, mw=MW, of_offer=None):
    """Its trace, and its doubt as a share of the site's power.

    The reserve is of `mw`, or of that share of the offer.
    """
    corners = (FALL_S, 50), (FALL_S + 0.1, 49.6), (FALL_S + 1, 49.6), (FALL_S + 1.1, 50)
    jobs = (JobGroup("work", 20, pause="default"),)
    live = LiveSite(jobs=jobs, grid=GridSettings(frequency=corners))
    if of_offer:
        mw = book(live, "r?", 99, deadline_s=deadline_s, hold_s=HOLD_S).feasible_mw * of_offer
    answer = book(live, "r", mw, deadline_s=deadline_s, hold_s=HOLD_S, trigger_hz=49.8)
    assert answer.result == "accepted"
    if event_mw:
        assert live.event("e", 5, hold_s=60, drop_mw=event_mw).result == "accepted"
    live.wait(FALL_S - 0.3 - live.world.t_s)
    before_mw = live.window_mw(live.world.calendar(-10), live.world.calendar()).mean()
    if down_s:
        kill_controllers(live)
        live.wait(down_s)
        for controller in live.cluster.controllers:
            controller.revive()
    live.wait(deadline_s + HOLD_S + 10)
    trace = live.ask(api.GetTrace("r.1"))
    assert live.window_mw(trace.event.due, trace.event.end).max() < before_mw - 0.95 * mw
    return trace, live.leader.ledger.state.events["r.1"].doubt_w / 1e6 / before_mw


@pytest.mark.parametrize(
    ("deadline_s", "down_s", "event_mw"), [(1, 3, 0), (10, 14, 0), (10, 3, 0.01)]
)
def test_jobs_that_ran_throughout_add_no_doubt_for_their_throttles(deadline_s, down_s, event_mw):
    trace, doubt = fired(deadline_s, down_s, event_mw)
    event = trace.event
    assert event.baseline_mw - event.target_mw == pytest.approx(MW)
    assert 0 <= doubt < FRESH_ERROR + 0.01
    assert trace.figures.delivery >= 1
    assert event.verdict in ("kept", "unknown")
    assert "too_little_load" not in [each.reason for each in event.evidence]


def test_a_firing_beside_a_throttling_event_is_reported_as_owing_what_was_sold():
    trace, _ = fired(10, 3, event_mw=0.04, mw=0.008)
    assert trace.figures.counted_from_mw - trace.figures.owed_mw == pytest.approx(0.008)


@pytest.mark.parametrize("of_offer", [0.96, 0.99])
def test_doubt_about_the_baseline_is_no_lack_of_load(of_offer):
    trace, _ = fired(10, 3, of_offer=of_offer)
    assert "too_little_load" not in [each.reason for each in trace.event.evidence]
