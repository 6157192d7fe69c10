"""Checkpoints that a replaced history left on the stores.

A restored log names checkpoints that later ones have since superseded. The stores still hold those
later ones, and any attempt of which every rank's shard can be found is a checkpoint.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from wattlease.control.copies.census import COPIES, Census
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import HeldCopy, Sync, first_number
from wattlease.model.jobs import Manifest, Shard

Holders = dict[HeldCopy, list[str]]


class Salvage:
    def __init__(self, state: State, census: Census, stores: list[str]) -> None:
        self._state, self._census, self._stores = state, census, stores
        self._held: defaultdict[int, dict[str, list[HeldCopy]]] = defaultdict(dict)
        """By job and store."""

    def hear(self, store: str, question: Sync, newer: Iterable[HeldCopy]) -> None:
        if (roll_call := self._state.roll_call) is None:
            self._held.clear()
            return
        for fence in question.fences:
            self._held.get(fence.job, {}).pop(store, None)
        for copy in newer:
            if copy.key.number < first_number(roll_call.first_term):
                self._held[copy.key.job].setdefault(store, []).append(copy)

    def whole(self) -> Iterator[tuple[int, Manifest]]:
        """For each job: a whole checkpoint that is later than the log's, if there is one."""
        for number in list(self._held):
            job = self._state.jobs.get(number)
            if job is not None and not job.over and (manifest := self._best(job)):
                yield number, manifest
            else:
                del self._held[number]

    def _best(self, job: JobRecord) -> Manifest | None:
        """Logging one deletes the older ones, so a single copy is taken only as a last resort."""
        known = job.checkpoint or Manifest(0, 0, 0.0, ())
        attempts = {x: parts for x, parts in self._attempts(job) if x > known.number}
        safe = [x for x, parts in attempts.items() if min(map(len, parts.values())) >= COPIES]
        usable = job.checkpoint is not None and self._census.least_copies(job.number) > 0
        if (number := max(safe if safe or usable else attempts, default=None)) is None:
            return None
        shards = tuple(self._shard(*part) for part in attempts[number].items())
        return Manifest(number, job.token, known.progress_s, shards)

    def _attempts(self, job: JobRecord) -> Iterator[tuple[int, Holders]]:
        """Those of which every rank's shard is found, each in the order of its ranks."""
        attempts: defaultdict[int, Holders] = defaultdict(dict)
        for store, copies in self._held[job.number].items():
            for copy in copies:
                attempts[copy.key.number].setdefault(copy, []).append(store)
        for number, holders in attempts.items():
            copies = sorted(holders, key=lambda copy: copy.key.rank)
            # Two different shards for one rank leave no way to tell which fits the others.
            if [copy.key.rank for copy in copies] == list(range(job.spec.servers)):
                yield number, {copy: holders[copy] for copy in copies}

    def _shard(self, copy: HeldCopy, holders: list[str]) -> Shard:
        """It names two stores even if one lacks it, so that the audit has it repaired."""
        stores = tuple(dict.fromkeys([*holders, *self._stores]))
        return Shard(copy.size, copy.digest, stores[:COPIES])
