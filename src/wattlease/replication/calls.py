"""Each call is decided once. A repeat gets the first answer, and an expired copy does nothing."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic

from wattlease.model.api import Caller, Outcome, Problem, Reply, Request
from wattlease.model.calls import Call
from wattlease.model.lanes import HANDLING
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock
from wattlease.replication.entries import (
    AppendCall,
    CallAnswered,
    Change,
    CommonChange,
    CommonState,
)

BUSY = Problem("unavailable", "the log is busy")
EXPIRED = Problem("unavailable", "the request had expired when it reached the leader")
_UNDECIDED = ("unavailable", "unauthorized")


@dataclass
class RequestCopy(Generic[Change]):
    """One copy of a request, which may log one change and must be given one answer."""

    caller: Caller
    _append: AppendCall[Change | CommonChange]
    _reply: Reply
    _call: Call | None = None
    """Set if the log is to remember how it was decided."""
    _own_id: bool = False
    is_repeat: bool = False
    """An earlier copy was carried out, so this one may only be told how things stand."""
    _logged: bool = False

    def append(self, change: Change | CommonChange, applied: Callable[[], None]) -> bool:
        call = None if self._own_id else self._call
        self._logged = self._append(change, self.caller.name, applied, call)
        return self._logged

    def reply(self, outcome: Outcome) -> None:
        """An answer that rests on the state is logged first, since that state may change."""
        problem = outcome if isinstance(outcome, Problem) else None
        needless = problem.code in _UNDECIDED if problem else self._own_id or self._logged
        if self._call is None or needless:
            self._reply(outcome)
        elif not self._append(
            CallAnswered(problem),
            self.caller.name,
            lambda: self._reply(outcome),
            self._call,
        ):
            self._reply(BUSY)


class Calls(Generic[Change]):
    """For one term. A leader has applied all of earlier terms before it takes a request."""

    def __init__(
        self, state: CommonState, clock: CalendarClock, append: AppendCall[Change | CommonChange]
    ) -> None:
        self._state, self._clock, self._append = state, clock, append
        self._under_way: dict[str, list[Reply]] = {}

    def copy(
        self, request: Request, caller: Caller, reply: Reply, now: LeaseTime
    ) -> RequestCopy[Change] | None:
        """None if this copy has been answered, or will be along with another."""
        call, state, known_by = caller.call, self._state, HANDLING[type(request)].known_by
        if call is None:
            return RequestCopy(caller, self._append, reply)
        if call.key in self._under_way:
            self._under_way[call.key].append(reply)
        elif decided := state.calls.by_key.get(call.key):
            if decided.problem is None:
                return RequestCopy(caller, self._append, reply, is_repeat=True)
            reply(decided.problem)
        elif self._clock.seconds(now) > call.expires_s:
            reply(EXPIRED)
        elif known_by == "nothing":
            return RequestCopy(caller, self._append, reply)
        else:
            return RequestCopy(
                caller, self._append, self._begin(call, reply), call, known_by == "own_id"
            )
        return None

    def _begin(self, call: Call, first: Reply) -> Reply:
        self._under_way[call.key] = [first]

        def reply_to_all(outcome: Outcome) -> None:
            for reply in self._under_way.pop(call.key, ()):
                reply(outcome)

        return reply_to_all
