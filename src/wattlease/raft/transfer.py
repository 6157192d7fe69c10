"""Snapshots in chunks. The receiver pulls, so the sender keeps no state and feeds no dead peer."""

from msgspec.structs import replace

from wattlease.raft.local import Local
from wattlease.raft.messages import Chunk, FetchChunk
from wattlease.raft.patience import Patience


class SnapshotTransfer:
    def __init__(self, local: Local) -> None:
        self._local = local
        self._source: tuple[str, int] | None = None
        self._index = 0
        self._data = bytearray()
        self._patience = Patience(local)

    def serve(self, sender: str, request: FetchChunk) -> None:
        local, snapshot = self._local, self._local.log.snapshot
        offset = request.offset if request.index == snapshot.index else 0
        part = replace(snapshot, data=snapshot.data[offset : offset + local.limits.message_bytes])
        local.send(sender, Chunk(local.head, part, offset, len(snapshot.data)))

    def pull(self, source: str) -> None:
        """Start fetching `source`'s snapshot, or ask again for a chunk that is overdue."""
        local = self._local
        # Two members, or two boots of one, may encode the same state as different bytes.
        if self._source != (source, local.boot_of(source)):
            self.cancel()
            self._source = source, local.boot_of(source)
        if self._patience.overdue:
            self._ask(source)

    def cancel(self) -> None:
        if self._source:
            self._source, self._index, self._data = None, 0, bytearray()
            self._patience = Patience(self._local)

    def on_chunk(self, sender: str, chunk: Chunk) -> bool:
        """Returns whether it completed a snapshot, which is then installed."""
        local, part = self._local, chunk.part
        if self._source != (sender, chunk.head.boots.get(sender)):
            return False
        if part.index <= local.log.commit_index:
            return False
        if part.index > self._index and chunk.offset == 0:
            self._index, self._data = part.index, bytearray()
        if (part.index, chunk.offset) != (self._index, len(self._data)):
            return False
        self._data += part.data
        self._patience.saw(len(part.data))
        self._patience.answered()
        if len(self._data) < chunk.size:
            self._ask(sender)
            return False
        local.log.install(replace(part, data=bytes(self._data)), trailing_bytes=0)
        self.cancel()
        return True

    def _ask(self, source: str) -> None:
        self._patience.asked()
        self._local.send(source, FetchChunk(self._local.head, self._index, len(self._data)))
