"""Made-up records of reserves, and one planted shortfall at a time. The site draws 10 MW."""

import pytest
from msgspec.structs import replace

from tests.lab.checks.test_checks import Run
from wattlease.model.presets import PRESETS
from wattlease_lab.checks import completeness, judge
from wattlease_lab.checks.findings import Expected, Finding
from wattlease_lab.checks.programs import rule_results
from wattlease_lab.record import (
    EventAnswer,
    EventSent,
    GridFrequency,
    RequestFailed,
    ReserveAnswer,
    ReserveCalled,
    ReserveSent,
    StandingLimitSent,
)

FALL = [(19, 50), (21, 49.4), (55, 49.4), (65, 50)]
"""Below 49.7 Hz from 20 to 60 s."""


class Reserved(Run):
    def __init__(self, corners=FALL, **terms):
        super().__init__()
        self.halls_mw[:], self.work[:] = 5.0, 1.0
        self.lines = [x for x in self.lines if not isinstance(x, EventSent | EventAnswer)]
        self.lines.append(GridFrequency(0, corners))
        self.terms = replace(self.terms, events=())
        self.book("r", **{"trigger_hz": 49.7} | terms)

    def book(self, name, **terms):
        self.lines += [
            replace(ReserveSent(5, name, 2, 10, 90, 2, 20), **terms),
            ReserveAnswer(5.1, name, "accepted"),
        ]
        self.terms = replace(self.terms, reserves=(*self.terms.reserves, Expected(name, "accept")))
        return self

    def drop(self, *arguments):
        self.shed(*arguments)
        return self

    def figures(self):
        return judge(self.record(), self.terms).figures.reserves[0]


def test_a_good_firing_has_the_right_figures():
    run = Reserved().drop(2.04, 20, 60)
    run.add_mw(-0.4, 23, 24)
    run.work[(run.t_s >= 10) & (run.t_s < 15)] = 0.98
    judgement, figures = judge(run.record(), run.terms), run.figures()
    assert (judgement.findings, judgement.promises[7]) == ([], "kept")
    assert (figures.fired_s, figures.baseline_mw, figures.owed_s) == pytest.approx((20, 10, 38))
    assert (figures.lowest, figures.peak, figures.settled_high) == pytest.approx((1.02, 1.22, 1.02))
    assert (figures.response_s, figures.armed_loss) == pytest.approx((1.9, 0.01), rel=0.02)


@pytest.mark.parametrize(
    "drop",
    [
        pytest.param((2.04, 20.3, 60), id="late"),
        pytest.param((1.98, 20, 60), id="short on average"),
        pytest.param((2.04, 20, 42), id="let go after its hold, with the frequency still low"),
        pytest.param((2.04, 15, 60), id="early, which lowers its baseline"),
    ],
)
def test_a_shortfall_breaks_the_promise(drop):
    run = Reserved().drop(*drop)
    assert (run.rules(), judge(run.record(), run.terms).promises[7]) == ({"response"}, "broken")


def test_one_short_sample_is_enough():
    run = Reserved().drop(2.1, 20, 60)
    run.add_mw(0.21, 40, 40.04)
    assert run.rules() == {"response"}


@pytest.mark.parametrize(
    ("corners", "terms", "fired_s"),
    [
        ([(0, 50), (30, 49.71), (40, 50)], {}, None),
        (FALL, {"until_s": 19}, None),
        (FALL, {"from_s": 30}, 30),
        ([(0, 49), (9, 49), (9, 50)], {}, None),
    ],
)
def test_it_fires_only_below_its_trigger_and_in_its_period(corners, terms, fired_s):
    assert Reserved(corners, **terms).figures().fired_s == fired_s


def test_a_call_fires_it_if_that_comes_first():
    run = Reserved([(0, 50)]).drop(2.04, 30, 52)
    run.lines.append(ReserveCalled(30, "r"))
    assert (run.rules(), run.figures().owed_s) == (set(), pytest.approx(20))


@pytest.mark.parametrize(("deeper_s", "rules"), [(40, set()), (41, {"response"})])
def test_a_share_is_owed_a_deadline_after_the_frequency_reaches_it(deeper_s, rules):
    corners = [(19, 50), (20, 49.9), (20, 49.8), (40, 49.8), (40, 49.5), (50, 49.6), (60, 49.9)]
    run = Reserved(corners, trigger_hz=49.9, full_hz=49.5).drop(0.52, 20, 60)
    assert run.drop(1.52, deeper_s, 60).rules() == rules


@pytest.mark.parametrize(("more_mw", "rules"), [(2.04, set()), (0, {"response"})])
def test_two_reserves_cannot_count_the_same_drop(more_mw, rules):
    run = Reserved().book("called").drop(2.04, 20, 65).drop(more_mw, 40, 70)
    run.lines.append(ReserveCalled(40, "called"))
    assert run.rules() == rules


@pytest.mark.parametrize(("baseline_mw", "rules"), [(10, set()), (7.96, {"baseline"})])
def test_a_firing_s_seconds_are_not_free_for_an_event(baseline_mw, rules):
    run = Reserved().drop(2.04, 20, 60)
    run.refuse("e", 50, drop_mw=9, feasible_mw=1)
    run.change(EventAnswer, baseline_mw=baseline_mw)
    assert run.rules() == rules


@pytest.mark.parametrize(
    ("changes", "rules"),
    [
        ({"t_s": 11}, {"deadline"}),
        ({"result": "refused", "feasible_mw": 1, "reason": "caps"}, {"expect"}),
        ({"result": "refused"}, {"expect", "refusal"}),
        ({"id": "another"}, {"incomplete"}),
    ],
)
def test_its_answer_is_checked_as_an_event_s_is(changes, rules):
    run = Reserved([(0, 50)])
    run.change(ReserveAnswer, **changes)
    assert run.rules() == rules


@pytest.mark.parametrize(
    ("drop", "failed"),
    [
        ((2.1, 20, 71), []),
        ((2.3, 20, 71), ["at most 110% once settled"]),
        ((2.1, 20, 62), ["released 10 s after recovery, or within 5 s more"]),
        ((2.1, 20, 80), ["released 10 s after recovery, or within 5 s more"]),
    ],
)
def test_a_rehearsal_names_each_rule_that_fails(drop, failed):
    preset = replace(PRESETS["nordic-fcr-d-static"], recovered_s=10)
    results = rule_results(Reserved().drop(*drop).record(), preset, [])
    assert [each.rule for each in results if not each.passed] == failed


def test_a_rehearsal_that_never_reached_its_booking_says_why():
    stopped = Finding("process", "the site never became steady")
    [result] = rule_results(Run().record(), PRESETS["nordic-ffr-49.7"], [stopped])
    assert stopped.message in result.measured and not result.passed


def test_a_rehearsal_whose_reserve_is_refused_says_why():
    run = Reserved()
    run.lines[-1] = ReserveAnswer(5.1, "r", "refused", 0.0, "no job is running")
    [result] = rule_results(run.record(), PRESETS["nordic-ffr-49.7"], [])
    assert result.measured == "refused; 0 MW is feasible: no job is running"


@pytest.mark.parametrize(("again_mw", "rules"), [(0, {"response"}), (2.04, set())])
def test_a_second_fall_must_fire_it_again(again_mw, rules):
    falls = [(19, 50), (21, 49.4), (22, 50), (59, 50), (61, 49.4), (62, 50)]
    assert Reserved(falls).drop(2.04, 20, 43).drop(again_mw, 60, 83).rules() == rules


@pytest.mark.parametrize(
    ("code", "failed_s", "excusable"),
    [("invalid", 70, True), ("invalid", 50, False), ("internal", 70, False)],
)
def test_a_fault_can_excuse_a_late_booking_only_for_finding_its_end_past(code, failed_s, excusable):
    run = Reserved().drop(2.04, 20, 60)
    run.lines += [StandingLimitSent(10, "s", 20, 60, 1, 10), RequestFailed(failed_s, "s", code, "")]
    [failure] = [x for x in completeness.check(run.record(), run.terms) if "failed" in x.message]
    assert (failure.miss is not None) is excusable


@pytest.mark.parametrize(("code", "excusable"), [("conflict", True), ("internal", False)])
def test_a_fault_can_excuse_a_late_call_only_for_finding_its_period_over(code, excusable):
    run = Reserved().drop(2.04, 20, 60)
    run.lines += [ReserveCalled(89, "r"), RequestFailed(92, "r", code, "")]
    [failure] = [x for x in completeness.check(run.record(), run.terms) if "failed" in x.message]
    assert (failure.miss is not None) is excusable
