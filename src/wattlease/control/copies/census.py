"""Which copies that the log names are known not to be there."""

from collections import Counter
from collections.abc import Iterable

from wattlease.ledger.records import State
from wattlease.model.jobs import Shard, ShardKey

COPIES = 2


class Census:
    def __init__(self, state: State) -> None:
        self._state = state
        self._missing: dict[int, dict[ShardKey, set[str]]] = {}
        """By job: the stores that lack each shard."""
        self._least: dict[int, int] = {}
        self._jobs_with: Counter[int] = Counter()

    def shard(self, key: ShardKey) -> Shard | None:
        """The shard, while it is part of an unfinished job's newest checkpoint."""
        job = self._state.jobs.get(key.job)
        if job is None or job.finished or job.checkpoint is None:
            return None
        if job.checkpoint.number != key.number or not 0 <= key.rank < len(job.checkpoint.shards):
            return None
        return job.checkpoint.shards[key.rank]

    def holders(self, key: ShardKey, shard: Shard) -> list[str]:
        lacking = self._missing.get(key.job, {}).get(key, ())
        return [store for store in shard.stores if store not in lacking]

    def least_copies(self, job: int) -> int:
        return self._least.get(job, COPIES)

    def counts(self) -> tuple[int, int]:
        return self._jobs_with[1], self._jobs_with[0]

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
            self._jobs_with[self._least.pop(job)] -= 1
        kept, least = {}, COPIES
        for key, lacking in self._missing.pop(job, {}).items():
            shard = self.shard(key)
            if shard is not None and (named := lacking.intersection(shard.stores)):
                kept[key] = named
                least = min(least, len(shard.stores) - len(named))
        if kept:
            self._missing[job], self._least[job] = kept, least
            self._jobs_with[least] += 1
