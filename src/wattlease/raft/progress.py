"""What a leader knows of one follower, and what to send it next."""

from math import inf

from wattlease.raft.local import Local
from wattlease.raft.messages import Accepted, Rejected, Slice


class Progress:
    def __init__(self, local: Local, serial: int) -> None:
        self._local = local
        self.durable = 0
        self.answered_serial = 0
        self.answered_sent_at = -inf
        self._received = self._sent = self._rewound_serial = 0
        self._rewind(local.log.last_index, serial)

    def on_reply(self, reply: Accepted | Rejected, serial: int) -> None:
        self.answered_serial = max(self.answered_serial, reply.serial)
        self.answered_sent_at = max(self.answered_sent_at, reply.sent_at)
        if isinstance(reply, Accepted):
            self.durable = max(self.durable, reply.durable)
            self._received = max(self._received, reply.received)
            if self._received >= self._sent:
                self._sent, self._probing = self._received, False
        elif reply.serial > self._rewound_serial:
            # One loss fails the whole pipeline behind it, and only the first report is news.
            after = max(reply.retry_after, self._received, self._local.log.base_index)
            moved = after != self._sent
            self._rewind(after, serial)
            self._probe_due = moved

    def take_slices(self, heartbeat: bool) -> list[Slice]:
        log, limits = self._local.log, self._local.limits
        if self._sent < log.base_index:
            self._sent, self._probing = log.base_index, True
        slices = []
        while (
            not self._probing
            and self._sent < log.last_index
            and log.bytes_between(self._received, self._sent) < limits.window_bytes
        ):
            slices.append(log.slice(self._sent, limits.message_bytes))
            self._sent += len(slices[-1].entries)
        if not slices and (heartbeat or self._probe_due):
            slices.append(log.slice(self._sent, 0))
        self._probe_due = False
        return slices

    def _rewind(self, after: int, serial: int) -> None:
        """Send no entries until the follower confirms that its log agrees up to `after`."""
        self._sent, self._rewound_serial = after, serial
        self._probing = self._probe_due = True
