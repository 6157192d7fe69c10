"""What the API says of very large jobs, and of the ways in which a site could jolt the grid."""

from typing import Literal

from msgspec import Struct

from wattlease.model.site import Site
from wattlease.model.timing import Ratings

SMOOTHED = "to keep its swing within the ramp limit"
"""Why a job is capped, if smoothing is the only cause."""


class SwingView(Struct):
    """A job that is smoothed, or whose own swing breaks the ramp limit."""

    job: str
    """Its id, or another scheduler's name for it."""
    servers: int
    swing_mw: float
    """From its trough to its top, with no cap."""
    left_mw: float
    """What smoothing leaves of that."""
    cap_w: float | None
    """The cap that smooths it, on each server. None if it is not smoothed."""
    breaks_ramp: bool


class LeaderlessFall(Struct):
    """What the grid would see if every controller were lost, so that all leases ran out."""

    mw: float
    within_s: float
    """From the first lease's end until the last cap has settled."""
    mw_per_s: float
    """In the steepest second, at most. Where leases are staggered, the mean pace of their turns."""

    @classmethod
    def of(cls, fall_w: float, site: Site, ratings: Ratings) -> "LeaderlessFall":
        """Leases end evenly over `spread_s`, and each cap then falls in a straight line."""
        spans_s = site.timing.spread_s, ratings.cap_settle_s
        if site.lapse_w_per_s:
            pace_w = min(site.lapse_w_per_s, fall_w / max(spans_s))
            return cls(fall_w / 1e6, sum(spans_s) + (pace_w and fall_w / pace_w), pace_w / 1e6)
        return cls(fall_w / 1e6, sum(spans_s), fall_w / 1e6 / max(spans_s))


HolderCause = Literal[
    "full_speed",
    "least_speed",
    "never_paused",
    "too_large",
    "unmeasured",
    "no_throttle",
    "slow_pause",
]
"""The last is only in refusals that were logged before format 7."""


class OfferHolder(Struct, frozen=True):
    """A job that holds an offer down."""

    job: str
    cause: HolderCause
    servers: int
    held_mw: float
    """About how much more would be on offer if it could be capped and throttled."""
    needs_ramp_mw_per_s: float | None
    """The lowest ramp limit under which it could be throttled, if the site's is too low."""
