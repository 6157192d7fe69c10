"""The site file's `[dnp3]` table."""

from ipaddress import ip_network
from typing import Annotated

from msgspec import Meta, Struct

from wattlease.config import sitefile
from wattlease.model.addresses import split
from wattlease.model.jobs import Name
from wattlease.model.site import Site
from wattlease.model.standing import MAX_AT_ONCE

LinkAddress = Annotated[int, Meta(ge=0, le=0xFFEF)]
"""The addresses above these are reserved, for broadcasts among others."""


class Dnp3Settings(Struct, frozen=True):
    listen: str
    standing_limits: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_AT_ONCE)]
    """Their ids, in the order of their points."""
    address: LinkAddress
    master_address: LinkAddress | None = None
    """If it is left out, any will do. It is no protection, since a sender can claim any."""
    masters: tuple[str, ...] = ()
    """The IP addresses or networks that may connect."""
    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None
    master_names: tuple[Name, ...] = ()
    """With TLS, a master's certificate must have one of these."""
    count_w: Annotated[float, Meta(ge=1, le=1e6)] = 1000.0
    """What 1 stands for, in every analog point."""
    mandatory: bool = False
    """Obey a setpoint under the floor as far as the site can, where by default it is refused.

    It is off because the master is then told of a success that is not a promise. Turn it on if the
    grid's orders cannot be refused. journal/dnp3.md has the reasons.
    """


def read(site: Site) -> Dnp3Settings:
    """Raises `ValueError`, naming the key."""
    settings = sitefile.section(site, "dnp3", Dnp3Settings)
    if settings is None:
        raise ValueError("the site file has no [dnp3] table")
    try:
        split(settings.listen)
    except ValueError as error:
        raise ValueError(f"dnp3.listen: {error}") from error
    _check_protection(settings)
    feeds = site.sections.get("dsx", {}).get("feeds")
    ids = [*settings.standing_limits, *(feeds.values() if isinstance(feeds, dict) else ())]
    if twice := [id for id in settings.standing_limits if ids.count(id) > 1]:
        raise ValueError(
            f"dnp3.standing_limits: {twice[0]!r} is named twice, here or in dsx.feeds. Book one "
            "for each, or one sender's limits would undo the other's"
        )
    return settings


def _check_protection(settings: Dnp3Settings) -> None:
    tls = settings.ca_file, settings.cert_file, settings.key_file, settings.master_names
    if any(tls) and not all(tls):
        raise ValueError("dnp3: TLS needs all of ca_file, cert_file, key_file and master_names")
    try:
        networks = [ip_network(master) for master in settings.masters]
    except ValueError as error:
        raise ValueError(f"dnp3.masters: {error}") from error
    if any(network.prefixlen == 0 for network in networks):
        raise ValueError("dnp3.masters: it must not allow every address")
    if not networks and not any(tls):
        raise ValueError(
            "dnp3: DNP3 authenticates nobody, so anyone could cut the site's power. List the "
            "addresses of the masters in `masters`, or set up TLS"
        )
