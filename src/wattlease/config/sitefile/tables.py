"""Turns one TOML table into a struct. A key's ending says which units its value may carry."""

import math
from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar, get_args

import msgspec
from msgspec import Struct, structs

from wattlease.config import quantities
from wattlease.config.sitefile.document import Document
from wattlease.model.names import hint
from wattlease.model.site import Site
from wattlease.model.site_rules import Place

Table = TypeVar("Table", bound=Struct)

_PARSERS: dict[str, Callable[[str], float]] = {
    "_mw_per_s": lambda text: quantities.watts_per_s(text) / 1e6,
    "_mw_per_min": lambda text: quantities.watts_per_min(text) / 1e6,
    "_gap_mw": lambda text: quantities.watts(text) / 1e6,
    "_gb_per_s": quantities.gigabytes_per_s,
    "_mb_per_s": lambda text: quantities.gigabytes_per_s(text) * 1e3,
    "_w": quantities.watts,
    "_s": quantities.seconds,
    "_overshoot": quantities.share,
    **dict.fromkeys(("_rate", "_share", "_noise", "_bias", "swing", "drift"), quantities.share),
}


def section(site: Site, name: str, kind: type[Table]) -> Table | None:
    """One of the site's sections, if it is there. Raises `ValueError`."""
    try:
        return _convert(name, site.sections[name], kind) if name in site.sections else None
    except _TableError as error:
        raise ValueError(f"{'.'.join((name, *error.keys))}: {error}") from error


def read_table(document: Document, place: Place, table: object, kind: type[Table]) -> Table:
    try:
        return _convert(str(place[0]) if place else "the top of the file", table, kind)
    except _TableError as error:
        raise document.error((*place, *error.keys), ": ".join((*error.keys, str(error)))) from error


def read_tables(document: Document, key: str, kind: type[Table]) -> tuple[Table, ...]:
    tables = document.root.get(key, [])
    if not isinstance(tables, list):
        raise document.error((key,), f"write [[{key}]], in double brackets, above each one")
    return tuple(read_table(document, (key, at), table, kind) for at, table in enumerate(tables))


class _TableError(ValueError):
    def __init__(self, cause: str, *keys: str) -> None:
        super().__init__(cause)
        self.keys = keys


def _convert(title: str, table: object, kind: type[Table]) -> Table:
    if not isinstance(table, dict):
        raise _TableError(f"{title} must be a table")
    fields, values = _fields(kind), {}
    for key, value in table.items():
        if key not in fields:
            raise _TableError(f"unknown key in {title}; {hint(key, fields)}", key)
        try:
            values[key] = _read_value(key, value, fields[key].type)
        except (ValueError, OverflowError) as error:
            raise _TableError(str(error), key) from error
    for key, field in fields.items():
        if field.required and key not in values:
            raise _TableError(f"{title} lacks the key {key!r}")
    return kind(**values)


@cache
def _fields(kind: type[Struct]) -> dict[str, structs.FieldInfo]:
    return {field.name: field for field in structs.fields(kind)}


def _read_value(key: str, value: object, kind: Any) -> Any:
    if kind in (float, float | None) or get_args(kind)[:1] == (float,):
        value = _read_number(key, value)
    if kind in (str, str | None) and type(value) is int:
        return str(value)  # Halls and racks are often numbered.
    return msgspec.convert(value, kind)


def _read_number(key: str, value: object) -> float:
    if isinstance(value, str):
        for ending, parse in _PARSERS.items():
            if key.endswith(ending):
                return parse(value)
        raise ValueError("give a plain number, with no unit and no quotes")
    number = msgspec.convert(value, float)
    if not 0 <= number < math.inf:
        raise ValueError(f"{value} is negative or not finite")
    return number
