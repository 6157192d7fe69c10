"""The site file's `[dsx]` table."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from wattlease.config import sitefile
from wattlease.model.addresses import split
from wattlease.model.jobs import Name
from wattlease.model.site import Site

Identifier = Annotated[str, Meta(max_length=200, pattern=r"^[^/+#\x00-\x20]+\Z")]
"""It is one level of an MQTT topic."""
ReusePolicy = Literal["refuse", "lower", "obey"]
"""What a new message may do if an earlier one had its signature."""


class DsxSettings(Struct, frozen=True):
    broker: str
    agent: Identifier
    """What the bus calls this site."""
    feeds: Annotated[dict[Name, Name], Meta(min_length=1)]
    """For each feed's tag, the id of its standing limit."""
    senders: Annotated[dict[Identifier, str | tuple[str, ...]], Meta(min_length=1)]
    """For each party that may set targets, the file of its public key, or several."""
    signing_key_file: str
    ca_file: str
    cert_file: str | None = None
    key_file: str | None = None
    token_file: str | None = None
    key_id: Name | None = None
    """The `kid` of our signatures. By default it is `agent`."""
    reused_signatures: ReusePolicy = "lower"
    """Not `refuse`, which would drop the second of two alike cuts that RS256 has signed."""


def read(site: Site) -> DsxSettings:
    """Raises `ValueError`, naming the key."""
    settings = sitefile.section(site, "dsx", DsxSettings)
    if settings is None:
        raise ValueError("the site file has no [dsx] table")
    try:
        split(settings.broker)
    except ValueError as error:
        raise ValueError(f"dsx.broker: {error}") from error
    if bool(settings.cert_file) != bool(settings.key_file):
        raise ValueError("dsx: give both cert_file and key_file, or neither")
    if not settings.cert_file and not settings.token_file:
        raise ValueError("dsx: to log in to the broker, give cert_file and key_file, or token_file")
    if len(set(settings.feeds.values())) < len(settings.feeds):
        raise ValueError("dsx.feeds: each feed needs a standing limit of its own")
    return settings
