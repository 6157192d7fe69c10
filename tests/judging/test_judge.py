"""Verdicts and their evidence, from samples written out by hand. The target is 100 W."""

from math import inf

import pytest
from msgspec.structs import replace

from tests.ledger.test_ledger import NOON, apply
from tests.ledger.test_verdicts import accepted, at, guessed, read, verdict, watched
from wattlease.judging.judge import MOST_FINDINGS, Judge
from wattlease.ledger import entries
from wattlease.ledger.records import State, Step
from wattlease.ledger.state import Ledger, decode, encode


def judged(points, *changes, hold_s=20, confirmed=False, doubt=None):
    """Four samples an entry, each judged by a new leader from a snapshot."""
    answered = accepted(hold_s=hold_s)
    answered.event.confirmed = confirmed
    ledger = apply(Ledger(State()), answered, *changes)
    for first in (*range(0, len(points), 4), len(points)):
        judge, some = Judge(ledger.state.events["e"]), points[first : first + 4]
        if doubt:
            judge.doubt(doubt)
        entry = watched(some, closed=False, judgement=judge.weigh(some, last=not some))
        ledger = Ledger(decode(encode(apply(ledger, entry).state)))
    return verdict(ledger), ledger.state.events["e"].findings


def with_some(points, power_w=98):
    """These, and otherwise readings under the target."""
    given = {int(point.offset_s): point for point in points}
    return [given.get(second) or read([second], power_w)[0] for second in range(33)]


def without(*seconds):
    return read([second for second in range(33) if second not in seconds], 99)


def after_a_failover(*points):
    return [*read(range(15), 99), *points, *read(range(17 + len(points), 33), 99)]


CASES = {
    "read": (with_some([]), "kept", set()),
    "one excess": (with_some(read([20], 104)), "missed", {"over_limit"}),
    "over even at the least": (with_some(guessed([20], 130, 110, inf)), "missed", {"over_limit"}),
    "one second in doubt": (with_some(guessed([20], 99, 80, 104)), "unknown", {"limit_in_doubt"}),
    "an excess as it opens": (with_some(read([10], 104)), "unknown", {"limit_in_doubt"}),
    "an excess after it": (with_some(read([30, 31], 150)), "kept", set()),
    "a short mean": (with_some([], 102), "missed", {"mean_over"}),
    "a mean in doubt": (guessed(range(33), 102, 95, 102), "unknown", {"mean_in_doubt"}),
    "nothing read": (guessed(range(33), 90, 30, inf), "unknown", {"unread"}),
    "a failover": (without(15, 16, 17), "kept", set()),
    "a wide bound after it": (after_a_failover(*guessed([17], 99, 80, 104)), "kept", set()),
    "a likely excess after it": (
        after_a_failover(*guessed([17], 104, 80, 110)),
        "unknown",
        {"unread", "limit_in_doubt"},
    ),
    "wide bounds for too long after it": (
        after_a_failover(*guessed([17, 18, 19], 99, 80, 104)),
        "unknown",
        {"unread", "limit_in_doubt"},
    ),
    "a gap after a sample that holds the ramp": (
        [*read(range(29), 99), *read([29.4], 110), *read([34], 150)],
        "kept",
        set(),
    ),
    "an outage": (without(*range(15, 22)), "unknown", {"unread"}),
    "mostly gaps": (read(range(0, 33, 4), 99), "unknown", {"unread"}),
    "a gap at the end, and then an excess": (
        read(range(27), 99) + read([31], 150),
        "unknown",
        {"unread"},
    ),
    "a gap at the end, and then none": (read([*range(27), 31], 99), "kept", set()),
    "shed in a gap": (read(range(9), 200) + read(range(12, 33), 99), "unknown", {"unread"}),
}


@pytest.mark.parametrize("case", CASES)
def test_a_verdict_rests_on_the_bounds(case):
    points, expected, reasons = CASES[case]
    given, findings = judged(points)
    assert (given, {each.reason for each in findings} - {"under_limit"}) == (expected, reasons)


def test_acknowledged_orders_bridge_a_failover_as_the_window_opens():
    assert judged(CASES["shed in a gap"][0], confirmed=True)[0] == "kept"


def test_the_evidence_gives_the_seconds_and_the_worst_of_them():
    _, findings = judged(with_some(guessed([20], 99, 80, 104) + guessed([21], 99, 70, 110)))
    [doubt] = [each for each in findings if each.reason == "limit_in_doubt"]
    assert (doubt.since, doubt.until, doubt.high_mw) == (at(20), at(22), pytest.approx(110e-6))


def test_the_evidence_stays_short_however_long_the_window():
    points = [replace(x, most_w=104) if x.offset_s % 4 < 2 else x for x in read(range(613), 98)]
    given, findings = judged(points, hold_s=600)
    assert (given, len(findings)) == ("unknown", MOST_FINDINGS)


@pytest.mark.parametrize(("late_w", "expected"), [(79, "kept"), (99, "missed")])
def test_each_set_of_terms_is_judged_for_its_own_period(late_w, expected):
    deeper = entries.EventAmended("e", 1, accepted().event.request, NOON, 80.0, [Step(at(20), 100)])
    given, findings = judged(read(range(20), 99) + read(range(20, 33), late_w), deeper)
    assert (given, {each.owed_mw for each in findings} >= {100e-6, 80e-6}) == (expected, True)


@pytest.mark.parametrize("power_w", [98, 150])
def test_a_stepped_calendar_proves_neither(power_w):
    assert judged(with_some([], power_w), doubt="calendar_stepped")[0] == "unknown"


def test_the_ledger_stores_a_verdict_and_does_not_work_it_out():
    ledger = apply(Ledger(State()), accepted())
    judgement = Judge(ledger.state.events["e"]).weigh(read(range(33), 99), last=True)
    assert verdict(apply(ledger, watched(read(range(33), 150), judgement=judgement))) == "kept"


def amended_every(every_s, owed_w):
    """The target takes each of `owed_w` in turn."""
    count = int(20 / every_s)
    steps = [Step(at(10 + every_s * (n + 1)), owed_w[n % len(owed_w)]) for n in range(count - 1)]
    last_w = owed_w[(count - 1) % len(owed_w)]
    return entries.EventAmended("e", 1, accepted().event.request, NOON, last_w, steps)


@pytest.mark.parametrize("every_s", [0.1, 0.45, 0.9, 1.0, 1.7, 2.4])
@pytest.mark.parametrize(("power_w", "expected"), [(98, "kept"), (102, "missed"), (150, "missed")])
def test_a_window_is_weighed_however_often_it_is_amended(every_s, power_w, expected):
    assert judged(read(range(33), power_w), amended_every(every_s, [100, 100.001]))[0] == expected


@pytest.mark.parametrize("every_s", [0.1, 0.45, 0.9, 1.7])
def test_short_deep_parts_do_not_hide_between_easy_ones(every_s):
    terms = amended_every(every_s, [100, 50])
    assert judged(read(range(33), 98), terms)[0] != "kept"
    assert judged(read(range(33), 49), terms)[0] == "kept"


@pytest.mark.parametrize("hold_s", [0.3, 0.8])
@pytest.mark.parametrize(("power_w", "expected"), [(98, "kept"), (150, "unknown")])
def test_a_window_too_short_for_a_whole_sample_is_still_weighed(hold_s, power_w, expected):
    assert judged(read(range(33), power_w), hold_s=hold_s)[0] == expected


@pytest.mark.parametrize("inside_s", [[10.49, 11.51, 12.6], [10.3, 12.6]], ids=["drift", "gap"])
@pytest.mark.parametrize(("power_w", "expected"), [(99, "kept"), (104, "unknown")])
def test_a_short_window_with_no_whole_sample_goes_by_those_at_its_edges(
    inside_s, power_w, expected
):
    points = [
        replace(read([0], power_w)[0], offset_s=at_s) for at_s in (8.4, 9.4, *inside_s, 13.5, 14.5)
    ]
    assert judged(points, hold_s=2)[0] == expected
