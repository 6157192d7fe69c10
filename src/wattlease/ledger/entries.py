"""The log's entries. Each is a no-op unless the ledger is in the state that it was made for."""

from datetime import datetime

from msgspec import Struct

from wattlease.ledger.access import AccessChange
from wattlease.ledger.chronicle import Hour
from wattlease.ledger.records import (
    EventRecord,
    MaintenanceRecord,
    Point,
    Ruling,
    Service,
    Sleep,
    StartLoad,
    Step,
)
from wattlease.ledger.reserves import FiringRecord, ReserveRecord
from wattlease.ledger.stops import Samples
from wattlease.model.api import EventRequest
from wattlease.model.copies import JobLabel, Relocation
from wattlease.model.failures import Blame, Failure
from wattlease.model.jobs import JobSpec, Manifest, StopReason
from wattlease.model.views import Departures, JobState


class _Entry(Struct, frozen=True, tag=True):
    pass


class EventAnswered(_Entry, frozen=True):
    event: EventRecord


class EventAmended(_Entry, frozen=True):
    id: str
    revision: int
    request: EventRequest
    start: datetime
    target_w: float
    steps: list[Step]
    asked_at: datetime | None = None
    within_s: float | None = None


class AmendmentRefused(_Entry, frozen=True):
    id: str
    attempt: str


class EventRebased(_Entry, frozen=True):
    """A booked drop has begun, from a load that is this far under the stated baseline."""

    id: str
    fallen_w: float
    unsure_w: float = 0.0
    """How much further a meter saw it fall, which servers that capped themselves may explain."""


class EventCancelled(_Entry, frozen=True):
    id: str


class EventWatched(_Entry, frozen=True):
    id: str
    points: list[Point]
    lost_s: dict[int, float]
    blur_s: float
    """How far a sample can lag the truth."""
    site_meter: bool
    closed: bool
    origin: datetime | None = None
    """What the points' offsets count from."""
    start_load: StartLoad | None = None
    departures: list[Departures] = []
    """Since the last entry."""
    recovery_s: float | None = None
    judgement: Ruling | None = None
    """Up to the last of the points. Without one, the ledger judges them as format 2 did."""
    traces: int = 1
    """How many are being kept at this time."""
    readings: list[tuple[float, float]] = []
    """More of the event's own."""


class ReserveAnswered(_Entry, frozen=True):
    reserve: ReserveRecord


class ReserveCancelled(_Entry, frozen=True):
    id: str


class ReserveFired(_Entry, frozen=True):
    """A no-op unless it is the reserve's next firing, so each is logged once."""

    id: str
    firing: FiringRecord
    event: EventRecord


class FiringChanged(_Entry, frozen=True):
    """It owes another amount, or for longer."""

    id: str
    firing: FiringRecord
    amended: EventAmended


class FiringReleased(_Entry, frozen=True):
    id: str
    firing: FiringRecord


FiringChange = ReserveFired | FiringChanged | FiringReleased
ReserveChange = ReserveAnswered | ReserveCancelled | FiringChange


class JobSubmitted(_Entry, frozen=True):
    id: str
    spec: JobSpec
    servers: tuple[str, ...] = ()


class JobPlaced(_Entry, frozen=True):
    """A waiting job gets servers, and with them the next token."""

    job: int
    token: int
    servers: tuple[str, ...]
    sessions: tuple[int, ...]
    phase_s: float = 0.0
    """Of its slices. It never changes, so that its ranks agree whoever leads."""


class JobLeaving(_Entry, frozen=True):
    """The job is to hold at a checkpoint, and then stop."""

    job: int
    token: int
    why: StopReason
    hall: str | None = None


class JobStaying(_Entry, frozen=True):
    job: int
    token: int


class JobCheckpointed(_Entry, frozen=True):
    """With `held`, a leaving job goes on to stop."""

    job: int
    manifest: Manifest
    held: bool


class JobStopping(_Entry, frozen=True):
    """Stop without a checkpoint: the instance has ended, broken or been cancelled."""

    job: int
    token: int
    why: StopReason
    then: JobState
    note: str = ""
    failed: bool = False
    failure: Failure | None = None


class JobStopped(_Entry, frozen=True):
    """Every rank has been proved gone."""

    job: int
    token: int


class JobCancelled(_Entry, frozen=True):
    job: int


class JobRestarted(_Entry, frozen=True):
    """A failed job is queued again, to go on from its checkpoint."""

    job: int
    token: int


class CheckpointExpired(_Entry, frozen=True):
    """A failed job has kept its checkpoint for the stated time."""

    job: int
    token: int


class JobFinished(_Entry, frozen=True):
    """Another scheduler's job is over."""

    job: int


class TimeLeft(Struct, frozen=True, array_like=True, gc=False):
    """What is left of an instance's time limit."""

    job: int
    token: int
    left_s: float
    at_s: float | None
    """The count from which that runs down. None while the job is not running freely."""


class TimeCounted(_Entry, frozen=True):
    """Up to this count, every time limit ran down as the ledger says, but for those listed."""

    counted_s: float
    jobs: list[TimeLeft]


class CopiesMoved(_Entry, frozen=True):
    relocations: list[Relocation]


class SleepChanged(_Entry, frozen=True):
    servers: list[str]
    sleep: Sleep | None


class ServiceChanged(_Entry, frozen=True):
    server: str
    service: Service | None
    blame: Blame | None = None
    """Set when the leader makes a server faulty, or ends that. An operator's word outranks it."""


class InventoryChanged(_Entry, frozen=True):
    """Revision 0 adopts the leader's site file. Each later one replaces the one before it."""

    revision: int
    packed: bytes
    start_caps_w: dict[str, float] = {}
    summary: str = ""


class SiteChangeRefused(_Entry, frozen=True):
    attempt: str


class StopsMeasured(_Entry, frozen=True):
    samples: Samples


class InstanceFound(_Entry, frozen=True):
    """The roll call has found this instance, which a replaced history started.

    With fewer servers than ranks it is broken, and is stopped so that it can start again.
    """

    job: int
    id: str
    spec: JobSpec
    token: int
    servers: tuple[str, ...]
    phase_s: float


class JobFound(_Entry, frozen=True):
    """The stores hold shards of this job of a replaced history, and no server runs it."""

    job: int
    label: JobLabel


class JobClaimed(_Entry, frozen=True):
    """A job that was found has been submitted again, and goes on from its checkpoint."""

    job: int
    spec: JobSpec


class CheckpointFound(_Entry, frozen=True):
    """The stores hold all of this checkpoint, which a replaced history took."""

    job: int
    manifest: Manifest


class JobWrittenOff(_Entry, frozen=True):
    """The roll call has found neither an instance of it nor any shard of its checkpoint.

    Or else nothing but its shards, and so it cannot start until it is claimed.
    """

    job: int
    token: int
    sure: bool
    """Every store has answered. Otherwise it keeps its manifest, as any failed job does."""


class RollCalled(_Entry, frozen=True):
    """Every server and store is accounted for, so the restored jobs may start."""


class MaintenanceSet(_Entry, frozen=True):
    record: MaintenanceRecord


class MaintenanceOver(_Entry, frozen=True):
    """Every server is sure to cap itself again."""

    record: MaintenanceRecord


class HourNoted(_Entry, frozen=True):
    part: Hour


class Noted(_Entry, frozen=True):
    """Only for the audit record."""

    action: str
    subject: str


Change = (
    EventAnswered
    | EventAmended
    | AmendmentRefused
    | EventRebased
    | EventCancelled
    | EventWatched
    | ReserveChange
    | JobSubmitted
    | JobPlaced
    | JobLeaving
    | JobStaying
    | JobCheckpointed
    | JobStopping
    | JobStopped
    | JobCancelled
    | JobFinished
    | JobRestarted
    | CheckpointExpired
    | CopiesMoved
    | SleepChanged
    | ServiceChanged
    | InventoryChanged
    | SiteChangeRefused
    | TimeCounted
    | StopsMeasured
    | InstanceFound
    | JobFound
    | JobClaimed
    | CheckpointFound
    | JobWrittenOff
    | RollCalled
    | MaintenanceSet
    | MaintenanceOver
    | HourNoted
    | Noted
    | AccessChange
)


class Record(Struct, frozen=True, array_like=True):
    """One log entry. `actor` is empty for the leader's own decisions."""

    format: int
    at: datetime
    actor: str
    change: Change
