"""Standing limits in the ledger, and the entries that change them.

Only the latest limit is kept, with the few steps that are still owed or have yet to be judged. So
a record is no larger after a million limits than after a thousand. Times in seconds are Unix times.
"""

from bisect import bisect_right
from datetime import datetime
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from wattlease.ledger.bookings import too_old
from wattlease.ledger.limit_rows import LimitRow, Tiers, add_row, summarised
from wattlease.ledger.limit_steps import OwedStep, split, with_limit
from wattlease.model.findings import Stretch
from wattlease.model.standing import PlannedLimit, StandingLimitRequest
from wattlease.replication.audit import Audit, Stamp

KEPT_WHOLE = 40
"""Of the standing limits that are over, so many keep all their rows. The rest keep a summary."""
JUDGED_AGAIN_S = 10.0
"""The verdict on a second looks back this far at most, so steps are kept for as long."""


class TakenLimit(Struct, frozen=True):
    number: int
    """Its sender's. One that has a `turn` has that of the limit before it, or -1."""
    limit_w: float
    at_s: float
    aim_s: float
    """When its sender wants it met."""
    due_s: float
    """When it is promised. That is later than `aim_s` only if it arrived late."""
    by_default: bool = False
    turn: int = 0
    """From format 6: counts the defaults, planned limits and limits by hand since that number."""
    by_plan: bool = False
    sent_s: float = inf
    overruled_s: float = -inf
    """Of a planned limit: when the last one that was not planned was sent."""

    @property
    def overrules_s(self) -> float:
        """Planned limits that were called for before then are void."""
        return self.overruled_s if self.by_plan else min(self.sent_s, self.at_s)

    @property
    def rank(self) -> tuple[int, int]:
        """Orders all limits: one with a turn comes after the limit that it replaces, and before
        any other number, so it loses a race with a sender that has just come back."""
        return self.number, self.turn or int(self.by_default)

    @property
    def serial(self) -> int:
        """Tells its step from those of other limits."""
        number, turn = self.rank
        return 2 * number + turn if turn < 2 else -round(self.at_s * 1e6)

    @property
    def step(self) -> OwedStep:
        return OwedStep(self.due_s, self.limit_w, self.aim_s, self.serial)


class Watch(Struct, frozen=True):
    """How far the seconds have been judged, and what the judge needs in order to go on."""

    until_s: int
    shown_s: float = -inf
    """The last second whose power the readings bounded, and `shown_w` that bound."""
    shown_w: float = inf
    excesses_w: list[tuple[float, float, float]] = []
    """For each recent second: how far it surely was over the promise, how far it likely was, and
    how far it likely was over the limit as it was sent."""


class StandingRecord(Struct):
    """An answered request. It is a commitment if it was accepted."""

    request: StandingLimitRequest
    submitted_by: str
    start: datetime
    accepted: bool = True
    feasible_w: float | None = None
    reason: str | None = None
    cancelled_at: datetime | None = None
    cancelled_by: str | None = None
    latest: TakenLimit | None = None
    set_by: str = ""
    taken: int = 0
    late: int = 0
    steps: list[OwedStep] = []
    seen_s: float = -inf
    """When a leader last took a limit or judged its seconds."""
    load_w: float = 0.0
    """What its scope would then have drawn with no limit."""
    watch: Watch | None = None
    findings: list[Stretch] = []
    total: LimitRow | None = None
    rows: Tiers = []
    closed: bool = False
    """It is over, and its last second has been judged."""
    adapter: str | None = None
    """The sender that is expected to keep checking in."""
    plan_number: int | None = None
    plan: tuple[PlannedLimit, ...] = ()

    @property
    def end(self) -> datetime | None:
        return self.cancelled_at or self.request.end

    @property
    def never_stood(self) -> bool:
        return not self.accepted or (self.closed and self.total is None)

    @property
    def end_s(self) -> float:
        return self.end.timestamp() if self.end else inf

    @property
    def default_s(self) -> float:
        """When its default takes over, unless a limit comes first."""
        latest, silence_s = self.latest, self.request.silence_s
        if silence_s is None or (latest and latest.by_default):
            return inf
        return max(self.start.timestamp(), latest.at_s if latest else -inf) + silence_s

    @property
    def next_turn(self) -> tuple[int, int]:
        """The rank of a limit that has no number of its own."""
        number, turn = self.latest.rank if self.latest else (-1, 0)
        return number, turn + 1

    def planned_at(self, at_s: float) -> tuple[float, float] | None:
        """The lower limit that its plan calls for, and when that counts as sent.

        Each is called for one deadline ahead. A limit that has been sent since then overrules it.
        """
        latest, deadline_s = self.latest, self.request.deadline_s
        latest_w = latest.limit_w if latest else inf
        void_s = latest.overrules_s if latest else -inf
        begun, called = (
            bisect_right(self.plan, until_s, key=lambda each: each.start.timestamp())
            for until_s in (at_s, at_s + deadline_s)
        )
        for each in self.plan[max(begun - 1, 0) : called]:
            sent_s = max(each.start.timestamp() - deadline_s, each.ordered_at.timestamp())
            limit_w = inf if each.limit_mw is None else each.limit_mw * 1e6
            if limit_w < latest_w and sent_s >= void_s:
                return limit_w, sent_s
        return None

    def is_live(self, at: datetime) -> bool:
        return self.accepted and self.cancelled_at is None and at.timestamp() < self.end_s

    def is_news(self, limit: TakenLimit) -> bool:
        return self.latest is None or limit.rank > self.latest.rank

    def steps_at(self, at_s: float) -> list[OwedStep]:
        """If the calendar has been put back, the steps go back with it: what was due stays due."""
        if (by_s := at_s - self.seen_s) >= 0:
            return self.steps
        return [replace(x, since_s=x.since_s + by_s, aim_s=x.aim_s + by_s) for x in self.steps]

    def see(self, at_s: float, load_w: float) -> None:
        if (latest := self.latest) and at_s < latest.at_s:
            self.latest = replace(latest, at_s=at_s, due_s=latest.due_s + at_s - latest.at_s)
        self.steps, self.seen_s, self.load_w = self.steps_at(at_s), at_s, load_w


class _StandingEntry(Struct, frozen=True, tag=True):
    id: str


class StandingAnswered(_StandingEntry, frozen=True):
    standing: StandingRecord


class StandingCancelled(_StandingEntry, frozen=True):
    pass


class AdapterNamed(_StandingEntry, frozen=True):
    adapter: str | None


class LimitTaken(_StandingEntry, frozen=True):
    """A no-op unless it is later than the latest."""

    limit: TakenLimit
    load_w: float


class LimitsPlanned(_StandingEntry, frozen=True):
    """A no-op unless its number is higher than the last plan's."""

    number: int
    limits: tuple[PlannedLimit, ...]


class StandingWatched(_StandingEntry, frozen=True):
    """More seconds have been judged."""

    at_s: float
    load_w: float
    rows: list[LimitRow]
    watch: Watch
    findings: list[Stretch] | None
    """None if they have not changed."""
    closed: bool


StandingChange = (
    StandingAnswered
    | StandingCancelled
    | AdapterNamed
    | LimitTaken
    | LimitsPlanned
    | StandingWatched
)


class StandingBook:
    def __init__(self, records: dict[str, StandingRecord], audit: Audit) -> None:
        self._records, self._audit = records, audit
        self.open = {name: x for name, x in records.items() if x.accepted and not x.closed}

    def live(self, at: datetime) -> list[StandingRecord]:
        return [record for record in self.open.values() if record.is_live(at)]

    def apply(self, change: StandingChange, stamp: Stamp) -> None:
        match change, self.open.get(change.id):
            case StandingAnswered(standing=standing), _ if change.id not in self._records:
                self._answer(standing, stamp)
            case StandingCancelled(), StandingRecord() as record if record.is_live(stamp.at):
                record.cancelled_at, record.cancelled_by = stamp.at, stamp.actor
                self._audit(stamp, "standing limit cancelled", change.id)
            case LimitTaken() as taken, StandingRecord() as record if record.is_live(stamp.at):
                self._take(record, taken, stamp)
            case LimitsPlanned(number=number, limits=limits), StandingRecord() as record:
                if record.plan_number is None or number > record.plan_number:
                    record.plan_number, record.plan = number, limits
            case AdapterNamed(adapter=adapter), StandingRecord() as record:
                record.adapter = adapter
                if adapter is None:
                    self._audit(stamp, "standing limit's adapter forgotten", change.id)
            case StandingWatched() as watched, StandingRecord() as record:
                self._note(record, watched)

    def _answer(self, record: StandingRecord, stamp: Stamp) -> None:
        name = record.request.id
        for old in too_old(self._records, stamp):
            if old.request.id not in self.open:
                del self._records[old.request.id]
        self._records[name] = record
        if record.accepted:
            self.open[name] = record
        self._audit(stamp, f"standing limit {'accepted' if record.accepted else 'refused'}", name)

    def _take(self, record: StandingRecord, taken: LimitTaken, stamp: Stamp) -> None:
        """Only a default is audited: a limit every 2 s would push all else out of that record."""
        if not record.is_news(limit := taken.limit):
            return
        record.see(limit.at_s, taken.load_w)
        record.steps = with_limit(record.steps, limit.step, limit.at_s)
        record.latest, record.set_by = limit, stamp.actor
        record.taken += 1
        record.late += limit.due_s > limit.aim_s
        if limit.by_default:
            self._audit(stamp, "standing limit fell to its default", taken.id)

    def _note(self, record: StandingRecord, watched: StandingWatched) -> None:
        record.see(watched.at_s, watched.load_w)
        record.watch = watched.watch
        if watched.findings is not None:
            record.findings = watched.findings
        for row in watched.rows:
            add_row(record.rows, row)
            record.total = record.total + row if record.total else row
        judged, later = split(record.steps, watched.watch.until_s - JUDGED_AGAIN_S)
        record.steps = [*judged[-1:], *later]
        if watched.closed:
            self._close(record)

    def _close(self, record: StandingRecord) -> None:
        record.closed, record.steps, record.watch, record.plan = True, [], None, ()
        del self.open[record.request.id]
        over = (x for x in self._records.values() if x.closed and x.rows)
        ranked = sorted(over, key=lambda x: x.end_s)
        # Each closing pushes out one other, unless this one is itself among the older.
        older = ranked[:-KEPT_WHOLE]
        for old in (*older[-1:], *(x for x in older if x is record)):
            old.rows = summarised(old.rows)
