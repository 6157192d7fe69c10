"""From the grid's XML to the windows that it asks for."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.adapters.openadr.book import SITE
from tests.adapters.openadr.grid import VEN, seconds
from tests.adapters.openadr.messages import (
    baseline,
    configured,
    event,
    interval,
    power,
    read,
    signal,
    watt_hours,
    watts,
)
from tests.api.fakes import NOON, event_view
from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.elements import Code
from wattlease.adapters.openadr.windows import windows

LATER = NOON + seconds(3600)
WEEK_S = 7 * 86_400


def asked(sent, **table):
    return windows(read(sent, **table).terms, [], NOON)


def steps(sent, **table):
    """Each window's opening and end, in seconds from `LATER`, and its drop."""
    return [
        ((w.ramp.due - LATER).total_seconds(), (w.step.end - LATER).total_seconds(), w.step.drop_mw)
        for w in asked(sent, **table)
    ]


def hour(*streams, **more):
    return event(LATER, "PT1H", *streams or [signal(interval(6000, "PT1H"))], **more)


def test_a_booked_event_is_at_its_target_as_each_interval_begins():
    sent = event(LATER, "PT40M", signal(*(interval(kw, "PT10M") for kw in (6000, 0, 2000, 0))))
    assert steps(sent) == [(0, 600, 6), (1200, 1800, 2)]
    assert [(w.step.number, w.ramp.deadline_s) for w in asked(sent)] == [(1, 10), (3, 10)]


def test_an_event_that_begins_at_once_ramps_from_when_the_grid_issued_it():
    limit = signal(interval(30, "PT10M"), kind="setpoint", unit=lambda: watts("M"))
    (window,) = asked(event(NOON, "PT10M", limit, ramp="PT5S"))
    assert (window.ramp, window.step.limit_mw) == ((NOON, NOON + seconds(5)), 30)


def test_an_interval_shorter_than_its_ramp_still_has_a_window():
    (window,) = asked(event(NOON, "PT8S", signal(interval(1000, "PT8S"))))
    assert (window.ramp.deadline_s, window.step.end) == (4, NOON + seconds(8))


def test_a_ramp_after_the_start_leaves_no_gap_between_intervals():
    sent = hour(signal(interval(1000, "PT30M"), interval(2000, "PT30M")), ramp="-PT1M")
    assert steps(sent) == [(60, 1800, 1), (1800, 3600, 2)]


def test_what_an_event_leaves_out_comes_from_the_site_file():
    sent = hour(signal(interval(-500, "PT1H"), unit=list))
    (window,) = asked(sent, unit="kW", ramp_up_s="1m", delta_sheds="negative")
    assert (window.step.drop_mw, window.ramp.deadline_s) == (0.5, 60)


@pytest.mark.parametrize(
    ("text", "length"),
    [
        ("P0Y0M0DT0H30M0S", timedelta(minutes=30)),
        ("+PT90S", timedelta(seconds=90)),
        ("-PT1M", timedelta(minutes=-1)),
        ("P1H", timedelta(hours=1)),
        ("P1D30M", timedelta(days=1, minutes=30)),
        ("P1DT", timedelta(days=1)),
        ("2W", timedelta(days=14)),
        ("P", timedelta(0)),
        ("P1M", timedelta(days=28)),
        ("P1Y1M", timedelta(days=365 + 29)),
    ],
)
def test_each_form_of_duration(text, length):
    begin = NOON.replace(year=2031, month=1, day=31)
    sent = event(begin, "PT1H", signal(interval(1)), ramp=text)
    assert read(sent).terms.ramp == (length or seconds(10))


def test_midnight_may_be_the_end_of_a_day():
    sent = event(f"{LATER:%Y-%m-%d}T24:00:00Z", "PT1H", signal(interval(1)))
    assert read(sent).terms.span.begin == LATER.replace(hour=0) + timedelta(days=1)


@pytest.mark.parametrize(
    ("length", "intervals", "expected"),
    [
        ("PT30M", [(1000,)], [(0, 1800, 1)]),
        ("PT30M", [(1000, "PT0S")], [(0, 1800, 1)]),
        ("PT30M", [(1000, "PT10M"), (2000,)], [(0, 600, 1), (600, 1800, 2)]),
        ("PT30M", [(1000,), (2000, None, LATER + seconds(60))], [(0, 60, 1), (60, 1800, 2)]),
        ("PT30M", [(1000, "PT1H"), (2000, "PT1H")], [(0, 1800, 1)]),
        ("PT30M", [(1000, "PT30M"), (2000, "PT0S")], [(0, 1800, 1)]),
        (
            "PT20M",
            [(1000, "PT10M"), (2000, "PT10M", LATER + seconds(900))],
            [(0, 600, 1), (900, 1500, 2)],
        ),
        ("PT0S", [(1000, "PT0S")], [(0, WEEK_S, 1)]),
        ("PT0S", [(1000, "PT1M"), (2000, "PT1M")], [(0, 60, 1), (60, 60 + WEEK_S, 2)]),
        ("P10D", [(1000, "P10D")], [(0, WEEK_S, 1)]),
    ],
)
def test_each_way_to_give_a_length(length, intervals, expected):
    assert steps(event(LATER, length, signal(*(interval(*one) for one in intervals)))) == expected


def test_startafter_delays_the_whole_event_by_an_amount_of_its_own():
    found = [steps(hour(id=f"e{n}", startafter="PT10M"))[0] for n in range(50)]
    delays_s = sorted(due_s for due_s, _, _ in found)
    assert 0 <= delays_s[0] < 60 < 540 < delays_s[-1] <= 600
    assert all(end_s - due_s == pytest.approx(3600) for due_s, end_s, _ in found)
    assert steps(hour(id="e0", startafter="PT10M", modification=3)) == found[:1]
    assert steps(hour(id="e0", startafter="PT10M"), ven_name="another site") != found[:1]


def test_a_delay_does_not_take_its_ramp_from_an_event_that_begins_at_once():
    (window,) = asked(event(NOON, "PT1H", signal(interval(1)), startafter="PT5S"))
    assert NOON < window.ramp.start == window.step.begin


@pytest.mark.parametrize(
    ("values", "unit"), [((36_000, 30_000), watts), ((24_000, 20_000), watt_hours)]
)
def test_a_drop_counts_from_each_interval_of_the_grids_baseline(values, unit):
    stated = (interval(value, "PT40M") for value in values)
    sent = hour(signal(interval(6000)), baseline(LATER - seconds(600), "PT80M", *stated, unit=unit))
    assert steps(sent) == [(0, 1800, 6), (1800, 3600, 6)]
    assert [window.step.baseline_mw for window in asked(sent)] == pytest.approx([36, 30])


def test_a_baseline_lasts_through_our_delay():
    sent = hour(signal(interval(1)), baseline(LATER, "PT1H", interval(9000)), startafter="PT10M")
    assert [window.step.baseline_mw for window in asked(sent)] == [9]


def test_a_multiplier_is_a_share_of_the_grids_baseline():
    shares = signal(interval(0.75, "PT30M"), interval(1), kind="multiplier", unit=list)
    assert steps(hour(shares, baseline(LATER, "PT1H", interval(36_000)))) == [(0, 1800, 9)]


def test_a_setpoint_needs_no_baseline():
    sent = hour(signal(interval(9000), kind="setpoint"), baseline(NOON, "PT1S", interval(1)))
    assert [window.step.limit_mw for window in asked(sent)] == [9]


def test_a_dispatch_is_found_beside_signals_that_are_not_for_us():
    simple = signal(interval(1), kind="level", name="SIMPLE", unit=list)
    heaters = signal(interval(1), device="Water_Heater")
    assert steps(hour(simple, heaters, signal(interval(6000)))) == [(0, 3600, 6)]


def resources(*names):
    return [("resourceID", name) for name in names]


@pytest.mark.parametrize(
    ("targets", "hall"),
    [
        ([], None),
        ([("venID", "")], None),
        ([("venID", "another"), ("venID", VEN)], None),
        ([("groupID", "north"), ("venID", "another")], None),
        ([power.meterAsset(power.mrid("m7"))], None),
        ([*resources("pump"), ("venID", VEN)], None),
        (resources("site", "east"), None),
        (resources("east", "west", "north"), None),
        (resources("pump", "east"), "east"),
        ([*resources("east"), ("venID", VEN)], "east"),
    ],
)
def test_any_one_target_is_enough(targets, hall):
    known = {"groupID": ["north"], "meterAsset": ["m7"]}
    assert read(hour(targets=targets), targets=known).terms.hall == hall


@pytest.mark.parametrize("id", ["007", "1.2.3", "true", "a/0", "é" * 300], ids=lambda id: id[:5])
def test_an_id_is_kept_as_it_is_and_cannot_pass_for_another(id):
    assert read(hour(id=id)).id == id
    part_id = f"{parts.stem(id)}4294967295/100of100.99"
    assert parts.label(event_view(id=part_id)) == (parts.stem(id), 4294967295, True)
    assert len(part_id) <= 200
    assert not part_id.startswith(parts.stem("a"))


INVALID = {
    "more load": hour(signal(interval(-1))),
    "no unit": hour(signal(interval(1), unit=list)),
    "scale": hour(signal(interval(1), unit=lambda: watts("m"))),
    "not in real power": hour(signal(interval(1), unit=watt_hours)),
    "finite": hour(signal(interval("NaN"))),
    "setpoint is zero": hour(signal(interval(0), kind="setpoint")),
    "100 intervals": hour(signal(*(interval(1, "PT1M") for _ in range(101)))),
    "interval 1 has no length": hour(signal(interval(1), interval(1))),
    "interval 2 begins before": hour(signal(interval(1, "PT1M"), interval(1, None, LATER))),
    "end 0:30:00 before": hour(signal(interval(1, "PT30M"))),
    "before its first interval": hour(signal(interval(1, "PT1M", LATER + seconds(3600)))),
    "ends before it begins": event(LATER, "-PT1H", signal(interval(1))),
    "outside the calendar": event(LATER, "P99999Y", signal(interval(1))),
    "no zone": event("2030-07-01T17:00:00", "PT1H", signal(interval(1))),
    "no baseline to multiply": hour(signal(interval(0.5), kind="multiplier")),
    "baseline has no value": hour(signal(interval(1)), baseline(LATER, "PT59M", interval(9))),
    "baseline is zero": hour(signal(interval(1)), baseline(LATER, "PT1H", interval(0))),
    "baseline states no unit": hour(
        signal(interval(1)), baseline(LATER, "PT1H", interval(9), unit=list)
    ),
    "other resources": hour(
        signal(interval(1)), baseline(LATER, "PT1H", interval(9), resources=["east"])
    ),
    "east and west": hour(targets=resources("east", "west")),
}
MISMATCHED = {
    "resourceID pump": hour(targets=resources("pump")),
    "venID VEN-1": hour(targets=[("venID", "VEN-1")]),
    "groupID south": hour(targets=[("groupID", "south")]),
    f"partyID {VEN}": hour(targets=[("partyID", VEN)]),
    "market http://other": hour(market="http://other"),
}
UNSUPPORTED = {
    "LOAD_DISPATCH": hour(signal(interval(1), kind="level")),
    "exactly one": hour(signal(interval(1)), signal(interval(1))),
    "for this site": hour(signal(interval(1), device="Water_Heater")),
}
OPT_OUTS = {
    Code.INVALID_DATA: INVALID,
    Code.TARGET_MISMATCH: MISMATCHED,
    Code.SIGNAL_NOT_SUPPORTED: UNSUPPORTED,
    Code.OK: {"test event": hour(test="yes")},
}


@pytest.mark.parametrize(("code", "cause"), [(c, cause) for c in OPT_OUTS for cause in OPT_OUTS[c]])
def test_what_cannot_be_promised_says_why(code, cause):
    decision = read(OPT_OUTS[code][cause], market_contexts=["http://grid.example"]).terms
    assert (decision.opt_in, decision.code) == (False, code)
    assert cause in decision.reason


@pytest.mark.parametrize(
    "change",
    [
        {"vtn_url": "http://grid"},
        {"poll_s": 0},
        {"delta_sheds": "up"},
        {"pol_s": 1},
        {"vtn_fingerprint": "AB:CD"},
        {"targets": {"group": ["a"]}},
    ],
)
def test_a_bad_setting_is_named(change):
    with pytest.raises(ValueError, match=f"openadr.{next(iter(change))}"):
        configured(**change)


def test_a_name_under_targets_is_the_whole_sites_even_beside_a_hall():
    sent = hour(targets=resources("SITE-1", "east"))
    assert read(sent, targets={"resourceID": ["SITE-1"]}).terms.hall is None


@pytest.mark.parametrize(("ours", "theirs"), [("ü", "u\u0308"), ("u\u0308", "ü")], ids=["c", "d"])
def test_the_grid_may_write_an_accent_the_other_way(ours, theirs):
    site = replace(SITE, servers=(*SITE.servers, replace(SITE.servers[0], hall=ours)))
    assert read(hour(targets=resources(theirs)), site).terms.hall == ours
    assert read(hour(targets=[("groupID", theirs)]), targets={"groupID": [ours]}).terms.steps
