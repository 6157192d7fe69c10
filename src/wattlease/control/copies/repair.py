"""Bringing shards back to two copies.

A lost store's shards are copied to all the others, not back to it alone, so that the repair runs
at the whole site's bandwidth.
"""

from collections import deque
from collections.abc import Callable, Iterable
from math import inf
from random import Random

from msgspec import Struct

from wattlease.control.copies.census import COPIES, Census
from wattlease.control.copies.store_link import LIVE_S, StoreLink
from wattlease.model.copies import Fetched, FetchShard, Relocation, ToStore
from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.spread import Spread

FETCHES_PER_STORE = 4
QUEUED_S = 5.0
"""A fetch cannot be called back, and promised parking waits behind it. So beyond its first, a store
is given only as many as it can take in this time."""
RESEND_S = 1.0
RETRY_S = 2.0
STALLED_S = 10.0
"""After this a fetch by a store whose disk has stalled is given to another store too."""
PATIENCE_S = 120.0
SLOWEST_BYTES_PER_S = 10e6
"""With `PATIENCE_S`: the same for a store that gives no reason."""
LOOKS_PER_TICK = 500
LOOKS_PER_ANSWER = 16


class _Attempt(Struct):
    order: FetchShard
    target: StoreLink
    boot: int | None
    due_at: float
    """When to repeat the order or, once the copy is made, the relocation."""
    began: float
    ends_at: float
    """By the store's rated bandwidth."""

    def overdue(self, now: float) -> bool:
        patience_s = PATIENCE_S + self.order.size / SLOWEST_BYTES_PER_S
        return now - self.began > (STALLED_S if self.target.stalled else patience_s)

    def stands(self, now: float) -> bool:
        return self.target.boot == self.boot and not self.target.silent(now)


class Repairs:
    """Each shard in `_wanted` is in exactly one of the four stages below it."""

    def __init__(
        self,
        census: Census,
        links: dict[str, StoreLink],
        spread: Spread,
        send: Callable[[str, ToStore], None],
        relocate: Callable[[list[Relocation]], None],
        rng: Random,
        fetch_s: Callable[[ShardKey], float],
    ) -> None:
        self._fetch_s = fetch_s
        self._census = census
        self._links = links
        self._spread = spread
        self._send = send
        self._relocate = relocate
        self._rng = rng
        self._needed_at = inf
        self._load: dict[str, int] = {}
        self._wanted: set[ShardKey] = set()
        self._queue: deque[ShardKey] = deque()
        self._resting: deque[tuple[float, ShardKey]] = deque()
        self._fetching: dict[ShardKey, _Attempt] = {}
        self._landed: dict[ShardKey, _Attempt] = {}
        self._failed: dict[ShardKey, set[str]] = {}
        """The stores that could not take a shard. Every other one gets a turn before they do."""

    def want(self, keys: Iterable[ShardKey]) -> None:
        for key in keys:
            if key not in self._wanted:
                self._wanted.add(key)
                self._queue.append(key)

    def busy_s(self, now: float) -> float:
        """Parking has slack for the short fetches, so only the others count."""
        long = (x for x in self._fetching.values() if x.ends_at - x.began > QUEUED_S)
        return max((attempt.ends_at - now for attempt in long), default=0.0)

    def tick(self, now: float, needed_at: float) -> None:
        self._needed_at = needed_at
        for _ in range(LOOKS_PER_TICK):
            if not self._resting or self._resting[0][0] > now:
                break
            self._queue.append(self._resting.popleft()[1])
        self._chase_fetches(now)
        self._propose(now)
        self._begin(LOOKS_PER_TICK, now)

    def fetched(self, store: str, answer: Fetched, now: float) -> None:
        key = answer.key
        attempt = self._fetching.get(key)
        if attempt is None or (attempt.target.name, attempt.boot) != (store, answer.boot):
            return
        self._end_fetch(key)
        if answer.held:
            self._census.found(store, key)
            attempt.due_at = now
            self._landed[key] = attempt
        else:
            self._failed.setdefault(key, set()).add(store)
            self._resting.append((now + RETRY_S, key))
        self._begin(LOOKS_PER_ANSWER, now)

    def _end_fetch(self, key: ShardKey) -> None:
        self._load[self._fetching.pop(key).target.name] -= 1

    def _short(self, key: ShardKey) -> Shard | None:
        shard = self._census.shard(key)
        return shard if shard and len(self._census.holders(key, shard)) < COPIES else None

    def _chase_fetches(self, now: float) -> None:
        for key, attempt in list(self._fetching.items()):
            if not attempt.stands(now) or self._short(key) is None:
                self._end_fetch(key)
                self._queue.append(key)
            elif attempt.overdue(now):
                self._end_fetch(key)
                self._failed.setdefault(key, set()).add(attempt.target.name)
                self._queue.append(key)
            elif now >= attempt.due_at:
                attempt.due_at = now + RESEND_S
                self._send(attempt.target.name, attempt.order)

    def _propose(self, now: float) -> None:
        relocations = []
        for key, attempt in list(self._landed.items()):
            shard, target = self._short(key), attempt.target.name
            if shard is None or target in shard.stores or not attempt.stands(now):
                del self._landed[key]
                self._queue.appendleft(key)
            elif now >= attempt.due_at:
                attempt.due_at = now + RETRY_S
                best = dict.fromkeys([*self._census.holders(key, shard), target, *shard.stores])
                relocations.append(Relocation(key, tuple(best)[:COPIES]))
        if relocations:
            self._relocate(relocations)

    def _begin(self, looks: int, now: float) -> None:
        live = [link for link in self._links.values() if link.heard_within(LIVE_S, now)]
        for _ in range(min(looks, len(self._queue))):
            key = self._queue.popleft()
            shard = self._short(key)
            if shard is None:
                self._wanted.discard(key)
                self._failed.pop(key, None)
            elif now + self._fetch_s(key) > self._needed_at or not self._order(
                key, shard, live, now
            ):
                self._queue.append(key)

    def _order(self, key: ShardKey, shard: Shard, live: list[StoreLink], now: float) -> bool:
        if len(self._landed) >= LOOKS_PER_TICK:
            return False
        holders = self._census.holders(key, shard)
        target = self._target(key, holders, live)
        if target is None:
            return False
        # A store that the log no longer names may still have the last copy.
        others = [link.name for link in live if link is not target]
        sources = tuple(sorted(others, key=lambda name: name not in holders))
        order = FetchShard(key, shard.size, shard.digest, sources)
        times = now + RESEND_S, now, now + self._fetch_s(key)
        self._fetching[key] = _Attempt(order, target, target.boot, *times)
        self._load[target.name] = self._load.get(target.name, 0) + 1
        self._send(target.name, order)
        return True

    def _target(self, key: ShardKey, holders: list[str], live: list[StoreLink]) -> StoreLink | None:
        holder = next(iter(holders), None)
        allowed = self._spread.partners(holder, (link.name for link in live if link.has_room))
        able = [link for link in live if link.name in allowed]
        if untried := [link for link in able if link.name not in self._failed.get(key, ())]:
            able = untried
        else:
            self._failed.pop(key, None)
        able = [link for link in able if not link.stalled] or able
        apart = [
            x for x in able if not (holder and self._spread.share_hall(x.name, holder))
        ] or able
        loads = range(1, FETCHES_PER_STORE + 1)
        most = max((load for load in loads if load * self._fetch_s(key) <= QUEUED_S), default=1)
        free = [link for link in apart if self._load.get(link.name, 0) < most]
        return min(
            free, key=lambda link: self._load.get(link.name, 0) + self._rng.random(), default=None
        )
