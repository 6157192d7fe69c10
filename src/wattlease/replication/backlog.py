"""Which requests the leader runs next. Each lane gets a bounded share of its time."""

from collections.abc import Iterator
from itertools import islice, takewhile
from typing import Literal, NamedTuple

from wattlease.model.lanes import Lane
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime


class Budget(NamedTuple):
    share: float
    """Of the leader's time."""
    window_s: float
    """A lane that has been idle this long may spend its share of that time at once."""


Line = Lane | Literal["booking", "offer"]
"""Where a request waits for the leader: in its lane's line, or in one of those that are `APART`."""

BUDGETS: dict[Line, Budget] = {
    "event": Budget(0.30, 3.0),
    "occupancy": Budget(0.10, 3.0),
    "poll": Budget(0.15, 3.0),
    "status": Budget(0.10, 0.5),
    "change": Budget(0.15, 0.5),
    "preview": Budget(0.05, 1.0),
    "read": Budget(0.10, 0.5),
}
APART: dict[Line, Budget] = {"booking": Budget(0.30, 3.0), "offer": Budget(0.10, 3.0)}
"""Events that are not due soon, and offers. Each can cost as much as a round. In their lanes' own
lines they would use up the time of urgent events, and of status."""

LONGEST_REST_S = 3.0
"""However long a step took, its lane opens again this soon after it. Paid for in full, one preview
of 0.3 s would shut out the next for longer than the commands and the page keep trying."""

JUDGED: tuple[Line, ...] = "event", "booking", "change", "preview"
GIVE_WAY_S = 0.1
"""The other lanes wait up to this long for an event that servers are confirming."""
GIVE_WAY_EVERY_S = 0.5
"""So that a stream of events leaves them most of the time."""
BATCH = 16
"""Light requests in one step."""
STEP_S = 300e-6
REQUEST_S = 100e-6
"""This and `STEP_S` stand for what follows a step: the commit, and passing answers back."""
ANSWER_BYTES_PER_S = 200e6
"""What it costs to seal and send an answer. With the shares, it bounds the links' load."""


class Ticket(NamedTuple):
    due: LeaseTime
    """A caller's requests run in this order."""
    number: int
    light: bool


class _Queue:
    """One lane: its callers take turns."""

    def __init__(self, budget: Budget) -> None:
        self.callers: dict[str, dict[int, Ticket]] = {}
        self.open_at = self.served_at = LONG_AGO
        self._budget = budget

    def charge(self, cost_s: float, now: LeaseTime) -> None:
        share, window_s = self._budget
        paid_at = max(self.open_at, now - window_s) + cost_s / share
        self.open_at = min(paid_at, max(self.open_at, now + cost_s + LONGEST_REST_S))

    def take(self) -> list[int]:
        actor = next(iter(self.callers))
        tickets = self.callers[actor] = self.callers.pop(actor)
        ordered = sorted(tickets.values())
        batch = list(islice(takewhile(lambda ticket: ticket.light, ordered), BATCH)) or ordered[:1]
        for ticket in batch:
            self.discard(actor, ticket.number)
        return [ticket.number for ticket in batch]

    def discard(self, actor: str, number: int) -> None:
        tickets = self.callers.get(actor)
        if tickets and tickets.pop(number, None) and not tickets:
            del self.callers[actor]


class Backlog:
    """Requests that a quorum has confirmed, and that wait for the leader's time."""

    def __init__(self) -> None:
        self._queues = {lane: _Queue(budget) for lane, budget in (BUDGETS | APART).items()}
        self._last: Line | None = None
        self._gave_way_at = self._give_way_until = self._gives_way_again_at = LONG_AGO
        self.log_full = False
        """Holds back the `change` lane, so that little lies in the log ahead of an acceptance."""
        self.gated = False
        """Holds back the lanes whose requests must be judged with all earlier changes made."""

    @property
    def wake_at(self) -> LeaseTime:
        for queue in self._queues.values():  # This is asked after every step, and most find none.
            if queue.callers:
                return min((open_at for _, open_at in self._waiting()), default=NEVER)
        return NEVER

    def give_way(self, confirming: bool, now: LeaseTime, for_s: float = GIVE_WAY_S) -> None:
        """Say whether an event is being confirmed, whose answer any other step would delay.

        The other lines wait for up to `for_s`, and then get as long before they wait again.
        """
        if not confirming:
            self._give_way_until = LONG_AGO
        elif now < self._give_way_until:
            self._gives_way_again_at = now + (now - self._gave_way_at)
        elif now > max(self._gave_way_at + GIVE_WAY_EVERY_S, self._gives_way_again_at):
            self._gave_way_at, self._give_way_until = now, now + for_s

    def add(self, lane: Line, actor: str, ticket: Ticket) -> None:
        self._queues[lane].callers.setdefault(actor, {})[ticket.number] = ticket

    def discard(self, lane: Line, actor: str, number: int) -> None:
        self._queues[lane].discard(actor, number)

    def clear(self) -> None:
        for queue in self._queues.values():
            queue.callers.clear()

    def is_ready(self, lane: Line, now: LeaseTime) -> bool:
        return lane in self._ready(now)

    def wants_a_turn(self, lane: Line, now: LeaseTime) -> bool:
        """Whether it would be ready once all that is in the log had been applied."""
        return bool(self._queues[lane].callers) and self._queues[lane].open_at <= now

    def next_lane(self, now: LeaseTime) -> Line | None:
        """Events get at least every other step. Otherwise the lanes take turns."""
        ready = self._ready(now)
        if "event" in ready and self._last != "event":
            return "event"
        return min(ready, key=lambda lane: self._queues[lane].served_at, default=None)

    def take(self, lane: Line, now: LeaseTime) -> list[int]:
        """The requests of one step: one, or several light ones."""
        self._last, self._queues[lane].served_at = lane, now
        numbers = self._queues[lane].take()
        self.charge(lane, STEP_S + REQUEST_S * len(numbers), now)
        return numbers

    def charge(self, lane: Line, cost_s: float, now: LeaseTime) -> None:
        self._queues[lane].charge(cost_s, now)

    def _ready(self, now: LeaseTime) -> list[Line]:
        return [lane for lane, open_at in self._waiting() if open_at <= now]

    def _waiting(self) -> Iterator[tuple[Line, LeaseTime]]:
        """The lanes that have requests, and when each may next run."""
        for lane, queue in self._queues.items():
            held = (lane == "change" and self.log_full) or (lane in JUDGED and self.gated)
            if queue.callers and not held:
                yield lane, max(queue.open_at, self._gives_way_until(lane))

    def _gives_way_until(self, lane: Line) -> LeaseTime:
        """Status costs little, so it never waits long."""
        if lane == "status":
            return min(self._give_way_until, self._gave_way_at + GIVE_WAY_S)
        return LONG_AGO if lane == "event" else self._give_way_until
