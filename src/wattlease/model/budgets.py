"""The two messages between a site's root and its cells. journal/cells.md explains them.

Each has the whole state that its sender wants known, so any may be lost, repeated or late. Times
are Unix seconds on the root's calendar, but for stamps, which are quoted back as in `leases`.
"""

from typing import Literal

from msgspec import Struct, structs

from wattlease.model.api import Problem, Request, Role
from wattlease.model.baselines import BaselineDoubt
from wattlease.model.calls import Call
from wattlease.model.timing import NEVER
from wattlease.model.views import Period, ServerCounts

REPORT_S = 0.1
"""How often a cell with no news reports, and so has its budget renewed."""
EARLY_NEWS_S = 0.005
"""News waits this long after the last report, so that a burst of it makes one message."""
LEAST_RAMP = 0.5
"""Of a cell's usual part of the ramp limit. It never lends the rest."""
ERRAND_S = 3.0
"""The root repeats an errand for this long at most."""
Version = tuple[int, int]
"""The root's term, and a count within it."""
Stage = Literal["asked", "booked", "confirmed"]
"""A share is `asked` until the root has logged it, and `confirmed` once it was seen to be held."""


class ShareSpan(Struct, frozen=True, array_like=True):
    hall: str | None
    """None for all of the cell."""
    start_s: float
    due_s: float
    end_s: float
    asked_s: float
    opened_s: float
    """From when its mean is judged. That is before `due_s` if it follows other terms."""


class Share(Struct, frozen=True, array_like=True):
    """One cell's part of a promise. It does not say of which kind the promise is."""

    id: str
    window: ShareSpan
    stage: Stage
    gated: bool
    """The gate must show that `firm_w` is within reach. Otherwise, only that it harms no other."""
    baseline_w: float
    firm_w: float
    """The cell lets no start or booking put this out of reach, and writes it into leases."""
    level_w: float
    """What it must stay under. The root moves watts between cells as faults and prices ask."""
    aim_w: float
    """A lower level to reach by caps, with no hurry, so that another cell may have the watts."""


class Ask(Struct, frozen=True, array_like=True):
    """For a quote. For a moment afterwards, the cell starts nothing that would void it."""

    number: int
    window: ShareSpan


class Errand(Struct, frozen=True, array_like=True):
    """A request about one of the cell's jobs or servers. The root has checked its token."""

    number: int
    request: Request
    actor: str
    role: Role
    call: Call | None


class LogPart(Struct, frozen=True, array_like=True):
    """Entries of one cell's ledger. The root's log orders and keeps them."""

    after: int
    """How many came before them."""
    entries: list[bytes]
    snapshot: bytes | None = None
    """The ledger that those earlier ones built, for a process that is too far behind."""


class CellBudget(Struct, array_like=True, tag=True):
    """Root to one process of a cell. It is a lease. Boot 0 only asks for a report."""

    term: int
    boot: int = 0
    number: int = 0
    """It rises with every budget of a term."""
    stamp: float = 0.0
    calendar_s: float = 0.0
    """When the report with that stamp arrived."""
    quorum_age_s: float = NEVER
    """How long before that the root last had a quorum. Every server's lease counts from then."""
    epoch: int = 0
    appointed: bool = False
    """Whether this process is the one that plans in that epoch of its cell."""
    logged: int = 0
    """How many entries the cell's ledger has."""
    log: LogPart | None = None
    version: int = 0
    shares: list[Share] | None = None
    """None if the process has quoted this version."""
    threshold_w: float | None = None
    """While bookings are open: the loss over which each cell covers its servers in full."""
    ramp: float = LEAST_RAMP
    """The multiple of its usual part of the ramp limit that it may use."""
    held_elsewhere: bool | None = None
    """Whether another cell is held down. None while a new root does not know."""
    asks: list[Ask] = []
    errands: list[Errand] = []
    handovers: dict[str, str] = {}
    """By the id of a stranded job: a cell that has room for it."""
    supply_number: int = 0
    """That of the last supply which the root has."""
    seconds_from_s: int = 0
    """The first second of the cell's power that the root lacks."""


class FloorTerms(Struct, frozen=True, array_like=True):
    """A floor, in parts that add across cells. `splitting.cover` adds them."""

    base_w: float
    """If every server gets its order."""
    silent_w: float = 0.0
    """How much more the servers that are silent now would draw."""
    cover_w: float = 0.0
    """The same for the worst of its servers, as many as its own part of the fault budget."""
    excess: bytes = b""
    """By how much its servers' losses pass each threshold. Empty if they lose nothing."""
    slack_w: float = 0.0
    """What an offer keeps back, since loads move before it is taken."""
    limited_by: str = ""


class ScopeLoad(Struct, frozen=True, array_like=True):
    """Of all of a cell, or of one hall."""

    baseline_w: float
    fallen_w: float
    doubt: BaselineDoubt
    peak_w: float
    periods: list[Period] = []
    """The seconds of which the baseline is the mean."""


class CellQuote(Struct, frozen=True, array_like=True):
    load: ScopeLoad
    offered: FloorTerms
    """What will still be accepted a moment from now, beside the other shares."""
    lowest: FloorTerms
    """The floor for a request that is judged at this moment."""


class Hints(Struct, frozen=True, array_like=True):
    floors: list[tuple[float, FloorTerms]]
    """By deadline, the shortest first."""
    prices: list[tuple[float, float]]
    """What the cell would draw at each log of a watt's price."""


class HallSupply(Struct, frozen=True, array_like=True):
    name: str
    power_w: float
    estimated_w: float
    servers: ServerCounts


class RampNeeds(Struct, frozen=True, array_like=True):
    needed_w: float
    """What it cannot lend of a second: for its swings, and for any rises that it expects."""
    owed_w: float
    """What it cannot give back of a loan, until jobs have returned from their saves."""
    backlog_w: float
    """The rises that wait for the ramp."""
    settle_s: float
    """The longest that one takes to land."""


class Supply(Struct, frozen=True, array_like=True):
    """What a cell has and could give. It is a hint, and never a promise."""

    number: int
    load: ScopeLoad
    halls: list[HallSupply]
    work: float
    work_share: float
    steady: bool
    held_down: bool
    """Its power has yet to come back from a share."""
    lapses: int
    free: dict[str, int]
    """By server type: the largest gang for which a hall has free servers."""
    ramp: RampNeeds
    stranded: list[tuple[str, str, int]] = []
    """Jobs that have never run, and lack free servers here: each id, server type and count."""
    hints: Hints | None = None
    """None if the root has the newest."""

    def with_hints(self, hints: Hints) -> "Supply":
        return structs.replace(self, hints=hints)


class ShareHeld(Struct, frozen=True, array_like=True):
    """A cell's answer to one share. With no refusal, the share has passed its gate."""

    level_w: float = NEVER
    """The lowest level that its servers have confirmed, and over which it will raise none."""
    refusal: str = ""


class CellSecond(Struct, frozen=True, array_like=True):
    """One second of a cell's power. Each list has its halls, and then the whole cell."""

    first_s: int
    least_w: list[float]
    likely_w: list[float]
    most_w: list[float]
    estimated_w: list[float]
    work_share: float


class CellReport(Struct, array_like=True, tag=True):
    """A cell's process to the root. One that stands by gives only the first six fields."""

    cell: str
    boot: int
    stamp: float
    epoch: int
    applied: int | None
    """How many entries its copy of the ledger has. None if it has no copy."""
    has_relays: bool = True
    """It is in touch with most of its cell's relays."""
    log: LogPart | None = None
    """The entries that it wants logged."""
    version: Version = 0, 0
    """Of the shares to which `held` answers."""
    held: dict[str, ShareHeld] = {}
    term: int = 0
    """Of the root to whose budget the rest answers."""
    quotes: dict[int, CellQuote] = {}
    answers: dict[int, bytes | Problem] = {}
    supply: Supply | None = None
    seconds: list[CellSecond] = []
