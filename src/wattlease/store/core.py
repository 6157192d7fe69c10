"""A store's rules: which writes and reads to admit, what to delete, what to tell the leader."""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Literal, Protocol

from msgspec.structs import replace

from wattlease.model.copies import (
    Fence,
    Fetched,
    FetchShard,
    FromStore,
    HeldCopy,
    Room,
    Sync,
    Synced,
    ToStore,
)
from wattlease.model.jobs import ShardKey
from wattlease.model.papers import PaperAnswer, PaperNews
from wattlease.model.release import THIS
from wattlease.store.papers import PaperDisk, PaperFile
from wattlease.store.spares import Copy as Copy
from wattlease.store.spares import Spares
from wattlease.store.witness import Witness, WitnessDisk

ENDED_KEPT = 100_000
"""A write for a job that ended longer ago is refused as unfenced, not as stale."""
SPOILED_PER_ANSWER = 64
MAX_FETCHES = 16

Refusal = Literal["stale", "unfenced", "superseded", "absent"]


class Disk(PaperDisk, WitnessDisk, Protocol):
    def history(self) -> int:
        """The one that its fences are from."""

    def fences(self) -> Iterable[Fence]: ...

    def copies(self) -> Iterable[Copy]: ...

    def size(self, key: ShardKey, digest: bytes) -> int | None:
        """None if the copy cannot be looked at."""

    def save_fences(self, fences: list[Fence], ended: list[int], history: int) -> bool:
        """Durably set some fences and forget others, with any of another history.

        False if the disk failed.
        """

    def remove(self, key: ShardKey, digest: bytes) -> None: ...

    def has_room(self) -> bool: ...

    def stalled(self) -> bool: ...

    def room(self, spare_bytes: int = 0) -> Room | None:
        """As if that much more were free."""


def _reach(void: tuple[int, int]) -> tuple[int, int]:
    """Orders the ranges by their ends, and then by their lengths."""
    return void[1], -void[0]


class StoreCore:
    """Its host moves the bytes: it makes a copy durable first, and then calls `commit`."""

    release = THIS

    def __init__(
        self,
        disk: Disk,
        boot: int,
        send: Callable[[str, FromStore], None],
        fetch: Callable[[FetchShard], None],
    ) -> None:
        """`fetch` begins a copy from another store, which must end in a call of `fetched`."""
        self.boot = boot
        self._disk = disk
        self._send = send
        self._fetch = fetch
        self._papers = PaperFile(disk)
        self._witness = Witness(disk)
        self.history = self._saved_history = disk.history()
        # A saved number does not say which older checkpoint is kept, so it deletes nothing.
        self._fences = {fence.job: Fence(fence.job, fence.token, 0) for fence in disk.fences()}
        self._spares = Spares(disk.size)
        self._newest_sync = 0, 0
        self._void: dict[int, tuple[int, int]] = {}
        """For each job that a leader has told of in this boot: its newest `Fence.void`."""
        self._unsaved: set[int] = set()
        self._ended: dict[int, None] = {}
        self._held: dict[int, dict[Copy, None]] = {}
        self._spoiled: dict[Copy, None] = {}
        self._fetching: dict[Copy, str] = {}
        for key, digest in disk.copies():
            self._keep(key, digest)

    def is_stale(self, job: int, token: int) -> bool:
        fence = self._fences.get(job)
        return job in self._ended or (fence is not None and token < fence.token)

    def admit_write(self, key: ShardKey, token: int) -> Refusal | None:
        if self.is_stale(key.job, token):
            return "stale"
        if key.job not in self._void:  # The disk may be empty or old, so its fence proves nothing.
            return "unfenced"
        return "superseded" if self._superseded(key) else None

    def commit(self, key: ShardKey, token: int, digest: bytes) -> Refusal | None:
        """Keep a copy that is now durable, unless the fence moved while it was written."""
        refusal = self.admit_write(key, token)
        if refusal is None:
            self._keep(key, digest)
        elif not self._listed(key, digest) and (key, digest) not in self._fetching:
            self._disk.remove(key, digest)
        return refusal

    def admit_read(self, key: ShardKey, token: int | None, digest: bytes) -> Refusal | None:
        """Another store reads without a token. A copy marked corrupt may still be tried."""
        if token is not None and self.is_stale(key.job, token):
            return "stale"
        return None if self._listed(key, digest) else "absent"

    def holds(self, key: ShardKey, digest: bytes) -> bool:
        return self._listed(key, digest) and (key, digest) not in self._spoiled

    def copies(self) -> list[Copy]:
        return [copy for held in self._held.values() for copy in held]

    def checked(self, key: ShardKey, digest: bytes, intact: bool) -> None:
        """A copy was read back. A bad one stays on disk, since it may be the last."""
        if intact:
            self._spoiled.pop((key, digest), None)
        elif self._listed(key, digest):
            self._spoiled[key, digest] = None

    def give_way(self, size: int, job: int = 0, in_part: bool = False) -> bool:
        """Delete spare copies of this many bytes, that job's first. Whether any was."""
        if size > self._spares.total_bytes and not in_part:
            return False
        copies = self._spares.take(size, job)
        for copy in copies:
            self._delete(copy)
        return bool(copies)

    def receive(self, controller: str, message: ToStore) -> None:
        if isinstance(message, FetchShard):
            self._order(controller, message)
        elif message.history >= self.history:
            self._send(controller, self._sync(message))

    def fetched(self, order: FetchShard, durable: bool) -> None:
        controller = self._fetching.pop((order.key, order.digest))
        if durable:
            self._keep(order.key, order.digest)
        self._answer(controller, order)

    def _order(self, controller: str, order: FetchShard) -> None:
        copy = order.key, order.digest
        if copy in self._fetching:
            self._fetching[copy] = controller
        elif self.holds(*copy) or self._superseded(order.key) or len(self._fetching) >= MAX_FETCHES:
            self._answer(controller, order)
        else:
            self._fetching[copy] = controller
            self._fetch(order)

    def _answer(self, controller: str, order: FetchShard) -> None:
        self._send(controller, Fetched(self.boot, order.key, self.holds(order.key, order.digest)))

    def _listed(self, key: ShardKey, digest: bytes) -> bool:
        return (key, digest) in self._held.get(key.job, ())

    def _superseded(self, key: ShardKey) -> bool:
        fence = self._fences.get(key.job)
        if key.job in self._ended:
            return True
        if fence is not None and key.number < fence.number:
            return not fence.previous or key.number != fence.previous
        first, end = self._void.get(key.job, (0, 0))
        return first <= key.number < end

    def _keep(self, key: ShardKey, digest: bytes) -> None:
        if self._superseded(key):
            self._disk.remove(key, digest)
        else:
            self._held.setdefault(key.job, {})[key, digest] = None
            self._spoiled.pop((key, digest), None)

    def _sync(self, sync: Sync) -> Synced:
        self.release.require(sync.format)
        if sync.history > self.history:
            self._begin_history(sync.history)
        newest = (sync.term, sync.request) >= self._newest_sync
        self._newest_sync = max(self._newest_sync, (sync.term, sync.request))
        for fence in sync.fences:
            self._raise_fence(fence)
            # A late message may keep a copy that could have gone, but never the other way round.
            spare = fence.previous if newest and not fence.claimed else None
            held = self._held.get(fence.job, ()) if spare else ()
            self._spares.set(fence.job, (copy for copy in held if copy[0].number == spare))
        ended = *sync.ended, *self._left_out(sync)
        self._witness.hear(sync, ended, self._fences)
        for job in ended:
            self._end(job)
        self._save()
        missing = [
            key
            for fence in sync.fences
            for rank, digest in fence.expected
            if not self.holds(key := ShardKey(fence.job, fence.number, rank), digest)
        ]
        missing += self._next_spoiled()
        return Synced(
            sync.term,
            sync.request,
            self.boot,
            tuple(missing),
            self._disk.has_room(),
            self.release.build,
            self.history,
            self._disk.room(self._spares.total_bytes),
            tuple(self._survey(x for x in sync.fences if sync.survey or x.claimed)),
            self._disk.stalled(),
            papers=self._file(sync.papers) if sync.papers else None,
        )

    def _file(self, news: PaperNews) -> PaperAnswer:
        answer = self._papers.answer(news, self._held.keys(), self._fences.keys())
        if news.testify_from is None:
            return answer
        return replace(answer, testimony=self._witness.page(news.testify_from))

    def _begin_history(self, history: int) -> None:
        """The log was restored, so what it once said may be untrue. The copies stay."""
        self.history, self._newest_sync, self._spares = history, (0, 0), Spares(self._disk.size)
        for facts in (self._fences, self._void, self._ended, self._unsaved):
            facts.clear()

    def _survey(self, fences: Iterable[Fence]) -> Iterator[HeldCopy]:
        for fence in fences:
            for key, digest in self._held.get(fence.job, ()):
                if self.holds(key, digest) and (size := self._disk.size(key, digest)) is not None:
                    yield HeldCopy(key, size, digest)

    def _raise_fence(self, news: Fence) -> None:
        job = news.job
        if job in self._ended:
            return
        old = self._fences.get(job) or Fence(job, 0, 0)
        kept = news if news.number > old.number else old
        token = max(old.token, news.token)
        self._fences[job] = Fence(job, token, kept.number, previous=kept.previous)
        if news.token > old.token:
            self._unsaved.add(job)
        self._void[job] = max(self._void.get(job, (0, 0)), news.void, key=_reach)
        self._sweep(job)

    def _left_out(self, sync: Sync) -> list[int]:
        if sync.span is None:
            return []
        first, last = sync.span
        known = {*self._fences, *self._held, *self._witness.live}
        known = {job for job in known if first <= job <= last}
        return sorted(known - {fence.job for fence in sync.fences})

    def _end(self, job: int) -> None:
        self._ended[job] = None
        self._void.pop(job, None)
        self._spares.set(job, ())
        if self._fences.pop(job, None) is not None:
            self._unsaved.add(job)
        self._sweep(job)
        if len(self._ended) > ENDED_KEPT:
            del self._ended[next(iter(self._ended))]

    def _sweep(self, job: int) -> None:
        for copy in [copy for copy in self._held.get(job, ()) if self._superseded(copy[0])]:
            self._delete(copy)

    def _delete(self, copy: Copy) -> None:
        held = self._held[copy[0].job]
        del held[copy]
        if not held:
            del self._held[copy[0].job]
        self._spoiled.pop(copy, None)
        self._disk.remove(*copy)

    def _save(self) -> None:
        """A fence that cannot be saved still holds, and is sent again after a restart.

        Waiting for the disk instead would let one full store stop every job from starting.
        """
        fences = [self._fences[job] for job in self._unsaved if job in self._fences]
        ended = [job for job in self._unsaved if job not in self._fences]
        due = self._unsaved or self._saved_history != self.history
        if due and self._disk.save_fences(fences, ended, self.history):
            self._unsaved.clear()
            self._saved_history = self.history

    def _next_spoiled(self) -> list[ShardKey]:
        """They are reported in turn until they are replaced, so no answer has to arrive."""
        turn = list(islice(self._spoiled, SPOILED_PER_ANSWER))
        for copy in turn:
            self._spoiled[copy] = self._spoiled.pop(copy)
        return [key for key, _ in turn]
