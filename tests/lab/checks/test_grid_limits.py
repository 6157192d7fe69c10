"""Made-up records with a standing limit, a minute's ramp, smoothing or a spread job."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.checks.test_checks import Run
from wattlease_lab.checks import judge
from wattlease_lab.checks.findings import Expected, MinuteRampTerms
from wattlease_lab.record import (
    EventAnswer,
    EventSent,
    FaultLine,
    InstanceStart,
    InstanceStop,
    LimitAnswer,
    LimitSent,
    SpreadRankLost,
    StandingLimitAnswer,
    StandingLimitSent,
    read_record,
    write_record,
)


class Flat(Run):
    """10 MW for 100 s, with no event."""

    def __init__(self, **terms):
        super().__init__()
        self.lines = [x for x in self.lines if not isinstance(x, EventSent | EventAnswer)]
        self.terms = replace(self.terms, events=(), **terms)
        self.halls_mw[:], self.work[:] = 5, 1

    def draw(self, *corners):
        self.halls_mw[:] = np.interp(self.t_s, *zip(*corners, strict=True)) / 2
        return self

    def judged(self):
        return judge(self.record(), self.terms)


class Followed(Flat):
    """Limits of 8 MW at 20 s, 6 MW at 40 s and 8 MW at 60 s, until 80 s, each due in 4 s."""

    def __init__(self):
        super().__init__(standing_limits=(Expected("s", "accept"),), limits_due={"s": 3})
        self.lines += [
            StandingLimitSent(12, "s", 20, 80, 5, 4),
            StandingLimitAnswer(12.1, "s", "accepted", 5),
        ]
        for t_s, limit_mw in ((20, 8), (40, 6), (60, 8)):
            self.lines += [
                LimitSent(t_s, "s", limit_mw),
                LimitAnswer(t_s + 0.2, "s", limit_mw, "accepted"),
            ]
        self.draw(
            (20, 10),
            (23, 7.95),
            (40, 7.95),
            (43, 5.95),
            (60, 5.95),
            (64, 7.95),
            (80, 7.95),
            (84, 10),
        )

    def drop(self, kind):
        self.lines.remove([line for line in self.lines if isinstance(line, kind)][-1])


def test_a_followed_limit_passes_and_has_the_right_figures(tmp_path):
    run = Followed()
    write_record(run.record(), tmp_path)
    judged = judge(read_record(tmp_path), run.terms)
    (figures,) = judged.figures.standing_limits
    assert judged.findings == []
    assert (figures.limits, figures.slowest_limit_s) == (3, pytest.approx(0.2))
    assert figures.peak == pytest.approx(7.95 / 8)
    # It is 0.05 MW under for 49 of the 56 s, and on its way between two limits for the rest.
    assert figures.unused_share == pytest.approx(0.05 * 49 / 56 / 5, rel=0.01)


@pytest.mark.parametrize(
    ("plant", "rules"),
    [
        (lambda run: run.add_mw(0.25, 44, 44.04), {"standing limit"}),
        (lambda run: run.add_mw(0.25, 43.9, 43.99), set()),
        (lambda run: run.add_mw(0.25, 59.9, 59.99), {"standing limit"}),
        (lambda run: run.add_mw(0.22, 50, 51), set()),
        (lambda run: run.add_mw(0.3, 79.9, 79.99), {"standing limit"}),
        (lambda run: run.add_mw(0.22, 44, 80), {"standing limit"}),
        (lambda run: run.change(LimitAnswer, result="refused"), {"standing limit"}),
        (lambda run: run.change(LimitAnswer, result="superseded"), {"standing limit"}),
        (lambda run: run.change(LimitAnswer, t_s=64.1), {"standing limit"}),
        (lambda run: run.drop(LimitAnswer), {"standing limit"}),
        (lambda run: run.lines.append(LimitSent(57, "s", 7)), set()),
        (lambda run: run.lines.append(LimitSent(37, "s", 5)), {"standing limit"}),
        (lambda run: run.lines.append(LimitSent(77, "s", 5)), set()),
        (lambda run: run.change(StandingLimitAnswer, t_s=20.1), {"standing limit"}),
        (lambda run: run.change(StandingLimitAnswer, result="refused", floor_mw=7), {"expect"}),
        (lambda run: run.change(StandingLimitAnswer, result="refused"), {"expect", "refusal"}),
        (lambda run: run.drop(StandingLimitAnswer), {"incomplete"}),
        (lambda run: run.terms.limits_due.update(s=4), {"incomplete"}),
    ],
)
def test_a_planted_break_of_a_standing_limit_is_found(plant, rules):
    plant(run := Followed())
    assert run.rules() == rules


@pytest.mark.parametrize(("baseline_mw", "rules"), [(10, set()), (7.95, {"baseline"})])
def test_seconds_under_a_standing_limit_are_not_free(baseline_mw, rules):
    run = Followed()
    run.refuse("late", 78, drop_mw=9, feasible_mw=1)
    run.change(EventAnswer, baseline_mw=baseline_mw)
    assert run.rules() == rules


def test_what_an_event_takes_is_not_counted_as_unused():
    run = Followed()
    run.add_mw(-1, 50, 60)
    assert run.judged().figures.standing_limits[0].unused_share > 0.04
    run.ask("deeper", 50, drop_mw=5, baseline_mw=10, hold_s=1)
    assert run.judged().figures.standing_limits[0].unused_share < 0.01


def gentle(*corners):
    return Flat(minute_ramp=MinuteRampTerms(2.0, 3, lowest_caps_mw=9.0)).draw(*corners)


@pytest.mark.parametrize(
    ("corners", "counted_mw"),
    [
        ([(0, 10), (100, 7)], 1.8),
        ([(0, 10), (100, 6)], 2.4),
        ([(0, 6), (100, 10)], 2.4),
        ([(50, 10), (53, 9.1)], 1.8),
        ([(50, 10), (53, 8.9)], 2.2),
        ([(50, 8.9), (53, 10)], 2.2),
    ],
)
def test_a_minutes_change_counts_both_ways_and_a_sudden_one_double(corners, counted_mw):
    run = gentle(*corners)
    assert run.judged().figures.minute_ramp_mw == pytest.approx(counted_mw)
    assert run.rules() == ({"minute ramp"} if counted_mw > 2 else set())


@pytest.mark.parametrize(
    ("deadline_s", "corners", "rules"),
    [
        (10, [(15, 10), (18, 8.4)], set()),
        (10, [(15, 10), (18, 6.4)], {"minute ramp"}),
        (10, [(15, 10), (18, 8.4), (60, 8.4), (63, 10)], {"minute ramp"}),
        (64, [(15, 10), (18, 8.4)], set()),
        (65, [(15, 10), (18, 8.4)], {"minute ramp"}),
        (65, [(15, 10), (79, 8.4)], set()),
    ],
)
def test_only_a_steep_events_own_drop_is_excused(deadline_s, corners, rules):
    run = gentle(*corners)
    run.ask("e", 15, drop_mw=1.5, baseline_mw=10)
    run.change(EventSent, deadline_s=deadline_s)
    assert run.rules() == rules


@pytest.mark.parametrize(
    ("names", "corners", "rules"),
    [
        ("abc", [(28, 10), (78, 8.99)], set()),
        ("abc", [(28, 10), (100, 9)], {"minute ramp"}),
        ("abc", [(28, 10), (58, 9.3)], {"minute ramp"}),
        ("ab", [(0, 10)], set()),
    ],
)
def test_a_site_with_no_controllers_falls_at_half_the_limit_to_its_lowest_caps(
    names, corners, rules
):
    run = gentle(*corners)
    run.lines.append(FaultLine(20, "kill", "controller", list(names), "begin"))
    assert run.rules() == rules


@pytest.mark.parametrize(("last_mw", "rules"), [(9.39, set()), (9.5, {"minute ramp"})])
def test_fans_excuse_such_a_site_only_while_they_can_still_lag(last_mw, rules):
    terms = MinuteRampTerms(2.0, 3, lowest_caps_mw=9.4, fans_mw=0.3, fans_s=10)
    run = Flat(minute_ramp=terms).draw((28, 10), (50, 9.55), (65, 9.55), (90, last_mw))
    run.lines.append(FaultLine(20, "kill", "controller", list("abc"), "begin"))
    assert run.rules() == rules


def test_a_smoothed_site_recovers_by_its_power_and_its_standby_loss_is_a_mean():
    run = Run()
    run.terms = replace(run.terms, smooth=True)
    run.work = np.where(run.t_s % 5 < 1, 0.7, 0.95)
    figures = judge(run.record(), run.terms).figures
    assert figures.standby_loss == pytest.approx(0.1, abs=0.001)
    assert figures.run_loss == pytest.approx(0.1, abs=0.001)
    assert figures.events[0].recovery_s == pytest.approx(3.85)


@pytest.mark.parametrize(
    ("line", "rule"),
    [
        (InstanceStop(9, "big", 9, 9, "parked"), "spread"),
        (InstanceStop(9, "big", 9, 9, "timeout"), "timeout"),
        (SpreadRankLost(9, "big", 9, "gpu-1"), "spread"),
    ],
)
def test_a_spread_job_is_never_stopped(line, rule):
    run = Run()
    run.lines += [InstanceStart(0, "big", 9, 0, pausable=True, spread=True), line]
    assert run.rules() == {rule}
