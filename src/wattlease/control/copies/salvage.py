"""Checkpoints that a replaced history left on the stores.

A restored log names checkpoints that later ones have since superseded. The stores still hold those
later ones, and any attempt of which every rank's shard can be found is a checkpoint.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from wattlease.control.copies.census import COPIES
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import HeldCopy, Sync, first_number
from wattlease.model.jobs import Manifest, Shard

Holders = dict[HeldCopy, list[str]]


class Salvage:
    def __init__(self, state: State, stores: list[str]) -> None:
        self._state, self._stores = state, stores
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
        """Each job's newest whole checkpoint, if the log has only an older one."""
        for number in list(self._held):
            job = self._state.jobs.get(number)
            if job is not None and not job.over and (manifest := self._newest(job)):
                yield number, manifest
            else:
                del self._held[number]

    def _newest(self, job: JobRecord) -> Manifest | None:
        attempts: defaultdict[int, Holders] = defaultdict(dict)
        for store, copies in self._held[job.number].items():
            for copy in copies:
                attempts[copy.key.number].setdefault(copy, []).append(store)
        known = job.checkpoint or Manifest(0, 0, 0.0, ())
        for number in sorted((x for x in attempts if x > known.number), reverse=True):
            parts = sorted(attempts[number].items(), key=lambda part: part[0].key.rank)
            # Two different shards for one rank leave no way to tell which fits the others.
            if [copy.key.rank for copy, _ in parts] == list(range(job.spec.servers)):
                shards = tuple(self._shard(*part) for part in parts)
                return Manifest(number, job.token, known.progress_s, shards)
        return None

    def _shard(self, copy: HeldCopy, holders: list[str]) -> Shard:
        """It names two stores even if one lacks it, so that the audit has it repaired."""
        stores = tuple(dict.fromkeys([*holders, *self._stores]))
        return Shard(copy.size, copy.digest, stores[:COPIES])
