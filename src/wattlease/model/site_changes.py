"""What the API says of the inventory, and of a change to it."""

import zlib
from datetime import datetime

import msgspec
from msgspec import Struct

from wattlease.model.site import Site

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
    """The one in force, or the one that this change became."""
    changes: list[str]
    refusals: list[str]
    """If there is any, nothing is changed."""
    applied: bool


def fixed_settings(site: Site) -> dict[str, str]:
    """Fingerprints of what controllers take from their site files, and only as they start."""
    settings = {
        "name": site.name,
        "[timing]": site.timing,
        "[[stores]]": site.stores,
        **{f"[{name}]": site.sections.get(name) for name in ("devices", "slurm")},
    }
    if (kubernetes := site.sections.get("kubernetes")) is not None:
        # Only adapters read the rest.
        settings |= {f"[kubernetes] {key}": kubernetes.get(key) for key in ("poll_s", "servers")}
    return {
        key: f"{zlib.crc32(msgspec.json.encode(value, order='sorted')):08x}"
        for key, value in settings.items()
    }
