"""Where one event's time went."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

Wait = Literal[
    "route",
    "election",
    "quorum",
    "turn",
    "judging",
    "roll_call",
    "planning",
    "servers",
    "stragglers",
    "relays",
    "scheduler",
    "rounds",
    "busy",
    "disk",
    "followers",
]
"""What an answer can wait for, in the order in which it does. `timeline_words` explains each."""

Phase = Literal[
    "taken",
    "judged",
    "ordered",
    "confirmed",
    "stored",
    "accepted",
    "refused",
    "half_confirmed",
    "most_confirmed",
    "all_confirmed",
    "reached",
    "back",
]
"""The times of which there are histograms."""

WATCH_S = 2.0
"""Servers and the disk are timed for this long after the answer. A relay's second takes over, and
a lost order is repeated, well within it."""
BACK_SHARE = 0.95
"""Power is back once this much of the drop is."""
BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 300.0)
"""The upper bounds of a histogram's buckets. One more holds all that is longer."""


class LateServer(Struct, frozen=True, gc=False):
    name: str
    hall: str
    relay: str
    """The one that was to push its order."""
    took_s: float | None
    """From its own order until a relay had its confirmation. None if that never came."""


class Confirmations(Struct, frozen=True, gc=False):
    """Of the servers that were given orders for an event. Those known to be silent are left out."""

    ordered: int
    unanswered: int
    half_s: float | None
    most_s: float | None
    all_s: float | None
    """When relays had heard half, 90% and all of them confirm. None if so many never did."""
    last: tuple[LateServer, ...]
    """The slowest few, the slowest first."""
    late: int = 0
    """If the answer waited for stragglers or for relays: how many servers were late."""
    slow_relays: tuple[str, ...] = ()


class Timeline(Struct, frozen=True, gc=False, omit_defaults=True):
    """Times count from `received`. One is None if it has not come, or a failover has lost it."""

    received: datetime
    """When the client first sent the request, or else when a controller first read it."""
    leader: str
    taken_s: float
    """When the leader began to judge it."""
    judged_s: float
    ordered_s: float | None = None
    """When the first orders had left for the relays."""
    confirmed_s: float | None = None
    """When the leader saw that the servers' confirmations met the target."""
    logged_s: float | None = None
    """When the answer was in the log, and left for the client."""
    stored_s: float | None = None
    """When the leader's own disk had the answer. The followers' disks may have been enough."""
    reached_s: float | None = None
    """The first sample of power that was within the target's slack."""
    back_s: float | None = None
    """The first sample after the window with 95% of the drop back, or 99% of the throughput."""
    servers: Confirmations | None = None
    waits_s: dict[Wait, float] | None = None
    """How long the answer waited for each thing. They add up to `logged_s`."""
    longest: Wait | None = None
    busy_s: float | None = None
    """How long the leader was on a core, from having judged it until it was logged."""


class Histogram(Struct, gc=False):
    counts: list[int]
    """One for each of `BUCKETS_S`, and one for the rest."""
    total_s: float = 0.0

    @classmethod
    def empty(cls) -> "Histogram":
        return cls([0] * (len(BUCKETS_S) + 1))


class EventTimes(Struct):
    """The sum of every timeline that the log has had."""

    phases: dict[Phase, Histogram] = {}
    waits_s: dict[Wait, float] = {}
    longest: dict[Wait, int] = {}
