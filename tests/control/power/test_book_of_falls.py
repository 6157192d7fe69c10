"""Falls that are each gentle do not add up to more than `ramp_mw_per_min`."""

import pytest

from tests.control.power.test_minute_ramp import (
    gentle_site,
)
from tests.control.power.test_shared_pace import assert_all_kept
from wattlease.control.limits import Limit
from wattlease.control.power.shared_pace import turn_takers
from wattlease.model import api
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]
SPREAD = (JobGroup("work", 1, nodes=20, pausable=False, spread=True),)


def test_a_second_programme_gets_what_the_first_leaves_of_the_pace():
    live = gentle_site()
    first = live.event("a", 62, hold_s=20, drop_mw=0.009, programme="a")
    second = live.event("b", 62, hold_s=10, drop_mw=0.013, programme="b")
    assert second.result == "refused" and "ramp_mw_per_min" in second.reason
    assert 0.003 < second.feasible_mw < 0.006
    rest = live.event("c", 62, hold_s=10, drop_mw=second.feasible_mw, programme="b")
    assert_all_kept(live, first, rest)


def test_a_second_programme_has_the_whole_pace_once_the_first_has_its_drop():
    live = gentle_site()
    first = live.event("a", 62, hold_s=200, drop_mw=0.013, programme="a")
    live.wait(65)
    assert live.event("all", 10, drop_mw=1, programme="b").feasible_mw > 0.02
    assert_all_kept(live, live.event("b", 62, hold_s=10, drop_mw=0.013, programme="b"), first)


def test_a_gentle_drop_on_top_of_a_steep_one_still_glides():
    live = gentle_site()
    steep = live.event("a", 10, hold_s=200, notice_s=5, drop_mw=0.04, programme="a")
    gentle = live.event("b", 90, hold_s=10, drop_mw=0.02, programme="b")
    live.wait(60)
    assert live.power_mw() < steep.target_mw - 0.008
    live.assert_kept(gentle)


def test_a_halls_drop_counts_what_its_job_loses_in_other_halls():
    live = gentle_site(halls=2, jobs=SPREAD)
    refusal = live.event("all", 46, hold_s=10, hall="0", drop_mw=0.0105)
    assert refusal.result == "refused" and "ramp_mw_per_min" in refusal.reason
    assert_all_kept(live, live.event("e", 46, hold_s=10, hall="0", drop_mw=refusal.feasible_mw))


def test_with_time_enough_it_glides_at_the_pace_of_the_sites_meter():
    live = gentle_site(halls=2, jobs=SPREAD)
    assert_all_kept(live, live.event("e", 120, hold_s=10, hall="0", drop_mw=0.0105))


def test_a_steep_drop_is_exempt_and_what_its_job_loses_elsewhere_is_not():
    live = gentle_site(halls=2, jobs=SPREAD, mw_per_min=0.01)
    refusal = live.event("all", 20, hold_s=10, hall="0", drop_mw=0.009)
    assert refusal.result == "refused" and "to 7 kW needs no turn" in refusal.reason
    live.assert_kept(live.event("e", 20, hold_s=10, hall="0", drop_mw=0.0069))


def send_limit(live, deadline_s, drop_mw):
    limit_mw = live.ask(api.GetOffer("0")).baseline_mw - drop_mw
    request = StandingLimitRequest("feed", limit_mw, deadline_s, hall="0")
    assert live.ask(api.BookStandingLimit(request)).result == "accepted"
    assert live.ask(api.SetLimit("feed", 1, limit_mw)).result == "accepted"
    return limit_mw


def test_a_gentle_limit_takes_its_turn_beside_another_halls_event():
    live = gentle_site(halls=2)
    limit_mw = send_limit(live, 130, 0.013)
    answer = live.event("e", 130, hold_s=10, hall="1", drop_mw=0.013)
    assert_all_kept(live, answer)
    assert live.window_mw(answer.due, answer.end, "0").max() <= limit_mw


def test_a_long_stair_of_limits_takes_few_turns_and_its_deepest_step_is_among_them():
    steps = [Limit("feed", n, 0, 99 - n, 100, n, 60 + n, 999, moving=True) for n in range(32)]
    event = Limit("e", 0, 1, 90, 100, 0, 75.5, 999)
    limits = sorted([*steps, event], key=lambda x: x.due)
    assert turn_takers(limits) == [*steps[:2], event, steps[-1]]


def test_an_event_is_refused_the_pace_that_a_limit_needs():
    live = gentle_site(halls=2)
    send_limit(live, 60, 0.013)
    refusal = live.event("e", 60, hold_s=10, hall="1", drop_mw=0.013)
    assert refusal.result == "refused" and "ramp_mw_per_min" in refusal.reason
