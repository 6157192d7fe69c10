"""One number names the layout of everything that a cluster stores or sends.

The log says which format is in use, and the leader raises it once every daemon reads a later one.
"""

from collections.abc import Callable, Mapping
from functools import cache
from typing import Any, NamedTuple, Protocol, TypeVar

from msgspec import Raw, Struct, msgpack

FIRST_ROLLING_FORMAT = 7
"""Earlier formats are only read from disks. Their daemons cannot run beside this release's."""
OTHER_RELEASE = (
    "A peer runs another release, which cannot run beside this one. It counts as silent until "
    "both run the same: see docs/upgrading.md"
)

Kind = TypeVar("Kind")


class FormatError(ValueError):
    """A daemon that meets this stops, which the rest of the cluster takes as a crash."""


class Codec(Protocol):
    """Turns this release's types into one format's bytes, and back.

    Whatever the format, `format_of` must work on its log entries and snapshots.
    """

    def encode(self, value: Any, /) -> bytes: ...

    def decoder(self, kind: Any, /) -> Callable[[bytes], Any]: ...


class MessagePack:
    """The types as they are declared."""

    def __init__(self) -> None:
        self.encode = msgpack.Encoder().encode

    def decoder(self, kind: Any, /) -> Callable[[bytes], Any]:
        return msgpack.Decoder(kind).decode


class Build(NamedTuple):
    """What a daemon says of itself. It travels as one integer, in a layout that cannot change."""

    major: int
    minor: int
    patch: int
    oldest: int
    newest: int
    """With `oldest`: the formats in which it can take part."""

    @classmethod
    def unpack(cls, code: int) -> "Build":
        size = len(cls._fields)
        return cls(*(code % 256**size).to_bytes(size))

    def pack(self) -> int:
        return int.from_bytes(self)

    @property
    def version(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


class ProductRelease:
    def __init__(self, version: tuple[int, int, int], codecs: Mapping[int, Codec]) -> None:
        self.codecs = codecs
        self.formats = sorted(each for each in codecs if each >= FIRST_ROLLING_FORMAT)
        """Those that it also writes."""
        self.newest = self.formats[-1]
        build = Build(*version, self.formats[0], self.newest)
        self.version, self.build = build.version, build.pack()
        self.decoder: Callable[[int, Any], Callable[[bytes], Any]] = cache(
            lambda found, kind: codecs[found].decoder(kind)
        )

    def require(self, found: int, holder: object = "the cluster") -> None:
        """Stop before anything is done with data that is too new."""
        if found > self.newest:
            raise FormatError(
                f"{holder} has format {found}, and wattlease {self.version} reads up to "
                f"{self.newest}: install a later release"
            )

    def encode(self, value: "Labelled") -> bytes:
        """An entry or a snapshot, in the format that it names."""
        return self.codecs[value.format].encode(value)

    def decode(self, data: bytes, kind: type[Kind]) -> Kind:
        self.require(found := format_of(data), "the log")
        if found not in self.codecs:
            raise FormatError(
                f"the log has format {found}, and wattlease {self.version} reads none before "
                f"{min(self.codecs)}: upgrade through the releases between"
            )
        value: Kind = self.decoder(found, kind)(data)
        return value


class Labelled(Protocol):
    @property
    def format(self) -> int: ...


class _Mapped(Struct):
    format: int


class _Listed(Struct, array_like=True):
    format: int


_shape = msgpack.Decoder(_Mapped | list[Raw]).decode


def format_of(data: bytes) -> int:
    """Every entry and snapshot is a map with the key `format`, or a list that starts with it."""
    shape = _shape(data)
    return (shape if isinstance(shape, _Mapped) else msgpack.decode(data, type=_Listed)).format
