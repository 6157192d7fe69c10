"""Answering schedules. Their judging is spread over many short steps, so that rounds go on."""

from dataclasses import dataclass, field
from functools import partial
from math import inf

from wattlease.control.events.answers import MAX_WAITING_CLIENTS, Events
from wattlease.control.events.schedule_trial import ScheduleTrial
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger import entries
from wattlease.ledger.schedule_views import schedule_view
from wattlease.ledger.schedules import ScheduleAnswer
from wattlease.model.api import Caller, Outcome, Problem, ProblemError, Reply
from wattlease.model.schedules import ScheduleRequest
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import BUSY, EXPIRED
from wattlease.replication.handler import encode

INTERVALS_A_STEP = 4
"""With 20 steps a second, a day of half-hours is answered in 0.6 s, and the longest in 5 s."""
MOST_WAITING = 8
"""Of submissions, and again of previews."""
MOVED_ON = "the site changed while the schedule was being judged: send it again"


@dataclass(eq=False)
class _QueuedSchedule:
    """A request from its arrival until its answer."""

    request: ScheduleRequest
    actor: str
    replies: list[Reply] = field(default_factory=list)
    expires_s: float = -inf
    """When its last sender gives it up, by the calendar."""
    trial: ScheduleTrial | None = None
    """Once its turn has come."""
    entry: entries.ScheduleAnswered | None = None
    """Once it has been judged. The intervals that it books count from then on."""
    at_gate: bool = False
    """It is not accepted while another scheduler's jobs start unasked."""
    appended: bool = False


class ScheduleDesk:
    """Submissions are judged one after another, and previews in the time that they leave."""

    def __init__(self, events: Events) -> None:
        self._events, self._commitments = events, events.commitments
        self._state, self._clock = events.ledger.state, events.clock
        self._submitted: list[_QueuedSchedule] = []
        self._previews: list[_QueuedSchedule] = []

    @property
    def busy(self) -> bool:
        return bool(self._submitted or self._previews)

    def is_deciding(self, name: str) -> bool:
        return any(each.request.id == name for each in self._submitted)

    def would_mislead(self, name: str, now: LeaseTime) -> bool:
        """Whether a read could make a sender think that a request still in hand had failed."""
        is_new, at_s = name not in self._state.schedules, self._clock.seconds(now)
        return any(x.request.id == name and (is_new or x.expires_s < at_s) for x in self._submitted)

    def submit(
        self, request: ScheduleRequest, caller: Caller, reply: Reply, now: LeaseTime
    ) -> None:
        if any(
            each.request.id == request.id and each.request != request for each in self._submitted
        ):
            raise ProblemError("unavailable", f"schedule {request.id!r} is being decided")
        if answer := self._logged_answer(request):
            reply(self._view(answer, now))
        else:
            waiting = _join(self._submitted, request, caller.name, reply)
            waiting.expires_s = max(
                waiting.expires_s, caller.call.expires_s if caller.call else inf
            )

    def preview(self, request: ScheduleRequest, reply: Reply) -> None:
        self._refuse_if_cancelled(request.id)
        _join(self._previews, request, "", reply)

    def step(self, snapshot: SiteSnapshot) -> None:
        waiting = (self._submitted or self._previews)[0]
        try:
            if waiting.trial and not waiting.appended and snapshot.now > waiting.trial.expires_at:
                raise ProblemError("unavailable", "it was not decided in time: send it again")
            if self._submitted and not waiting.trial and snapshot.calendar_s > waiting.expires_s:
                raise ProblemError(EXPIRED.code, EXPIRED.message)
            if waiting.entry is None:
                self._judge(waiting, snapshot)
            if waiting.entry and not waiting.appended:
                self._log(waiting, waiting.entry, snapshot)
        except ProblemError as error:
            self._finish(waiting, error.problem, snapshot.now)

    def applied(self, change: entries.ScheduleChange, now: LeaseTime) -> None:
        """Bring the commitments into line with the ledger, which may have forgotten some events."""
        live, commitments = self._events.ledger.open_events, self._commitments
        names = [x.id for x in commitments.limits if x.id not in live or live[x.id].cancelled_at]
        if isinstance(change, entries.ScheduleAnswered):
            names += [*(x.id for x in change.cut_short), *(x.request.id for x in change.booked)]
        for name in names:
            commitments.changed(name, now)

    def _logged_answer(self, request: ScheduleRequest) -> ScheduleAnswer | None:
        """None if this is the schedule's next revision. It raises if it can never be answered."""
        name, schedule = request.id, self._state.schedules.get(request.id)
        if schedule is None:
            if request.revision:
                raise ProblemError("not_found", f"there is no schedule {name!r} to replace")
            return None
        if same := [answer for answer in schedule.answers if answer.request == request]:
            return same[0]
        self._refuse_if_cancelled(name)
        if request.revision != (last := schedule.answers[-1].revision) + 1:
            raise ProblemError(
                "conflict", f"schedule {name!r} is at revision {last}: replace it with {last + 1}"
            )
        return None

    def _refuse_if_cancelled(self, name: str) -> None:
        if (schedule := self._state.schedules.get(name)) and schedule.cancelled_at:
            raise ProblemError("conflict", f"schedule {name!r} was cancelled: use another id")

    def _judge(self, waiting: _QueuedSchedule, snapshot: SiteSnapshot) -> None:
        if (trial := waiting.trial) is None:
            waiting.trial = ScheduleTrial(self._events, waiting.request, waiting.actor, snapshot)
        elif not trial.judged:
            for _ in range(INTERVALS_A_STEP):
                if not trial.judged:
                    trial.judge_next(snapshot)
            # No job may start meanwhile that would void the offers of the intervals judged so far.
            self._events.hold_offer(
                snapshot.inventory.scope_of(waiting.request), snapshot, snapshot.now
            )
        else:
            self._conclude(waiting, trial, snapshot)

    def _conclude(
        self, waiting: _QueuedSchedule, trial: ScheduleTrial, snapshot: SiteSnapshot
    ) -> None:
        entry = trial.entry()
        if all(each.outcome == "passed" for each in entry.answer.intervals):
            raise ProblemError("invalid", "every interval is over, or about to be: check the dates")
        if waiting in self._previews:
            self._finish(waiting, self._view(entry.answer, snapshot.now), snapshot.now)
            return
        if not (entry.answer.reason or trial.still_stands(snapshot)):
            raise ProblemError("unavailable", MOVED_ON)
        waiting.entry = entry
        for event in entry.booked:
            self._commitments.propose(event, snapshot.now)
        waiting.at_gate = self._awaits_gate(entry, snapshot)

    def _log(
        self,
        waiting: _QueuedSchedule,
        entry: entries.ScheduleAnswered,
        snapshot: SiteSnapshot,
    ) -> None:
        now = snapshot.now
        if not (waiting.at_gate and snapshot.gate_open):
            waiting.appended = True
            answer, give_up = (
                partial(self._answer, waiting, now),
                partial(self._finish, waiting, BUSY, now),
            )
            self._events.decisions.append(entry, waiting.actor, answer, give_up)

    def _awaits_gate(self, entry: entries.ScheduleAnswered, snapshot: SiteSnapshot) -> bool:
        """Whether another scheduler's jobs start unasked, and an interval cannot bear that."""
        if not snapshot.gate_open or snapshot.scheduler_silent:
            return False
        limits = (x for event in entry.booked for x in self._commitments.of(event.request.id))
        return any(map(self._events.agendas.current(snapshot).needs_hold, limits))

    def _answer(self, waiting: _QueuedSchedule, now: LeaseTime) -> None:
        """Its entry did nothing if a cancel got into the log first."""
        try:
            answer = self._logged_answer(waiting.request)
            outcome = self._view(answer, now) if answer else Problem("unavailable", MOVED_ON)
        except ProblemError as error:
            outcome = error.problem
        self._finish(waiting, outcome, now)

    def _finish(self, waiting: _QueuedSchedule, outcome: Outcome, now: LeaseTime) -> None:
        (self._previews if waiting in self._previews else self._submitted).remove(waiting)
        for event in waiting.entry.booked if waiting.entry else ():
            self._commitments.withdraw(event.request.id, now)
        for reply in waiting.replies:
            reply(outcome)

    def _view(self, answer: ScheduleAnswer, now: LeaseTime) -> bytes:
        return encode(schedule_view(self._state, answer, self._clock.calendar(now)))


def _join(
    queue: list[_QueuedSchedule], request: ScheduleRequest, actor: str, reply: Reply
) -> _QueuedSchedule:
    """A client that has waited a while sends copies, which all get the one answer."""
    waiting = next((each for each in queue if each.request == request), None)
    if waiting is None:
        if len(queue) >= MOST_WAITING:
            raise ProblemError("unavailable", f"{MOST_WAITING} schedules are being judged")
        queue.append(waiting := _QueuedSchedule(request, actor))
    waiting.replies[1:] = waiting.replies[1:][-MAX_WAITING_CLIENTS:]
    waiting.replies.append(reply)
    return waiting
