"""Format 2, as release 0.2.0 reads it. Whatever came later is held back here, and nowhere else.

- A later field is dropped, so that its reader finds the default.
- A later task or reply is dropped, as if it were lost.
- A job that may be sliced becomes one that is never paused.
- Anything else raises `TooNewError`.
"""

import zlib
from collections.abc import Callable
from functools import cached_property
from importlib.resources import files
from typing import Any

from msgspec import UNSET, ValidationError, json, msgpack, structs

from wattlease.model.formats import TooNewError
from wattlease.model.leases import READING_FIELDS, Digest, Grant, Lease, Report, row_layout
from wattlease.model.older_types import Mend, OlderTypes, default_of
from wattlease.model.packing import MAX_UNPACKED_BYTES, _Packed

READING_COLUMNS = 18
"""Of `READING_FIELDS`."""

_OLD_ROW_BYTES = row_layout(READING_FIELDS[:READING_COLUMNS]).size
_UNREPORTED = {each.name: default_of(each) for each in structs.fields(Report) if not each.required}
_LATER_COLUMNS = row_layout(READING_FIELDS[READING_COLUMNS:]).pack(
    *(_UNREPORTED.get(name, 0) for name, _ in READING_FIELDS[READING_COLUMNS:])
)


class Format2:
    def __init__(self) -> None:
        self._encode = msgpack.Encoder().encode

    @cached_property
    def types(self) -> OlderTypes:
        mends: dict[str, Mend] = {
            "wattlease.model.jobs.JobSpec": _unslice,
            "wattlease.model.api.ReserveStart": _unslice,
            "wattlease.model.api.ApplySite": self._repack,
            "wattlease.ledger.entries.InventoryChanged": self._repack,
        }
        layouts = json.decode(files(__package__).joinpath("format_2.json").read_bytes())
        for mended in (name for name, mend in mends.items() if mend is _unslice):
            layouts[mended]["pause"].append("slice")
        return OlderTypes(layouts, mends, strict=["wattlease.model.packing._Shared"])

    def encode(self, value: Any, /) -> bytes:
        match value:
            case Lease() if value.tasks:
                value = structs.replace(value, tasks=[*filter(self._fits, value.tasks)])
            case Report() if value.replies:
                value = structs.replace(value, replies=[*filter(self._fits, value.replies)])
            case Grant():
                value = structs.replace(value, tasks=self._fitting(value.tasks))
            case Digest():
                rows = _rows(value.readings, _OLD_ROW_BYTES + len(_LATER_COLUMNS))
                readings = b"".join(row[:_OLD_ROW_BYTES] for row in rows)
                replies = self._fitting(value.replies)
                value = structs.replace(value, readings=readings, replies=replies)
        return self._cut(self._encode(value), type(value))

    def decoder(self, kind: Any, /) -> Callable[[bytes], Any]:
        decode = msgpack.Decoder(kind).decode

        def widened(data: bytes) -> Any:
            if isinstance(value := decode(data), Digest):
                rows = _rows(value.readings, _OLD_ROW_BYTES)
                value.readings = b"".join(row + _LATER_COLUMNS for row in rows)
            return value

        return widened

    def _cut(self, data: bytes, kind: type) -> bytes:
        try:
            return self._encode(msgpack.decode(data, type=self.types.struct(kind)))
        except ValidationError as error:
            raise TooNewError(str(error)) from None

    def _fits(self, value: object) -> bool:
        try:
            self.encode(value)
        except TooNewError:
            return False
        return True

    def _fitting(self, by_server: list[tuple[int, Any]]) -> list[tuple[int, Any]]:
        return [pair for pair in by_server if self._fits(pair[1])]

    def _repack(self, change: Any) -> None:
        try:
            packed = zlib.decompressobj().decompress(change.packed, MAX_UNPACKED_BYTES)
        except zlib.error:
            return  # The leader says what is wrong with it.
        change.packed = zlib.compress(self._cut(packed, _Packed))


def _unslice(job: Any) -> None:
    if job.pause == "slice":
        job.pause = "never"
    for limit in {"least_run", "longest_stall_s"}.intersection(job.__struct_fields__):
        setattr(job, limit, UNSET)


def _rows(readings: bytes, size: int) -> list[bytes]:
    if len(readings) % size:
        raise ValueError("a digest ends within a reading")
    return [readings[start : start + size] for start in range(0, len(readings), size)]
