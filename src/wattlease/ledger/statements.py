"""The history and monthly statements, from the ledger alone."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import groupby
from operator import itemgetter
from statistics import fmean
from typing import TypeVar

from wattlease.ledger.chronicle import HOUR_S, Hour, position
from wattlease.ledger.event_views import verdict_of
from wattlease.ledger.figures import counted_from_w, figures_of
from wattlease.ledger.limit_losses import lost_between
from wattlease.ledger.points import points_of
from wattlease.ledger.programmes import adds_up, sold_drops, sold_w
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.reserves import ReserveRecord
from wattlease.ledger.standing_views import stated_limits
from wattlease.ledger.terms import TermsHistory
from wattlease.model import api
from wattlease.model.api import ProblemError
from wattlease.model.chronicle import (
    MOST_DAYS_A_REQUEST,
    AskedPart,
    HourView,
    StatedEvent,
    StatedReserve,
    StatedTerms,
    Statement,
    month_span,
)
from wattlease.model.shares import HOLD_PREFIX
from wattlease.model.views import OFFER_DEADLINES_S
from wattlease.replication.pieces import Pieces, at_once

LONGEST_DEADLINE = timedelta(days=1)
LOOKED_AT, STATED = 2000, 50
"""Records in one piece of a statement: of those that may belong in it, and of those that do."""

Given = TypeVar("Given")
Made = TypeVar("Made")


def history(request: api.GetHistory, state: State) -> list[HourView]:
    if not timedelta() < request.until - request.since <= timedelta(days=MOST_DAYS_A_REQUEST):
        raise ProblemError(
            "invalid", f"until must be after since, by {MOST_DAYS_A_REQUEST} days at most"
        )
    return [_hour_view(hour) for hour in _between(state.hours, request.since, request.until)]


def statement(request: api.GetStatement, site: str, state: State, at: datetime) -> Statement:
    return at_once(statement_in_pieces(request, site, state, at))


def statement_in_pieces(
    request: api.GetStatement, site: str, state: State, at: datetime
) -> Pieces[Statement]:
    """Entries may be applied between two pieces. It has the records that there were at first."""
    since, until = _edges(request)
    if (gone := state.forgotten_until) and since < gone:
        raise ProblemError(
            "not_found", f"records are kept for 13 months, and some up to {gone:%Y-%m-%d} are gone"
        )
    every, sold = list(state.events.values()), list(state.reserves.values())
    standing, hours = list(state.standing_limits.values()), _between(state.hours, since, until)
    buyers = {x.name for x in state.access.tokens.values() if x.role in ("grid", "fleet")}
    asked = yield from _gathered(every, partial(_due_between, since, min(until, at)), LOOKED_AT)
    accepted = sorted((x for x in asked if x.target_w is not None), key=lambda x: x.due)
    complete = until <= at and all(event.closed for event in accepted)
    events = yield from _gathered(accepted, partial(map, _stated), STATED)
    terms = yield from _gathered(
        accepted if request.terms else [], partial(map, lambda x: _stated_terms(x, buyers)), STATED
    )
    available_s = _available_s(hours, state.reserves, since, until)
    fired = Counter(event.reserve for event in events)
    missed = Counter(event.reserve for event in events if event.verdict in ("missed", "short"))

    def stated_reserves(some: list[ReserveRecord]) -> Iterator[StatedReserve]:
        for reserve in some:
            name, periods = reserve.request.id, reserve.periods
            if (
                not periods
                or until <= periods[0][0]
                or (periods[-1][1] <= since and not fired[name])
            ):
                continue
            if (sold_s := _sold_s(reserve, since, min(until, at))) or fired[name]:
                spans_h = sold_s / HOUR_S, min(available_s[name], sold_s) / HOUR_S
                yield StatedReserve(name, reserve.request.mw, *spans_h, fired[name], missed[name])

    reserves = yield from _gathered(sold, stated_reserves, LOOKED_AT)
    limits = yield from _gathered(standing, lambda x: stated_limits(x, since, until), STATED)
    return Statement(
        site=site,
        month=request.month,
        complete=complete,
        events=events,
        reserves=reserves,
        standing_limits=limits,
        refused=len(asked) - len(accepted),
        watched_h=sum(x.watched_s * _inside(x, since, until) for x in hours) / HOUR_S,
        consumed_mwh=sum(x.energy_j * _inside(x, since, until) for x in hours) / HOUR_S / 1e6,
        terms=terms,
        limits_lost_server_s=lost_between(state.limit_losses, since, until),
    )


def _gathered(
    records: list[Given], make: Callable[[list[Given]], Iterable[Made]], in_a_piece: int
) -> Pieces[list[Made]]:
    """A short list takes no piece of its own."""
    made: list[Made] = []
    for first in range(0, len(records), in_a_piece):
        if len(records) > in_a_piece:
            yield
        made += make(records[first : first + in_a_piece])
    return made


def _due_between(since: datetime, until: datetime, events: list[EventRecord]) -> list[EventRecord]:
    """Without those of rows and racks, which are sold to nobody."""
    earliest = since - LONGEST_DEADLINE  # To work out when each of 13 months was due takes long.
    near = (event for event in events if earliest <= event.start < until)
    return [event for event in near if since <= event.due < until and event.is_sold]


def _edges(request: api.GetStatement) -> tuple[datetime, datetime]:
    first, last = month_span(request.month)
    since, until = request.since or first, request.until or last
    if (request.since is None) != (request.until is None):
        raise ProblemError("invalid", "give both since and until, or neither")
    if max(abs(since - first), abs(until - last)) >= timedelta(days=1):
        raise ProblemError("invalid", "since and until must be within a day of the month's edges")
    return since, until


def _span_of(hour: Hour) -> tuple[datetime, datetime]:
    start = datetime.fromtimestamp(hour.number * HOUR_S, UTC)
    return start, start + timedelta(hours=1)


def _inside(hour: Hour, since: datetime, until: datetime) -> float:
    """The share of the hour that is in the span. In India, a month begins half way through one."""
    start, end = _span_of(hour)
    return (min(end, until) - max(start, since)) / (end - start)


def _available_s(
    hours: list[Hour], reserves: dict[str, ReserveRecord], since: datetime, until: datetime
) -> defaultdict[str, float]:
    """An hour that lies in two months is shared by how long the reserve was sold in each."""
    available_s = defaultdict[str, float](float)
    for hour in hours:
        start, end = _span_of(hour)
        is_split = start < since or until < end
        for name, span_s in hour.available_s.items():
            share = 1.0
            if is_split and name in reserves and (sold_s := _sold_s(reserves[name], start, end)):
                share = _sold_s(reserves[name], max(start, since), min(end, until)) / sold_s
            available_s[name] += span_s * share
    return available_s


def _between(hours: list[Hour], since: datetime, until: datetime) -> list[Hour]:
    """Those that overlap the span."""
    first, last = int(since.timestamp() // HOUR_S), int(-(-until.timestamp() // HOUR_S))
    return hours[position(hours, first) : position(hours, last)]


def _hour_view(hour: Hour) -> HourView:
    firm_w = (hour.firm_w.get(round(deadline_s)) for deadline_s in OFFER_DEADLINES_S)
    return HourView(
        since=datetime.fromtimestamp(hour.number * HOUR_S, UTC),
        watched_s=hour.watched_s,
        mean_mw=hour.energy_j / hour.watched_s / 1e6,
        least_mw=hour.least_w / 1e6,
        most_mw=hour.most_w / 1e6,
        firm_mw=[None if each_w is None else each_w / 1e6 for each_w in firm_w],
        available_s=dict(hour.available_s),
    )


def _stated(event: EventRecord) -> StatedEvent:
    figures = event.figures or figures_of(event, points_of(event), still_open=not event.closed)
    return StatedEvent(
        id=event.request.id,
        reserve=event.reserve,
        hall=event.request.hall,
        scope=event.request.scope or None,
        due=event.due,
        end=max(event.end, event.due),
        verdict=verdict_of(event),
        owed_mw=_mean_drop_mw(event),
        delivered_mwh=figures.delivered_mwh,
    )


def _mean_drop_mw(event: EventRecord) -> float:
    """Each drop counts for as long as it was owed. A window that never opened has its last."""

    def own_mw(owed_w: float) -> float:
        return max(counted_from_w(event) - event.stacked_w - owed_w, 0.0) / 1e6

    if event.sold_mw:
        last_mw = event.sold_mw[-1][1]
        parts = [(x.drop_mw or 0.0, x.until - x.since) for x in _fired(event)]
    else:
        # `stacked_w` is of the last terms. Earlier ones may have been stacked on more or less.
        sold_mw = {x.since: x.drop_w / 1e6 for x in sold_drops(event)} if event.steps else {}
        last_mw = own_mw(event.owed_w)
        parts = [
            (sold_mw.get(since, own_mw(w)), until - since) for since, until, w in event.spans()
        ]
    if not parts:
        return last_mw
    return fmean([mw for mw, _ in parts], [span.total_seconds() for _, span in parts])


def _stated_terms(event: EventRecord, buyers: set[str]) -> StatedTerms:
    request, every = event.request, TermsHistory(event)
    return StatedTerms(
        id=request.id,
        parts=_fired(event)
        if event.sold_mw
        else [
            _asked(event, terms.request, terms.since, terms.until)
            for terms in every.views(range(len(every)))
            if terms.since and terms.until
        ],
        programme=HOLD_PREFIX if request.id.startswith(HOLD_PREFIX) else request.programme or None,
        reserve=event.reserve,
        hall=request.hall,
        scope=request.scope or None,
        within=event.within,
        baseline_mw=None if request.hall or request.scope else request.baseline_mw,
        eased_by=every.eased_by(),
        lost_server_s=event.lost_by_team and dict(event.lost_by_team),
        other_sender=None if event.reserve or event.submitted_by in buyers else event.submitted_by,
    )


def _fired(event: EventRecord) -> list[AskedPart]:
    """A call that came again, and deepened nothing, begins no new part."""
    steps = [next(alike) for _, alike in groupby(event.sold_mw, key=itemgetter(1))]
    ends = [*(since for since, _ in steps[1:]), event.end]
    parts, since = [], max(event.due, steps[0][0])
    for (_, drop_mw), end in zip(steps, ends, strict=True):
        if since < (until := min(end, event.end)):
            parts.append(AskedPart(since, until, drop_mw))
            since = until
    return parts


def _asked(
    event: EventRecord, request: api.EventRequest, since: datetime, until: datetime
) -> AskedPart:
    if request.limit_mw and adds_up(request):  # It is a share of a fleet's drop.
        return AskedPart(since, until, sold_w(event) / 1e6)
    if (request.hall or request.scope) and request.limit_mw:
        return AskedPart(since, until, max(counted_from_w(event) / 1e6 - request.limit_mw, 0.0))
    return AskedPart(since, until, request.drop_mw, request.limit_mw)


def _sold_s(reserve: ReserveRecord, since: datetime, until: datetime) -> float:
    until = min(until, reserve.cancelled_at or until)
    spans = (min(end, until) - max(start, since) for start, end in reserve.periods)
    return sum(max(span.total_seconds(), 0.0) for span in spans)
