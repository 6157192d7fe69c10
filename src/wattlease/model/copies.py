"""What the leader and the stores say to each other.

Any message may be lost, repeated, late, or from a deposed leader. So the leader sends only facts
from the committed log that stay true for ever, such as "this job has checkpoint 7 or a later one".
A store works out from them what it may delete, and there is no order to delete.
"""

from msgspec import Struct

from wattlease.model.jobs import ShardKey


class Fence(Struct, frozen=True, array_like=True, gc=False):
    """What the log says of one unfinished job. Both figures only grow."""

    job: int
    token: int
    number: int
    """Its newest acknowledged checkpoint; 0 if it has none."""
    expected: tuple[tuple[int, bytes], ...] = ()
    """The rank and digest of each of that checkpoint's shards that the receiver should hold."""


class Sync(Struct, frozen=True, array_like=True, tag="s.sync"):
    """News from the log. An empty one is a probe."""

    term: int
    request: int
    fences: tuple[Fence, ...] = ()
    ended: tuple[int, ...] = ()
    span: tuple[int, int] | None = None
    """Every job from the first number to the last that is not in `fences` has ended."""
    format: int = 0
    """The one in use."""


class FetchShard(Struct, frozen=True, array_like=True, tag="s.fetch"):
    """Get a copy of an acknowledged shard from the first of `sources` that has it intact."""

    key: ShardKey
    size: int
    digest: bytes
    sources: tuple[str, ...]


class Synced(Struct, frozen=True, array_like=True, tag="s.synced"):
    term: int
    request: int
    boot: int
    missing: tuple[ShardKey, ...]
    """The expected shards that it lacks, and some of those that it has found corrupt."""
    has_room: bool
    build: int = 0


class Fetched(Struct, frozen=True, array_like=True, tag="s.fetched"):
    boot: int
    key: ShardKey
    held: bool


class Relocation(Struct, frozen=True, array_like=True, gc=False):
    """A shard's new stores, for the log."""

    key: ShardKey
    stores: tuple[str, ...]


ToStore = Sync | FetchShard
FromStore = Synced | Fetched
