"""What the log holds, and what the grid is told, as its list of events changes."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from tests.adapters.openadr.grid import seconds
from tests.adapters.openadr.ven import Ven, version
from tests.api.fakes import NOON
from wattlease.adapters.openadr.elements import Code
from wattlease.adapters.openadr.matching import Pair
from wattlease.adapters.openadr.windows import windows
from wattlease.model.api import AmendEvent, EventRequest, SubmitEvent

DAY_S = 86_400
WEEK_S = 7 * DAY_S
IN, OUT = {"e": True}, {"e": False}
FIRST = {"e/0/1of1": (10, 600, 32)}


@pytest.fixture
def ven():
    """100 s into a promise of 6 MW."""
    ven = Ven()
    assert ven.hears(version(0, 6)) == IN
    assert ven.owes == FIRST
    ven.book.changes.clear()
    ven.at_s = 100
    return ven


def test_an_event_is_all_its_intervals_or_none():
    ven = Ven()
    assert ven.hears(version(0, 6, 30, 6)) == OUT
    assert "20.000 MW is feasible" in ven.said["e"].reason
    ven.restart()
    assert ven.hears(version(0, 6, 30, 6)) == OUT
    assert ven.book.changes == [
        ("accepted", "e/0/1of3"),
        ("refused", "e/0/2of3"),
        ("cancelled", "e/0/1of3"),
    ]


@pytest.mark.parametrize(("seen_s", "said"), [(7, IN), (9.5, OUT), (300, OUT), (595, OUT)])
def test_an_event_is_promised_by_the_grids_deadline_or_not_at_all(seen_s, said):
    ven = Ven()
    assert ven.hears(version(0, 6, 8), at_s=seen_s) == said
    both = {"e/0/1of2": (10, 600, 32), "e/0/2of2": (600, 1200, 30)}
    assert ven.owes == (both if said == IN else {})
    changes = list(ven.book.changes)
    ven.restart()
    assert ven.hears(version(0, 6, 8), at_s=seen_s + 1) == said
    assert ven.book.changes == changes


@pytest.mark.parametrize(
    ("change", "said", "owed"),
    [(version(1, 8), OUT, (10, 600, 32)), (version(1, 6, each_s=900), IN, (10, 900, 32))],
)
def test_a_change_that_is_seen_late_gets_opt_in_only_if_nothing_was_missed(ven, change, said, owed):
    ven.tracker.receive("r", [change], NOON + seconds(50))
    assert (ven.works(), ven.owes) == (said, {"e/0/1of1": owed})


def test_an_event_that_is_seen_late_in_a_long_ramp_starts_when_there_is_a_baseline():
    ven = Ven()
    assert ven.hears(version(0, 6, each_s=3600, ramp="PT10M"), at_s=240) == IN
    [part] = ven.book.parts.values()
    assert (part.start, part.due) == (NOON + seconds(240), NOON + seconds(600))


@pytest.mark.parametrize("was_a_limit", [False, True])
def test_what_another_programme_is_owed_hides_no_deeper_drop(ven, was_a_limit):
    part, now = ven.book.records["openadr/e/0/1of1"], ven.book.calendar()
    part.stacked_w, part.target_w = 17e6 * (not was_a_limit), 15e6
    if was_a_limit:
        part.request = replace(part.request, drop_mw=None, limit_mw=15)
    [window] = windows(version(1, 22).terms, [], now)
    assert not Pair(ven.book.view("openadr/e/0/1of1"), window).covers(now)


@pytest.mark.parametrize("id", ["007", "1.2.3", "true", "a/0", "é" * 300], ids=lambda id: id[:5])
def test_a_restart_finds_the_promise_under_any_id(id):
    ven = Ven()
    for _ in range(2):
        assert ven.hears(version(0, 1, id="a"), version(0, 6, id=id)) == {"a": True, id: True}
        ven.restart()
    assert len(ven.book.changes) == 2
    assert all(len(part) <= 200 for part in ven.book.live)
    ven.hears(version(1, 1, id="a", status="cancelled"), version(0, 6, id=id))
    assert list(ven.owes.values()) == [(10, 600, 32)]


def test_an_event_that_is_first_seen_after_its_end_gets_opt_out():
    assert Ven().hears(version(0, 6), at_s=600) == OUT


@pytest.mark.parametrize("at_s", [595, 700])
def test_a_restart_answers_from_the_log_even_after_the_deadline(ven, at_s):
    ven.restart()
    assert ven.hears(version(0, 6), at_s=at_s) == IN
    assert ven.book.changes == []


@pytest.mark.parametrize(
    ("change", "owed"),
    [
        (version(1, 6, each_s=101), (10, 101, 32)),
        (version(1, 6, each_s=4000), (10, 4000, 32)),
        (version(1, 8), (10, 600, 30)),
        (version(1, 2, each_s=300), (10, 300, 36)),
        (version(1, 8, begin_s=100, issued_s=100), (10, 700, 30)),
    ],
    ids=["shorter", "longer", "deeper", "easier", "restated from now"],
)
def test_a_change_to_an_open_window_amends_it(ven, change, owed):
    for _ in range(2):
        assert ven.hears(change) == IN
        assert (ven.owes, ven.book.changes) == ({"e/0/1of1": owed}, [("amended", "e/0/1of1")])
        ven.restart()


def test_a_deeper_target_is_due_one_ramp_after_the_change(ven):
    ven.tracker.receive("r", [version(1, 8, ramp="PT1M")], NOON + seconds(97))
    ven.works()
    deeper = AmendEvent("openadr/e/0/1of1", 1, drop_mw=8, within_s=57, may_end=True)
    assert ven.book.amendments == [deeper]


@pytest.mark.parametrize("change", [version(1, 6, each_s=90), version(1, 0)])
def test_a_change_that_leaves_nothing_ends_the_window_now(ven, change):
    assert ven.hears(change) == IN
    assert ven.book.view("openadr/e/0/1of1").state == "ended"


def test_a_booking_moves_under_its_own_id():
    ven = Ven()
    ven.hears(version(0, 6, 7, begin_s=3600))
    assert ven.hears(version(1, 8, 7, begin_s=7200)) == IN
    assert ven.owes == {"e/0/1of2": (7200, 7800, 30), "e/0/2of2": (7800, 8400, 31)}
    assert ven.hears(version(2, 8, begin_s=50), at_s=50) == IN
    assert ven.owes == {"e/0/1of2": (60, 650, 30)}


def test_intervals_can_be_added_and_dropped(ven):
    assert ven.hears(version(1, 6, 7, 8)) == IN
    assert ven.hears(version(2, 6, 0, 8)) == IN
    assert ven.owes == FIRST | {"e/1/3of3": (1200, 1800, 30)}


def test_a_postponed_event_frees_the_site_at_once(ven):
    assert ven.hears(version(1, 6, begin_s=3600)) == IN
    assert ven.owes == {"e/1/1of1": (3600, 4200, 32)}


def test_a_new_baseline_takes_over_only_once_it_has_ramped(ven):
    assert ven.hears(version(1, 6, baseline_mw=36)) == IN
    assert ven.owes == {"e/0/1of1": (10, 110, 32), "e/1/1of1": (110, 600, 30)}


@pytest.mark.parametrize("first", [980, pytest.param(1, marks=pytest.mark.full)])
def test_an_event_can_be_modified_more_often_than_a_part_can_be_amended(ven, first):
    ven.book.records["openadr/e/0/1of1"].revision = first - 1
    for number in range(first, 1010):
        assert ven.hears(version(number, 6, each_s=600 + number)) == IN
    assert max(amendment.revision for amendment in ven.book.amendments) <= 1000
    assert sorted(ven.owes.values()) == [(10, 110, 32), (110, 1609, 32)]


@pytest.mark.parametrize(
    "change", [version(1, 30), version(1, 8, 30), version(1, 30, 8), version(1, -1)]
)
def test_a_change_that_cannot_be_met_leaves_the_old_promise_standing(ven, change):
    for _ in range(2):
        assert ven.hears(change) == OUT
        assert ven.owes == FIRST
        ven.restart()


def test_amendments_are_taken_back_if_a_later_one_is_refused():
    ven = Ven()
    ven.hears(version(0, 6, 6, 6))
    before = ven.owes
    assert ven.hears(version(1, 2, 8, 30), at_s=100) == OUT
    assert ven.owes == before
    assert ("amended", "e/0/1of3") not in ven.book.changes


def test_the_old_promise_does_not_outlast_a_refused_change(ven):
    assert ven.hears(version(1, 30, each_s=200)) == OUT
    assert ven.owes == {"e/0/1of1": (10, 200, 32)}


def test_a_change_that_drops_us_from_its_targets_ends_the_promise(ven):
    assert ven.hears(version(1, 6, targets=[("venID", "another")])) == OUT
    assert ven.owes == {}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("refused", [version(2, 6, 8, 30), version(2, -1)])
def test_a_half_made_change_never_counts_as_the_standing_promise(ven, refused, restart):
    ven.book.changes_left = 1
    assert ven.hears(version(1, 8, 8, 8)) == {}
    if restart:
        ven.restart()
    assert ven.hears(refused) == OUT
    assert ven.owes == FIRST


@pytest.mark.parametrize("restart", [False, True])
def test_an_old_version_that_arrives_late_changes_nothing(ven, restart):
    ven.hears(version(2, 8, 8))
    owed = ven.owes
    if restart:
        ven.restart()
    assert ven.hears(version(1, 3)) == OUT
    assert (ven.said["e"].code, ven.owes) == (Code.OUT_OF_SEQUENCE, owed)


@pytest.mark.parametrize("status", ["cancelled", "completed"])
def test_the_end_of_an_event_ends_all_its_parts_and_no_others(ven, status):
    other = version(0, 1, id="e2", issued_s=100)
    ven.hears(version(1, 8, 8), other)
    said = ven.hears(version(2, -1, status=status), other)
    assert said.get("e") == (True if status == "cancelled" else None)
    assert list(ven.owes) == ["e2/0/1of1"]


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(
    ("last_mw", "cut_after"), [(mw, after) for mw in (5, 30) for after in (1, 2, 3)]
)
def test_being_cut_off_after_any_change_does_not_alter_the_outcome(
    ven, cut_after, last_mw, restart
):
    change = version(1, 8, 7, last_mw)
    ven.book.changes_left = cut_after
    assert ven.hears(change) == {}
    if restart:
        ven.restart()
    assert ven.hears(change) == {"e": last_mw == 5}
    whole = {"e/0/1of1": (10, 600, 30), "e/1/2of3": (600, 1200, 31), "e/1/3of3": (1200, 1800, 33)}
    assert ven.owes == (whole if last_mw == 5 else FIRST)


def test_nothing_is_said_while_the_cluster_has_not_decided(ven):
    ven.book.down = True
    assert ven.hears(version(0, 6), version(0, 1, id="new", issued_s=100)) == {}
    ven.book.down = False
    assert ven.works() == {"e": True, "new": True}
    assert ven.works() == {}


@pytest.mark.parametrize("by", ["operator", "grid"])
def test_the_grid_is_told_when_an_operator_cancels(ven, by):
    ven.hears(version(1, 6, 7))
    ven.book.cancel("openadr/e/0/1of1", by)
    assert (ven.works(), ven.owes) == (OUT, {})
    assert (ven.hears(version(1, 6, 7)), ven.owes) == (OUT, {})


def test_neither_a_restart_nor_a_change_undoes_an_operators_cancel(ven):
    ven.book.cancel("openadr/e/0/1of1", by="operator")
    ven.restart()
    assert (ven.hears(version(1, 7)), ven.owes) == (OUT, {})


def test_a_promise_that_the_log_shows_was_made_after_a_cancel_stands(ven):
    ven.book.cancel("openadr/e/0/1of1", by="operator")
    anew = EventRequest("openadr/e/1/1of1", 10, 490, drop_mw=8, start=NOON + seconds(100))
    ven.book(SubmitEvent(anew))
    ven.restart()
    assert (ven.hears(version(1, 8)), ven.owes) == (IN, {"e/1/1of1": (110, 600, 30)})


@pytest.mark.parametrize(
    ("terms", "said"), [({"hold_s": 200}, OUT), ({"drop_mw": 5}, OUT), ({"drop_mw": 7}, {})]
)
def test_an_operators_amendment_stands_and_the_grid_is_told_if_it_gives_less(ven, terms, said):
    ven.book(AmendEvent("openadr/e/0/1of1", 1, **terms))
    assert ven.works() == said
    assert ven.works() == {}
    assert len(ven.book.changes) == 1


@pytest.mark.parametrize("restart", [False, True])
def test_an_event_left_off_the_list_is_cancelled(ven, restart):
    ven.book(SubmitEvent(EventRequest("own", 200, 60, drop_mw=1)))
    if restart:
        ven.restart()
        ven.works()
        assert len(ven.book.live) == 2
    assert ven.hears() == {}
    assert ven.book.live == ["own"]


def test_a_poll_that_leaves_an_event_out_and_a_reply_with_no_list_cancel_nothing(ven):
    ven.tracker.receive("r", [version(0, 1, id="other", issued_s=100)], NOON, whole=False)
    ven.tracker.receive_nothing()
    assert ven.works() == {"other": True} and len(ven.owes) == 2


def test_the_grid_is_told_of_a_cancellation_that_it_only_seemed_to_imply(ven):
    ven.hears(version(0, 6))
    ven.tracker.receive_nothing()
    assert (ven.works(), ven.owes, ven.works()) == (OUT, {}, {})
    ven.tracker.receive("r", [version(0, 1, id="polled", issued_s=100)], NOON, whole=False)
    ven.works()
    assert (ven.hears(), ven.owes) == ({"polled": False}, {})


def test_after_a_restart_an_operators_cancel_is_told_to_a_server_that_keeps_no_list(ven):
    ven.restart()
    ven.tracker.receive_nothing()
    assert (ven.works(), ven.works(), ven.owes) == ({}, {}, FIRST)
    ven.book.cancel("openadr/e/0/1of1", by="operator")
    assert ven.works() == OUT


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_token_does_not_make_our_own_cancellation_an_operators(ven, restarts):
    ven.hears(version(1, 6, 7))
    ven.book.caller = "grid2"
    ven.restart()
    assert ven.hears(version(2, 6)) == IN
    if restarts:
        ven.book.caller = "grid3"
        ven.restart()
    assert (ven.hears(version(2, 6)), ven.works(), ven.owes) == (IN, {}, FIRST)


@pytest.mark.parametrize(("feasible_mw", "said", "parts"), [(20, {}, 1), (1, OUT, 0)])
def test_a_promise_that_a_restored_log_lacks_is_made_again_or_taken_back(
    ven, feasible_mw, said, parts
):
    ven.book.feasible_mw = feasible_mw
    ven.book.records.clear()
    assert (ven.works(), len(ven.owes)) == (said, parts)


def test_a_site_may_keep_what_is_left_off_the_list(ven):
    ven.restart(implied_cancel=False)
    ven.hears(version(0, 6))
    ven.hears()
    assert ven.owes == FIRST


def test_an_event_that_comes_back_on_the_list_is_promised_again(ven):
    ven.hears()
    assert ven.hears(version(0, 6), at_s=200) == IN
    assert ven.owes == {"e/0/1of1.2": (210, 600, 32)}


def test_an_open_ended_event_goes_on_week_after_week():
    ven = Ven()
    ven.hears(version(0, 6, each_s=0))
    ven.works(at_s=5 * DAY_S)
    assert list(ven.owes.values()) == [(10, WEEK_S, 32)]
    assert ven.works(at_s=6 * DAY_S) == {}
    assert list(ven.owes.values()) == [(10, WEEK_S, 32), (WEEK_S, 2 * WEEK_S, 32)]
    ven.hears()
    assert ven.owes == {}


def spread(number=0, **more):
    return version(number, 6, begin_s=100, each_s=3600, startafter="PT10M", **more)


DELAY_S = spread().terms.delay.total_seconds()


@pytest.mark.parametrize("listed", [[spread(1, status="cancelled")], []], ids=["stated", "implied"])
def test_a_randomised_event_is_cancelled_after_a_random_delay_if_it_has_begun(listed):
    begun, booked = Ven(), Ven()
    for ven, at_s in ((begun, 1000), (booked, 50)):
        ven.hears(spread())
        ven.hears(*listed, at_s=at_s)
        ven.hears(*listed, at_s=at_s + 1)
    assert booked.owes == {}
    assert 1 < DELAY_S < 600
    assert begun.owes == {"e/0/1of1": pytest.approx((100 + DELAY_S, 1000 + DELAY_S, 32))}


def test_a_randomised_event_runs_on_when_the_server_calls_it_completed():
    ven = Ven()
    ven.hears(spread())
    ven.hears(spread(status="completed"), at_s=3700)
    ven.hears(at_s=3701)
    assert ven.owes == {"e/0/1of1": pytest.approx((100 + DELAY_S, 3700 + DELAY_S, 32))}


def rival(number, drop_mw, priority=1, **more):
    terms = {"begin_s": 200, "each_s": 100, "market": "http://other"} | more
    return version(number, drop_mw, id="r", priority=priority, **terms)


CUT = {"e/0/1of1": (10, 200, 32), "e/0/1of1.2": (300, 600, 32)}


@pytest.mark.parametrize("own_priority", [None, 0, 2])
def test_a_higher_priority_supersedes_a_lower_for_as_long_as_it_lasts(own_priority):
    ven, low = Ven(), version(0, 6, priority=own_priority)
    ven.hears(low)
    for _ in range(2):
        assert ven.hears(low, rival(0, 1), at_s=100) == {"e": True, "r": True}
        assert ven.owes == CUT | {"r/0/1of1": (200, 300, 37)}
        ven.restart()
    assert ven.hears(low) == IN
    assert ven.owes == FIRST


@pytest.mark.parametrize(("senior_from_s", "said"), [(0, True), (200, False)])
def test_what_a_cancelled_event_had_replaced_whole_is_taken_up_after_a_restart(senior_from_s, said):
    """One that was due before the senior began was not replaced then, and is simply late."""
    ven, junior = Ven(), version(0, 6, priority=2)
    senior = rival(0, 8, begin_s=senior_from_s, each_s=900)
    ven.hears(senior, *[junior] * said)
    ven.restart()
    answers = ven.hears(
        rival(1, 8, begin_s=senior_from_s, each_s=900, status="cancelled"), junior, at_s=300
    )
    assert answers["e"] is said
    assert target_at(ven.owes, 400) == (32 if said else 38)


def test_a_higher_priority_that_asks_for_nothing_supersedes_too(ven):
    ven.hears(version(0, 6), rival(0, 0))
    assert ven.owes == CUT


def test_a_superseded_event_holds_until_its_successor_is_due_and_resumes_after_it(ven):
    ven.hears(version(0, 6), rival(0, 1, begin_s=100, issued_s=100, each_s=0))
    assert ven.owes == {"e/0/1of1": (10, 110, 32), "r/0/1of1": (110, 100 + WEEK_S, 37)}
    assert ven.hears(version(0, 6), at_s=300) == IN
    assert ven.owes == {"e/0/1of1.2": (302, 600, 32)}


def test_at_equal_priority_the_program_that_began_first_wins():
    ven = Ven()
    ven.hears(rival(0, 8, each_s=600), version(0, 6, priority=1))
    assert ven.owes == FIRST | {"r/0/1of1": (600, 800, 30)}


@pytest.mark.parametrize(
    "other",
    [rival(0, 30), rival(0, 1, priority=0), rival(0, 1, targets=[("resourceID", "east")])],
    ids=["refused", "no priority", "one hall"],
)
def test_what_does_not_supersede_leaves_an_event_whole(ven, other):
    ven.hears(version(0, 6), other)
    assert {id: owed for id, owed in ven.owes.items() if id.startswith("e/")} == FIRST


def target_at(owes, at_s):
    return min((mw for due, end, mw in owes.values() if due <= at_s < end), default=38)


@pytest.mark.parametrize("seed", range(10))
def test_after_any_history_an_opt_in_means_that_the_log_holds_what_was_asked(seed):
    random, ven, opt_ins = Random(seed), Ven(), 0
    for number in range(15):
        ven.at_s += random.choice([0, 0.5, 3, 10, 45, 200])
        begin_s, each_s = (
            int(ven.at_s) + random.choice([-250, -20, 0, 3, 60]),
            random.choice([60, 300]),
        )
        drops_mw = random.choices([0, 2, 6, 8, 30], [2, 4, 4, 4, 1], k=random.randint(1, 4))
        terms = {"begin_s": begin_s, "each_s": each_s, "ramp": random.choice(["PT10S", "-PT10S"])}
        change = version(number, *drops_mw, baseline_mw=random.choice([None, None, 38]), **terms)
        ven.book.changes_left = random.randint(1, 6)
        ven.hears(change)
        ven.book.changes_left = math.inf
        if random.random() < 0.3:
            ven.restart()
        opted_in, changes = ven.hears(change)["e"], len(ven.book.changes)
        owes = ven.owes
        assert target_at(owes, max(ven.at_s + 11, begin_s + each_s * len(drops_mw))) == 38
        if opted_in:
            opt_ins += 1
            for at_s in range(int(ven.at_s) + 15, int(ven.at_s) + 1300, 7):
                asked = dict(enumerate(drops_mw)).get((at_s - begin_s) // each_s, 0)
                assert begin_s <= at_s < begin_s + 10 or target_at(owes, at_s) == 38 - asked
            ven.restart()
            assert (ven.hears(change), len(ven.book.changes)) == (IN, changes)
    assert opt_ins


@pytest.mark.parametrize("drop_mw", [30, -5], ids=["too deep", "unsupported"])
def test_a_replaced_event_resumes_though_its_last_modification_was_refused(drop_mw):
    ven, high = Ven(), {"id": "high", "begin_s": 50, "issued_s": 50, "each_s": 300, "priority": 1}
    low, refused = (version(n, mw, id="low", priority=2) for n, mw in enumerate((4, drop_mw)))
    ven.hears(low)
    ven.hears(low, version(0, 6, **high), at_s=50)
    assert ven.hears(refused, version(0, 6, **high), at_s=80) == {"low": False, "high": True}
    for at_s in 100, 101:
        ven.hears(refused, version(1, 6, status="cancelled", **high), at_s=at_s)
    assert sorted(x for id, x in ven.owes.items() if "low" in id) == [
        (102, 350, 34),
        (350, 600, 34),
    ]
