"""The list of servers, in CSV as a spreadsheet saves it."""

import re
from pathlib import Path

from wattlease.config.sitefile.document import SiteFileError, read_text
from wattlease.config.sitefile.servers import Block, ServerCollector
from wattlease.config.sitefile.sheets import Row, likeliest_header, sheet_rows
from wattlease.model.site import Server

_REQUIRED = ("name", "type", "hall", "rack")
_COLUMN_HEADED = {
    **dict.fromkeys(("name", "server", "servername", "hostname", "node", "nodename"), "name"),
    **dict.fromkeys(("type", "servertype"), "type"),
    "hall": "hall",
    "rack": "rack",
    "host": "host",
}


def read_inventory(path: Path, collector: ServerCollector) -> list[Server]:
    """The servers by hall, rack and name, so that sorting the sheet moves none to another relay.

    A sheet that was sorted with its header has servers above it, where a title could be.
    """
    text = read_text(path)
    delimiter, (header_line, header) = _find_header(path, text)
    columns = _columns(header)
    servers: list[Server] = []
    for line, cells in sheet_rows(path, text, delimiter, strict=True):
        is_server = line > header_line or _names_a_server(columns, cells, collector)
        if is_server and any(cells) and cells != header:
            try:
                servers += collector.admit(_block(columns, cells))
            except ValueError as error:
                raise SiteFileError(path, line, str(error)) from error
    if not servers:
        raise SiteFileError(path, header_line, "no servers follow the header")
    return sorted(servers, key=lambda server: (server.hall, server.rack, server.name))


def _columns(header: list[str]) -> list[str | None]:
    return [_COLUMN_HEADED.get(re.sub(r"[\W_]", "", cell).lower()) for cell in header]


def _find_header(path: Path, text: str) -> tuple[str, Row]:
    """The row, and the delimiter, that give the most of the columns needed."""
    delimiter, (line, header) = likeliest_header(
        path, text, lambda cells: len(set(_columns(cells)).intersection(_REQUIRED))
    )
    columns = _columns(header)
    if missing := [column for column in _REQUIRED if column not in columns]:
        cause = f"the header must name the columns {', '.join(_REQUIRED)}; it lacks {missing[0]!r}"
        raise SiteFileError(path, line, cause)
    for column in filter(None, columns):
        if columns.count(column) > 1:
            both = [cell for cell, each in zip(header, columns, strict=True) if each == column]
            raise SiteFileError(path, line, f"the columns {both} all give the {column}: keep one")
    return delimiter, (line, header)


def _names_a_server(
    columns: list[str | None], cells: list[str], collector: ServerCollector
) -> bool:
    given = dict(zip(columns, cells, strict=False))
    return collector.has_type(given.get("type", ""))


def _block(columns: list[str | None], cells: list[str]) -> Block:
    if any(cells[len(columns) :]):
        raise ValueError("the row has more cells than the header: quote a cell that holds a comma")
    given = dict(zip(columns, cells, strict=False))
    for column in _REQUIRED:
        if not given.get(column):
            raise ValueError(f"the {column} is empty")
    if re.search(r"\s", re.sub(r"\[.*?\]|,\s*", "", given["name"])):
        raise ValueError(f"the name {given['name'][:80]!r} has a space in it")
    host = given.get("host") or None
    return Block(given["name"], given["type"], given["hall"], given["rack"], hosts=host)
