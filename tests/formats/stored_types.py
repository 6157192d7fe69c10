"""Describes every struct that a daemon keeps on a disk. It runs on any release from 0.6.0 on.

RELEASE/bin/python -m tests.formats.stored_types >tests/formats/0.6.0/expected/types.json
"""

import json

from msgspec import inspect

from wattlease.control.copies.papers import InventoryPaper, JobPaper
from wattlease.fleet.entries import FleetRecord
from wattlease.fleet.state import FleetState
from wattlease.ledger.entries import Record
from wattlease.ledger.records import State
from wattlease.model.packing import _Packed
from wattlease.model.papers import LastHeard
from wattlease.model.roster import Assignment
from wattlease.model.triggers import KeptArming
from wattlease.runner.folders import InstanceRecord, Launch

IN_LOGS = State, Record, _Packed, FleetState, FleetRecord
IN_FOLDERS = InventoryPaper, JobPaper, LastHeard, KeptArming, Assignment, InstanceRecord, Launch


def _parts(kind):
    for name in ("item_type", "key_type", "value_type", "type"):
        if hasattr(kind, name):
            yield getattr(kind, name)
    yield from getattr(kind, "types", getattr(kind, "item_types", ()))


def _takes(kind):
    """The words of its literals, and the tags of its structs."""
    own = {*getattr(kind, "values", ()), getattr(kind, "tag", None)} - {None}
    return sorted({*map(str, own), *(word for part in _parts(kind) for word in _takes(part))})


def described():
    """By each struct's name."""
    found, waiting = {}, list(inspect.multi_type_info([*IN_LOGS, *IN_FOLDERS]))
    while waiting:
        kind = waiting.pop()
        fields = getattr(kind, "fields", ())
        waiting += [*_parts(kind), *(field.type for field in fields)]
        if isinstance(kind, inspect.StructType):
            found[kind.cls.__name__] = {
                "listed": kind.array_like,
                "strict": kind.forbid_unknown_fields,
                "fields": {field.encode_name: _takes(field.type) for field in fields},
                "required": [field.encode_name for field in fields if field.required],
            }
    return dict(sorted(found.items()))


if __name__ == "__main__":
    print(json.dumps(described()))
