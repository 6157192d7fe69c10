"""What the API says of the inventory, and of a change to it."""

from datetime import datetime

from msgspec import Struct

MAX_PACKED_BYTES = 3 << 20
"""A packed inventory is one log entry, and one message on a link."""


class SiteRevision(Struct, frozen=True):
    number: int
    """0 is the site file that the cluster started with."""
    packed: bytes
    """The inventory, as `wattlease.model.packing` writes it."""
    changed_by: str = ""
    changed_at: datetime | None = None


class SitePlan(Struct, frozen=True):
    revision: int
    """The one in force."""
    changes: list[str]
    refusals: list[str]
    """If there is any, nothing is changed."""
    applied: bool
