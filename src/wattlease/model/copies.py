"""What the leader and the stores say to each other.

Any message may be lost, repeated, late, or from a deposed leader. So the leader sends only facts
from the committed log that stay true for ever, such as "this job has checkpoint 7 or a later one".
A store works out from them what it may delete, and there is no order to delete.

A fact is true only in its own history of the log. A store follows the latest that it has heard of.
"""

from msgspec import Struct

from wattlease.model.jobs import ShardKey
from wattlease.model.papers import PaperAnswer, PaperNews


def first_number(term: int) -> int:
    """A leader numbers its attempts at checkpoints from here, above all those of earlier terms."""
    return term << 31


class Fence(Struct, frozen=True, array_like=True, gc=False):
    """What the log says of one job that has not ended. Its token only grows."""

    job: int
    token: int
    number: int
    """The checkpoint that it goes on from; 0 if it has none. A store follows the highest."""
    expected: tuple[tuple[int, bytes], ...] = ()
    """The rank and digest of each of that checkpoint's shards that the receiver should hold."""
    void: tuple[int, int] = (0, 0)
    """No attempt from the first number to just under the second will ever be acknowledged."""
    previous: int = 0
    """The checkpoint before that one, if it is kept too. Its copies give way to any new one."""
    claimed: bool = False
    """The job may go back to `previous`: its copies stay, and are listed in `Synced.held`."""
    progress_s: float = 0.0
    """That of checkpoint `number`."""
    restarts: int = 0
    finished: bool = False
    """It keeps its checkpoint only in case an operator starts it again."""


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
    history: int = 0
    survey: bool = False
    """Asks for `Synced.held`."""
    papers: PaperNews | None = None


class FetchShard(Struct, frozen=True, array_like=True, tag="s.fetch"):
    """Get a copy of an acknowledged shard from the first of `sources` that has it intact."""

    key: ShardKey
    size: int
    digest: bytes
    sources: tuple[str, ...]


class HeldCopy(Struct, frozen=True, array_like=True, gc=False):
    key: ShardKey
    size: int
    digest: bytes


class Room(Struct, frozen=True, array_like=True, gc=False):
    """On one store's disk, in the gigabytes in which jobs declare their checkpoints."""

    free_gb: float
    size_gb: float


class Synced(Struct, frozen=True, array_like=True, tag="s.synced"):
    term: int
    request: int
    boot: int
    missing: tuple[ShardKey, ...]
    """The expected shards that it lacks, and some of those that it has found corrupt."""
    has_room: bool
    build: int = 0
    history: int = 0
    room: Room | None = None
    """None if it does not say."""
    held: tuple[HeldCopy, ...] = ()
    """For each fence of a survey: its copies of that checkpoint, and of later attempts."""
    stalled: bool = False
    """A write or an fsync has been under way for some seconds."""
    papers: PaperAnswer | None = None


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
