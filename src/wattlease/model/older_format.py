"""A format as its last release reads it. Whatever came later is held back here, and nowhere else.

- A later field or column is dropped, so that its reader finds the default.
- A later task or reply is dropped, as if it were lost.
- Anything else raises `TooNewError`.
"""

import zlib
from collections.abc import Callable
from functools import cached_property
from importlib.resources import files
from typing import Any

from msgspec import ValidationError, json, msgpack, structs

from wattlease.model.formats import TooNewError
from wattlease.model.leases import READING_FIELDS, Digest, Grant, Lease, Report, row_layout
from wattlease.model.older_types import Mend, OlderTypes, default_of
from wattlease.model.packing import MAX_UNPACKED_BYTES, _Packed

_UNREPORTED = {each.name: default_of(each) for each in structs.fields(Report) if not each.required}


def layouts_of(number: int) -> Any:
    return json.decode(files(__package__).joinpath(f"format_{number}.json").read_bytes())


class OlderFormat:
    """It has the types that `format_NUMBER.json` lists, and the first of `READING_FIELDS`."""

    def __init__(self, number: int, reading_columns: int) -> None:
        self._number, self._encode = number, msgpack.Encoder().encode
        self._row_bytes = row_layout(READING_FIELDS[:reading_columns]).size
        later = READING_FIELDS[reading_columns:]
        self._later_columns = row_layout(later).pack(*(_UNREPORTED.get(it, 0) for it, _ in later))

    @cached_property
    def types(self) -> OlderTypes:
        mends: dict[str, Mend] = {"ApplySite": self._repack, "InventoryChanged": self._repack}
        return OlderTypes(layouts_of(self._number), mends, strict=["_Shared"])

    def encode(self, value: Any, /) -> bytes:
        match value:
            case Lease() if value.tasks:
                value = structs.replace(value, tasks=[*filter(self._fits, value.tasks)])
            case Report() if value.replies:
                value = structs.replace(value, replies=[*filter(self._fits, value.replies)])
            case Grant():
                value = structs.replace(value, tasks=self._fitting(value.tasks))
            case Digest():
                rows = _rows(value.readings, self._row_bytes + len(self._later_columns))
                readings = b"".join(row[: self._row_bytes] for row in rows)
                replies = self._fitting(value.replies)
                value = structs.replace(value, readings=readings, replies=replies)
        return self._cut(self._encode(value), type(value))

    def decoder(self, kind: Any, /) -> Callable[[bytes], Any]:
        decode = msgpack.Decoder(kind).decode

        def widened(data: bytes) -> Any:
            if isinstance(value := decode(data), Digest):
                rows = _rows(value.readings, self._row_bytes)
                value.readings = b"".join(row + self._later_columns for row in rows)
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


def _rows(readings: bytes, size: int) -> list[bytes]:
    if len(readings) % size:
        raise ValueError("a digest ends within a reading")
    return [readings[start : start + size] for start in range(0, len(readings), size)]
