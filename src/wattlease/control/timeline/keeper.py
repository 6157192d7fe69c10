"""Notes each event's times as they come, and logs them once no answer can be delayed by that."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, NEVER, Mask
from wattlease.control.host import Lap
from wattlease.control.limits import Limit
from wattlease.control.power.commitments import Commitments
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.term import TermParts
from wattlease.control.timeline.marks import Marks
from wattlease.control.timeline.tally import confirmations, holdup
from wattlease.control.timeline.watch import DigestRows, OrderBatch, ServerWatch
from wattlease.ledger.entries import EventsTimed
from wattlease.ledger.records import EventRecord
from wattlease.model.api import Caller
from wattlease.model.calls import LONGEST_CALL_S, RequestArrival
from wattlease.model.timeline import WATCH_S, Timeline
from wattlease.model.timing import LeaseTime
from wattlease.replication.seat import LogSeat

REST_S = 0.2
"""Nothing is read or logged this soon after an answer. A refused client may be taking the offer."""
LONGEST_REST_S = 5.0
"""So that a stream of requests cannot put that off for ever."""
LOST_S = 60.0
"""An answer that the log has not taken in this long has been given up."""
MOST_IN_AN_ENTRY = 100


@dataclass
class _Shedding:
    ordered_at: LeaseTime
    watch: ServerWatch
    until: LeaseTime


class Timelines:
    def __init__(
        self,
        parts: TermParts,
        node: LogSeat,
        commitments: Commitments,
        view: Callable[[], SiteSnapshot | None],
        stopwatch: Callable[[], Lap],
    ) -> None:
        self._parts, self._node, self._commitments = parts, node, commitments
        self._view, self._stopwatch = view, stopwatch
        self._asked: tuple[LeaseTime, Caller | None] = LONG_AGO, None
        self._marks: dict[str, Marks] = {}
        self._unstored: list[Marks] = []
        self._sheddings: dict[str, _Shedding] = {}
        self._table_number = parts.server_table.table_number
        self._answered_at = self._idle_at = LONG_AGO
        self._is_logging = False

    def take(self, caller: Caller, now: LeaseTime) -> None:
        """This step is about to judge that caller's request."""
        self._asked = now, caller

    def judged(self, event: EventRecord, now: LeaseTime, gated: bool) -> None:
        """Amendments are not timed."""
        if event.revision:
            return
        caller, clock = self._asked[1] if self._asked[0] == now else None, self._parts.clock
        arrival = (caller and caller.arrival) or RequestArrival(now, LONG_AGO, now)
        at = arrival.at
        if caller and caller.call and caller.call.sent_s is not None:
            # It is the client's word, and one wild figure would spoil the metrics' sums for good.
            at = max(min(at, caller.call.sent_s - clock.seconds(0)), at - LONGEST_CALL_S)
        self._sheddings.pop(event.request.id, None)
        self._marks[event.request.id] = Marks(
            self._node.name, clock.calendar(at), at, arrival, now, self._stopwatch(), gated
        )

    def decided(self, event: EventRecord) -> None:
        """The times so far go into the answer's own entry."""
        if not event.revision and (marks := self._marks.get(event.request.id)):
            marks.decided, marks.confirmed = marks.decided or self._stopwatch(), event.confirmed
            marks.index, event.timeline = None, marks.timeline()
            self._unstored.append(marks)

    def logged(self, event: EventRecord) -> None:
        if not event.revision and (marks := self._marks.get(name := event.request.id)):
            marks.logged = self._stopwatch()
            self._answered_at = marks.logged.at
            if shedding := self._sheddings.get(name):
                shedding.until = marks.logged.at + WATCH_S

    def carried_out(self, now: LeaseTime) -> None:
        """A step's orders have left, and its entries have been proposed."""
        for marks in self._unstored:
            marks.index = marks.index or self._node.last_index
        after, self._table_number = self._table_number, self._parts.server_table.table_number
        if after == self._table_number:
            return
        for name in self._commitments.withheld.keys() & self._marks.keys():
            self._marks[name].calls_roll = True
        limits = {x.id: x for x in self._commitments.governed(now) if self._awaits_orders(x, now)}
        if limits and (view := self._view()):
            lap, lowered = self._stopwatch(), self._lowered(after) & view.responsive
            for name, limit in limits.items():
                if (servers := lowered & view.inventory.within(limit.scope)).any():
                    self._ordered(name, lap, OrderBatch(lap.at, servers, after))

    def written(self, now: LeaseTime) -> None:
        """The leader's own disk has taken more of the log."""
        for marks in self._unstored:
            if marks.index and marks.index <= self._node.stored_index:
                marks.stored_at = now
        self._unstored = [marks for marks in self._unstored if marks.stored_at is None]

    def hear(self, relay: str, readings: bytes, now: LeaseTime) -> None:
        for shedding in self._sheddings.values():
            if now <= shedding.until:
                shedding.watch.hear(DigestRows(now, readings, self._parts.grants.offset_s(relay)))

    def tick(self, now: LeaseTime) -> None:
        watches = [x.watch for x in self._sheddings.values() if not x.watch.is_read]
        answering = any(not marks.logged for marks in self._marks.values())
        if not (answering or now < self._answered_at + REST_S):
            self._idle_at = now
        elif now < self._idle_at + LONGEST_REST_S and not any(x.is_full for x in watches):
            return
        if watches:
            next((x for x in watches if x.is_full), watches[0]).read_some()
        if not self._is_logging:
            self._log(now)

    def _lowered(self, after: int) -> Mask:
        """The servers that owe an answer to a newer order than that, and not to a raise."""
        table = self._parts.server_table
        return (table.sequence > after) & (table.owed_since < NEVER) & (table.raise_from == 0)

    def _awaits_orders(self, limit: Limit, now: LeaseTime) -> bool:
        """All orders count until the decision. After that only the first do, if there were none."""
        marks, parts = self._marks.get(limit.id), self._parts
        if limit.moving or (marks and not marks.decided):
            return not limit.moving
        event = parts.ledger.open_events.get(limit.id)
        timeline = event and event.timeline
        if limit.id in self._sheddings or now > limit.due or not timeline:
            return False
        # An earlier leader may have given the first, and not lived to log it.
        began = max(limit.due - self._commitments.lead_s, parts.clock.lease_time(timeline.received))
        return timeline.ordered_s is None and (bool(marks) or began > parts.since)

    def _ordered(self, name: str, lap: Lap, orders: OrderBatch) -> None:
        if name not in self._sheddings:
            parts, marks = self._parts, self._marks.get(name)
            watch = ServerWatch(parts.inventory, parts.grants.pushed_by, self._node.term, lap.at)
            self._sheddings[name] = _Shedding(lap.at, watch, lap.at + WATCH_S)
            if marks and not marks.decided:
                marks.ordered, self._sheddings[name].until = lap, NEVER
        self._sheddings[name].watch.ordered(orders)

    def _is_whole(self, name: str, now: LeaseTime) -> bool:
        marks, shedding = self._marks.get(name), self._sheddings.get(name)
        if marks and not (marks.logged and (marks.stored_at or now > marks.logged.at + WATCH_S)):
            return False
        if shedding is None or shedding.watch.all_confirmed:
            return True
        return shedding.watch.is_read and now > shedding.until

    def _log(self, now: LeaseTime) -> None:
        self._unstored = [x for x in self._unstored if not x.logged or now < x.logged.at + WATCH_S]
        decided = ((name, x.decided) for name, x in self._marks.items() if not x.logged)
        self._forget([name for name, lap in decided if lap and now > lap.at + LOST_S])
        names = [name for name in self._marks | self._sheddings if self._is_whole(name, now)]
        whole = {name: self._timeline(name) for name in names[:MOST_IN_AN_ENTRY]}
        self._forget([name for name, timeline in whole.items() if not timeline])
        if timelines := {name: timeline for name, timeline in whole.items() if timeline}:
            self._is_logging, watched = True, self._sheddings.keys() & timelines.keys()
            done = partial(self._end_logging, list(timelines), watched)
            self._parts.decisions.append(EventsTimed(timelines), "", done, self._end_logging)

    def _end_logging(self, names: list[str] | None = None, watched: set[str] | None = None) -> None:
        """Orders that left while the entry was on its way are still to be logged."""
        self._is_logging = False
        for name in names or ():
            self._marks.pop(name, None)
        self._forget(list(watched or ()))

    def _forget(self, names: list[str]) -> None:
        for name in names:
            self._marks.pop(name, None)
            self._sheddings.pop(name, None)

    def _timeline(self, name: str) -> Timeline | None:
        """What the log lacks. None if it no longer has the event."""
        marks, shedding = self._marks.get(name), self._sheddings.get(name)
        event = self._parts.ledger.state.events.get(name)
        if not (logged := event and event.timeline):
            return None
        timeline, held = marks.timeline() if marks else logged, None
        if shedding is None:
            return timeline
        tally = shedding.watch.tally()
        if marks and (waited_s := marks.servers_wait_s) is not None:
            held = holdup(tally, waited_s)
            timeline = marks.timeline(held.cause)
        if (ordered_s := timeline.ordered_s) is None:
            ordered = self._parts.clock.calendar(shedding.ordered_at)
            ordered_s = (ordered - logged.received).total_seconds()
        return replace(timeline, ordered_s=ordered_s, servers=confirmations(tally, ordered_s, held))
