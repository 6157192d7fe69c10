"""Verdicts of format 2, and kept figures, from entries written by hand. The target is 100 W."""

from datetime import timedelta
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from tests.ledger.test_ledger import NOON, apply
from wattlease.ledger import entries
from wattlease.ledger.event_book import KEPT_TRACES
from wattlease.ledger.figures import figures_of
from wattlease.ledger.overlaps import Claimant, shared
from wattlease.ledger.points import points_of
from wattlease.ledger.records import EventRecord, Point, StartLoad, State, Step
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.model.api import EventRequest
from wattlease.model.views import Period


def at(t_s):
    return NOON + timedelta(seconds=t_s)


def accepted(name="e", hold_s=20, start=NOON, **amount):
    request = EventRequest(name, deadline_s=10, hold_s=hold_s, **amount or {"drop_mw": 1e-4})
    return entries.EventAnswered(EventRecord(request, start, 200.0, "grid", 100.0))


def read(seconds, power_w):
    return [Point(second + 0.5, power_w, 0.0, 1.0, power_w, power_w) for second in seconds]


def guessed(seconds, power_w, least_w, most_w):
    return [Point(second + 0.5, power_w, power_w, 1.0, least_w, most_w) for second in seconds]


def watched(points, name="e", closed=True, origin=NOON, **more):
    return entries.EventWatched(name, points, {}, 0.5, False, closed, origin, **more)


def verdict(ledger):
    event = ledger.state.events["e"]
    assert event.judged
    if event.missed or event.fell_short:
        return "missed"
    return "unknown" if event.unwatched else "kept"


@pytest.mark.parametrize(
    ("hold_s", "points", "expected"),
    [
        (20, read(range(33), 99), "kept"),
        (20, read(range(20), 98) + read([20], 104) + read(range(21, 33), 98), "missed"),
        (20, guessed(range(33), 130, least_w=110, most_w=inf), "missed"),
        (20, guessed(range(33), 130, least_w=90, most_w=130), "unknown"),
        (20, guessed(range(33), 90, least_w=30, most_w=inf), "unknown"),
        (20, guessed(range(33), 99, least_w=80, most_w=110), "unknown"),
        (20, read(range(33), 102), "missed"),
        (20, guessed(range(33), 102, least_w=95, most_w=102), "unknown"),
        (20, read([*range(15), *range(18, 33)], 99), "kept"),
        (20, read([*range(15), *range(22, 33)], 99), "unknown"),
        (20, read(range(0, 33, 4), 99), "unknown"),
        (20, read(range(9), 200) + read(range(12, 33), 99), "kept"),
        (20, guessed(range(9), 200, 0, inf) + read(range(12, 33), 99), "unknown"),
        (3, read(range(16), 99), "kept"),
        (3, read([*range(10), 15], 99), "unknown"),
        (3, read(range(11), 99) + guessed(range(11, 16), 99, 30, inf), "unknown"),
        (0.2, [], "unknown"),
    ],
    ids=[
        *("read", "one excess", "over even at the least", "over only by estimate"),
        *("nothing read", "silent servers could be over", "short mean", "mean only by estimate"),
        *("failover", "outage", "mostly gaps", "failover once shed", "shed in a gap"),
        *("short", "short and unsampled"),
        *("short and read only before it opened", "an instant"),
    ],
)
def test_a_verdict_rests_on_readings(hold_s, points, expected):
    ledger = apply(Ledger(State()), accepted(hold_s=hold_s))
    for first in range(0, len(points), 4):
        apply(ledger, watched(points[first : first + 4], closed=False))
        ledger = Ledger(decode(encode(ledger.state)))
    assert verdict(apply(ledger, watched([]))) == expected


@pytest.mark.parametrize(("late_w", "expected"), [(79, "kept"), (99, "missed")])
def test_each_part_of_a_window_is_judged_by_what_was_owed_then(late_w, expected):
    event = (answered := accepted()).event
    deeper = entries.EventAmended("e", 1, event.request, NOON, 80.0, [Step(at(20), 100.0)])
    points = read(range(20), 99) + read(range(20, 33), late_w)
    assert verdict(apply(Ledger(State()), answered, deeper, watched(points))) == expected


def test_a_drop_is_missed_if_only_the_load_fell():
    rebased = entries.EventRebased("e", fallen_w=50.0)
    ledger = apply(Ledger(State()), accepted(), rebased, watched(read(range(33), 99)))
    assert verdict(ledger) == "missed"


def test_a_limit_claims_no_energy_for_load_that_had_gone_before_its_start():
    load = StartLoad(NOON, [Period(at(-10), NOON, 99e-6)])
    entry = watched(read(range(33), 99), start_load=load)
    event = apply(Ledger(State()), accepted(limit_mw=1e-4), entry).state.events["e"]
    assert figures_of(event, points_of(event), False).delivered_mwh == pytest.approx(0, abs=1e-15)


def test_samples_keep_their_times_when_the_start_moves():
    event = (answered := accepted()).event
    later = entries.EventAmended("e", 1, event.request, at(30), 100.0, [])
    before, after = read(range(-10, 5), 200), read(range(5, 38), 200) + read(range(38, 63), 99)
    ledger = apply(Ledger(State()), answered, watched(before, closed=False), later, watched(after))
    event = ledger.state.events["e"]
    assert verdict(ledger) == "kept"
    assert figures_of(event, points_of(event), False).time_to_target_s == 8.5


def test_an_old_event_keeps_its_figures_when_its_trace_is_dropped():
    ledger = apply(Ledger(State()), accepted(), watched(read(range(33), 99)))
    for day in range(1, KEPT_TRACES + 1):
        start = at(86_400 * day)
        entry = watched(read(range(33), 99), str(day), origin=start)
        apply(ledger, accepted(str(day), start=start), entry)
    event = decode(encode(ledger.state)).events["e"]
    assert points_of(event) == []
    assert event.figures.delivered_mwh == pytest.approx(101e-6 * 20 / 3600)


def test_thinning_keeps_the_energy_of_a_load_that_swings_in_step_with_it():
    ledger = apply(Ledger(State()), accepted(hold_s=40_000))
    for first in range(0, 40_020, 580):
        points = read(range(first, first + 580), 98)
        points[3::4] = [replace(point, power_w=60.0) for point in points[3::4]]
        apply(ledger, watched(points, closed=False))
    event = ledger.state.events["e"]
    assert figures_of(event, points_of(event), False).mean_mw == pytest.approx(88.5e-6, rel=0.002)


@pytest.mark.parametrize(
    ("events", "claims"),
    [
        ([(None, 10.1, 6), (None, 10.1, 10)], [6, 4.1]),
        ([(None, 10.1, 10), (None, 10.1, 6)], [10, 0.1]),
        ([(None, 6.1, 6), ("a", 2.5, 2)], [4.1, 2]),
        ([("a", 2.1, 2), ("b", 3.1, 3)], [2.1, 3.1]),
        ([(None, 10.1, np.nan), (None, 10.1, 10)], [10.1, 10.1]),
    ],
    ids=["then deeper", "then shallower", "site and hall", "two halls", "outside its window"],
)
def test_overlapping_events_share_one_drop(events, claims):
    claimants = [Claimant(hall, np.array([drop]), np.array([owed])) for hall, drop, owed in events]
    left = [
        each.drop[0] - others[0] for each, others in zip(claimants, shared(claimants), strict=True)
    ]
    assert left == pytest.approx(claims)


@pytest.mark.parametrize(("second", "expected"), [(10, "unknown"), (29, "kept"), (20, "missed")])
def test_a_sample_at_a_windows_edge_proves_no_miss(second, expected):
    ledger = Ledger(State())
    edge = [Point(second + 0.6, 150.0, 0.0, 1.0, 150.0, 150.0)]
    apply(ledger, accepted())
    apply(ledger, watched(read(range(second), 90.0) + edge + read(range(second + 1, 34), 90.0)))
    assert verdict(ledger) == expected
