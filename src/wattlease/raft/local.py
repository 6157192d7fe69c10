"""The state that all of a member's roles share, and its queues to the disk and the network."""

from collections import deque
from collections.abc import Collection
from math import inf
from random import Random

from msgspec.structs import replace

from wattlease.raft.log import RaftLog, size_bytes
from wattlease.raft.messages import Head, Message
from wattlease.raft.records import HardState, Member, Stored, Write
from wattlease.raft.rules import RaftLimits, SafetyRules, majority


class Local:
    def __init__(
        self,
        name: str,
        stored: Stored,
        heartbeat_s: float,
        election_s: float,
        rng: Random,
        now: float,
        rules: SafetyRules,
        limits: RaftLimits,
    ) -> None:
        self.name, self.rng, self.now = name, rng, now
        self.heartbeat_s, self.election_s = heartbeat_s, election_s
        self.rules, self.limits = rules, limits
        self.log = RaftLog(stored)
        self.heard: dict[str, float] = {}
        self.written_id = 0
        self._issued_id = 0
        self._unwritten: deque[tuple[int, int]] = deque()
        self._unwritten_bytes = 0
        self._sends: list[tuple[str, Message]] = []
        self._held: dict[tuple[str, type], Message] = {}
        self._voters: tuple[tuple[Member, ...], list[str]] = (), []
        self.promise(stored.hard_state)

    def promise(self, hard_state: HardState) -> None:
        self.hard_state = hard_state
        self.term = hard_state.term
        self.head = Head(hard_state.epoch, hard_state.term, hard_state.boots)
        self._hard_state_id = self._issued_id + 1

    def enter_term(self, term: int, voted_for: str | None) -> None:
        self.promise(replace(self.hard_state, term=term, voted_for=voted_for))

    def note_blank(self, blank: bool) -> None:
        """It is written with whatever is copied, so no restart can take a copy for a good disk."""
        self.promise(replace(self.hard_state, blank=blank))

    def boot_of(self, name: str) -> int:
        return self.hard_state.boots.get(name, 0)

    def learn_boots(self, boots: dict[str, int]) -> None:
        self.promise(replace(self.hard_state, boots=self.hard_state.boots | boots))

    def addressed(self, head: Head) -> bool:
        """Whether the sender knew of this boot. If not, it is replying to an earlier one."""
        return head.boots.get(self.name) == self.boot_of(self.name)

    def silent_s(self, name: str) -> float:
        return self.now - self.heard.get(name, -inf)

    @property
    def voters(self) -> list[str]:
        if (members := self.log.members) is not self._voters[0]:
            self._voters = members, [member.name for member in members]
        return self._voters[1]

    @property
    def other_voters(self) -> list[str]:
        return [name for name in self.voters if name != self.name]

    def is_quorum(self, names: Collection[str]) -> bool:
        voters = self.voters
        return sum(name in names for name in voters) >= majority(len(voters))

    @property
    def saved(self) -> bool:
        """Whether the term, the vote and the crash vector are durable."""
        return self.written_id >= self._hard_state_id

    @property
    def barrier(self) -> int:
        """The id of the write that makes everything so far durable."""
        return max(self._issued_id + self.log.changed, self._hard_state_id)

    @property
    def disk_behind(self) -> bool:
        return self._unwritten_bytes > self.limits.unwritten_bytes

    def send(self, to: str, message: Message) -> None:
        self._sends.append((to, message))

    def send_when_saved(self, to: str, message: Message) -> None:
        """Only the newest of each kind waits, so that a hung disk builds no queue."""
        self._held[to, type(message)] = message

    def take_sends(self) -> list[tuple[str, Message]]:
        sends, self._sends = self._sends, []
        if self._held and self.saved:
            sends += [(to, message) for (to, _), message in self._held.items()]
            self._held.clear()
        return sends

    def take_writes(self) -> list[Write]:
        if self.barrier == self._issued_id:
            return []
        self._issued_id += 1
        snapshot, start, entries = self.log.take_changes()
        size = sum(map(size_bytes, entries))
        self._unwritten.append((self._issued_id, size))
        self._unwritten_bytes += size
        commit_index = self.log.commit_index
        return [Write(self._issued_id, self.hard_state, commit_index, snapshot, start, entries)]

    def written(self, write_id: int) -> None:
        if write_id > self._issued_id:
            raise ValueError(f"write {write_id} was never issued")
        self.written_id = max(self.written_id, write_id)
        while self._unwritten and self._unwritten[0][0] <= write_id:
            self._unwritten_bytes -= self._unwritten.popleft()[1]


class Watermark:
    """Follows a rising log index to the disk."""

    def __init__(self, local: Local) -> None:
        self._local = local
        self._waiting: deque[tuple[int, int]] = deque()
        self.reached = 0
        self.durable = 0

    def reach(self, index: int) -> None:
        if index > self.reached:
            self.reached = index
            self._waiting.append((self._local.barrier, index))

    def advance(self) -> bool:
        """Returns whether `durable` rose."""
        before = self.durable
        while self._waiting and self._waiting[0][0] <= self._local.written_id:
            self.durable = self._waiting.popleft()[1]
        return self.durable > before
