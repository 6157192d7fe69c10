"""The moments of one answer, and what it waited for between them."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime

from wattlease.control.host import Lap
from wattlease.model.calls import RequestArrival
from wattlease.model.timeline import Timeline, Wait
from wattlease.model.timing import LeaseTime

BUSY_SHARE = 0.8
"""A leader that is on a core for this much of a wait is itself what the answer waits for."""
LEAST_WAIT_S = 5e-5
"""A shorter one would be shown as 0.0 ms."""


@dataclass
class Marks:
    leader: str
    received: datetime
    received_at: LeaseTime
    arrival: RequestArrival
    taken_at: LeaseTime
    judged: Lap
    gated: bool = False
    """It is not accepted until another scheduler's gate has closed."""
    calls_roll: bool = False
    ordered: Lap | None = None
    decided: Lap | None = None
    confirmed: bool = False
    index: int | None = None
    """Once the answer has been proposed: the log's last entry."""
    stored_at: LeaseTime | None = None
    logged: Lap | None = None

    @property
    def servers_wait_s(self) -> float | None:
        """From the first orders until the decision, unless the leader was too busy to see it."""
        ordered, decided = self.ordered, self.decided
        if not (ordered and decided) or _was_busy(ordered, decided):
            return None
        return decided.at - ordered.at

    def timeline(self, on_servers: Wait = "servers") -> Timeline:
        """`on_servers` is what the servers' own times say of the wait for them."""
        waits_s = self._waits_s(on_servers)
        return Timeline(
            self.received,
            self.leader,
            taken_s=self._since(self.taken_at),
            judged_s=self._since(self.judged.at),
            ordered_s=self._since(self.ordered.at) if self.ordered else None,
            confirmed_s=self._since(self.decided.at) if self.decided and self.confirmed else None,
            logged_s=self._since(self.logged.at) if self.logged else None,
            stored_s=None if self.stored_at is None else self._since(self.stored_at),
            waits_s=waits_s,
            longest=max(waits_s, key=waits_s.__getitem__, default=None),
            busy_s=round(self.logged.busy_s - self.judged.busy_s, 6) if self.logged else None,
        )

    def _since(self, at: LeaseTime) -> float:
        return round(at - self.received_at, 6)

    def _waits_s(self, on_servers: Wait) -> dict[Wait, float]:
        waits_s: dict[Wait, float] = {}
        since = self.received_at
        for cause, until in self._waits(on_servers):
            if until - since >= LEAST_WAIT_S:
                waits_s[cause], since = round(waits_s.get(cause, 0.0) + until - since, 6), until
        return waits_s

    def _waits(self, on_servers: Wait) -> Iterator[tuple[Wait, LeaseTime]]:
        """Each with its end."""
        arrival, decided, logged = self.arrival, self.decided, self.logged
        yield "election", arrival.serving_since
        yield "route", arrival.at
        yield "quorum", arrival.quorum_at
        yield "turn", self.taken_at
        yield "judging", self.judged.at
        if self.ordered:
            yield "roll_call" if self.calls_roll else "planning", self.ordered.at
        if decided:
            yield self._before(decided, on_servers), decided.at
        if not (decided and logged):
            return
        if _was_busy(decided, logged):
            yield "busy", logged.at
        # A commit that came before the leader's own disk had the entry did not wait for that.
        if self.stored_at is not None and self.stored_at <= logged.at:
            yield "disk", self.stored_at
        yield "followers", logged.at

    def _before(self, decided: Lap, on_servers: Wait) -> Wait:
        if self.ordered and _was_busy(self.ordered, decided):
            return "busy"
        if self.ordered and on_servers != "rounds":
            return on_servers
        if self.gated:
            return "scheduler"
        if self.calls_roll and not self.ordered:
            return "roll_call"
        return "rounds" if self.confirmed or self.ordered else "judging"


def _was_busy(since: Lap, until: Lap) -> bool:
    return until.busy_s - since.busy_s > BUSY_SHARE * (until.at - since.at)
