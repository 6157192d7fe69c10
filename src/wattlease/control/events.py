"""Answering grid events. One that is due soon is shed first, and promised once servers confirm."""

from dataclasses import dataclass, field
from datetime import timedelta

import msgspec

from wattlease.control.admission import watts
from wattlease.control.event_views import event_view
from wattlease.control.limits import Limit, lead_s, levels
from wattlease.control.office import Office, Reply
from wattlease.control.picture import Picture
from wattlease.ledger.entries import EventAnswered
from wattlease.ledger.records import Event
from wattlease.model.api import MAX_LIVE_EVENTS, MAX_NOTICE_S, EventRequest, ProblemError
from wattlease.model.timing import LeaseTime

EARLY_S = 0.06
"""A meter that samples 20 times a second must see the target met by the deadline."""
LINGER_S = 0.25
"""A limit is kept this long past its window, for the difference between calendars."""
LATE_S = 5.0
OUTAGE_S = 900.0
RECHECK_S = 1.0
MAX_WAITING_CLIENTS = 100


@dataclass
class Pending:
    event: Event
    since: LeaseTime
    replies: list[Reply] = field(default_factory=list)
    logged: bool = False


class Events:
    def __init__(self, office: Office) -> None:
        self._office = office
        site = office.inventory.site
        self._lead_s = lead_s(site.timing, site.ratings)
        self._pending: dict[str, Pending] = {}

    @property
    def awaiting_servers(self) -> bool:
        return any(not pending.logged for pending in self._pending.values())

    def begun(self, now: LeaseTime) -> list[Limit]:
        return [limit for limit in self._office.limits.values() if self._has_begun(limit, now)]

    def schedule(self, picture: Picture) -> None:
        """Decide which of the events that are within their lead can still wait."""
        for limit in self._office.limits.values():
            near = limit.due - self._lead_s <= picture.now
            limit.early = near and self._office.admission(picture).can_wait(limit)

    def _has_begun(self, limit: Limit, now: LeaseTime) -> bool:
        return limit.due - self._lead_s <= now and not limit.early

    def refresh(self, now: LeaseTime) -> None:
        """Bring the limits into line with the ledger and the calendar."""
        office = self._office
        events = {name: pending.event for name, pending in self._pending.items()}
        old, office.limits = office.limits, {}
        for name, event in (events | office.ledger.open_events).items():
            if event.target_w is None or event.cancelled_at is not None:
                continue
            limit = self._limit(event, event.target_w)
            if known := old.get(name):
                limit.credit_j, limit.least_end = known.credit_j, known.least_end
                limit.early = known.early
            # Once shedding has begun, not even a step of every calendar ends the window early.
            if limit.least_end is None and limit.due - self._lead_s <= now:
                limit.least_end = limit.end
            if limit.least_end is not None:
                limit.end = max(limit.end, limit.least_end)
                limit.due = min(limit.due, known.due) if known else limit.due
            if now < limit.end:
                office.limits[name] = limit

    def answer_again(self, request: EventRequest, reply: Reply, now: LeaseTime) -> bool:
        """Deal with an id that is already known. False if it is new."""
        pending = self._pending.get(request.id)
        event = pending.event if pending else self._office.ledger.state.events.get(request.id)
        if event is None:
            return False
        if event.request != request:
            raise ProblemError("conflict", f"event {request.id!r} exists with a different body")
        if pending:
            pending.replies = [*pending.replies[-MAX_WAITING_CLIENTS:], reply]
        else:
            reply(msgspec.json.encode(event_view(event, self._office, now)))
        return True

    def submit(self, request: EventRequest, actor: str, reply: Reply, picture: Picture) -> None:
        now = picture.now
        if len(self._office.limits) >= MAX_LIVE_EVENTS:
            raise ProblemError("over_limit", f"{MAX_LIVE_EVENTS} events are already booked")
        event, _ = self.judge(request, actor, picture)
        pending = self._pending[request.id] = Pending(event, now, [reply])
        self.refresh(now)
        self.schedule(picture)
        limit = self._office.limits.get(request.id)
        if limit is None or not self._has_begun(limit, now):
            self._log(pending, now)

    def judge(self, request: EventRequest, actor: str, picture: Picture) -> tuple[Event, Limit]:
        """The answer that a request would get, and the limit that it asks for."""
        office, now = self._office, picture.now
        scope = office.inventory.scope(request.hall)
        start = request.start or office.clock.calendar(now)
        # A request that had to wait for a leader was sent no later than its start.
        baseline_w = office.baseline_w(picture, scope, start.timestamp())
        event = Event(request, start, baseline_w, actor)
        self._check_times(event, now)
        target_w = (request.limit_mw or 0) * 1e6 or baseline_w - (request.drop_mw or 0) * 1e6
        limit = self._limit(event, target_w)
        admission = office.admission(picture)
        if limit.due <= now:
            self._refuse(event, 0.0, f"the deadline passed {now - limit.due:.1f} s ago")
        elif fault := picture.unmetered(scope):
            if now < office.fleet.since + LATE_S:
                raise ProblemError("unavailable", fault)
            self._refuse(event, 0.0, fault)
        elif eroded := admission.eroded_by(limit):
            self._refuse(event, 0.0, f"event {eroded.id!r} needs this time to park jobs")
        elif admission.floor(scope, limit.due).power_w > target_w:
            self._refuse_with_offer(event, limit, picture)
        else:
            event.target_w = target_w
        return event, limit

    def settle(self, picture: Picture) -> None:
        """Log the acceptances that acknowledgements now cover, and refuse those out of time."""
        office, now = self._office, picture.now
        for name, pending in list(self._pending.items()):
            if pending.logged:
                continue
            event, limit = pending.event, office.limits.get(name)
            if event.target_w is None:
                pass
            elif limit is None or now > limit.due:
                self._refuse(event, 0.0, "too few servers confirmed their orders in time")
            elif not self._has_begun(limit, now):
                pass
            elif picture.bound_w(limit.due, limit.scope) > levels(limit, picture).ceiling_w:
                if now - pending.since < RECHECK_S or self._still_feasible(limit, pending, picture):
                    continue
                self._refuse_with_offer(event, limit, picture)
            self._log(pending, now)
        self.refresh(now)

    def _still_feasible(self, limit: Limit, pending: Pending, picture: Picture) -> bool:
        due = picture.now + limit.due - pending.since
        floor = self._office.admission(picture).floor(limit.scope, due, limit.id)
        return floor.power_w <= limit.target_w

    def _check_times(self, event: Event, now: LeaseTime) -> None:
        calendar = self._office.clock.calendar(now)
        if event.start - calendar > timedelta(seconds=MAX_NOTICE_S):
            raise ProblemError("invalid", "start is more than a year away")
        late_s = (calendar - event.start).total_seconds() - event.request.deadline_s
        # A request that waited for the cluster is owed an answer. One sent late is a mistake.
        just_back = now - self._office.fleet.since < 2 * LATE_S
        if late_s > (OUTAGE_S if just_back else LATE_S):
            raise ProblemError("invalid", f"the deadline passed {late_s:.0f} s ago: check start")

    def _limit(self, event: Event, target_w: float) -> Limit:
        office = self._office
        start, due, end = map(office.clock.lease_time, (event.start, event.due, event.end))
        scope = office.inventory.scope(event.request.hall)
        return Limit(
            event.request.id,
            scope,
            target_w,
            event.baseline_w,
            start,
            due - EARLY_S,
            end + LINGER_S,
        )

    def _refuse_with_offer(self, event: Event, limit: Limit, picture: Picture) -> None:
        admission = self._office.admission(picture)
        left_s = limit.due - picture.now
        feasible_w, limited_by = admission.offer(limit.scope, left_s, event.baseline_w, limit.id)
        floor = watts(event.baseline_w - feasible_w)
        reason = f"within {left_s:.1f} s power is firm down to {floor}: {limited_by}"
        self._refuse(event, feasible_w, reason)

    def _refuse(self, event: Event, feasible_w: float, reason: str) -> None:
        event.target_w, event.feasible_w, event.reason = None, feasible_w, reason

    def _log(self, pending: Pending, now: LeaseTime) -> None:
        office, name = self._office, pending.event.request.id

        def answer() -> None:
            del self._pending[name]
            view = event_view(office.ledger.state.events[name], office, now)
            office.host.log("event answered", id=name, result=view.result, reason=view.reason)
            for reply in pending.replies:
                reply(msgspec.json.encode(view))

        pending.logged = office.append(
            EventAnswered(pending.event), pending.event.submitted_by, answer
        )
