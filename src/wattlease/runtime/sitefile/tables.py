"""Turns one TOML table into a struct. A key's ending says which units its value may carry."""

import math
from collections.abc import Callable, Collection
from difflib import get_close_matches
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import Struct, structs

from wattlease.runtime import quantities
from wattlease.runtime.sitefile.document import Document, Place

Table = TypeVar("Table", bound=Struct)

_PARSERS: dict[str, Callable[[str], float]] = {
    "_mw_per_s": lambda text: quantities.watts_per_s(text) / 1e6,
    "_gb_per_s": quantities.gigabytes_per_s,
    "_w": quantities.watts,
    "_s": quantities.seconds,
}


def hint(word: str, known: Collection[str]) -> str:
    """The end of a message about an unknown word."""
    close = get_close_matches(word.lower(), known, n=1)
    return f"did you mean {close[0]!r}?" if close else f"use one of: {', '.join(known)}"


def read_table(document: Document, place: Place, table: object, kind: type[Table]) -> Table:
    title = str(place[0]) if place else "the top of the file"
    if not isinstance(table, dict):
        raise document.error(place, f"{title} must be a table")
    fields, values = _fields(kind), {}
    for key, value in table.items():
        if key not in fields:
            cause = f"unknown key {key!r} in {title}: {hint(key, fields)}"
            raise document.error((*place, key), cause)
        try:
            values[key] = _read_value(key, value, fields[key].type)
        except (ValueError, OverflowError) as error:
            raise document.error((*place, key), f"{key}: {error}") from error
    for key, field in fields.items():
        if field.required and key not in values:
            raise document.error(place, f"{title} lacks the key {key!r}")
    return kind(**values)


def read_tables(document: Document, key: str, kind: type[Table]) -> tuple[Table, ...]:
    tables = document.root.get(key, [])
    if not isinstance(tables, list):
        raise document.error((key,), f"write [[{key}]], in double brackets, above each one")
    return tuple(read_table(document, (key, at), table, kind) for at, table in enumerate(tables))


@cache
def _fields(kind: type[Struct]) -> dict[str, structs.FieldInfo]:
    return {field.name: field for field in structs.fields(kind)}


def _read_value(key: str, value: object, kind: Any) -> Any:
    if kind in (float, float | None):
        return _read_number(key, value)
    if kind in (str, str | None) and type(value) is int:
        return str(value)  # Halls and racks are often numbered.
    return msgspec.convert(value, kind)


def _read_number(key: str, value: object) -> float:
    if isinstance(value, str):
        endings = (parse for ending, parse in _PARSERS.items() if key.endswith(ending))
        return next(endings, quantities.share)(value)
    number = msgspec.convert(value, float)
    if not 0 <= number < math.inf:
        raise ValueError(f"{value} is negative or not finite")
    return number
