"""Each interval of a month's events, against its baseline."""

from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime
from math import ceil
from typing import NamedTuple

from wattlease.config.contract_file import BaselineTerms, Contract
from wattlease.reports.settlement.baselines import GridBaselines, LikeDays, look_back_days
from wattlease.reports.settlement.metered import MeteredLoad, MissingReadingError
from wattlease.reports.settlement.owing import Obligation, owed_energy


class SettledInterval(NamedTuple):
    start: datetime
    """In the site's time zone."""
    events: list[str]
    unadjusted_mw: float
    baseline_mw: float
    metered_mw: float
    owed_mwh: float
    delivered_mwh: float
    """It is negative if the site drew more than its baseline."""
    paid_mwh: float
    shortfall_mwh: float


class SettledRun(NamedTuple):
    """Intervals on end that have events, and so share a baseline."""

    like: LikeDays | None
    """None if the grid gave its own baseline for all of them."""
    intervals: list[SettledInterval]

    @property
    def events(self) -> list[str]:
        return list(dict.fromkeys(name for each in self.intervals for name in each.events))


class IntervalSettler:
    def __init__(
        self,
        asked: Sequence[Obligation],
        load: MeteredLoad,
        contract: Contract,
        terms: BaselineTerms,
    ) -> None:
        """`asked` has other contracts' events and earlier months' too, since they lowered load."""
        self._load, self._contract, self._terms = load, contract, terms
        self._asked = defaultdict[int, list[Obligation]](list)
        for each in asked:
            first_s = load.floor_s(each.since_s, load.step_s)
            for start_s in range(first_s, ceil(each.until_s), load.step_s):
                self._asked[start_s].append(each)
        self._runs = _runs(sorted(self._asked), load.step_s)
        self._baselines = GridBaselines(load, terms, contract.holidays, self._runs)

    def _ours(self, run: range, since_s: float, until_s: float) -> list[int]:
        """Those of a run's intervals in a span that this contract pays for."""
        inside = (start_s for start_s in run if since_s <= start_s <= until_s - run.step)
        return [x for x in inside if any(each.is_ours for each in self._asked[x])]

    def count(self, since_s: float, until_s: float) -> int:
        return sum(len(self._ours(run, since_s, until_s)) for run in self._runs)

    def settle(self, since_s: float, until_s: float) -> list[SettledRun]:
        """Raises `ValueError` if a reading that it needs is missing."""
        settled = []
        for run in self._runs:
            if starts_s := self._ours(run, since_s, until_s):
                like = None if all(map(self._given_mw, starts_s)) else self._like_days(run)
                settled.append(SettledRun(like, [self._interval(x, like) for x in starts_s]))
        return settled

    def _like_days(self, run: range) -> LikeDays:
        try:
            return self._baselines.like_days(run)
        except MissingReadingError as error:
            raise MissingReadingError(
                f"{error}. The baseline of {self._asked[run.start][0].event.id!r} needs it. Give "
                f"readings from {look_back_days(self._terms)} days before the month, or list an "
                "earlier day that the grid leaves out in excluded_days, under [baseline]"
            ) from error

    def _given_mw(self, start_s: int) -> float | None:
        """The baseline that the grid sent with its events, weighted by how long each ran."""
        end_s = start_s + self._load.step_s
        given = [
            (each.event.baseline_mw, min(each.until_s, end_s) - max(each.since_s, start_s))
            for each in self._asked[start_s]
            if each.is_ours and each.event.baseline_mw
        ]
        whole_s = sum(span_s for _, span_s in given)
        return sum(mw * span_s for mw, span_s in given) / whole_s if given else None

    def _interval(self, start_s: int, like: LikeDays | None) -> SettledInterval:
        load, asked = self._load, self._asked[start_s]
        unadjusted_mw = baseline_mw = self._given_mw(start_s) or 0.0
        if like and not baseline_mw:
            unadjusted_mw = self._baselines.unadjusted_mw(like, start_s)
            baseline_mw = unadjusted_mw * like.ratio + like.added_mw
        metered_mw = load.mean_mw(start_s)
        end_s = start_s + load.step_s
        owed_mwh, all_mwh, our_share = owed_energy(asked, start_s, end_s, baseline_mw)
        fall_mwh = (baseline_mw - metered_mw) * load.step_s / 3600
        delivered_mwh = fall_mwh * our_share
        given_mwh = max(delivered_mwh, 0.0)
        # A fall that meets every contract leaves none short, though only one pays for each part.
        met_mwh = max(fall_mwh, 0.0) * (owed_mwh / all_mwh if all_mwh else 1.0)
        required_mwh = owed_mwh * (1 - self._contract.penalties.tolerance_share)
        return SettledInterval(
            start=load.local(start_s),
            events=list(dict.fromkeys(each.event.id for each in asked if each.is_ours)),
            unadjusted_mw=unadjusted_mw,
            baseline_mw=baseline_mw,
            metered_mw=metered_mw,
            owed_mwh=owed_mwh,
            delivered_mwh=delivered_mwh,
            paid_mwh=min(given_mwh, owed_mwh * self._contract.prices.paid_up_to_share),
            shortfall_mwh=max(0.0, round(required_mwh - met_mwh, 12)),
        )


def _runs(starts_s: list[int], step_s: int) -> list[range]:
    runs: list[range] = []
    for start_s in starts_s:
        first_s = runs.pop().start if runs and runs[-1].stop == start_s else start_s
        runs.append(range(first_s, start_s + step_s, step_s))
    return runs
