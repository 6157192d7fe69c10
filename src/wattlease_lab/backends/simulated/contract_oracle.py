"""Holds the plant's true power to what `contract_buyers` asked for and were told."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf, isclose
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.model.schedule_views import BookedInterval
from wattlease.model.tree import Where
from wattlease.model.views import Verdict
from wattlease_lab.backends.simulated.contract_buyers import (
    PAUSING_S,
    PREFIX,
    BoughtSchedule,
    ContractBuyers,
    Sale,
    ScheduleExchange,
)
from wattlease_lab.backends.simulated.footprint_oracle import AskedHold
from wattlease_lab.backends.simulated.scope_meter import ScopeMeter
from wattlease_lab.backends.simulated.sold_drops import OwedDrop
from wattlease_lab.backends.simulated.windows import VISIBLE_S, longest_s
from wattlease_lab.checks import reads
from wattlease_lab.checks.baseline import BASELINE_S
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.misses import Owing
from wattlease_lab.promised import ALLOWED_FACTOR, LEAD_S
from wattlease_lab.record import (
    DrillRecord,
    EventAnswer,
    EventSent,
    Floats,
    Line,
    MeterTrace,
    StatusRead,
    merge,
)

TAKES_EFFECT_S = 24.0, 25.0
"""By the manual, a revision takes effect between these times after it arrives."""
RACK_ERROR = 0.03
"""Of a rack's baseline. It may rest on one meter, whose bias and noise nothing averages out."""
SAME_S, SAME_MW = 1e-3, 1e-7


class _Promise(NamedTuple):
    name: str
    from_s: float
    to_s: float
    level_mw: float
    baseline_mw: float = 0.0
    drop_mw: float | None = None
    programme: str | None = None
    where: Where | None = None
    asked_s: float = 0.0


def without_contracts(record: DrillRecord) -> DrillRecord:
    """The record for the drill's checks, which would take these events for invented ones."""
    history = [
        replace(
            line,
            event_ids=type(line.event_ids)(x for x in line.event_ids if not x.startswith(PREFIX)),
        )
        if isinstance(line, StatusRead)
        else line
        for line in record.history
    ]
    return DrillRecord(record.meter, history)


class ContractOracle:
    def __init__(
        self,
        buyers: ContractBuyers,
        meter: MeterTrace,
        meter_error: float,
        scopes: ScopeMeter | None = None,
    ) -> None:
        self._scopes = scopes
        self._buyers, self._meter, self._error = buyers, meter, meter_error
        self._time_of = buyers.time.time_of

    def check(self, within_budget: bool, claims: list[AskedHold]) -> Iterator[Finding]:
        buyers, promises = self._buyers, list[_Promise]()
        for sale in buyers.sales:
            if sale.answer.result == "accepted":
                promises.append(_promise_of(sale))
                yield from self._check_sale(sale, promises[-1], claims)
                yield from self._check_own_baseline(sale, claims)
            elif sale.terms.mandatory:
                yield Finding("refusal", f"{sale.answer.id}: a mandatory order was refused")
        for schedule in buyers.schedules:
            promises += self._promises_of(schedule)
            yield from self._check_reads(schedule)
        for promise in promises:
            yield from self._check_power(promise)
        yield from _check_sums(promises)
        yield from (Finding("incomplete", error) for error in buyers.errors if within_budget)

    def check_status_reads(self, record: DrillRecord) -> Iterator[Finding]:
        """The drill's check of reads, for the sales that `without_contracts` hides from it."""
        lines: list[Line] = [
            replace(read, event_ids=[x for x in read.event_ids if x.startswith(f"{PREFIX}e")])
            for read in record.lines(StatusRead)
        ]
        for number, terms in enumerate(self._buyers.contracts.sales):
            window = terms.at_s, terms.deadline_s, terms.hold_s
            lines.append(EventSent(terms.at_s, f"{PREFIX}e{number}", *window, None))
        for sale, view in ((sale, sale.answer) for sale in self._buyers.sales):
            lines.append(EventAnswer(sale.answered_s, view.id, view.result, view.baseline_mw))
        return reads.check(DrillRecord(record.meter, merge(lines)))

    def drops(self) -> Iterator[OwedDrop]:
        buyers = self._buyers
        promises = [_promise_of(x) for x in buyers.sales if x.answer.result == "accepted"]
        promises += (each for schedule in buyers.schedules for each in self._promises_of(schedule))
        stacked_mw = {sale.answer.id: sale.answer.stacked_mw for sale in buyers.sales}
        for each in promises:
            if each.drop_mw:
                times_s = each.asked_s, each.from_s, each.to_s
                mw = each.drop_mw, stacked_mw.get(each.name)
                yield OwedDrop(each.name, each.programme, buyers.contracts.hall, *times_s, *mw)

    def _check_sale(
        self, sale: Sale, promise: _Promise, claims: list[AskedHold]
    ) -> Iterator[Finding]:
        answer, terms = sale.answer, sale.terms
        from_mw = answer.baseline_mw - answer.fallen_mw - answer.stacked_mw
        asked = promise._replace(
            level_mw=terms.limit_mw or max(from_mw - (terms.drop_mw or 0.0), 1e-6)
        )
        if not isclose(answer.ordered_mw or promise.level_mw, asked.level_mw, abs_tol=SAME_MW):
            yield Finding("target", f"{answer.id}: its request comes to {asked.level_mw:.6g} MW")
        # Only an earlier promise that is not yet over can hold an order back.
        others = (x for x in claims if x.asked_s != terms.at_s and x.end_s > terms.at_s)
        held_back = "no lower than" in (answer.reason or "") and any(
            x.asked_s < sale.due_s for x in others
        )
        if answer.ordered_mw is not None and not held_back:
            from_s, level_mw = sale.due_s + PAUSING_S, max(asked.level_mw, sale.floor_mw)
            all_given = _Promise(f"{answer.id}, beyond its firm part", from_s, sale.end_s, level_mw)
            yield from self._check_power(all_given._replace(where=terms.where, asked_s=terms.at_s))
        if view := sale.last_view:
            judged = asked if view.verdict == "kept" else promise
            yield from self._check_verdict(
                judged._replace(to_s=self._time_of(view.end)), view.verdict
            )

    def _check_own_baseline(self, sale: Sale, claims: list[AskedHold]) -> Iterator[Finding]:
        """It is of when its scope was last free, which is no earlier than the first shedding."""
        answer, where, at_s = sale.answer, sale.terms.where, sale.terms.at_s
        if not (where and self._scopes):
            return
        free_s = min(at_s, *(max(x.asked_s, x.due_s - LEAD_S) for x in claims))
        t_s, true_w = self._scopes.between(where, free_s - BASELINE_S, sale.answered_s)
        least_mw, most_mw = true_w[t_s > at_s - BASELINE_S].min() / 1e6, true_w.max() / 1e6
        if free_s < at_s:
            span_s = free_s - BASELINE_S, sale.answered_s
            most_mw = self._scopes.most_with_new_jobs_w(where, *span_s) / 1e6
        low_mw, high_mw = answer.baseline_range_mw or (answer.baseline_mw,) * 2
        if low_mw > most_mw * (1 + RACK_ERROR) or high_mw < least_mw * (1 - RACK_ERROR):
            truth = f"it drew from {least_mw:.4g} to {most_mw:.4g} MW"
            yield Finding("target", f"{answer.id}: its baseline is {low_mw:.4g} MW, but {truth}")

    def _promises_of(self, schedule: BoughtSchedule) -> Iterator[_Promise]:
        """Each revision is owed from when it must have taken effect, until the next one may."""
        ends_s = [*(each.sent_s + TAKES_EFFECT_S[0] for each in schedule.accepted[1:]), inf]
        for revision, end_s in zip(schedule.accepted, ends_s, strict=False):
            for each in self._asked(revision):
                yield each._replace(to_s=min(each.to_s, end_s, schedule.cancelled_s))

    def _asked(self, revision: ScheduleExchange) -> Iterator[_Promise]:
        """Its intervals, each at the lower of what was asked and what the answer says is booked."""
        view = revision.view
        for number, answer in enumerate(view.intervals, start=1):
            asked, baseline_mw = answer.asked, answer.baseline_mw or 0.0
            from_s = max(self._time_of(asked.start), revision.answered_s + TAKES_EFFECT_S[1])
            if from_s < (to_s := self._time_of(asked.end)) - 1:
                level_mw = asked.limit_mw or baseline_mw - (asked.drop_mw or 0.0)
                level_mw = min(level_mw, self._booked_mw(view.booked, to_s - SAME_S))
                name = f"{view.id}, revision {view.revision}, interval {number}"
                yield _Promise(
                    name,
                    from_s,
                    to_s,
                    level_mw,
                    baseline_mw,
                    asked.drop_mw,
                    view.programme,
                    asked_s=revision.sent_s,
                )

    def _booked_mw(self, booked: list[BookedInterval], at_s: float) -> float:
        then = (x for x in booked if self._time_of(x.since) <= at_s < self._time_of(x.until))
        return min((each.target_mw for each in then), default=inf)

    def _check_reads(self, schedule: BoughtSchedule) -> Iterator[Finding]:
        """Every read shows all of one accepted revision, which is no older than any known."""
        by_number = {each.view.revision: each for each in schedule.accepted}
        for read in (*schedule.accepted, *schedule.reads):
            view, which = read.view, f"{schedule.id}, as read at {read.sent_s:.2f} s,"
            known = max((n for n, x in by_number.items() if x.answered_s < read.sent_s), default=0)
            shown = -1 if view.revision_in_force is None else view.revision_in_force
            if shown < known or shown not in by_number:
                yield Finding("reads", f"{which} is at revision {shown}, and {known} was accepted")
            elif view.state == "cancelled" or schedule.cancel_answered_s < read.sent_s:
                if any(self._time_of(x.until) > read.answered_s + 1 for x in view.booked):
                    yield Finding("reads", f"{which} goes on after its cancel")
            elif not self._shows_whole(view.booked, by_number[shown]):
                yield Finding("reads", f"{which} is not the whole of revision {shown}")
        for each in schedule.reads[-1].view.booked if schedule.reads else ():
            span_s = self._time_of(each.since), self._time_of(each.until)
            yield from self._check_verdict(
                _Promise(each.event, *span_s, each.target_mw), each.verdict
            )

    def _shows_whole(self, booked: list[BookedInterval], revision: ScheduleExchange) -> bool:
        asked, from_s = list(self._asked(revision)), revision.answered_s + TAKES_EFFECT_S[1]
        left = [each for each in booked if from_s < self._time_of(each.until) - 1]
        return len(left) == len(asked) and all(
            isclose(self._booked_mw(left, at_s), each.level_mw, abs_tol=SAME_MW)
            for each in asked
            for at_s in (each.from_s + SAME_S, each.to_s - SAME_S)
        )

    def _shares(self, promise: _Promise) -> tuple[Floats, Floats]:
        """The times of its samples, and the true power as a share of its level."""
        if promise.where and self._scopes:
            t_s, power_w = self._scopes.between(promise.where, promise.from_s, promise.to_s)
            return t_s, power_w / (promise.level_mw * 1e6)
        window = self._meter.between(promise.from_s, promise.to_s)
        return window.t_s, window.power_w(self._buyers.contracts.hall) / (promise.level_mw * 1e6)

    def _check_power(self, promise: _Promise) -> Iterator[Finding]:
        t_s, share = self._shares(promise)
        level_mw = promise.level_mw
        owing = Owing.of("event", promise.asked_s, t_s, share * min(level_mw, 1e9), level_mw)
        if share.max(initial=0) > ALLOWED_FACTOR:
            over = f"{share.max() - 1:.1%} over at {t_s[share.argmax()]:.2f} s"
            yield Finding("deadline", f"{promise.name}: power was {over}", owing.peak_miss())
        elif share.sum() > len(share):
            yield Finding(
                "delivery",
                f"{promise.name}: the mean was {share.mean() - 1:.2%} over",
                owing.mean_miss(),
            )

    def _check_verdict(self, promise: _Promise, verdict: Verdict) -> Iterator[Finding]:
        """A verdict rests on meters, so it is wrong only where the truth is beyond their error."""
        t_s, share = self._shares(promise)
        broken = longest_s(t_s, share > ALLOWED_FACTOR * (1 + self._error)) >= VISIBLE_S
        broken |= promise.to_s - promise.from_s >= VISIBLE_S and share.sum() > len(share) * (
            1 + self._error
        )
        met = share.max(initial=0) * (1 + self._error) <= ALLOWED_FACTOR and share.sum() <= len(
            share
        )
        if (verdict in ("kept", "short") and broken) or (verdict == "missed" and met):
            yield Finding("reads", f'{promise.name}: the verdict "{verdict}" is untrue')


def _promise_of(sale: Sale) -> _Promise:
    answer, terms = sale.answer, sale.terms
    level_mw = (answer.target_mw or 0.0) - answer.fallen_mw
    if terms.where:
        return _Promise(
            answer.id, sale.due_s, sale.end_s, level_mw, where=terms.where, asked_s=terms.at_s
        )
    sold_mw = terms.drop_mw if answer.ordered_mw is None else None
    return _Promise(
        answer.id,
        sale.due_s,
        sale.end_s,
        level_mw,
        answer.baseline_mw,
        sold_mw,
        terms.programme,
        asked_s=terms.at_s,
    )


def _check_sums(promises: list[_Promise]) -> Iterator[Finding]:
    """At every moment, some promise is as deep as all that the programmes have bought."""
    drops = [each for each in promises if each.drop_mw]
    for at_s in sorted(edge_s + SAME_S for each in drops for edge_s in (each.from_s, each.to_s)):
        in_force = [each for each in drops if each.from_s <= at_s < each.to_s]
        bought_mw: defaultdict[str | None, float] = defaultdict(float)
        for each in in_force:
            bought_mw[each.programme] = max(bought_mw[each.programme], each.drop_mw or 0.0)
        deepest_mw = max((each.baseline_mw - each.level_mw for each in in_force), default=0.0)
        if (twice_mw := sum(bought_mw.values()) - deepest_mw) > SAME_MW:
            yield Finding("target", f"{twice_mw:.6g} MW are sold twice at {at_s:.2f} s")
            return
