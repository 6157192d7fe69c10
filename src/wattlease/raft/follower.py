"""Taking one leader's entries, for one term."""

from msgspec.structs import replace

from wattlease.raft.local import Local, Watermark
from wattlease.raft.messages import Accepted, Append, Rejected
from wattlease.raft.transfer import SnapshotTransfer


class Follower:
    def __init__(self, local: Local, transfer: SnapshotTransfer, leader: str) -> None:
        self._local, self._transfer, self._leader = local, transfer, leader
        self.term = local.term
        self._agreed = Watermark(local)
        self._newest = (0, 0.0)
        self._reply_due = False

    def on_append(self, append: Append) -> None:
        local, run = self._local, append.slice
        agreed = local.log.accept(replace(run, entries=[]) if local.disk_behind else run)
        if agreed is None:
            self._reject(append)
            return
        self._transfer.cancel()
        self._agreed.reach(agreed)
        self._newest = max(self._newest, (append.serial, append.sent_at))
        self._reply_due = True

    def flush(self) -> None:
        """Heartbeats are answered without the disk; only `durable` counts towards a commit."""
        agreed = self._agreed
        if agreed.advance() or self._reply_due:
            self._reply_due = False
            reply = Accepted(self._local.head, *self._newest, agreed.reached, agreed.durable)
            self._local.send(self._leader, reply)

    def _reject(self, append: Append) -> None:
        local = self._local
        after = max(local.log.retry_after(append.slice), self._agreed.reached)
        local.send(self._leader, Rejected(local.head, append.serial, append.sent_at, after))
        if append.slice.oldest and not local.disk_behind:
            self._transfer.pull(self._leader)
