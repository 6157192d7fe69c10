"""The log in memory, and which part of it the disk has not been given yet."""

from bisect import bisect_right

from wattlease.raft.errors import DivergedError
from wattlease.raft.messages import Slice
from wattlease.raft.records import Entry, Member, Position, Snapshot, Stored

ENTRY_OVERHEAD_BYTES = 32


def size_bytes(entry: Entry) -> int:
    return len(entry.data) + ENTRY_OVERHEAD_BYTES


class RaftLog:
    def __init__(self, stored: Stored) -> None:
        self.reset(stored.snapshot)
        for entry in stored.entries:
            self.append(entry)
        self.commit(stored.commit_index)
        self.take_changes()

    def reset(self, snapshot: Snapshot) -> None:
        """Drop everything and start from `snapshot`."""
        self.snapshot = snapshot
        self.commit_index = self.last_index = self.base_index = snapshot.index
        self._base_term = snapshot.term
        self._entries: list[Entry] = []
        self._ends = [0]  # running total of bytes, from the base on
        self._memberships = [(snapshot.index, snapshot.members)]
        self._changed_from: int | None = 0
        self._snapshot_changed = True

    @property
    def position(self) -> Position:
        return self.term_at(self.last_index), self.last_index

    @property
    def members(self) -> tuple[Member, ...]:
        """The newest voters. A change counts from when it is appended."""
        return self._memberships[-1][1]

    @property
    def changing_members(self) -> bool:
        return self._memberships[-1][0] > self.commit_index

    def members_at(self, index: int) -> tuple[Member, ...]:
        return next(members for since, members in reversed(self._memberships) if since <= index)

    def term_at(self, index: int) -> int:
        offset = index - self.base_index
        return self._entries[offset - 1].term if offset else self._base_term

    def between(self, after: int, last: int) -> list[Entry]:
        return self._entries[after - self.base_index : last - self.base_index]

    def bytes_between(self, after: int, last: int) -> int:
        base = self.base_index
        return self._ends[max(last - base, 0)] - self._ends[max(after - base, 0)]

    def slice(self, after: int, most_bytes: int) -> Slice:
        """Entries from as near to `after` as the log reaches; none if `most_bytes` is 0."""
        after = min(max(after, self.base_index), self.last_index)
        offset = after - self.base_index
        end = bisect_right(self._ends, self._ends[offset] + most_bytes) - 1
        entries = self._entries[offset : max(end, offset + 1)] if most_bytes else []
        return Slice(after, self.term_at(after), entries, self.commit_index, oldest=offset == 0)

    def append(self, entry: Entry) -> None:
        if entry.index != self.last_index + 1:
            raise ValueError(f"entry {entry.index} does not follow entry {self.last_index}")
        self._entries.append(entry)
        self._ends.append(self._ends[-1] + size_bytes(entry))
        self.last_index = entry.index
        if entry.members is not None:
            self._memberships.append((entry.index, entry.members))
        if self._changed_from is None:
            self._changed_from = entry.index

    def commit(self, index: int) -> None:
        self.commit_index = max(self.commit_index, index)

    def accept(self, run: Slice) -> int | None:
        """Merge another member's entries. Returns how far the logs now agree, or None on a gap."""
        if not self._holds(run.after_index, run.after_term):
            return None
        for entry in run.entries:
            if not self._holds(entry.index, entry.term):
                self._truncate(entry.index)
                self.append(entry)
        agreed = run.after_index + len(run.entries)
        self.commit(min(run.commit_index, agreed))
        return agreed

    def contradicts(self, run: Slice) -> bool:
        """Whether the slice differs from an entry that is known to be committed."""
        terms = [(run.after_index, run.after_term), *((e.index, e.term) for e in run.entries)]
        return any(
            self.base_index <= index <= self.commit_index and self.term_at(index) != term
            for index, term in terms
        )

    def retry_after(self, refused: Slice) -> int:
        """Where the sender of a slice that did not fit should go back to."""
        return self.last_index if refused.after_index > self.last_index else self.commit_index

    def install(self, snapshot: Snapshot, trailing_bytes: int) -> None:
        """Adopt a snapshot, keeping the entries that follow from it."""
        if not self._holds(snapshot.index, snapshot.term):
            self.reset(snapshot)
            return
        self.snapshot, self._snapshot_changed = snapshot, True
        self.commit(snapshot.index)
        later = [change for change in self._memberships if change[0] > snapshot.index]
        self._memberships = [(snapshot.index, snapshot.members), *later]
        end = self._ends[snapshot.index - self.base_index]
        dropped = bisect_right(self._ends, end - trailing_bytes - 1)
        self._base_term = self.term_at(self.base_index + dropped)
        self.base_index += dropped
        del self._entries[:dropped], self._ends[:dropped]

    @property
    def changed(self) -> bool:
        return self._snapshot_changed or self._changed_from is not None

    def take_changes(self) -> tuple[Snapshot | None, int, list[Entry]]:
        """The new snapshot if any, the first index that changed, and the entries from there."""
        start = self.last_index + 1 if self._changed_from is None else self._changed_from
        snapshot = self.snapshot if self._snapshot_changed else None
        self._changed_from, self._snapshot_changed = None, False
        return snapshot, start, self.between(max(start - 1, self.snapshot.index), self.last_index)

    def _holds(self, index: int, term: int) -> bool:
        if index > self.last_index:
            return False
        if index < self.base_index or self.term_at(index) == term:
            return True
        if index <= self.commit_index:
            raise DivergedError(f"another member holds a different entry {index}")
        return False

    def _truncate(self, start: int) -> None:
        if start > self.last_index:
            return
        kept = start - 1 - self.base_index
        del self._entries[kept:], self._ends[kept + 1 :]
        self.last_index = start - 1
        self._memberships = [change for change in self._memberships if change[0] < start]
        if self._changed_from is None or start < self._changed_from:
            self._changed_from = start
