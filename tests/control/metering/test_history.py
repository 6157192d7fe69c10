from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from wattlease.control.metering.handover import follow, recent_power
from wattlease.control.metering.history import History, Second
from wattlease.replication.clock import CalendarClock

NOON = datetime(2027, 1, 1, 12, tzinfo=UTC)


def feed(history, from_s, to_s, *hall_w):
    for at_s in np.arange(from_s, to_s, 0.2):
        history.add(Second(at_s, [*hall_w, sum(hall_w)], [0.0] * 3, 1.0))


def test_the_baseline_is_each_scopes_last_ten_free_seconds():
    history = History(2)
    feed(history, 0, 20, 100.0, 100.0)
    history.held[0] = True
    feed(history, 20, 60, 50.0, 120.0)
    history.held[0] = False
    feed(history, 60, 65, 110.0, 120.0)
    baselines_w = [history.baseline_w(scope) for scope in (0, 1, -1)]
    assert baselines_w == pytest.approx([105, 120, 215], rel=0.01)


def test_a_baseline_says_which_seconds_it_is_from():
    history = History(2)
    feed(history, 0, 20, 100.0, 100.0)
    history.held[0] = True
    feed(history, 20, 60, 50.0, 120.0)
    history.held[0] = False
    feed(history, 60, 65, 110.0, 120.0)
    periods = history.baseline_periods(0, before_s=64)
    found = [(x.since.timestamp(), x.until.timestamp(), x.power_mw * 1e6) for x in periods]
    assert np.array(found) == pytest.approx(np.array([(14, 19.8, 100), (59.8, 64, 110)]), rel=0.02)


def test_a_successor_has_the_baseline_and_ignores_a_deposed_leader():
    leader, deposed, follower = History(2), History(2), History(2)
    feed(leader, 0, 20, 100.0, 100.0)
    feed(deposed, 0, 20, 1.0, 1.0)
    follow(follower, recent_power(leader, 5))
    follow(follower, recent_power(deposed, 4))
    assert follower.baseline_w(-1) == pytest.approx(200)


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("peers", [["b", "c"], ["b"]])
def test_one_stepped_clock_does_not_move_the_calendar(step_s, peers):
    clock = CalendarClock(NOON, 0.0)
    for peer in peers:
        clock.hear(peer, NOON.timestamp(), 0.0)
    clock.adjust(NOON + timedelta(seconds=step_s), {"a", "b", "c"}, 0.0)
    assert clock.calendar(0.0) == NOON


def test_the_calendar_follows_a_majority():
    clock, later = CalendarClock(NOON, 0.0), NOON + timedelta(hours=1)
    for peer in "bc":
        clock.hear(peer, later.timestamp(), 0.0)
    clock.adjust(NOON, {"a", "b", "c"}, 0.0)
    assert clock.calendar(0.0) == later
