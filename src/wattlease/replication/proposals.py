"""The leader's entries between being appended and being applied."""

from collections.abc import Callable
from traceback import format_exc
from typing import Any, Generic, NamedTuple, cast

from wattlease import raft
from wattlease.model.calls import Call
from wattlease.model.formats import ProductRelease
from wattlease.model.timing import LeaseTime
from wattlease.replication.audit import THE_CLUSTER
from wattlease.replication.clock import CalendarClock
from wattlease.replication.entries import Change, CommonChange, EntryRules, Noted
from wattlease.replication.seat import LogSeat

CLIENT_BYTES = 256 << 10
"""Clients' changes wait while this much of them is uncommitted."""
ENTRY_BYTES = raft.RaftLimits().entry_bytes
BARRED_S = 300.0
"""Far longer than a failure is held against a leader, so that such entries never make it resign."""
REQUEST_CRASHED = "request crashed"


class _Proposal(NamedTuple):
    applied: Callable[[], None]
    client_bytes: int
    """0 for the leader's own decisions."""


class _Barred(NamedTuple):
    """An entry that the ledger has failed on."""

    change: object
    call: Call | None
    until: LeaseTime

    def bars(self, change: object, call: Call | None, now: LeaseTime) -> bool:
        same_call = bool(call and self.call and call.key == self.call.key)
        return now < self.until and (same_call or change == self.change)


class Proposals(Generic[Change]):
    def __init__(
        self,
        node: LogSeat,
        clock: CalendarClock,
        log: Callable[..., None],
        rules: EntryRules[Change],
        release: ProductRelease,
        format_in_use: Callable[[], int],
    ) -> None:
        self._node, self._clock, self._log, self._rules = node, clock, log, rules
        self._release, self._format_in_use = release, format_in_use
        self._raised_to = 0
        self._by_index: dict[int, _Proposal] = {}
        self._client_bytes = 0
        self._gated: set[int] = set()
        self._barred: list[_Barred] = []

    @property
    def gated(self) -> bool:
        """A change that passed the gate is on its way, so that nothing else can be judged."""
        return bool(self._gated)

    @property
    def full(self) -> bool:
        return self._client_bytes >= CLIENT_BYTES

    @property
    def _format(self) -> int:
        return max(self._format_in_use(), self._raised_to)

    def raise_format(self, readable: int, now: LeaseTime) -> None:
        """The first entry in a format is what puts it in use."""
        if readable > (before := self._format):
            self._raised_to = readable
            noted = Noted("format raised", str(readable))
            if not self.append(noted, THE_CLUSTER, lambda: None, now):
                self._raised_to = before

    def append(
        self,
        change: Change | CommonChange,
        actor: str,
        applied: Callable[[], None],
        now: LeaseTime,
        call: Call | None = None,
    ) -> bool:
        if any(barred.bars(change, call, now) for barred in self._barred):
            return False
        record = self._rules.record(self._format, self._clock.calendar(now), actor, change, call)
        data = self._release.encode(record)
        # Encoding checks no bound. Once logged, such an entry would stop every controller for good.
        self._release.decoder(record.format, type(record))(data)
        if len(data) > ENTRY_BYTES:
            return self._append_in_halves(change, actor, applied, now)
        try:
            index = self._node.propose(data, now)
        except (raft.BusyError, raft.NotLeaderError):
            return False
        proposal = self._by_index[index] = _Proposal(applied, len(data) if actor else 0)
        self._client_bytes += proposal.client_bytes
        if isinstance(change, self._rules.gated):
            self._gated.add(index)
        return True

    def bar(self, failed: bytes, now: LeaseTime) -> None:
        """Whoever wanted this entry will ask again, and each try would cost another term."""
        record: Any = self._release.decode(failed, cast(type, self._rules.record))
        self._barred = [barred for barred in self._barred if now < barred.until]
        self._barred.append(_Barred(record.change, record.call, now + BARRED_S))

    def applied(self, index: int) -> None:
        if (proposal := self._by_index.pop(index, None)) is None:
            return
        self._client_bytes -= proposal.client_bytes
        self._gated.discard(index)
        try:
            proposal.applied()
        except Exception:
            if not proposal.client_bytes:
                raise
            # The ledger is whole. Only a client's answer is lost, and it will ask again.
            self._log(REQUEST_CRASHED, index=index, error=format_exc())

    def clear(self) -> None:
        self._by_index.clear()
        self._gated.clear()
        self._client_bytes = self._raised_to = 0

    def _append_in_halves(
        self, change: Change | CommonChange, actor: str, applied: Callable[[], None], now: LeaseTime
    ) -> bool:
        if (halves := self._rules.halves(change)) is None:
            self._log("entry too large to log", kind=type(change).__name__)
            return False
        first, second = halves
        return self.append(first, actor, lambda: None, now) and self.append(
            second, actor, applied, now
        )
