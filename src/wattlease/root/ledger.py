"""The root's log: a site's own entries, each cell's ledger, and how each promise is divided."""

from collections import deque
from datetime import datetime
from itertools import islice

from msgspec import Struct

from wattlease.ledger import entries
from wattlease.ledger.records import State
from wattlease.ledger.state import Ledger
from wattlease.model.api import SubmitJob
from wattlease.model.budgets import LogPart
from wattlease.model.calls import Call
from wattlease.model.release import THIS

KEPT_ENTRIES = 2000
"""Of each cell's newest. A process that is further behind is sent the whole ledger."""
ENTRIES_A_PART = 500
KEPT_HOMES = 10_000


class CellRecord(Struct):
    state: State
    """Its jobs, and all that its next leader must remember. It has no promise."""
    logged: int = 0
    """How many entries have built that."""
    epoch: int = 0
    boot: int = 0
    """Of the process that plans in that epoch."""


class CellStake(Struct, frozen=True, array_like=True):
    """One cell's part of a split. `Share` explains the fields."""

    baseline_w: float
    firm_w: float
    level_w: float


class Split(Struct, frozen=True):
    """The levels add up to no more than `target_w`. No cell is ever ordered over its level."""

    revision: int
    """That of the event which first had this target."""
    target_w: float
    stakes: dict[str, CellStake]
    confirmed: bool
    """Each cell's servers have been seen to be under its level, so that outlives the cell."""
    threshold_w: float | None = None
    """For a booking: the one with which the firm levels cover the fault budget."""


class AdriftJob(Struct, frozen=True):
    """One cell has handed it over, and the other has yet to log it."""

    request: SubmitJob
    actor: str
    cell: str


class RootState(State):
    cells: dict[str, CellRecord] = {}
    splits: dict[str, list[Split]] = {}
    """By open event, the oldest first."""
    homes: dict[str, str] = {}
    """The cells to which the newest jobs were given, whether or not those have logged them."""
    adrift: dict[str, AdriftJob] = {}


class _RootEntry(Struct, frozen=True, tag=True):
    pass


class CellAppointed(_RootEntry, frozen=True):
    cell: str
    epoch: int
    boot: int


class CellLogged(_RootEntry, frozen=True):
    """It is void unless it follows the cell's last entry, in the cell's present epoch."""

    cell: str
    epoch: int
    part: LogPart


class JobHomed(_RootEntry, frozen=True):
    """The first for an id counts, so that no two copies of a request reach different cells."""

    id: str
    cell: str


class SplitSet(_RootEntry, frozen=True):
    """With `terms`, it accepts an event or an amendment."""

    event: str
    split: Split
    terms: entries.EventAnswered | entries.EventAmended | None = None


RootChange = entries.Change | CellAppointed | CellLogged | JobHomed | SplitSet


class RootRecord(Struct, frozen=True, array_like=True):
    format: int
    at: datetime
    actor: str
    change: RootChange
    call: Call | None = None


class CellLedger:
    """Every controller applies a cell's entries, so that a snapshot of the log has their effect."""

    def __init__(self, record: CellRecord) -> None:
        self.record, self.ledger = record, Ledger(record.state)
        self._newest: deque[bytes] = deque(maxlen=KEPT_ENTRIES)

    def extend(self, logged: CellLogged, adrift: dict[str, AdriftJob]) -> None:
        if (logged.epoch, logged.part.after) == (self.record.epoch, self.record.logged):
            for data in logged.part.entries:
                change, jobs = self.ledger.apply(data)
                if isinstance(change, entries.JobSubmitted):
                    adrift.pop(change.id, None)
                elif isinstance(change, entries.JobHandedOver) and jobs:
                    request = SubmitJob(jobs[0].id, jobs[0].spec, team=jobs[0].team)
                    adrift[request.id] = AdriftJob(request, jobs[0].submitted_by, change.cell)
            self._newest += logged.part.entries
            self.record.logged += len(logged.part.entries)

    def after(self, applied: int | None) -> LogPart | None:
        """What follows so many entries. None if those that would are no longer kept."""
        if applied is None or (lacking := self.record.logged - applied) > len(self._newest):
            return None
        lacked = list(islice(reversed(self._newest), max(lacking, 0)))
        return LogPart(applied, lacked[::-1][:ENTRIES_A_PART])

    def whole(self) -> LogPart:
        return LogPart(self.record.logged, [], THIS.encode(self.record.state))


class RootLedger(Ledger):
    state: RootState

    def __init__(self, state: RootState) -> None:
        super().__init__(state)
        self.cells = {name: CellLedger(record) for name, record in state.cells.items()}

    def home_of(self, job: str) -> str | None:
        having = (name for name, cell in self.cells.items() if job in cell.ledger.job_named)
        return next(having, None) or self.state.homes.get(job)

    def apply_record(self, record: RootRecord) -> None:
        match change := record.change:
            case CellLogged():
                self.cells[change.cell].extend(change, self.state.adrift)
            case CellAppointed():
                if change.epoch > (cell := self.state.cells[change.cell]).epoch:
                    cell.epoch, cell.boot = change.epoch, change.boot
            case JobHomed():
                homes = self.state.homes
                homes[change.id] = self.home_of(change.id) or change.cell
                if len(homes) > KEPT_HOMES:
                    del homes[next(iter(homes))]
            case SplitSet():
                if change.terms:
                    self._apply_own(record, change.terms)
                self._set_split(change)
            case _:
                self._apply_own(record, change)
                if isinstance(change, entries.EventWatched) and change.closed:
                    self.state.splits.pop(change.id, None)

    def _apply_own(self, record: RootRecord, change: entries.Change) -> None:
        self._apply(entries.Record(record.format, record.at, record.actor, change, record.call))

    def _set_split(self, change: SplitSet) -> None:
        """It keeps the newest split for each target that the event's window has."""
        event, split = self.open_events.get(change.event), change.split
        if event is None or event.revision < split.revision:
            return
        splits = {each.target_w: each for each in self.state.splits.get(change.event, ())}
        if split.revision >= splits.get(split.target_w, split).revision:
            splits[split.target_w] = split
        owed_w = {event.owed_w, *(step.owed_w for step in event.steps)}
        self.state.splits[change.event] = [x for x in splits.values() if x.target_w in owed_w]
