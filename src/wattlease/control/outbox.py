"""All that a step of the leader does to the world, as values.

The leader sends nothing, logs nothing and answers nobody. Its parts put what they want done in the
outbox, and after each step the replica takes it as `StepEffects`, and carries it out.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from wattlease.ledger.entries import Change
from wattlease.model.api import Outcome, Reply
from wattlease.replication.pieces import Pieces


class WantedEntry(NamedTuple):
    """A change for the log. If the term ends first, none of the functions is called."""

    change: Change
    actor: str
    applied: Callable[[], None]
    dropped: Callable[[], None]
    """Called if the log does not take it, because it is busy or in too old a format."""
    rejected: Callable[[], None]
    """Called if a client's change can never be logged, because it could not be read back."""


@dataclass
class StepEffects:
    """The effects of one step. They are carried out in this order, so that orders leave first."""

    messages: list[tuple[str, object]] = field(default_factory=list)
    """Each with its addressee: orders and tasks for relays, and work for stores."""
    decisions: list[WantedEntry] = field(default_factory=list)
    replies: list[tuple[Reply, Outcome]] = field(default_factory=list)
    shares_recent_power: bool = False
    """The followers are to get the last seconds' readings, from which baselines are made."""
    switches_to_read: list[str] = field(default_factory=list)
    servers_to_turn_on: list[str] = field(default_factory=list)
    notes: list[tuple[str, dict[str, object]]] = field(default_factory=list)
    """Lines for the daemon's own log."""
    long_work: Pieces[None] | None = None
    """What the leader goes on with in its next steps. It may be dropped between any two pieces."""


class Outbox:
    def __init__(self) -> None:
        self._effects: StepEffects | None = None

    def drain(self) -> StepEffects | None:
        """All that has been put in since the last call. None if there is nothing."""
        effects, self._effects = self._effects, None
        return effects

    def has_decided(self, kinds: tuple[type, ...]) -> bool:
        """Whether it holds a change of one of these kinds."""
        decisions = self._effects.decisions if self._effects else ()
        return any(isinstance(each.change, kinds) for each in decisions)

    def send(self, to: str, message: object) -> None:
        self._open().messages.append((to, message))

    def decide(self, decision: WantedEntry) -> None:
        self._open().decisions.append(decision)

    def deferred(self, reply: Reply) -> Reply:
        """The same reply, but made through the outbox."""
        return lambda outcome: self._open().replies.append((reply, outcome))

    def share_recent_power(self) -> None:
        self._open().shares_recent_power = True

    def read_switch(self, server: str) -> None:
        self._open().switches_to_read.append(server)

    def turn_on(self, server: str) -> None:
        self._open().servers_to_turn_on.append(server)

    def begin(self, long_work: Pieces[None]) -> None:
        self._open().long_work = long_work

    def log(self, event: str, **fields: object) -> None:
        self._open().notes.append((event, fields))

    def _open(self) -> StepEffects:
        self._effects = self._effects or StepEffects()
        return self._effects
