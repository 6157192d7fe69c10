"""Judging one revision of a schedule, a few intervals at a time.

Each interval is judged as a booked event is, beside all that came before it. One that is infeasible
then stands in at what is on offer in it, so that the offers can all be taken together.
"""

from collections import deque
from dataclasses import replace as with_fields
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.control.events.answers import Events
from wattlease.control.limits import Limit
from wattlease.control.power import gate
from wattlease.control.power.admission import Admission
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.firm_offers import FirmOffer, least_offer
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.answering import LATE_S, check_times
from wattlease.ledger.entries import EventAmended, ScheduleAnswered
from wattlease.ledger.event_book import MOST_ACCEPTED
from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord
from wattlease.ledger.schedule_views import live_intervals
from wattlease.ledger.schedules import ScheduleAnswer
from wattlease.model.api import MAX_LIVE_EVENTS, EventRequest, ProblemError
from wattlease.model.schedule_views import IntervalAnswer
from wattlease.model.schedules import JUDGING_S, SHORTEST, ScheduleInterval, ScheduleRequest

DEADLINE_S = 10.0
"""An interval's event starts this long before it, which is when shedding usually begins."""
NOTICE_S = 24.0
"""A revision takes effect this long after it arrives, or later if its judging and one lead need it.
So it is in the log before any shedding for it must begin, and no server has to confirm it."""


class _Draft(NamedTuple):
    place: int
    """In the request's intervals."""
    event: EventRecord


class ScheduleTrial:
    def __init__(
        self, events: Events, request: ScheduleRequest, actor: str, snapshot: SiteSnapshot
    ) -> None:
        self._events, self._commitments = events, events.commitments
        self.request, self.actor = request, actor
        self.expires_at = snapshot.now + JUDGING_S
        self._asked_at = events.clock.calendar(snapshot.now)
        notice_s = max(NOTICE_S, JUDGING_S + events.commitments.lead_s)
        self._effective = self._asked_at + timedelta(seconds=notice_s)
        self._answers: dict[int, IntervalAnswer] = {}
        self._first: EventRecord | None = None
        """The first interval that counts from the site's own baseline. The others share that."""
        live = live_intervals(events.ledger.state, request.id, self._effective)
        self._replaced = {self._terms(x.request, x.due, x.end): x for x in live}
        """The intervals in force that this revision does not ask for again."""
        self._position = snapshot.inventory.scopes.position(snapshot.inventory.scope_of(request))
        self._sold = self._sold_to_others()
        self._kept: list[EventRecord] = []
        self._drafts = [x for n in range(len(request.intervals)) if (x := self._sort(n, snapshot))]
        self._unjudged = deque(self._drafts)
        self._limits = [x for it in self._cut_short() for x in self._commitments.parts(it)]
        """What takes the place of the replaced intervals, as far as it has been judged."""
        if len(self._commitments) + len(self._drafts) - len(self._replaced) > MAX_LIVE_EVENTS:
            raise ProblemError(
                "over_limit", f"at most {MAX_LIVE_EVENTS} events and intervals can be booked"
            )
        if self._drafts and events.ledger.events.accepted_count >= MOST_ACCEPTED:
            why = f"the log has {MOST_ACCEPTED} events and intervals, and keeps each for 13 months"
            raise ProblemError("over_limit", why)

    @property
    def judged(self) -> bool:
        return not self._unjudged

    def judge_next(self, snapshot: SiteSnapshot) -> None:
        place, event = self._unjudged.popleft()
        [limit], agendas = self._commitments.parts(event), self._events.agendas
        if fault := self._fault(limit, snapshot):
            fits, firm = False, FirmOffer(0.0, fault)
        else:
            agenda, wary = agendas.current(snapshot), agendas.for_offer(snapshot)
            fits = self._admission(agenda, limit).accepts()
            firm = least_offer(self._admission(x, limit).offer() for x in wary)
            firm = firm.in_doubt(*self._events.baselines.unproved_of(snapshot, event))
        floor_w = limit.baseline_w - firm.drop_w
        if fits or firm.drop_w:
            self._limits.append(limit if fits else with_fields(limit, target_w=floor_w))
        drop_w = event.baseline_w - (event.fallen_w or 0.0) - event.stacked_w - floor_w
        asked = self.request.intervals[place]
        self._answers[place] = IntervalAnswer(
            asked=asked,
            outcome="feasible" if fits else "infeasible",
            baseline_mw=event.baseline_w / 1e6,
            feasible_mw=max(drop_w, 0.0) / 1e6,
            feasible_limit_mw=floor_w / 1e6 if firm.drop_w else None,
            reason=None if fits else firm.explained,
            since=self._effective if asked.start < self._effective else None,
        )

    def _admission(self, agenda: Agenda, limit: Limit) -> Admission:
        return Admission(agenda, limit, self._revised(agenda), self._commitments.moving.limits)

    def still_stands(self, snapshot: SiteSnapshot) -> bool:
        """Whether it passes the gate as a whole. The site has moved on during its judging."""
        booked, agenda = [x.event for x in self._drafts], self._events.agendas.current(snapshot)
        if any(event.cancelled_at for event in self._kept):
            return False
        if not booked:
            return True
        others = self._sold_to_others()
        if any(x.request.drop_mw and others.most_w(x.due, x.end) > x.stacked_w for x in booked):
            return False
        if snapshot.allocations.maintenance or any(
            snapshot.unpromisable(x.scope, x.start) for x in self._limits
        ):
            return False
        return gate.objection(agenda, self._revised(agenda)) is None

    def entry(self) -> ScheduleAnswered:
        """The answer, once every interval has been judged."""
        request, answers = self.request, [answer for _, answer in sorted(self._answers.items())]
        answer = ScheduleAnswer(
            request.id, request.revision, request.hall, request.programme, self.actor, answers
        )
        answer = replace(answer, rack=request.rack, scope=request.scope)
        if infeasible := [each for each in answers if each.outcome == "infeasible"]:
            first = f"the first from {infeasible[0].asked.start.isoformat(timespec='seconds')}"
            reason = f"{len(infeasible)} of {len(answers)} intervals cannot be kept, {first}"
            return ScheduleAnswered(replace(answer, reason=f"{reason}: {infeasible[0].reason}"))
        cut_short = [
            EventAmended(
                x.request.id,
                x.revision,
                x.request,
                x.start,
                x.target_w or 0.0,
                x.steps,
                self._asked_at,
                stacked_w=x.stacked_w,
            )
            for x in self._cut_short()
        ]
        dropped = [x.request.id for x in self._replaced.values() if x.due >= self._effective]
        return ScheduleAnswered(answer, [x.event for x in self._drafts], cut_short, dropped)

    def _revised(self, agenda: Agenda) -> Agenda:
        replaced = {event.request.id for event in self._replaced.values()}
        return agenda.of([*(x for x in agenda.limits if x.id not in replaced), *self._limits])

    def _cut_short(self) -> list[EventRecord]:
        """A replaced interval goes on until the new ones take effect, so that there is no hole."""
        return [
            replace(x, revision=x.revision + 1, request=replace(x.request, hold_s=hold_s))
            for x in self._replaced.values()
            if (hold_s := (self._effective - x.due).total_seconds()) > 0
        ]

    def _sold_to_others(self) -> OtherProgrammes:
        others = (x for x in self._commitments.events() if x.schedule != self.request.id)
        return OtherProgrammes(self._amounts(self.request.intervals[0]), others, self._position)

    def _fault(self, limit: Limit, snapshot: SiteSnapshot) -> str | None:
        fault = snapshot.unpromisable(limit.scope, limit.start)
        just_elected = snapshot.now < self._events.server_table.since + LATE_S
        if just_elected and (fault or snapshot.scheduler_silent):
            raise ProblemError("unavailable", fault or "the scheduler's adapter has not reported")
        return fault

    def _sort(self, place: int, snapshot: SiteSnapshot) -> _Draft | None:
        """Answer an interval that needs no judging, or else draft its event."""
        asked = self.request.intervals[place]
        terms = self._terms(self._amounts(asked), asked.start, asked.end)
        if kept := self._replaced.pop(terms, None):
            self._kept.append(kept)
            self._answers[place] = IntervalAnswer(asked, "unchanged", kept.baseline_w / 1e6)
        elif asked.end < self._effective + SHORTEST:
            self._answers[place] = IntervalAnswer(asked, "passed")
        else:
            return _Draft(place, self._draft(replace(terms, id=self._free_id(place)), snapshot))
        return None

    def _draft(self, request: EventRequest, snapshot: SiteSnapshot) -> EventRecord:
        if self._first is None or request.baseline_mw:
            event = self._events.draft(request, self.actor, snapshot)
            self._first = self._first if request.baseline_mw else event
        else:
            event = replace(self._first, request=request, start=request.start or self._asked_at)
            check_times(event, self._asked_at, 0.0)
        event.schedule = self.request.id
        self._sold.stack(event)
        return event

    def _free_id(self, place: int) -> str:
        name = f"{self.request.id}.{self.request.revision}.{place + 1}"
        while name in self._events.ledger.state.events or name in self._commitments:
            name += "+"
        return name

    def _terms(self, amounts: EventRequest, since: datetime, until: datetime) -> EventRequest:
        """A nameless request for as much of a span as is left once this revision takes effect."""
        due = max(since, self._effective).astimezone(UTC)
        start, hold_s = due - timedelta(seconds=DEADLINE_S), (until - due).total_seconds()
        return replace(amounts, id="", start=start, hold_s=hold_s)

    def _amounts(self, asked: ScheduleInterval) -> EventRequest:
        return EventRequest(
            id="",
            deadline_s=DEADLINE_S,
            hold_s=0.0,
            drop_mw=asked.drop_mw,
            limit_mw=asked.limit_mw,
            hall=self.request.hall,
            rack=self.request.rack,
            scope=self.request.scope,
            baseline_mw=asked.baseline_mw,
            programme=self.request.programme,
        )
