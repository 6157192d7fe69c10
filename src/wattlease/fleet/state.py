"""The records of a fleet's ledger, which are also its snapshot format."""

from datetime import datetime

from msgspec import Struct, field

from wattlease.ledger.records import EventRecord
from wattlease.model.api import EventRequest, JoinSite
from wattlease.model.fleet_views import SiteState
from wattlease.model.release import THIS
from wattlease.model.shares import SiteFacts
from wattlease.model.views import AuditLine
from wattlease.replication.access import Access
from wattlease.replication.decided import DecidedCalls


class SiteRecord(Struct):
    credentials: JoinSite
    state: SiteState = "joining"
    facts: SiteFacts | None = None
    """The last that were logged. A leader that cannot reach the site goes by them."""


class ShareHold(Struct, frozen=True):
    """One limit that a site holds. Its times are Unix times on the fleet's calendar."""

    request: EventRequest
    """As the site was sent it. That window is wider, by the doubt about the site's calendar."""
    due_s: float
    end_s: float
    safe_w: float
    """What the site may draw if it loses its controllers. 0 once that could raise nothing."""
    until_s: float | None = None
    """Set once another split is to take over: when this hold may be released."""

    @property
    def id(self) -> str:
        return self.request.id

    @property
    def limit_w(self) -> float:
        return self.request.target_w(0.0)

    @property
    def window_at_site_s(self) -> tuple[float, float]:
        """When it is due and when it ends, on the site's calendar."""
        if self.request.start is None:
            raise ValueError(f"the hold {self.id!r} has no start")
        due_s = self.request.start.timestamp() + self.request.deadline_s
        return due_s, due_s + self.request.hold_s


class Stake(Struct, frozen=True):
    """A site's part in one event. With no hold, it counts at its peak."""

    baseline_w: float
    peak_w: float
    holds: tuple[ShareHold, ...] = ()
    held_from_s: float | None = None
    """When its first hold was due. From then on the verdict waits for the site's own readings."""
    unseen_w: float = 0.0
    """If a drop was accepted while the site was out of reach or unsure: the load assumed."""

    @property
    def lasting(self) -> ShareHold | None:
        """The hold of the newest split."""
        return next((hold for hold in self.holds if hold.until_s is None), None)


Split = dict[str, Stake]
"""By site. An event is for the sites that were members when it was accepted."""


class FleetState(Struct):
    format: int = THIS.newest
    history: int = 0
    """The Unix time at which this log was made. A fleet that is made again has a higher one."""
    sites: dict[str, SiteRecord] = {}
    events: dict[str, EventRecord] = {}
    splits: dict[str, Split] = {}
    """By event, for those that still have their traces."""
    audit: list[AuditLine] = []
    access: Access = field(default_factory=Access)
    calls: DecidedCalls = field(default_factory=DecidedCalls)
    forgotten_until: datetime | None = None
    """From format 6: the latest end of any event that has been forgotten for its age."""


def first_snapshot(at: datetime) -> bytes:
    return THIS.encode(FleetState(history=int(at.timestamp())))
