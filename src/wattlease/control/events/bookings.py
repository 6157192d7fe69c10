"""Putting the answer to a booking into the log, be it of a reserve or of a standing limit."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Generic

import msgspec

from wattlease.control.decisions import Decisions
from wattlease.control.power.standby import Claim
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.bookings import Booked
from wattlease.ledger.entries import Change
from wattlease.ledger.retention import MOST_BOOKINGS
from wattlease.model.api import Outcome, Problem, ProblemError, Reply
from wattlease.model.reserves import MAX_DEADLINES
from wattlease.model.switching import CLOSED

MAX_WAITING = 8
"""Repeats of one request that wait for its answer, beside the first."""
encode = msgspec.json.Encoder().encode


def why_closed(snapshot: SiteSnapshot, scope: int) -> str:
    """Why nothing can be booked just now, however slight. Empty if something can."""
    if snapshot.allocations.maintenance:
        return CLOSED
    if snapshot.scheduler_silent:
        return "the scheduler's adapter is silent, so its starts could not be held"
    return snapshot.unmetered(scope) or ""


def check_deadlines(kind: str, new_s: float, booked: Iterable[Claim]) -> None:
    deadlines_s = {claim.deadline_s for claim in booked}
    if new_s not in deadlines_s and len(deadlines_s) >= MAX_DEADLINES:
        why = f"the booked {kind} have {MAX_DEADLINES} different deadlines: use one of those"
        raise ProblemError("over_limit", why)


@dataclass(eq=False)
class PendingBookings(Generic[Booked]):
    """Those that have been judged and are not yet logged. An acceptance counts from its judging."""

    kind: str
    """What to call one in a message."""
    logged: Mapping[str, Booked]
    decisions: Decisions
    changed: Callable[[], None]
    """Called whenever `accepted` may give something else."""

    def __post_init__(self) -> None:
        self._pending: dict[str, tuple[Booked, list[Reply]]] = {}
        self._at_gate: list[tuple[Callable[[], None], Callable[[], None]]] = []
        """For each acceptance that waits for another scheduler's gate: how to log or drop it."""

    def __contains__(self, name: str) -> bool:
        return name in self._pending

    def accepted(self) -> list[Booked]:
        pending = self._pending.items()
        return [x for name, (x, _) in pending if x.accepted and name not in self.logged]

    def answer_again(
        self, name: str, request: object, reply: Reply, view: Callable[[Booked], object]
    ) -> bool:
        """Deal with an id that is already known. False if it is new, and there is room for it."""
        known, replies = self._pending.get(name, (self.logged.get(name), None))
        if known is None and len(self.logged) >= MOST_BOOKINGS:
            why = f"the log has {MOST_BOOKINGS} {self.kind}s, and keeps each for 13 months"
            raise ProblemError("over_limit", why)
        if known is None:
            return False
        if known.request != request:
            raise ProblemError("conflict", f"{self.kind} {name!r} exists with a different body")
        if replies:
            replies[1:] = [*replies[1:][-MAX_WAITING:], reply]
        else:
            reply(encode(view(known)))
        return True

    def require_new(self, name: str) -> None:
        """For a preview. Under a known id, a booking would not be judged at all."""
        if name in self._pending or name in self.logged:
            raise ProblemError("conflict", f"{self.kind} {name!r} exists: use another id")

    def log(
        self,
        name: str,
        booking: Booked,
        change: Change,
        reply: Reply,
        view: Callable[[Booked], object],
        gate_open: bool,
    ) -> None:
        """While another scheduler's jobs start unasked, an acceptance waits for `pass_gate`."""

        def finish(outcome: Outcome) -> None:
            for each in self._pending.pop(name)[1]:
                each(outcome)

        def answer() -> None:
            finish(encode(view(self.logged.get(name, booking))))

        def give_up() -> None:
            finish(Problem("unavailable", "the log is busy, or the scheduler's gate is open"))
            self.changed()

        def append() -> None:
            self.decisions.append(change, booking.submitted_by, answer, give_up)

        self._pending[name] = booking, [reply]
        if booking.accepted and gate_open:
            self._at_gate.append((append, give_up))
        else:
            append()
        self.changed()

    def pass_gate(self, snapshot: SiteSnapshot) -> None:
        if self._at_gate and (snapshot.scheduler_silent or not snapshot.gate_open):
            waiting, self._at_gate = self._at_gate, []
            for append, give_up in waiting:
                (give_up if snapshot.gate_open else append)()
