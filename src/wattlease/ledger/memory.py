"""What leaders have done that a successor must know, and could not tell from the site."""

from datetime import datetime, timedelta

from msgspec import UNSET, Struct, UnsetType

from wattlease.model.api import GRANT_LIFE_S, ReserveStart

MEMORY_FROM_FORMAT = 5
GRANTED_S = GRANT_LIFE_S + 2.0
"""A start that another scheduler was granted is in its reports by then."""
OFFERS_KEPT_S = 10.0
"""An offer stands for 2 s, and a failover can hold up the request that takes it."""
POSTPONED_S = 1.0
"""An event whose deadline moves later by more than this needs nothing done for it yet."""
COOLING_S = 180.0
"""A server's fans can run on for this long after its job has left."""


class Preparations(Struct):
    """What is kept away for one event in order to save throughput, where no promise needs that."""

    parked: list[int] = []
    """Jobs, by number."""
    sleepy: list[tuple[str, str]] = []
    """Each a hall and a server type, whose servers are switched off whenever they are empty."""

    def has(self, other: "Preparations") -> bool:
        return {*other.parked, *other.sleepy} <= {*self.parked, *self.sleepy}

    def add(self, other: "Preparations") -> None:
        self.parked = sorted({*self.parked, *other.parked})
        self.sleepy = sorted({*self.sleepy, *other.sleepy})


class GrantedStart(Struct, frozen=True):
    request: ReserveStart
    at: datetime


class QuotedOffer(Struct, frozen=True):
    hall: str | None
    ended_w: float
    at: datetime


class FailedShutdown(Struct, frozen=True):
    session: int
    """Of the agent that could not shut its server down."""
    cause: str


class SeenSwing(Struct, frozen=True, array_like=True):
    """Of one server of a job that is smoothed."""

    trough_w: int
    step_w: int


class Vacated(Struct, frozen=True, array_like=True, gc=False):
    """Servers that a job left together."""

    calendar_s: float
    servers: tuple[str, ...]

    def is_recent(self, calendar_s: float) -> bool:
        """One that lies far ahead was logged by a calendar that has since been put back."""
        return abs(calendar_s - self.calendar_s) <= COOLING_S


class LoggedCeilings(Struct):
    """The most that each server has been granted, as `control/servers/ceilings.py` packs it."""

    site: bytes
    history: int
    """With `site`, an inventory's digest: what the servers were numbered and led under."""
    table: bytes
    lifts: list[tuple[bytes, bytes]] = []
    """Servers whose ceilings have been lifted since, and their new ones. Oldest first."""
    shifts: bytes = b""
    """Unused. Releases before 0.7 stored the shifts of slices here."""
    revision: int = -1
    """Of the inventory that their leader had."""
    former: bytes = b""
    """That inventory, packed, once another has replaced it."""


class LoggedCatchUp(Struct, frozen=True):
    """A target that has given way to the minute's limit. See `control/power/catch_ups.py`."""

    limit: tuple[str, int, int]
    """Its event or standing limit, the revision of that, and the part of its window."""
    promised: bool
    target_w: float
    aim_w: float
    calendar_s: float
    """With `aim_w`: a point on the line along which its scope is sinking."""


class LoggedMemory(Struct):
    acting: dict[str, Preparations] = {}
    """The events for which jobs have left or servers have been switched off."""
    starts: list[GrantedStart] = []
    """Those that another scheduler has lately been granted."""
    offers: list[QuotedOffer] = []
    """The loads from which offers have lately counted."""
    failed_off: dict[str, FailedShutdown] = {}
    """The servers that did not power off when they were told to."""
    stray_step_w: float = 0.0
    """The largest step that load of no known job has lately shown."""
    swings: dict[int, SeenSwing] = {}
    """By job number."""
    vacated: list[Vacated] = []
    """Oldest first. Their meters may still show the job or its fans, which is no other load."""
    ceilings: LoggedCeilings | None = None
    catch_ups: list[LoggedCatchUp] | UnsetType = UNSET

    def set_ceilings(self, new: LoggedCeilings | None) -> None:
        """A leader may log some after the site change that ends its term."""
        if new and self.ceilings and new.revision == self.ceilings.revision:
            new.former = self.ceilings.former
        self.ceilings = new

    def carry_ceilings(self, revision: int, packed: bytes) -> None:
        """This inventory is being replaced. Ceilings from an older one may not have been obeyed."""
        if self.ceilings and self.ceilings.revision == revision and packed:
            self.ceilings.former = packed
        else:
            self.ceilings = None

    def vacate(self, servers: tuple[str, ...], at: datetime) -> None:
        self.vacated.append(Vacated(at_s := at.timestamp(), servers))
        del self.vacated[: next(n for n, x in enumerate(self.vacated) if x.is_recent(at_s))]

    def grant(self, request: ReserveStart, at: datetime) -> None:
        self.starts.append(GrantedStart(request, at))
        lapsed = at - timedelta(seconds=GRANTED_S)
        del self.starts[: next(n for n, x in enumerate(self.starts) if x.at > lapsed)]

    def note_offer(self, hall: str | None, ended_w: float, at: datetime) -> None:
        live = (each for each in self.offers if at < each.at + timedelta(seconds=OFFERS_KEPT_S))
        self.offers = [*live, QuotedOffer(hall, ended_w, at)]

    def note_shutdowns(self, failed: dict[str, FailedShutdown | None]) -> None:
        self.failed_off = {name: x for name, x in (self.failed_off | failed).items() if x}
