"""Which copies that the log names are known not to be there."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Set

from wattlease.ledger.records import State
from wattlease.model.jobs import Shard, ShardKey

COPIES = 2


class Census:
    def __init__(self, state: State) -> None:
        self._state = state
        self._missing: dict[int, dict[ShardKey, set[str]]] = {}
        """By job: the stores that lack each shard."""
        self._least: dict[int, int] = {}
        self._jobs_with: tuple[set[int], set[int]] = set(), set()
        """Those with no copy of some shard, and those with one."""
        self.named: defaultdict[str, set[int]] = defaultdict(set)
        """By store: the jobs of which the log says that it holds a shard."""
        self._kept_bytes: dict[int, int] = {}

    def shard(self, key: ShardKey) -> Shard | None:
        """The shard, while it is part of a job's newest checkpoint."""
        job = self._state.jobs.get(key.job)
        if job is None or job.checkpoint is None:
            return None
        if job.checkpoint.number != key.number or not 0 <= key.rank < len(job.checkpoint.shards):
            return None
        return job.checkpoint.shards[key.rank]

    def holders(self, key: ShardKey, shard: Shard) -> list[str]:
        lacking = self._missing.get(key.job, {}).get(key, ())
        return [store for store in shard.stores if store not in lacking]

    def least_copies(self, job: int) -> int:
        return self._least.get(job, COPIES)

    def counts(self, doubted: Set[int], has_later: Callable[[int], bool]) -> tuple[int, int]:
        """A job with no copy of its logged checkpoint, but a later one, is only in doubt."""
        lacking, single = self._jobs_with
        lost = {number for number in lacking if not has_later(number)}
        return len((single | doubted | lacking) - lost), len(lost)

    def kept_bytes(self) -> int:
        """Both copies of the checkpoints that failed jobs keep."""
        return COPIES * sum(self._kept_bytes.values())

    def index(self, number: int) -> None:
        """Note where the log now puts a job's checkpoint."""
        for jobs in self.named.values():
            jobs.discard(number)
        self._kept_bytes.pop(number, None)
        if (job := self._state.jobs.get(number)) is None or job.checkpoint is None:
            return
        for store in {store for shard in job.checkpoint.shards for store in shard.stores}:
            self.named[store].add(number)
        if job.finished:
            self._kept_bytes[number] = sum(shard.size for shard in job.checkpoint.shards)

    def record(self, store: str, looked_at: Iterable[int], missing: Iterable[ShardKey]) -> None:
        """The store has all that it should of the jobs looked at, but for `missing`."""
        touched = dict.fromkeys(job for job in looked_at if job in self._missing)
        for job in touched:
            for lacking in self._missing[job].values():
                lacking.discard(store)
        for key in missing:
            self._missing.setdefault(key.job, {}).setdefault(key, set()).add(store)
            touched[key.job] = None
        for job in touched:
            self.review(job)

    def found(self, store: str, key: ShardKey) -> None:
        self._missing.get(key.job, {}).get(key, set()).discard(store)
        self.review(key.job)

    def review(self, job: int) -> None:
        """Forget what the log no longer names, and count again."""
        if job in self._least:
            self._jobs_with[self._least.pop(job)].discard(job)
        kept, least = {}, COPIES
        for key, lacking in self._missing.pop(job, {}).items():
            shard = self.shard(key)
            if shard is not None and (named := lacking.intersection(shard.stores)):
                kept[key] = named
                least = min(least, len(shard.stores) - len(named))
        if kept:
            self._missing[job], self._least[job] = kept, least
            self._jobs_with[least].add(job)
