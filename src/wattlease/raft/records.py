"""What a member keeps on its disk."""

from msgspec import Struct, field
from msgspec.structs import replace

MAX_TERM = 2**32 - 1
MAX_MEMBERS = 9

Position = tuple[int, int]
"""The term and index of a log's last entry. The greater is the more up to date."""


class Member(Struct, frozen=True, array_like=True, gc=False):
    name: str
    address: str


class Entry(Struct, frozen=True, array_like=True, gc=False):
    index: int
    term: int
    data: bytes = b""
    members: tuple[Member, ...] | None = None
    """Set on a change of membership: the voters from this entry on."""


class Snapshot(Struct, frozen=True, array_like=True):
    """The state machine after entry `index`. Index 0 means that there is none."""

    index: int = 0
    term: int = 0
    members: tuple[Member, ...] = ()
    data: bytes = b""


class HardState(Struct, frozen=True, array_like=True):
    """What a member has promised, besides its log."""

    epoch: int = 0
    """Names one history. An override or a restore starts a higher one, which replaces it."""
    term: int = 0
    voted_for: str | None = None
    boots: dict[str, int] = {}
    """The crash vector: the highest boot id known for each member. Never changed in place."""
    blank: bool = False
    """Its disk was once empty, and no majority has vouched for what it has copied since."""


class Write(Struct, frozen=True):
    """One atomic change to a disk. Writes become durable in the order of their ids."""

    id: int
    hard_state: HardState = field(name="standing")
    commit_index: int
    snapshot: Snapshot | None
    """Replaces the stored snapshot, and every entry up to its index."""
    start: int
    """Stored entries from this index on are replaced by `entries`."""
    entries: list[Entry]


class Stored(Struct):
    """What a disk holds. `Stored()` is an empty disk."""

    hard_state: HardState = field(default_factory=HardState, name="standing")
    commit_index: int = 0
    """A lower bound, since a commit alone is not worth a write."""
    snapshot: Snapshot = field(default_factory=Snapshot)
    entries: list[Entry] = []

    @property
    def empty(self) -> bool:
        return self.snapshot.index == 0

    @property
    def position(self) -> Position:
        last = self.entries[-1] if self.entries else self.snapshot
        return last.term, last.index

    @property
    def members(self) -> tuple[Member, ...]:
        """The newest list of voters, committed or not."""
        changes = (entry.members for entry in reversed(self.entries) if entry.members)
        return next(changes, self.snapshot.members)

    def apply(self, write: Write) -> None:
        first = self.snapshot.index + 1
        del self.entries[max(write.start - first, 0) :]
        if write.snapshot is not None:
            del self.entries[: max(write.snapshot.index + 1 - first, 0)]
            self.snapshot = write.snapshot
        self.entries += write.entries
        self.hard_state, self.commit_index = write.hard_state, write.commit_index

    def copy(self) -> "Stored":
        return replace(self, entries=list(self.entries))


def check_members(members: tuple[Member, ...]) -> None:
    if not 1 <= len(members) <= MAX_MEMBERS:
        raise ValueError(f"a cluster has 1 to {MAX_MEMBERS} members, not {len(members)}")
    names = [member.name for member in members]
    for name in names:
        if names.count(name) > 1:
            raise ValueError(f"there is already a member named {name!r}")


def genesis(members: tuple[Member, ...] | list[Member], snapshot: bytes) -> Stored:
    """The disk with which every member of a new cluster starts."""
    check_members(tuple(members))
    return Stored(HardState(term=1), 1, Snapshot(1, 1, tuple(members), snapshot))


def refound(stored: Stored, founder: Member, snapshot: bytes, epoch: int, term: int) -> Stored:
    """Start a new history that replaces this one, with `founder` as its only member.

    `epoch` must be this history's alone, and above that of every history that it is to replace.
    """
    if epoch <= stored.hard_state.epoch or not stored.hard_state.term < term <= MAX_TERM:
        raise ValueError(f"epoch {epoch} and term {term} do not follow those of the log")
    index = stored.position[1] + 1
    return Stored(HardState(epoch, term), index, Snapshot(index, term, (founder,), snapshot))
