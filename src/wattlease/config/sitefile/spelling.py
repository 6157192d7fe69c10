"""Gives each name in a site file one spelling. See `wattlease.model.names`.

Only names are touched: other text, such as a path, means what its very bytes say.
"""

from collections.abc import Iterator
from typing import Any

from wattlease.config.sitefile.document import Document
from wattlease.model.names import Spellings

_PLACES = (
    (("server_types", "name"), ("workloads", "server_type")),
    (("workloads", "name"), ("slurm", "workload"), ("kubernetes", "workload")),
    (("stores", "hall"),),
)
"""Each kind of name, by table and key. `ServerCollector` sees to those of the servers."""


def respell(document: Document) -> None:
    types, _, _ = (_respell_kind(document.root, places) for places in _PLACES)
    devices = document.root.get("devices")
    if isinstance(devices, dict) and isinstance(tables := devices.get("types"), dict):
        devices["types"] = {types(name): table for name, table in tables.items()}
        if len(devices["types"]) < len(tables):
            raise document.error(("devices", "types"), "one server type has two tables here")


def _respell_kind(root: dict[str, Any], places: tuple[tuple[str, str], ...]) -> Spellings:
    spelled = Spellings()
    for section, key in places:
        for table in _tables(root.get(section)):
            if isinstance(table.get(key), str):
                table[key] = spelled(table[key])
    return spelled


def _tables(top: object) -> Iterator[dict[str, Any]]:
    found = [top]
    for value in found:
        if isinstance(value, dict):
            yield value
            found += value.values()
        elif isinstance(value, list):
            found += value
