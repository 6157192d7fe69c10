"""What the adapter needs of Slurm and of the cluster."""

from collections.abc import Collection
from typing import Protocol

from msgspec import Struct

from wattlease.model.jobs import JobSpec
from wattlease.model.views import JobView, Page, Reservation, Status


class SlurmError(Exception):
    """A Slurm command failed, took too long or printed something unexpected."""


class QueueEntry(Struct, frozen=True):
    id: str
    """The plain number by which its step daemons know it."""
    handle: str
    """What `scontrol` takes. Waiting tasks of an array share an id, and differ only here."""
    state: str
    reason: str = "None"
    nodes: tuple[str, ...] = ()
    node_count: int = 1
    limit_min: int | None = None
    started_at: float = 0.0
    priority: int = 1
    reservation: str = ""
    partitions: tuple[str, ...] = ()
    qos: str = ""
    comment: str = ""
    admin_comment: str = ""


class SlurmNode(Struct, frozen=True):
    """A node has one of these for each partition that it is in."""

    name: str
    partition: str
    free: bool


class Hold(Struct, frozen=True):
    """A reservation of ours that is in force."""

    name: str
    ends_at: float


class Slurm(Protocol):
    """Times are Unix seconds. Each call may raise `SlurmError`."""

    def placed(self) -> list[QueueEntry]: ...

    def pending(self) -> list[QueueEntry]: ...

    def nodes(self) -> list[SlurmNode]: ...

    def holds(self) -> list[Hold]: ...

    def begin_hold(self, nodes: Collection[str], for_s: float) -> None: ...

    def end_hold(self, hold: Hold, after_s: float) -> None: ...

    def admit(self, job: QueueEntry, hold: Hold | None) -> None:
        """Let a waiting job start despite this hold; with None, take that back."""

    def set_limit(self, job: QueueEntry, limit_min: int, admin_comment: str) -> None:
        """Change both in one request."""


class Cluster(Protocol):
    """The part of the API client that is used. Each call may raise `ApiError`."""

    def status(self) -> Status: ...

    def jobs(
        self, *, state: str | None = None, affected: bool = False, offset: int = 0, limit: int = 100
    ) -> Page[JobView]: ...

    def submit_job(self, id: str, spec: JobSpec, servers: tuple[str, ...] = ()) -> JobView: ...

    def cancel_job(self, id: str) -> JobView: ...

    def reserve_start(self, workload: str, servers: int) -> Reservation: ...


class Log(Protocol):
    def __call__(self, event: str, **fields: object) -> None: ...
