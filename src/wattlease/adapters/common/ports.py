"""What an adapter needs of the cluster."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from wattlease.model.api import ExternalPause, Occupied
from wattlease.model.jobs import JobSpec
from wattlease.model.schedulers import SchedulerName
from wattlease.model.views import Holds, JobView, Page, Reservation, Status


class HoldSpan(NamedTuple):
    since: float
    until: float


class Needed(NamedTuple):
    """When the leader needs starts to be held."""

    at: float
    """The moment that stands for the leader's present in the spans."""
    events: list[HoldSpan]
    reserves: list[HoldSpan]
    """In these an event may begin at any moment, but none has built up a backlog."""

    @classmethod
    def of(cls, answer: Holds, now: float) -> "Needed":
        """On the adapter's own clock."""
        needed = cls(now, [], [])
        for hold in answer.holds:
            times = (now + (at - answer.at).total_seconds() for at in (hold.since, hold.until))
            (needed.reserves if hold.standing else needed.events).append(HoldSpan(*times))
        return needed

    @property
    def spans(self) -> list[HoldSpan]:
        return self.events + self.reserves

    def holds_for_event(self, now: float) -> bool:
        """Another thread may have heard this after the caller's `now`."""
        return any(span.since <= max(now, self.at) for span in self.events)

    def holds(self, now: float) -> bool:
        """The same, for a reserve too."""
        return any(span.since <= max(now, self.at) for span in self.spans)


class ClusterApi(Protocol):
    """The part of the API client that is used. Each call may raise `ApiError`."""

    def status(self) -> Status: ...

    def jobs(
        self, *, state: str | None = None, affected: bool = False, offset: int = 0, limit: int = 100
    ) -> Page[JobView]: ...

    def submit_job(
        self, id: str, spec: JobSpec, servers: tuple[str, ...] = (), *, team: str | None = None
    ) -> JobView: ...

    def amend_job(self, id: str, spec: JobSpec, *, team: str | None = None) -> JobView: ...

    def finish_job(self, id: str, servers: tuple[str, ...] = ()) -> JobView: ...

    def report_occupancy(
        self,
        occupied: Sequence[Occupied],
        fault: str | None = None,
        gate_open: bool = False,
        *,
        scheduler: SchedulerName,
    ) -> Holds: ...

    def reserve_start(
        self,
        workload: str,
        servers: int,
        *,
        pause: ExternalPause = "never",
        time_limit_s: float | None = None,
        shares: bool = False,
        full_speed: bool = False,
        server_share: float | None = None,
        names: Sequence[str] = (),
        running: bool = False,
        scheduler: SchedulerName,
        least_speed: float | None = None,
    ) -> Reservation: ...


class LogPort(Protocol):
    def __call__(self, event: str, **fields: object) -> None: ...
