"""The leader's care of checkpoint copies: where they go, fences, audits and repairs.

A copy manager lives for one term and stores nothing. It rebuilds its view by auditing every store.
"""

from collections.abc import Callable, Sequence
from random import Random

from wattlease.control.copies.census import Census
from wattlease.control.copies.repair import Repairs
from wattlease.control.copies.store_link import GONE_S, LIVE_S, StoreLink, Walk, expected_keys
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import Fetched, FromStore, Relocation, Sync, ToStore
from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.site import Site

VOUCH_S = 1.5
CHOICES = 4
TICK_BUDGET = 9000
"""Jobs and shards looked at in one tick, over all stores."""
MESSAGE_BUDGET = 1500


class CopyManager:
    def __init__(
        self,
        site: Site,
        state: State,
        term: int,
        send: Callable[[str, ToStore], None],
        relocate: Callable[[list[Relocation]], None],
        rng: Random,
        now: float,
    ) -> None:
        self._state = state
        self._term = term
        self._send = send
        self._rng = rng
        self._stores = [
            StoreLink(store.name, store.hall, state, term, now) for store in site.stores
        ]
        self._links = {link.name: link for link in self._stores}
        """Also stores that the log names and the site no longer has."""
        self._budget = min(MESSAGE_BUDGET, 1 + TICK_BUDGET // max(1, len(self._stores)))
        self._roll_call = Walk(state)
        self._census = Census(state)
        self._repairs = Repairs(self._census, self._links, send, relocate, rng)
        self._chosen: dict[StoreLink, int] = {}

    def receive(self, store: str, message: FromStore, now: float) -> None:
        link = self._links.get(store)
        if link is None:
            return
        if isinstance(message, Fetched):
            self._repairs.fetched(store, message, now)
        elif (question := link.answered(message, now)) is not None:
            self._record(link, question, message.missing)
            self._hurry(link, now)

    def tick(self, now: float, yielding: bool) -> None:
        self._find_retired(now)
        for link in self._links.values():
            link.expire(now)
            if link.gone:
                unheard = link.news(self._budget, now)
                self._record(link, unheard, list(expected_keys(unheard)))
        for link in self._stores:
            live = link.heard_within(LIVE_S, now)
            self._ask(link, link.news(self._budget, now) if live else link.probe(), now)
        self._repairs.tick(now, yielding)

    def changed(self, job: JobRecord, now: float) -> None:
        self._census.review(job.number)
        for link in self._links.values():
            link.tell(job.number)

    def choose(self, now: float) -> tuple[str, ...]:
        """Stores for one shard: the two that should take it, then two to fall back on."""
        able = [link for link in self._stores if link.has_room and link.heard_within(LIVE_S, now)]
        if able != list(self._chosen):
            # Otherwise a store that was away would get every shard until it had caught up.
            self._chosen = dict.fromkeys(able, 0)
        if len(able) < 2:
            return tuple(link.name for link in able)
        first, *rest = sorted(able, key=lambda link: self._chosen[link] + self._rng.random())
        second = next((link for link in rest if link.hall is None or link.hall != first.hall), None)
        second = second or rest[0]
        rest.remove(second)
        rest.sort(key=lambda link: link.hall in (first.hall, second.hall))
        self._chosen[first] += 1
        self._chosen[second] += 1
        return tuple(link.name for link in (first, second, *rest)[:CHOICES])

    def vouches(self, shard: Shard, boots: Sequence[int], now: float) -> bool:
        """Whether two stores gave receipts, and neither has restarted or fallen silent since."""
        if len(set(shard.stores)) < 2 or len(boots) != len(shard.stores):
            return False
        links = [self._links.get(name) for name in shard.stores]
        return all(
            link is not None and link.boot == boot and link.heard_within(VOUCH_S, now)
            for link, boot in zip(links, boots, strict=True)
        )

    def fenced(self, job: JobRecord, now: float) -> bool:
        """Whether every live store rejects the job's older tokens. Asking hurries them."""
        behind = [
            link
            for link in self._stores
            if not link.silent(now) and link.tokens.get(job.number, 0) < job.token
        ]
        for link in behind:
            link.hurry(job.number)
            self._hurry(link, now)
        return not behind

    def up(self, now: float) -> dict[str, bool]:
        return {link.name: link.heard_within(LIVE_S, now) for link in self._stores}

    def counts(self) -> tuple[int, int]:
        """How many jobs' checkpoints have a shard with one copy, and how many one with none."""
        return self._census.counts()

    def copies(self, job: JobRecord) -> int:
        """Of the job's least-copied shard."""
        if job.checkpoint is None or job.finished:
            return 0
        return self._census.least_copies(job.number)

    def _ask(self, link: StoreLink, sync: Sync, now: float) -> None:
        link.sent(sync, now)
        self._send(link.name, sync)

    def _hurry(self, link: StoreLink, now: float) -> None:
        if link.hurried:
            self._ask(link, link.urgent_news(self._budget), now)

    def _record(self, link: StoreLink, question: Sync, missing: Sequence[ShardKey]) -> None:
        self._census.record(link.name, (fence.job for fence in question.fences), missing)
        self._repairs.want(missing)

    def _find_retired(self, now: float) -> None:
        """A store that was taken out of the site file counts as gone at once."""
        if self._roll_call.done:
            return
        jobs = (self._state.jobs.get(number) for number in self._roll_call.page(MESSAGE_BUDGET)[0])
        shards = (
            shard for job in jobs if job and job.checkpoint for shard in job.checkpoint.shards
        )
        named = {name for shard in shards for name in shard.stores}
        for name in sorted(named - self._links.keys()):
            self._links[name] = StoreLink(name, None, self._state, self._term, now - 2 * GONE_S)
