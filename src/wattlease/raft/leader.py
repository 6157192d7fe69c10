"""Leading for one term: replication, commits, reads and changes of membership."""

from collections import deque
from collections.abc import Callable
from math import inf
from operator import attrgetter
from typing import TypeVar

from msgspec import Struct

from wattlease.raft.errors import BusyError
from wattlease.raft.local import Local, Watermark
from wattlease.raft.messages import Accepted, Append, Rejected
from wattlease.raft.progress import Progress
from wattlease.raft.records import Entry, Member, check_members
from wattlease.raft.rules import majority

Level = TypeVar("Level", int, float)

STALL_HEARTBEATS = 2
"""A member that wakes this many periods late has been stalled."""
READ_GAP = 0.1
"""Heartbeats for reads are this share of a period apart, so that many reads share one."""

_DURABLE = attrgetter("durable")
_ANSWERED_SENT_AT = attrgetter("answered_sent_at")
_ANSWERED_SERIAL = attrgetter("answered_serial")


class Joining(Struct):
    """A new member, which is sent the log but does not count yet."""

    member: Member
    give_up_at: float
    round_began_at: float
    round_index: int


class RaftLeader:
    def __init__(self, local: Local) -> None:
        self._local = local
        self._serial = 0
        self._followers: dict[str, Progress] = {}
        self._own = Watermark(local)
        self._reads: deque[tuple[int, int]] = deque()
        self._elected_at = self._sent_at = local.now
        self._heartbeat_due = self._news = True
        self.heartbeat_at = local.now + local.heartbeat_s
        self.quorum_sent_at = self._read_round_at = -inf
        self.woke_at = -inf
        """When it last found that it had been too busy to send its heartbeats."""
        self.joining: Joining | None = None
        self._track_members()
        self.first_index = self._append()

    @property
    def deadline(self) -> float:
        """When it steps down, unless a quorum answers."""
        return max(self.quorum_sent_at, self._elected_at) + 2 * self._local.election_s

    @property
    def removed(self) -> bool:
        local = self._local
        return not local.log.changing_members and local.name not in local.voters

    def tick(self) -> None:
        now = self._local.now
        if now > self.heartbeat_at + STALL_HEARTBEATS * self._local.heartbeat_s:
            self.woke_at = now
        if now >= self.heartbeat_at:
            self._heartbeat_due = True
            if self._reads:
                self._read_round_at = now
            self.heartbeat_at = now + self._local.heartbeat_s
        if self.joining and now >= self.joining.give_up_at:
            self.joining = None
            self._track_members()

    def propose(self, data: bytes) -> int:
        log, limits = self._local.log, self._local.limits
        if len(data) > limits.entry_bytes:
            raise ValueError(f"an entry holds {limits.entry_bytes} bytes at most, not {len(data)}")
        if log.bytes_between(log.commit_index, log.last_index) >= limits.uncommitted_bytes:
            raise BusyError("too many entries are waiting to be committed")
        return self._append(data)

    @property
    def stored_index(self) -> int:
        return self._own.durable

    def read(self, read_id: int) -> None:
        self._reads.append((self._serial + 1, read_id))
        ask_at = self._read_round_at + READ_GAP * self._local.heartbeat_s
        if self._local.now >= ask_at:
            self._heartbeat_due, self._read_round_at = True, self._local.now
        else:
            self.heartbeat_at = min(self.heartbeat_at, ask_at)

    def add_member(self, member: Member) -> None:
        local = self._local
        self._check_settled()
        check_members((*local.log.members, member))
        give_up_at = local.now + local.limits.join_s
        self.joining = Joining(member, give_up_at, local.now, local.log.last_index)
        self._track_members()

    def remove_member(self, name: str) -> None:
        local = self._local
        if self.joining and self.joining.member.name == name:
            self.joining = None
            self._track_members()
            return
        self._check_settled()
        if name not in local.voters:
            raise ValueError(f"there is no member named {name!r}")
        rest = tuple(member for member in local.log.members if member.name != name)
        check_members(rest)
        if sum(self.answering(member.name) for member in rest) < majority(len(rest)):
            raise BusyError(f"without {name}, too few of the members are answering for a quorum")
        self._append(members=rest)

    def on_reply(self, sender: str, reply: Accepted | Rejected) -> None:
        if sender in self._followers:
            self._followers[sender].on_reply(reply, self._serial)
            self._news = True
            self._confirm()

    def forget(self, name: str) -> None:
        if name in self._followers:
            self._followers[name] = Progress(self._local, self._serial)

    def flush(self) -> list[int]:
        """Commit and send what can be. Returns the reads that are now confirmed."""
        if not (self._own.advance() or self._news or self._heartbeat_due):
            return []
        log = self._local.log
        was_changing = log.changing_members
        stored = self._quorum_level(self._own.durable, _DURABLE)
        # An older term's entry may still be overwritten, however many members hold it.
        if stored >= self.first_index:
            log.commit(stored)
        self._promote()
        changed = was_changing and not log.changing_members
        self._send(heartbeat=self._heartbeat_due or changed)
        if changed:
            self._track_members()
        self._heartbeat_due = self._news = False
        return self._take_reads()

    def _append(self, data: bytes = b"", members: tuple[Member, ...] | None = None) -> int:
        log = self._local.log
        log.append(Entry(log.last_index + 1, self._local.term, data, members))
        self._own.reach(log.last_index)
        self._news = True
        return log.last_index

    def _send(self, heartbeat: bool) -> None:
        local = self._local
        self._serial += 1
        self._sent_at = local.now
        for name, follower in self._followers.items():
            for run in follower.take_slices(heartbeat):
                local.send(name, Append(local.head, self._serial, local.now, run))
        self._confirm()

    def _confirm(self) -> None:
        sent_at = self._quorum_level(self._sent_at, _ANSWERED_SENT_AT)
        self.quorum_sent_at = max(self.quorum_sent_at, sent_at)

    def _take_reads(self) -> list[int]:
        local, confirmed = self._local, list[int]()
        if self._reads and local.log.commit_index >= self.first_index:
            serial = self._quorum_level(self._serial, _ANSWERED_SERIAL)
            while self._reads and local.rules.read_confirmed(self._reads[0][0], serial):
                confirmed.append(self._reads.popleft()[1])
        return confirmed

    def _quorum_level(self, own: Level, of: Callable[[Progress], Level]) -> Level:
        """The highest level that a majority of the voters has reached."""
        me, followers = self._local.name, self._followers
        levels = [own if name == me else of(followers[name]) for name in self._local.voters]
        levels.sort()
        return levels[-majority(len(levels))]

    def answering(self, name: str) -> bool:
        local = self._local
        oldest = local.now - 2 * local.election_s
        return name == local.name or self._followers[name].answered_sent_at >= oldest

    def _check_settled(self) -> None:
        log = self._local.log
        # Without an entry of its own term, it could compete with a change that it has not seen.
        if log.commit_index < self.first_index:
            raise BusyError("the leader has only just been elected")
        if self.joining or log.changing_members:
            raise BusyError("another change of membership is in progress")

    def _promote(self) -> None:
        """Let a new member count once it has stored a round of entries in good time."""
        local, joining = self._local, self.joining
        if joining is None:
            return
        durable = self._followers[joining.member.name].durable
        if durable < joining.round_index:
            return
        quick = local.now - joining.round_began_at <= 2 * local.election_s
        if quick or durable >= local.log.commit_index:
            self.joining = None
            self._append(members=(*local.log.members, joining.member))
        else:
            joining.round_began_at, joining.round_index = local.now, local.log.last_index

    def _track_members(self) -> None:
        local, log = self._local, self._local.log
        joining = [self.joining.member] if self.joining else []
        self._followers = {
            member.name: self._followers.get(member.name) or Progress(local, self._serial)
            for member in (*log.members, *log.members_at(log.commit_index), *joining)
            if member.name != local.name
        }
