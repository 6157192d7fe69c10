"""What the leader knows of one store, and what it has yet to tell it."""

from collections import deque
from collections.abc import Iterator

from msgspec import Struct

from wattlease.control.copies.claims import PreviousClaims
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import Fence, Room, Sync, Synced, first_number
from wattlease.model.jobs import ShardKey

LIVE_S = 2.0
VOUCH_S = 1.5
"""A store's receipts and copies count for this long, so they stop before it shows as silent."""
GONE_S = 20.0
"""Long enough for a restart, which is far cheaper than copying a store's shards."""
UNHEARD_S = 5.0
"""In place of `GONE_S` for a store that this leader has never heard: it may be long gone."""
AUDIT_EVERY_S = 900.0


def cost(job: JobRecord | None) -> int:
    """The work of looking at a job, in the units that bound a tick."""
    return 1 if job is None or job.checkpoint is None else 1 + len(job.checkpoint.shards)


class Walk:
    """One pass, a page at a time, over the jobs that exist as it begins."""

    def __init__(self, state: State) -> None:
        self._state, unknown = state, {x for x in state.unknown_jobs if x not in state.jobs}
        self._left = deque(sorted([*state.jobs, *unknown]))  # They are nearly in order already.
        self._last = state.last_job
        self._next = 1

    def __len__(self) -> int:
        return len(self._left)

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


class Facts:
    """What one leader can tell every store: the committed log, and which attempts are over."""

    def __init__(self, state: State, term: int) -> None:
        self.state, self.term = state, term
        self.claims = PreviousClaims()
        self._open_from: dict[int, int] = {}

    def attempt_over(self, job: int, number: int) -> None:
        self._open_from[job] = number + 1

    def forget(self, job: int) -> None:
        self._open_from.pop(job, None)

    def fence(self, job: JobRecord, store: str) -> Fence:
        """A leader has applied all that earlier terms committed, so their other attempts are void.

        Those of a replaced history are spared until the roll call has looked for whole ones.
        """
        number, shards = (
            (job.checkpoint.number, job.checkpoint.shards) if job.checkpoint else (0, ())
        )
        expected = [(rank, x.digest) for rank, x in enumerate(shards) if store in x.stores]
        roll_call = self.state.roll_call
        other = job.previous.number if job.previous else 0
        first = max(number + 1, other + 1, first_number(roll_call.first_term) if roll_call else 0)
        void = first, self._open_from.get(job.number, first_number(self.term))
        previous, claimed = other if other < number else 0, job.number in self.claims
        life = job.checkpoint.progress_s if job.checkpoint else 0.0, job.restarts, job.finished
        return Fence(job.number, job.token, number, tuple(expected), void, previous, claimed, *life)


class _Question(Struct, frozen=True):
    sync: Sync
    sent_at: float


class StoreLink:
    def __init__(self, name: str, facts: Facts, now: float) -> None:
        self.name = name
        self.boot: int | None = None
        self.heard_at = now
        """When the newest answered question was sent, so that a late answer proves little."""
        self.has_room = True
        self.room: Room | None = None
        self.stalled = self.gone = self._overdue = self._closed = False
        self.unchecked: set[int] | None = None
        """The jobs that it has not answered for in this boot. None for all."""
        self.tokens: dict[int, int] = {}
        """The fences that it has confirmed in this boot."""
        self._facts, self._state = facts, facts.state
        self._request = 0
        self._asked: deque[_Question] = deque()
        self._urgent: dict[int, None] = {}
        self._news: dict[int, None] = {}
        self._audit: Walk | None = None
        self._audit_at = float("inf")

    def heard_within(self, age_s: float, now: float) -> bool:
        return self.boot is not None and not self._closed and now - self.heard_at <= age_s

    def silent(self, now: float) -> bool:
        """A new leader gives every store time to answer before it counts it silent."""
        return now - self.heard_at > LIVE_S

    def not_shown(self, jobs: set[int]) -> set[int]:
        """Those of these jobs whose copies it may lack, unknown to the census."""
        if self.unchecked is None or (self._overdue and not self.gone):
            return jobs
        return jobs & self.unchecked

    @property
    def hurried(self) -> bool:
        """A start waits for this store, and no question is on its way."""
        return bool(self._urgent) and not self._asked

    def tell(self, job: int) -> None:
        self._news[job] = None

    def check(self, job: int) -> None:
        if self.unchecked is not None:
            self.unchecked.add(job)
        self.tell(job)

    def audit(self, now: float) -> None:
        self._audit_at = now

    def hurry(self, job: int) -> None:
        self._urgent[job] = None

    def closed(self) -> None:
        """Its connection has ended. It may be back in a moment, and on another disk."""
        self._closed = self._overdue = True
        while self._asked:
            self._retell(self._asked.popleft().sync)

    def expire(self, now: float) -> None:
        self._overdue = not self.heard_within(VOUCH_S, now)
        while self._asked and now - self._asked[0].sent_at > LIVE_S:
            self._retell(self._asked.popleft().sync)
        if not self.gone and now - self.heard_at > (UNHEARD_S if self.boot is None else GONE_S):
            self.gone = True
            self._doubt(now)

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

    def unheard_news(self, budget: int, now: float) -> Sync:
        """For a store that is gone. The leader answers for it that all of this is missing."""
        sync = self.news(budget, now)
        self._checked(sync)
        return sync

    def urgent_news(self, budget: int) -> Sync:
        return self._sync(self._take(self._urgent, budget)[0])

    def probe(self) -> Sync:
        return self._sync([])

    def sent(self, sync: Sync, now: float) -> None:
        self._asked.append(_Question(sync, now))

    def answered(self, answer: Synced, now: float) -> Sync | None:
        """The question that this answers, unless a later one was answered first."""
        ours = (answer.history, answer.term) == (self._state.history, self._facts.term)
        if not ours or answer.request > self._request:
            return None
        while self._asked and self._asked[0].sync.request < answer.request:
            self._retell(self._asked.popleft().sync)
        if not self._asked or self._asked[0].sync.request != answer.request:
            return None
        question = self._asked.popleft()
        if answer.boot != self.boot or self.gone:
            # It may be back on an old or empty disk.
            self.boot, self.gone, self.tokens = answer.boot, False, {}
            self._doubt(now)
        self.heard_at, self.has_room, self.room = question.sent_at, answer.has_room, answer.room
        self.stalled, self._overdue, self._closed = answer.stalled, False, False
        self._checked(question.sync)
        self._confirm(question.sync)
        return question.sync

    def _doubt(self, now: float) -> None:
        self.unchecked = set(self._state.jobs)
        self.audit(now)

    def _checked(self, sync: Sync) -> None:
        if self.unchecked:
            self.unchecked.difference_update((fence.job for fence in sync.fences), sync.ended)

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
        state, fences, ended = self._state, [], []
        for number in numbers:
            job = state.jobs.get(number)
            if job is not None and not job.over:
                fences.append(self._facts.fence(job, self.name))
            elif job is None and number in state.unknown_jobs:
                fences.append(Fence(number, 0, 0))  # This keeps all of its shards.
            elif number <= state.last_job:
                ended.append(number)
        self._request += 1
        # Until the roll call is over, a job that the log lacks may yet be found running.
        survey = state.roll_call is not None
        news = tuple(fences), tuple(ended), None if survey else span
        return Sync(self._facts.term, self._request, *news, state.format, state.history, survey)


def expected_keys(sync: Sync) -> Iterator[ShardKey]:
    for fence in sync.fences:
        for rank, _ in fence.expected:
            yield ShardKey(fence.job, fence.number, rank)
