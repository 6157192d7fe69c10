"""The restart rule. An old disk looks like a good one, so every start first catches up."""

from math import inf

from msgspec.structs import replace

from wattlease.raft.local import Local
from wattlease.raft.messages import Copy, FetchEntries, Recover, RecoveryResponse
from wattlease.raft.patience import Patience
from wattlease.raft.records import Position
from wattlease.raft.transfer import SnapshotTransfer

ASK_HEARTBEATS = 2
BLANK_WITNESSES = 2
"""A cluster that began with one member passes through two. The other may have missed the third."""


class Recovery:
    def __init__(self, local: Local, transfer: SnapshotTransfer, peers: list[str]) -> None:
        self._local, self._transfer, self._peers = local, transfer, peers
        self._answers: dict[str, RecoveryResponse] = {}
        self._copied = local.log.last_index
        self._fetching = False
        self._patience = Patience(local)
        self._ask_at = local.now
        self._done_at = inf
        self._barrier = 0

    @property
    def wake_at(self) -> float:
        return min(self._ask_at, self._done_at if self._durable else inf)

    @property
    def done(self) -> bool:
        return self._local.now >= self._done_at and self._durable

    @property
    def waiting_for(self) -> list[str]:
        """The members that have not vouched for a log, or the peers if it knows no members."""
        names = self._local.other_voters or self._peers
        return [name for name in names if name not in self._answers or self._answers[name].blank]

    def tick(self) -> None:
        local = self._local
        if local.now < self._ask_at:
            return
        self._ask_at = local.now + ASK_HEARTBEATS * local.heartbeat_s
        # An old disk may name only members that have since left, so ask whoever is there.
        for name in dict.fromkeys((*local.other_voters, *self._peers, *local.heard)):
            local.send(name, Recover(local.head))
        source = self._source()
        if source and local.silent_s(source) > 2 * local.election_s:
            del self._answers[source]
        if self._patience.overdue or not self._patience.large:
            self._fetching = False
        self._review()

    def on_answer(self, sender: str, answer: RecoveryResponse) -> None:
        # Any answer to this boot will do. The lowest can be reached while the log keeps growing.
        known = self._answers.get(sender)
        if known is None or known.blank or answer.position < known.position:
            self._answers[sender] = answer
            self._review()

    def on_copy(self, sender: str, copy: Copy) -> None:
        log = self._local.log
        self._patience.saw(sum(len(entry.data) for entry in copy.slice.entries))
        # Only a more up-to-date log may overwrite entries: it holds all that could be committed.
        if sender != self._source() or copy.position <= log.position:
            return
        if copy.position[1] <= log.commit_index or log.contradicts(copy.slice):
            # It ends in a higher term, but on a branch that lost. All it can vouch for is here.
            self._answers[sender] = replace(self._answers[sender], position=(0, 0))
            self.resume()
            return
        agreed = log.accept(copy.slice)
        if agreed is None and copy.slice.oldest:
            self._transfer.pull(sender)
            return
        copied = log.retry_after(copy.slice) if agreed is None else agreed
        if copied != self._copied:
            self._copied = copied
            self.resume()

    def on_snapshot(self) -> None:
        self._copied = self._local.log.commit_index
        self.resume()

    def forget(self, name: str) -> None:
        self._answers.pop(name, None)
        self._review()

    def resume(self) -> None:
        self._fetching = False
        self._patience.answered()
        self._review()

    @property
    def _durable(self) -> bool:
        return self._local.written_id >= self._barrier

    def _review(self) -> None:
        local, source = self._local, self._source()
        if source and not self._fetching and not local.disk_behind:
            self._fetching = True
            self._patience.asked()
            local.send(source, FetchEntries(local.head, self._copied))
        if source or not self._vouched():
            self._done_at = inf
        elif self._done_at == inf:
            # The last boot may have promised a leader its loyalty. Late answers still count.
            self._done_at, self._barrier = local.now + local.election_s, local.barrier

    def _source(self) -> str | None:
        """The member with the most up-to-date log, if that is ahead of this one's."""
        best: tuple[Position, str] = max(
            ((answer.position, name) for name, answer in self._answers.items()),
            default=((0, 0), ""),
        )
        return best[1] if best[0] > self._local.log.position else None

    def _vouched(self) -> bool:
        local = self._local
        voters, others = local.voters, local.other_voters
        # With an empty disk, even its list of members is a copy, perhaps of a log long out of date.
        if local.hard_state.blank and local.name in voters and len(others) < BLANK_WITNESSES:
            return False
        answered = len(set(others) - set(self.waiting_for))
        return bool(voters) and answered >= local.rules.answers_needed(len(voters), len(others))
