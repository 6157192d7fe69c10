"""Describes every type that a cluster stores or sends. It runs on any release from 0.5.0 on.

RELEASE/.venv/bin/python -m tests.formats.layouts > src/wattlease/model/format_N.json
"""

import json

from msgspec import NODEFAULT, inspect

from wattlease.control.servers import ceilings
from wattlease.control.wire import ToController
from wattlease.daemons.member import FROM_MEMBERS
from wattlease.fleet.entries import FleetRecord
from wattlease.fleet.state import FleetState
from wattlease.ledger import seconds
from wattlease.ledger.entries import Record
from wattlease.ledger.records import State
from wattlease.model.copies import ToStore
from wattlease.model.leases import GRACE_FIELDS, ORDER_FIELDS, READING_FIELDS, Grant, Lease, Report
from wattlease.model.members import Members
from wattlease.model.packing import _Packed
from wattlease.model.roster import Assignment
from wattlease.model.triggers import ToRelay
from wattlease.shards.wire import Message

STORED = (State, Record, _Packed, FleetState, FleetRecord)
SENT = (ToController, FROM_MEMBERS, Grant, ToRelay, ToStore, Members, Lease, Report, Message)
ROOTS = (*STORED, *SENT)
ROWS = {
    "readings": READING_FIELDS,
    "orders": ORDER_FIELDS,
    "graces": GRACE_FIELDS,
    "seconds": seconds.ROW.descr,
    "ceilings": [each.str for each in (*ceilings._TYPES, ceilings._SERVER, ceilings._SHIFT)],
}
"""Tables that travel as bytes inside those types."""


def checksums(site):
    """Daemons compare these, and no codec has a part in them."""
    return {"site": site.digest.hex(), "assignment": Assignment.of(site, 0).checksum}


def parts(kind):
    for name in ("item_type", "key_type", "value_type", "type"):
        if hasattr(kind, name):
            yield getattr(kind, name)
    yield from getattr(kind, "types", getattr(kind, "item_types", ()))


def words(kind):
    own = kind.values if isinstance(kind, inspect.LiteralType) else ()
    return sorted({*own, *(word for part in parts(kind) for word in words(part))})


def structs_in(roots):
    """By their full names."""
    found, waiting = {}, list(inspect.multi_type_info(roots))
    while waiting:
        kind = waiting.pop()
        waiting += parts(kind)
        if isinstance(kind, inspect.StructType):
            found[f"{kind.cls.__module__}.{kind.cls.__name__}"] = kind
        waiting += [field.type for field in getattr(kind, "fields", ())]
    return dict(sorted(found.items()))


def spelled(kind):
    """All of a type that decides how it is written, with each struct only by its name."""
    if isinstance(kind, inspect.Metadata):
        return spelled(kind.type)
    if isinstance(kind, inspect.StructType):
        return kind.cls.__name__
    inner = [spelled(part) for part in parts(kind)]
    inner += [spelled(field.type) for field in getattr(kind, "fields", ())]
    if isinstance(kind, inspect.UnionType | inspect.LiteralType):
        inner = sorted(inner or map(str, kind.values))
    return type(kind).__name__.removesuffix("Type") + (f"[{', '.join(inner)}]" if inner else "")


def layout(struct):
    fields = {field.encode_name: spelled(field.type) for field in struct.fields}
    defaults = {
        field.encode_name: field.default
        for field in struct.fields
        if field.default is not NODEFAULT and isinstance(field.default, int | float | str)
    }
    return {"tag": struct.tag, "listed": struct.array_like, "fields": fields, "defaults": defaults}


if __name__ == "__main__":
    rows = (
        f'"{name}": {json.dumps({field.name: words(field.type) for field in struct.fields})}'
        for name, struct in structs_in(ROOTS).items()
    )
    print("{", ",\n".join(rows), "}", sep="\n")
