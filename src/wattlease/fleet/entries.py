"""What a fleet's log holds."""

from datetime import datetime

from msgspec import Struct

from wattlease.fleet.state import Split
from wattlease.ledger.entries import EventAmended, EventAnswered
from wattlease.ledger.event_book import EventChange
from wattlease.model.api import JoinSite
from wattlease.model.calls import Call
from wattlease.model.shares import SiteFacts
from wattlease.replication.entries import AppendCall, CommonChange


class _FleetEntry(Struct, frozen=True, tag=True):
    pass


class SplitAgreed(_FleetEntry, frozen=True):
    """The sites have logged these holds. With `terms`, that accepts an event or an amendment."""

    id: str
    split: Split
    terms: EventAnswered | EventAmended | None = None


class HoldLost(_FleetEntry, frozen=True):
    """The site no longer has it: its operator has withdrawn it, or its log was lost."""

    id: str
    site: str
    hold: str


class SiteJoined(_FleetEntry, frozen=True):
    credentials: JoinSite


class SiteTied(_FleetEntry, frozen=True):
    """It has agreed to take this fleet's shares, and counts in every event from now on."""

    site: str


class SiteLeaving(_FleetEntry, frozen=True):
    site: str


class SiteLeft(_FleetEntry, frozen=True):
    site: str


class SitesHeard(_FleetEntry, frozen=True):
    facts: dict[str, SiteFacts]


SiteChange = SiteJoined | SiteTied | SiteLeaving | SiteLeft | SitesHeard
FleetChange = EventChange | SplitAgreed | HoldLost | SiteChange | CommonChange
FleetAppend = AppendCall[FleetChange]


class FleetRecord(Struct, frozen=True, array_like=True):
    """One log entry. `actor` is empty for the leader's own decisions."""

    format: int
    at: datetime
    actor: str
    change: FleetChange
    call: Call | None = None
