"""Parked jobs serve the windows that follow, so a request that asks for less is not refused."""

import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 10
HOLD_S = 1800
PAUSING_MW, PARKING_MW, DEEPEST_MW = 0.02, 0.008, 0.006
"""Idle servers draw 11.5 kW."""

STAIRCASES = {
    "two halves": (DEEPEST_MW, DEEPEST_MW),
    "easier later": (DEEPEST_MW, PARKING_MW),
    "deeper later": (PARKING_MW, DEEPEST_MW),
    "only the last parks": (PAUSING_MW, DEEPEST_MW),
    "a long evening": (*[PAUSING_MW, PARKING_MW] * 3, DEEPEST_MW),
}


def site(checkpoint_gb=1, **layout):
    jobs = (JobGroup("work", SERVERS, checkpoint_gb=checkpoint_gb),)
    return LiveSite(SERVERS, jobs=jobs, layout=layout)


def book(live, limits_mw, notice_s, hold_s=HOLD_S, order=iter):
    at_s = live.world.t_s + notice_s
    return [
        live.event(f"e{n}", 10, hold_s, at_s + n * hold_s - live.world.t_s, limit_mw=limit_mw)
        for n, limit_mw in order(list(enumerate(limits_mw)))
    ]


@pytest.mark.parametrize("order", [iter, reversed])
@pytest.mark.parametrize("notice_s", [500, 3 * DAY_S])
def test_whatever_is_easier_than_an_accepted_limit_is_accepted_in_pieces(notice_s, order):
    """There is time to park the jobs once, and not twice."""
    live = site(checkpoint_gb=20, storage_gb_per_s=0.8)
    [whole] = book(live, [DEEPEST_MW], notice_s, 7 * HOLD_S)
    assert whole.result == "accepted", whole.reason
    [slot] = live.agenda().slots
    assert slot.until - slot.since > 250
    live.ask(api.CancelEvent(whole.id))
    for name, limits_mw in STAIRCASES.items():
        live = site(checkpoint_gb=20, storage_gb_per_s=0.8)
        answers = book(live, limits_mw, notice_s, order=order)
        assert [x.reason for x in answers if x.result == "refused"] == [], name
        assert not live.status().at_risk


@pytest.mark.full
@pytest.mark.parametrize("staircase", ["easier later", "only the last parks"])
def test_windows_that_follow_each_other_are_kept_through_failovers(staircase):
    live = site()
    answers = book(live, STAIRCASES[staircase], 150, hold_s=1000)
    for wait_s in (200, 500):
        live.wait(wait_s)
        leader = live.cluster.leader()
        leader.kill()
        live.wait(8)
        leader.revive()
        assert not live.status().at_risk
    live.wait(500)
    live.assert_kept(answers[0])
    assert live.window_mw(answers[1].due, live.world.calendar(0)).max() <= answers[1].target_mw


def test_a_window_may_be_added_while_the_jobs_are_parked_for_the_one_before():
    live = site()
    [first] = book(live, [DEEPEST_MW], 80)
    live.wait(100)
    notice_s = live.seconds(first.end) - live.world.t_s
    assert live.take_offer("next", 10, notice_s=notice_s).target_mw < PARKING_MW
