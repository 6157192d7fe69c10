"""The grid's kind of baseline: the mean of like days, adjusted by the hours before the event."""

from collections.abc import Sequence, Set
from datetime import date, time, timedelta
from statistics import fmean
from typing import NamedTuple

from wattlease.config.contract_file import BaselineTerms
from wattlease.reports.settlement.metered import MeteredLoad

HOUR_S = 3600
SATURDAY = 5


class DayRule(NamedTuple):
    """Of the `newest` like days, the `highest` count. Days with events make up the `fewest`."""

    newest: int
    highest: int
    fewest: int


TEN_IN_TEN, FOUR_IN_FOUR = DayRule(10, 10, 5), DayRule(4, 4, 4)
"""California's, for business days and for the others."""
HIGH_5_OF_10, HIGH_2_OF_3 = DayRule(10, 5, 5), DayRule(3, 2, 2)
"""New York's, for weekdays, and for Saturdays or Sundays."""


class LikeDays(NamedTuple):
    """The baseline of one unbroken run of intervals with events."""

    days: list[date]
    event_days: list[date]
    """Those of `days` that had events, and count only because there were too few others."""
    adjusted_over_s: range = range(0)
    """The intervals before the event by which it was adjusted."""
    ratio: float = 1.0
    added_mw: float = 0.0
    capped: bool = False


def look_back_days(terms: BaselineTerms) -> int:
    return terms.look_back_days or (45 if terms.method == "10-in-10" else 30)


class GridBaselines:
    def __init__(
        self, load: MeteredLoad, terms: BaselineTerms, holidays: Set[date], runs: Sequence[range]
    ) -> None:
        """`runs` has the starts of all intervals with events, in order, earlier months' too."""
        self._load, self._terms, self._holidays, self._runs = load, terms, holidays, runs
        self._event_days = {load.local(start_s).date() for run in runs for start_s in run}

    def like_days(self, run: range) -> LikeDays:
        """Raises `ValueError` if a reading that it needs is missing."""
        days = sorted(self._chosen(run))
        like = LikeDays(days, [day for day in days if day in self._event_days])
        return like if self._terms.adjustment == "none" else self._adjusted(like, run)

    def unadjusted_mw(self, like: LikeDays, start_s: int) -> float:
        """Days are matched by the time on the clock, whichever offset they had."""
        return fmean(self._loads_mw(like.days, [self._load.local(start_s).time()]))

    def _loads_mw(self, days: Sequence[date], clocks: Sequence[time]) -> list[float]:
        loads_mw = (self._load.on_day_mw(day, clock) for day in days for clock in clocks)
        return [each for each in loads_mw if each is not None]

    def _chosen(self, run: range) -> list[date]:
        day = self._load.local(run.start).date()
        rule, like = self._candidates(day)
        clocks = sorted({self._load.local(start_s).time() for start_s in run})

        def highest(days: list[date], count: int) -> list[date]:
            """By their load at the event's times. The newer of two equal days wins."""
            loads_mw = {x: round(fmean(self._loads_mw([x], clocks) or [0]), 9) for x in days}
            return sorted(days, key=lambda each: (loads_mw[each], each))[-count:]

        passed_over = set() if rule == HIGH_2_OF_3 else self._event_days
        days = [each for each in like if each not in passed_over][: rule.newest]
        if len(days) < rule.fewest:
            days += highest([x for x in like if x in passed_over], rule.fewest - len(days))
        if len(days) < rule.fewest:
            raise ValueError(f"{day} needs {rule.fewest} like days, and the contract leaves fewer")
        return highest(days, rule.highest)

    def _candidates(self, day: date) -> tuple[DayRule, list[date]]:
        """The days that are like this one, newest first."""
        terms = self._terms
        is_ten_in_ten = terms.method == "10-in-10"
        skips = not is_ten_in_ten if terms.skip_day_before is None else terms.skip_day_before
        before = (day - timedelta(days=x) for x in range(1 + skips, look_back_days(terms) + 1))
        allowed = [each for each in before if each not in terms.excluded_days]
        business = [each for each in allowed if self._is_business_day(each)]
        if is_ten_in_ten and self._is_business_day(day):
            return TEN_IN_TEN, business
        if is_ten_in_ten:
            return FOUR_IN_FOUR, [each for each in allowed if each not in business]
        if day.weekday() < SATURDAY:
            return HIGH_5_OF_10, business
        return HIGH_2_OF_3, [each for each in allowed if each.weekday() == day.weekday()]

    def _is_business_day(self, day: date) -> bool:
        return day.weekday() < SATURDAY and day not in self._holidays

    def _adjusted(self, like: LikeDays, run: range) -> LikeDays:
        starts_s = self._hours_before(run)
        usual_mw = fmean(self.unadjusted_mw(like, start_s) for start_s in starts_s)
        excess_mw = fmean(map(self._load.mean_mw, starts_s)) - usual_mw
        most_mw = self._terms.adjustment_cap_share * max(usual_mw, 0.0)
        added_mw = min(max(excess_mw, -most_mw), most_mw)
        like = like._replace(adjusted_over_s=starts_s, capped=added_mw != excess_mw)
        if self._terms.adjustment == "ratio" and added_mw:
            return like._replace(ratio=1 + added_mw / usual_mw)
        return like._replace(added_mw=added_mw)

    def _hours_before(self, run: range) -> range:
        """An earlier event in those hours would pull the baseline down, so they go before it."""
        starts_s = self._hours_from(run.start)
        for earlier in reversed(self._runs):
            if earlier.start < starts_s.stop and starts_s.start < earlier.stop:
                starts_s = self._hours_from(earlier.start)
        return starts_s

    def _hours_from(self, opening_s: int) -> range:
        since_s = self._load.floor_s(opening_s, HOUR_S) - self._terms.adjustment_starts_h * HOUR_S
        return range(since_s, since_s + self._terms.adjusted_over_h * HOUR_S, self._load.step_s)
