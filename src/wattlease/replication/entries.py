"""The entries and the state that every replicated service has, whatever else it keeps."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Generic, Protocol, TypeVar

from msgspec import Struct

from wattlease.model.api import Problem
from wattlease.model.calls import Call
from wattlease.model.views import AuditLine
from wattlease.replication.access import Access, AccessChange
from wattlease.replication.audit import Audit, Stamp
from wattlease.replication.decided import DecidedCalls


class CallAnswered(Struct, frozen=True, tag=True):
    """The record's call changed nothing, and no later copy of it may."""

    problem: Problem | None


class Noted(Struct, frozen=True, tag=True):
    """Only for the audit record."""

    action: str
    subject: str


CommonChange = CallAnswered | Noted | AccessChange
Change = TypeVar("Change")
"""The changes that one service adds to the common ones."""
Change_contra = TypeVar("Change_contra", contravariant=True)


class CommonState(Protocol):
    format: int
    """The one in use: the highest that any entry has had."""
    calls: DecidedCalls
    access: Access
    audit: list[AuditLine]


class AppendCall(Protocol[Change_contra]):
    def __call__(
        self,
        change: Change_contra,
        actor: str,
        applied: Callable[[], None],
        call: Call | None = None,
    ) -> bool:
        """Add a change to the log, and call back once it is applied. False if the log is busy."""


@dataclass(frozen=True)
class EntryRules(Generic[Change]):
    """How one service's changes go into the log."""

    record: Callable[[int, datetime, str, Change | CommonChange, Call | None], Stamp]
    """The struct of a whole entry: its format, time, actor, change and call."""
    gated: tuple[type, ...] = ()
    """While one of these is on its way, no request that changes anything is judged."""
    exclusive: tuple[type, ...] = ()
    """While one of these is on its way, no request is served at all."""
    halves: Callable[[object], tuple[Change, Change] | None] = lambda _: None
    """Two changes with the effect of one that is too large, if it can be cut."""


def decides_call(state: CommonState, change: object, call: Call | None, at: datetime) -> bool:
    """Remember an entry's call. False if that was decided before, so that the entry is void."""
    problem = change.problem if isinstance(change, CallAnswered) else None
    return not call or state.calls.add(call, problem, at.timestamp())


def apply_common(state: CommonState, change: CommonChange, record: Stamp, audit: Audit) -> None:
    if isinstance(change, Noted):
        audit(record, change.action, change.subject)
    elif not isinstance(change, CallAnswered):
        for action, subject in state.access.apply(change, record.at, record.actor):
            audit(record, action, subject)
