"""Taking each limit that is sent under a standing limit. None is admitted: the booking was.

A lower limit is shed for at once. Its sender is answered, and a higher one takes effect, only once
the log has it, so no later leader can be under the impression that more is allowed.
"""

from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.events.bookings import encode
from wattlease.control.events.mandatory import harmless_under_floor_w
from wattlease.control.events.standing_limits import StandingLimits
from wattlease.control.power.bands import shed_s
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.standing import (
    LimitTaken,
    StandingAnswered,
    StandingCancelled,
    StandingChange,
    StandingRecord,
    TakenLimit,
)
from wattlease.ledger.standing_views import limit_view, standing_state
from wattlease.model.api import Outcome, Problem, ProblemError, Reply, SetLimit
from wattlease.model.standing_views import LimitReceipt
from wattlease.model.timing import LeaseTime
from wattlease.replication.audit import THE_CLUSTER
from wattlease.replication.calls import BUSY

MAX_UNLOGGED = 100
SPARE_EVERY_S = 1.0
"""The load, and so what other promises need, is read this often."""
HEARING_S = 10.0
"""A new leader listens this long before a default loosens a limit. The sender may have been trying
all the while, with no leader to hear it."""


@dataclass(eq=False)
class LimitDesk:
    bookings: StandingLimits

    def __post_init__(self) -> None:
        its = self.bookings
        self._ledger, self._clock, self._decisions = its.ledger, its.clock, its.decisions
        self._commitments, self._unlogged = its.commitments, its.commitments.moving.unlogged
        self._spared: tuple[LeaseTime, int] = LONG_AGO, 0
        """When `spare_other_promises` last looked, and the commitments' version then."""

    def spare_other_promises(self, snapshot: SiteSnapshot) -> None:
        """Before each plan: a limit under its floor is pursued only as far as the gate allows."""
        commitments, now = self._commitments, snapshot.now
        moving, (at, version) = commitments.moving, self._spared
        ordered = {limit.id for limit in moving.limits if limit.ordered_w is not None}
        fresh = now < at + SPARE_EVERY_S and version == commitments.version
        if ordered == moving.harmless_w.keys() and (fresh or not ordered):
            return
        moving.harmless_w = {name: w for name, w in moving.harmless_w.items() if name in ordered}
        for band in [each for each in moving.bands if each.id in ordered]:
            agenda = self.bookings.agendas.current(snapshot)
            moving.harmless_w[band.id] = harmless_under_floor_w(band, agenda)
            commitments.follow_standing(now)
        self._spared = now, commitments.version

    def take(self, request: SetLimit, actor: str, reply: Reply, snapshot: SiteSnapshot) -> None:
        record, now = self._standing(request.id, snapshot.now), snapshot.now
        _check_floor(request, record)
        sent_s = request.sent_at.timestamp() if request.sent_at else NEVER
        limit = self._limit(record, _rank(request), _limit_w(request), sent_s, snapshot)
        if not record.is_news(limit):
            reply(_receipt(request, record))
            return
        if len(self._unlogged) >= MAX_UNLOGGED:
            raise ProblemError("unavailable", f"{MAX_UNLOGGED} limits are on their way to the log")
        # One that an unlogged limit has overtaken sheds nothing. It still goes through the log, so
        # that it is called superseded only once the other is there.
        overtaken = any(x.rank >= limit.rank for at, x in self._unlogged if at == request.id)
        self._unlogged.append(
            pending := (request.id, replace(limit, limit_w=NEVER) if overtaken else limit)
        )

        def finish(logged: bool) -> None:
            self._unlogged.remove(pending)
            reply(_receipt(request, record) if logged else BUSY)

        entry = self._entry(record, limit, snapshot)
        self._decisions.append(entry, actor, partial(finish, True), partial(finish, False))
        self._commitments.follow_standing(now)

    def applied(self, change: StandingChange, now: LeaseTime) -> None:
        if isinstance(change, StandingAnswered | StandingCancelled):
            self.bookings.changed()
        self._commitments.follow_standing(now)

    def tick(self, snapshot: SiteSnapshot) -> None:
        """Each round: log the limits that no sender has to send."""
        for record in self._ledger.standing.live(self._clock.calendar(snapshot.now)):
            if limit := self._planned(record, snapshot) or self._default(record, snapshot):
                entry = self._entry(record, limit, snapshot)
                self._decisions.decide(("own limit", record.request.id), entry, THE_CLUSTER)

    def _planned(self, record: StandingRecord, snapshot: SiteSnapshot) -> TakenLimit | None:
        if planned := record.planned_at(self._clock.seconds(snapshot.now)):
            limit = self._limit(record, record.next_turn, *planned, snapshot)
            void_s = record.latest.overrules_s if record.latest else -inf
            return replace(limit, by_plan=True, overruled_s=void_s)
        return None

    def _default(self, record: StandingRecord, snapshot: SiteSnapshot) -> TakenLimit | None:
        if record.default_s > self._clock.seconds(snapshot.now):
            return None
        default_w, latest = (record.request.default_mw or 0.0) * 1e6, record.latest
        if latest and default_w > latest.limit_w and snapshot.now < self.bookings.since + HEARING_S:
            return None
        limit = self._limit(record, record.next_turn, default_w, record.default_s, snapshot)
        return replace(limit, by_default=True)

    def _standing(self, name: str, now: LeaseTime) -> StandingRecord:
        if (record := self._ledger.state.standing_limits.get(name)) is None:
            if name in self.bookings.pending:
                raise ProblemError("unavailable", f"standing limit {name!r} is being decided")
            raise ProblemError("not_found", f"there is no standing limit {name!r}")
        if (state := standing_state(record, self._clock.calendar(now))) in ("booked", "standing"):
            return record
        fate = "has ended" if state == "ended" else f"was {state}"
        raise ProblemError("conflict", f"standing limit {name!r} {fate}, so it takes no limit")

    def _limit(
        self,
        record: StandingRecord,
        rank: tuple[int, int],
        limit_w: float,
        sent_s: float,
        snapshot: SiteSnapshot,
    ) -> TakenLimit:
        """Its deadline runs from when it was sent. If that has left less time than admission
        counted on, the site still tries to meet it, but promises only what it can keep."""
        at_s, deadline_s = self._clock.seconds(snapshot.now), record.request.deadline_s
        aim_s = max(min(sent_s, at_s) + deadline_s, at_s)
        if record.watch is None:  # Its period may be still to come.
            aim_s = max(aim_s, record.start.timestamp())
        needed_s = min(shed_s(deadline_s, snapshot.inventory.site.timing), self._commitments.lead_s)
        late = aim_s < at_s + needed_s and not self._is_firm(
            record, limit_w, aim_s - at_s, snapshot
        )
        due_s = at_s + needed_s if late else aim_s
        return TakenLimit(rank[0], limit_w, at_s, aim_s, due_s, turn=rank[1], sent_s=sent_s)

    def _is_firm(
        self, record: StandingRecord, limit_w: float, left_s: float, snapshot: SiteSnapshot
    ) -> bool:
        """Whether this one limit would be admitted with the time that it has left."""
        band = self._commitments.moving.band(record, snapshot.now)
        floor_cache = self.bookings.agendas.current(snapshot).floor_cache
        return band.reach_within(left_s, floor_cache).power_w <= max(limit_w, band.floor_w)

    def _entry(
        self, record: StandingRecord, limit: TakenLimit, snapshot: SiteSnapshot
    ) -> LimitTaken:
        scope = snapshot.inventory.scope_of(record.request)
        return LimitTaken(record.request.id, limit, self.bookings.baselines.load_w(snapshot, scope))


def _rank(request: SetLimit) -> tuple[int, int]:
    return request.number, request.turn or 0


def _limit_w(request: SetLimit) -> float:
    return NEVER if request.limit_mw is None else request.limit_mw * 1e6


def _check_floor(request: SetLimit, record: StandingRecord) -> None:
    if _limit_w(request) < (floor_mw := record.request.floor_mw) * 1e6 and not request.mandatory:
        raise ProblemError(
            "invalid",
            f"{request.limit_mw} MW is under the floor of {floor_mw} MW, so nothing has changed. "
            "Send it as mandatory to get all that the site can give",
        )


def _receipt(request: SetLimit, record: StandingRecord) -> Outcome:
    """The answer to a limit, once the log has it or a later one."""
    name, number, latest = request.id, request.number, record.latest
    if latest is None or latest.rank < _rank(request):
        return Problem("conflict", f"standing limit {name!r} ended before it took this limit")
    is_latest = latest.rank == _rank(request) and not (latest.by_default or latest.by_plan)
    if is_latest and latest.limit_w != _limit_w(request):
        return Problem("conflict", f"another limit has number {number}: give a higher number")
    view = limit_view(record, latest)
    return encode(LimitReceipt(name, number, "accepted" if is_latest else "superseded", view))
