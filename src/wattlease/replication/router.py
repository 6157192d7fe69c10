"""A client's request from its arrival to its answer: forwarded, confirmed, queued and run."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from typing import NamedTuple

from wattlease import raft
from wattlease.model import api
from wattlease.model.api import Caller, Outcome, Problem, Reply, Request
from wattlease.model.calls import RequestArrival
from wattlease.model.lanes import HANDLING, Handling, Lane
from wattlease.model.members import waiting_in_words
from wattlease.model.schedules import JUDGING_S
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.replication import wire
from wattlease.replication.backlog import ANSWER_BYTES_PER_S, Backlog, Line, Ticket
from wattlease.replication.clock import CalendarClock
from wattlease.replication.forwarding import Answers

PATIENCE_S = 1.5
"""A request waits this long, which covers an election, before it fails as unavailable."""
QUEUE_S = 1.0
"""Of that, it waits this long for its turn."""
FORWARD_AGAIN_S = 0.25
SWEEP_S = FORWARD_AGAIN_S / 4
HUSH_S = 0.15
"""The longest that the leader's other work waits while a quorum confirms a grid request."""
HUSH_EVERY_S = 1.0
"""It waits so only this often, so that a stream of such requests cannot stop it."""
URGENT_S = 30.0
"""An event that is due later than this is only booked, and nothing is shed before its answer."""
MAX_WAITING = 2500
"""For one caller in one lane, so that no flood can take another's places."""

Handle = Callable[[Request, Caller, Reply, LeaseTime], None]
_Unhurried = (
    api.BookReserve
    | api.CancelReserve
    | api.BookStandingLimit
    | api.CancelStandingLimit
    | api.SubmitSchedule
    | api.CancelSchedule
)
"""Nothing is shed for these, so they must not take the time of a request for which something is."""
_ManySteps = api.SubmitSchedule | api.PreviewSchedule | api.GetStatement


class LeaderTerm(NamedTuple):
    leader: str
    term: int


@dataclass
class _Waiting:
    request: Request
    caller: Caller
    reply: Reply
    arrived_at: LeaseTime
    forwarded: bool
    """It came from another controller, and goes no further."""
    line: Line = "read"
    """Set when it is admitted."""
    sent_to: LeaderTerm | None = None
    sent_at: LeaseTime = LONG_AGO
    queued_at: LeaseTime = NEVER
    pieces: dict[int, dict[int, bytes]] = field(default_factory=dict)
    """Of its answer: by the boot of the controller that sent them, and then by index."""

    @property
    def handling(self) -> Handling:
        return HANDLING[type(self.request)]

    @property
    def place(self) -> tuple[Lane, str]:
        return self.handling.lane, self.caller.name


class RequestRouter:
    def __init__(
        self,
        node: raft.Node,
        clock: CalendarClock,
        send: Callable[[str, object], None],
        boot: int,
        patience_s: float,
        start_and_deadline: Callable[[str], tuple[datetime, float] | None],
    ) -> None:
        """`start_and_deadline` gives those of an open event, by its id."""
        self._patience_s, self._start_and_deadline = patience_s, start_and_deadline
        self._node, self._clock, self._send = node, clock, send
        self._boot = self._number = boot
        self._waiting: dict[int, _Waiting] = {}
        self._counts: Counter[tuple[Lane, str]] = Counter()
        self._answers = Answers(boot, send)
        self._sweep_at = self._routed_at = LONG_AGO
        self.backlog = Backlog()
        self.route: LeaderTerm | None = None
        """Where requests go, if a leader is serving."""
        self.hushed_until = LONG_AGO
        """A grid request is about to be ready, and a large site's round would hold it up."""

    @property
    def wake_at(self) -> LeaseTime:
        answer_at = self._answers.wake_at
        return min(self._sweep_at, answer_at) if self._waiting else answer_at

    def holds(self, kind: type[Request]) -> bool:
        """Whether a request of this kind is waiting here."""
        return any(isinstance(each.request, kind) for each in self._waiting.values())

    def tick(self, now: LeaseTime) -> None:
        self._answers.tick(now)
        if self._waiting and now >= self._sweep_at:
            self._sweep(now)

    def take(self, request: Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        self._admit(_Waiting(request, caller, reply, now, forwarded=False), now)

    def receive(self, peer: str, message: wire.Forwarding, now: LeaseTime) -> None:
        match message:
            case wire.ForwardedRequest() if self._answers.is_new(peer, message):
                caller = Caller(message.actor, message.role, message.token, message.call)
                reply = partial(self._answers.give, peer, message)
                self._admit(_Waiting(message.request, caller, reply, now, forwarded=True), now)
            case wire.ForwardedAnswer():
                self._finish(message.number, message.problem or message.body)
            case wire.AnswerChunk() if message.number in self._waiting:
                self._assemble(message, now)

    def follow(self, route: LeaderTerm | None, now: LeaseTime) -> None:
        self.route, self._routed_at = route, now
        self.backlog.clear()
        self._sweep(now)

    def confirmed(self, number: int, now: LeaseTime) -> None:
        """A quorum has shown that this controller still led after the request arrived."""
        if waiting := self._waiting.get(number):
            waiting.queued_at = now
            if isinstance(waiting.request, api.SubmitEvent):
                arrival = RequestArrival(waiting.arrived_at, self._routed_at, now)
                waiting.caller = waiting.caller._replace(arrival=arrival)
            if waiting.line == "event":
                self.hushed_until = min(self.hushed_until, now)
            ticket = Ticket(self._due(waiting), number, waiting.handling.light)
            self.backlog.add(waiting.line, waiting.caller.name, ticket)

    def serve(self, lane: Line, handle: Handle, now: LeaseTime) -> None:
        """Run one step's worth of a lane's requests."""
        for number in self.backlog.take(lane, now):
            waiting = self._waiting[number]
            waiting.queued_at = NEVER
            handle(waiting.request, waiting.caller, partial(self._served, number, lane, now), now)

    def _admit(self, waiting: _Waiting, now: LeaseTime) -> None:
        if self._counts[waiting.place] >= MAX_WAITING:
            waiting.reply(_busy(waiting))
            return
        self._number, waiting.line = self._number + 1, self._line(waiting)
        self._waiting[self._number] = waiting
        self._counts[waiting.place] += 1
        self._dispatch(self._number, waiting, now)

    def _dispatch(self, number: int, waiting: _Waiting, now: LeaseTime) -> None:
        route = self.route
        if route is None or (waiting.forwarded and route.leader != self._node.name):
            return
        if waiting.sent_to not in (None, route) and waiting.handling.resend != "freely":
            # The next leader cannot tell whether the last one ran it.
            self._finish(number, Problem("unavailable", "the leader changed during the request"))
            return
        if route.leader != self._node.name:
            (actor, role, token, call, _), oldest = waiting.caller, next(iter(self._waiting))
            ask = wire.ForwardedRequest(
                number, actor, waiting.request, role, self._boot, oldest, token, call
            )
            self._send(route.leader, ask)
        elif waiting.sent_to != route:
            self._node.read(number, now)
            if waiting.line == "event" and now > self.hushed_until + HUSH_EVERY_S:
                self.hushed_until = now + HUSH_S
        if waiting.sent_to != route:
            waiting.queued_at = NEVER
        waiting.sent_to, waiting.sent_at = route, now

    def _sweep(self, now: LeaseTime) -> None:
        self._sweep_at = now + SWEEP_S
        for number, waiting in list(self._waiting.items()):
            if now >= waiting.arrived_at + self._patience_s + self._judging_s(waiting):
                self._finish(number, Problem("unavailable", self._why_unanswered()))
            elif waiting.sent_to == self.route and now >= waiting.queued_at + QUEUE_S:
                self._finish(number, _busy(waiting))
            elif waiting.sent_to != self.route or now - waiting.sent_at > FORWARD_AGAIN_S:
                self._dispatch(number, waiting, now)

    def _judging_s(self, waiting: _Waiting) -> float:
        """Some requests take many steps, which are waited for while there is a leader."""
        return JUDGING_S if isinstance(waiting.request, _ManySteps) and self.route else 0.0

    def _why_unanswered(self) -> str:
        why = "the leader has not answered" if self.route else "there is no leader"
        if awaited := self._node.waiting_for:
            return f"{why}: {waiting_in_words(awaited)}"
        return f"{why}: is a quorum of controllers up?"

    def _line(self, waiting: _Waiting) -> Line:
        if isinstance(request := waiting.request, api.GetOffer):
            return "offer"
        is_far = self._due(waiting) > waiting.arrived_at + URGENT_S
        return "booking" if is_far or isinstance(request, _Unhurried) else waiting.handling.lane

    def _due(self, waiting: _Waiting) -> LeaseTime:
        """A change to an event is due when the event is, under the old terms or the new."""
        request, lease_time = waiting.request, self._clock.lease_time
        soon = waiting.arrived_at + self._patience_s
        if isinstance(request, api.SubmitEvent):
            start, deadline_s = request.event.start, request.event.deadline_s
            return (lease_time(start) if start else waiting.arrived_at) + deadline_s
        if not isinstance(request, api.AmendEvent | api.CancelEvent):
            return soon
        if (old := self._start_and_deadline(request.id)) is None:
            return soon
        terms = [old]
        if isinstance(request, api.AmendEvent):
            terms.append((request.start or old[0], request.deadline_s or old[1]))
        return max(soon, min(lease_time(at) + within_s for at, within_s in terms))

    def _assemble(self, piece: wire.AnswerChunk, now: LeaseTime) -> None:
        waiting = self._waiting[piece.number]
        waiting.sent_at = now
        pieces = waiting.pieces.setdefault(piece.boot, {})
        pieces[piece.index] = piece.data
        if len(pieces) == piece.count:
            self._finish(piece.number, b"".join(pieces[index] for index in range(piece.count)))

    def _served(self, number: int, lane: Line, now: LeaseTime, outcome: Outcome) -> None:
        if isinstance(outcome, bytes):
            self.backlog.charge(lane, len(outcome) / ANSWER_BYTES_PER_S, now)
        self._finish(number, outcome)

    def _finish(self, number: int, outcome: Outcome) -> None:
        if waiting := self._waiting.pop(number, None):
            self._counts[waiting.place] -= 1
            self.backlog.discard(waiting.line, waiting.caller.name, number)
            waiting.reply(outcome)


def _busy(waiting: _Waiting) -> Problem:
    why = f"the leader has more {waiting.handling.lane} requests than it has time for"
    return Problem("unavailable", why, busy=True)
