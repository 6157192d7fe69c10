"""A fleet's file: `fleet = "NAME"`, with `[[controllers]]` and `[openadr]` as in a site file."""

from pathlib import Path

from msgspec.structs import replace

from wattlease.config.sitefile.document import Document
from wattlease.config.sitefile.tables import read_tables
from wattlease.fleet.cluster import fleet_cluster
from wattlease.model import site_rules
from wattlease.model.site import Controller, Site

_KEYS = ("fleet", "controllers", "openadr")


def load(path: Path) -> Site | None:
    """None if it is a site's file. Raises `SiteFileError`."""
    document = Document(path)
    if (name := document.root.get("fleet")) is None:
        return None
    for key in document.root:
        if key not in _KEYS:
            raise document.error(
                (key,), f"a fleet's file has no {key!r}: only fleet, controllers and openadr"
            )
    if not isinstance(name, str):
        raise document.error(("fleet",), 'fleet must be its name, such as fleet = "north"')
    cluster = fleet_cluster(name, read_tables(document, "controllers", Controller))
    if not isinstance(openadr := document.root.get("openadr", {}), dict):
        raise document.error(("openadr",), "openadr must be one table, headed [openadr]")
    cluster = replace(cluster, sections={"openadr": openadr} if openadr else {})
    for place, cause in site_rules.fleet_breaches(cluster):
        raise document.error(place, cause)
    return cluster
