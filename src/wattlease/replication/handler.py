"""What every service answers alike: tokens, members, the audit record, and repeated calls."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import islice
from traceback import format_exc
from typing import Generic

import msgspec

from wattlease.model import api, views
from wattlease.model.api import Caller, Problem, ProblemError, Reply
from wattlease.model.timing import LeaseTime, Timing
from wattlease.raft import Node
from wattlease.replication.calls import BUSY, Calls, RequestCopy
from wattlease.replication.clock import CalendarClock
from wattlease.replication.entries import AppendCall, Change, CommonChange, CommonState, Noted
from wattlease.replication.host import LogHost
from wattlease.replication.membership import change_members
from wattlease.replication.proposals import REQUEST_CRASHED
from wattlease.replication.tokens import TokenHandler

encode = msgspec.json.Encoder().encode

Reaction = tuple[Change | None, Callable[[], object]]
"""What a request adds to the log, and how to make its answer after that."""


@dataclass(frozen=True)
class Tenure(Generic[Change]):
    """What the controller that leads the log has for one term, whether or not it can govern."""

    node: Node
    state: CommonState
    timing: Timing
    clock: CalendarClock
    host: LogHost
    append: AppendCall[Change | CommonChange]
    fault: Callable[[], str | None]
    """How governing has lately failed."""
    checks: Mapping[str, views.SelfCheck]
    calls: Calls[Change]
    applied_index: Callable[[], int]
    """Of the last entry that is in `state`."""


class CommonHandler(Generic[Change]):
    """A service extends `_change`, `_subject` and `_read` with its own requests."""

    def __init__(self, tenure: Tenure[Change], tokens: TokenHandler | None = None) -> None:
        self._tenure = tenure
        self._tokens = tokens or TokenHandler(tenure.state, tenure.clock, tenure.node)

    def handle(self, request: api.Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        with self._errors_answered(request, reply):
            self._tokens.check(caller)
            request = self._prepared(request, caller)
            if (copy := self._tenure.calls.copy(request, caller, reply, now)) is None:
                return
            with self._errors_answered(request, copy.reply):
                if isinstance(request, api.AccessRequest):
                    self._tokens.handle(request, copy, now)
                else:
                    self._handle(_with_attempt(request, caller), copy, now)

    def _prepared(self, request: api.Request, caller: Caller) -> api.Request:
        """The request as it is to be judged. It raises if this caller may not ask it."""
        return request

    def _visible(self, view: object, role: api.Role) -> object:
        """As much of an answer as that role may see."""
        return view

    def _check_member_name(self, name: str) -> None:
        """Raise `ValueError` if something else has that name."""

    @contextmanager
    def _errors_answered(self, request: api.Request, reply: Reply) -> Iterator[None]:
        try:
            yield
        except ProblemError as error:
            reply(error.problem)
        except Exception:
            # A client would send the same request to each successor, and so cap the whole site.
            # Only its kind is logged, since a job's description may hold secrets.
            kind = type(request).__name__
            self._tenure.host.log(REQUEST_CRASHED, request=kind, error=format_exc())
            reply(Problem("unavailable", "the request hit a fault in the controller: see its log"))

    def _handle(self, request: api.Request, copy: RequestCopy[Change], now: LeaseTime) -> None:
        again: Reaction[Change] = None, lambda: self._subject(request, now)
        if isinstance(request, api.AddMember | api.RemoveMember) and not copy.is_repeat:
            note = partial(self._note, copy.caller.name)
            change_members(request, self._tenure.node, self._check_member_name, note, now)
        change, view = again if copy.is_repeat else self._change(request, copy.caller.name, now)

        def answer() -> None:
            with self._errors_answered(request, copy.reply):
                copy.reply(encode(self._visible(view(), copy.caller.role)))

        if change is None:
            answer()
        elif not copy.append(change, answer):
            copy.reply(BUSY)

    def _note(self, actor: str, noted: Noted) -> None:
        """Apart from its call, which this does not decide."""
        self._tenure.append(noted, actor, lambda: None)

    def _subject(self, request: api.Request, now: LeaseTime) -> object:
        """The answer to a change that has been made: how its subject stands now."""
        if isinstance(request, api.AddMember | api.RemoveMember):
            return self._controllers(now)
        raise self._unanswerable(request)

    def _change(self, request: api.Request, actor: str, now: LeaseTime) -> Reaction[Change]:
        if isinstance(request, api.AddMember | api.RemoveMember):
            return None, lambda: self._controllers(now)
        return None, lambda: self._read(request, now)

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        if isinstance(request, api.ListAudit):
            lines = self._tenure.state.audit
            chosen = islice(reversed(lines), request.offset, request.offset + request.limit)
            return views.Page(list(chosen), len(lines))
        raise self._unanswerable(request)

    def _unanswerable(self, request: api.Request) -> ProblemError:
        return ProblemError("invalid", f"{type(request).__name__} is not a read")

    def _controllers(self, now: LeaseTime) -> list[views.ControllerView]:
        node, patience_s = self._tenure.node, 2 * self._tenure.timing.election_s
        listed = [views.ControllerView(x.name, x.address, "follower") for x in node.members]
        for view in listed:
            view.check = self._tenure.checks.get(view.name)
            if view.name == node.name:
                view.role = "leader"
            elif not node.is_followed_by(view.name):
                view.role, view.recovering = "silent", now - node.heard_at(view.name) <= patience_s
        return listed


def _with_attempt(request: api.Request, caller: Caller) -> api.Request:
    if isinstance(request, api.AmendEvent | api.ApplySite) and caller.call and not request.attempt:
        return msgspec.structs.replace(request, attempt=caller.call.key)
    return request
