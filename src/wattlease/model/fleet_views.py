"""What clients see of a fleet's sites, and of a site's fleet."""

from typing import Literal

from msgspec import Struct

SiteState = Literal["joining", "member", "leaving"]


class SiteView(Struct):
    """One of a fleet's sites. Its figures are the last that it reported."""

    site: str
    state: SiteState
    in_reach: bool
    fault: str | None = None
    """Why it can take no share, if it has said so."""
    power_mw: float | None = None
    baseline_mw: float | None = None
    peak_mw: float | None = None
    limit_mw: float | None = None
    """The lowest of its shares that is in force."""
    firm_mw: float | None = None
    """What it could drop in 10 s."""
    work_share: float | None = None
    servers: int = 0
    unreleased: list[str] = []
    """The events for which it may still shed, because it has not heard that they are over."""


class ShareView(Struct):
    """One site's part in an event."""

    site: str
    baseline_mw: float
    limit_mw: float | None
    """None if it holds no share, and so counts at its peak."""
    peak_mw: float
    cover_mw: float
    """How far over its limit it would be, if it lost its controllers before it had shed."""


class HeldShare(Struct):
    id: str
    """The fleet's id for the event."""
    holds: list[str]
    """The ids of the site's live events that make it up."""
    withdrawn_by: str | None


class TieView(Struct):
    """A site's place in a fleet."""

    fleet: str | None
    site: str | None
    """Its name there."""
    awaits_shares: bool
    """It has been restored, and raises nothing until the fleet has sent its shares again."""
    lowest_mw: float | None
    longest_s: float | None
    shares: list[HeldShare]
