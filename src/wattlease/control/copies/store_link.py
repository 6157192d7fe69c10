"""What the leader knows of one store, and what it has yet to tell it."""

from collections import deque
from collections.abc import Iterator

from msgspec import Struct

from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import Fence, Sync, Synced
from wattlease.model.jobs import ShardKey

LIVE_S = 2.0
GONE_S = 20.0
"""Long enough for a restart, which is far cheaper than copying a store's shards."""
AUDIT_EVERY_S = 900.0


def cost(job: JobRecord | None) -> int:
    """The work of looking at a job, in the units that bound a tick."""
    return 1 if job is None or job.checkpoint is None else 1 + len(job.checkpoint.shards)


class Walk:
    """One pass, a page at a time, over the jobs that exist as it begins."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._left = deque(sorted(state.jobs))
        self._last = state.last_job
        self._next = 1

    @property
    def done(self) -> bool:
        return self._next > self._last

    def page(self, budget: int) -> tuple[list[int], tuple[int, int]]:
        """Some job numbers, and a span in which there is no other job."""
        numbers = []
        while self._left and budget > 0:
            numbers.append(self._left.popleft())
            budget -= cost(self._state.jobs.get(numbers[-1]))
        span = self._next, numbers[-1] if self._left else self._last
        self._next = span[1] + 1
        return numbers, span


class _Question(Struct, frozen=True):
    sync: Sync
    sent_at: float


class StoreLink:
    def __init__(self, name: str, hall: str | None, state: State, term: int, now: float) -> None:
        self.name = name
        self.hall = hall
        self.boot: int | None = None
        self.heard_at = now
        """When the newest answered question was sent, so that a late answer proves little."""
        self.has_room = True
        self.gone = False
        self.tokens: dict[int, int] = {}
        """The fences that it has confirmed in this boot."""
        self._state = state
        self._term = term
        self._request = 0
        self._asked: deque[_Question] = deque()
        self._urgent: dict[int, None] = {}
        self._news: dict[int, None] = {}
        self._audit: Walk | None = None
        self._audit_at = float("inf")

    def heard_within(self, age_s: float, now: float) -> bool:
        return self.boot is not None and now - self.heard_at <= age_s

    def silent(self, now: float) -> bool:
        """A new leader gives every store time to answer before it counts it silent."""
        return now - self.heard_at > LIVE_S

    @property
    def hurried(self) -> bool:
        """A start waits for this store, and no question is on its way."""
        return bool(self._urgent) and not self._asked

    def tell(self, job: int) -> None:
        self._news[job] = None

    def hurry(self, job: int) -> None:
        self._urgent[job] = None

    def expire(self, now: float) -> None:
        while self._asked and now - self._asked[0].sent_at > LIVE_S:
            self._retell(self._asked.popleft().sync)
        if not self.gone and now - self.heard_at > GONE_S:
            self.gone = True
            self._audit_at = now

    def news(self, budget: int, now: float) -> Sync:
        """The next changes, and with what is left of the budget, the next page of an audit."""
        if now >= self._audit_at:
            self._audit, self._audit_at = Walk(self._state), float("inf")
        numbers, budget = self._take(self._urgent, budget)
        more, budget = self._take(self._news, budget)
        numbers += more
        if self._audit is None or budget <= 0:
            return self._sync(numbers)
        page, span = self._audit.page(budget)
        if self._audit.done:
            self._audit, self._audit_at = None, now + AUDIT_EVERY_S
        return self._sync(numbers + page, span)

    def urgent_news(self, budget: int) -> Sync:
        return self._sync(self._take(self._urgent, budget)[0])

    def probe(self) -> Sync:
        return self._sync([])

    def sent(self, sync: Sync, now: float) -> None:
        self._asked.append(_Question(sync, now))

    def answered(self, answer: Synced, now: float) -> Sync | None:
        """The question that this answers, unless a later one was answered first."""
        if answer.term != self._term or answer.request > self._request:
            return None
        while self._asked and self._asked[0].sync.request < answer.request:
            self._retell(self._asked.popleft().sync)
        if not self._asked or self._asked[0].sync.request != answer.request:
            return None
        question = self._asked.popleft()
        if answer.boot != self.boot or self.gone:
            # It may be back on an old or empty disk.
            self.boot, self.gone, self.tokens, self._audit_at = answer.boot, False, {}, now
        self.heard_at, self.has_room = question.sent_at, answer.has_room
        self._confirm(question.sync)
        return question.sync

    def _confirm(self, sync: Sync) -> None:
        for fence in sync.fences:
            self.tokens[fence.job] = fence.token
        for job in sync.ended:
            self.tokens.pop(job, None)

    def _retell(self, sync: Sync) -> None:
        """A lost span is not sent again: it only frees space, and the next audit has it."""
        self._news.update(dict.fromkeys([*(fence.job for fence in sync.fences), *sync.ended]))

    def _take(self, waiting: dict[int, None], budget: int) -> tuple[list[int], int]:
        numbers = []
        for number in waiting:
            if budget <= 0:
                break
            numbers.append(number)
            budget -= cost(self._state.jobs.get(number))
        for number in numbers:
            del waiting[number]
        return numbers, budget

    def _sync(self, numbers: list[int], span: tuple[int, int] | None = None) -> Sync:
        fences, ended = [], []
        for number in numbers:
            job = self._state.jobs.get(number)
            if job is not None and not job.finished:
                fences.append(self._fence(job))
            elif number <= self._state.last_job:
                ended.append(number)
        self._request += 1
        in_use = self._state.format
        return Sync(self._term, self._request, tuple(fences), tuple(ended), span, in_use)

    def _fence(self, job: JobRecord) -> Fence:
        if job.checkpoint is None:
            return Fence(job.number, job.token, 0)
        name, shards = self.name, enumerate(job.checkpoint.shards)
        expected = [(rank, shard.digest) for rank, shard in shards if name in shard.stores]
        return Fence(job.number, job.token, job.checkpoint.number, tuple(expected))


def expected_keys(sync: Sync) -> Iterator[ShardKey]:
    for fence in sync.fences:
        for rank, _ in fence.expected:
            yield ShardKey(fence.job, fence.number, rank)
