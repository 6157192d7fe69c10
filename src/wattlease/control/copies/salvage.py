"""Checkpoints that a replaced history left on the stores.

A restored log names checkpoints that later ones have since superseded. The stores still hold those
later ones, and any attempt of which every rank's shard can be found is a checkpoint.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from wattlease.control.copies.census import COPIES
from wattlease.control.copies.papers import Papers
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import HeldCopy, Sync, first_number
from wattlease.model.jobs import Manifest, Shard
from wattlease.model.papers import LastHeard

Holders = dict[HeldCopy, list[str]]


class Salvage:
    def __init__(self, state: State, stores: list[str], papers: Papers) -> None:
        self._state, self._stores, self._papers = state, stores, papers
        self._held: defaultdict[int, dict[str, list[HeldCopy]]] = defaultdict(dict)
        """By job and store: copies of the log's checkpoint, and of later attempts."""
        self._unjudged: dict[int, None] = {}
        self._unproved: dict[int, None] = {}

    def hear(self, store: str, question: Sync, held: Iterable[HeldCopy]) -> None:
        if self._state.roll_call is None:
            self._held.clear()
            return
        for fence in question.fences:
            self._held[fence.job].pop(store, None)
            self._unjudged[fence.job] = self._unproved[fence.job] = None
        for copy in held:
            if self._is_replaced(copy.key.number):
                self._held[copy.key.job].setdefault(store, []).append(copy)

    def whole(self, all_heard: bool) -> Iterator[tuple[int, Manifest]]:
        """For each job: a whole checkpoint that is later than the log's, if there is one."""
        for number in list(self._unjudged):
            job = self._state.jobs.get(number)
            if job is not None and not job.over and (manifest := self._best(job, all_heard)):
                yield number, manifest
            else:
                del self._unjudged[number]

    def has_heard_of_any(self) -> bool:
        """Whether any store has shown a shard, or knows of a checkpoint."""
        return bool(any(self._held.values()) or self._papers.last_heard or self._papers.unknown())

    def is_unjudged(self, number: int) -> bool:
        return number in self._unjudged

    def left_nothing(self, job: JobRecord) -> bool:
        """Whether a store saw it end, or it had a checkpoint of which none has a shard."""
        if job.spec.external:  # Its own scheduler says when it is over.
            return False
        if job.checkpoint and not self._is_replaced(job.checkpoint.number):
            return False
        gone = job.checkpoint is not None and not self._held[job.number]
        return gone or self._papers.has_ended(job.number)

    def had_finished(self, job: JobRecord) -> bool:
        """Whether it had stopped for good, with a checkpoint that it kept for `job restart`."""
        heard = self._papers.last_heard.get(job.number)
        if heard is None or job.checkpoint is None or not self._is_replaced(job.checkpoint.number):
            return False
        # An instance that is found gone counts as a restart too, but only that leaves a note.
        by_operator = job.restarts > heard.restarts and not job.note
        return heard.finished and not by_operator

    def lacks_a_checkpoint(self) -> bool:
        """Whether a store knows of an acknowledged one that none of them has shown."""
        for number in list(self._unproved):
            if self._is_short(number):
                return True
            del self._unproved[number]
        return bool(self._papers.unshown())

    def short(self) -> Iterator[int]:
        """The log's jobs of which that is so."""
        return filter(self._is_short, self._unproved)

    def _is_short(self, number: int) -> bool:
        job, heard = self._state.jobs.get(number), self._papers.last_heard.get(number)
        if job is None or job.over or heard is None or heard.ended:
            return False
        logged = job.checkpoint.number if job.checkpoint else 0
        if logged > heard.number or (job.previous and job.previous.number == heard.number):
            return False
        if heard.finished and logged == heard.number:
            return False  # It is not to run, and keeps its manifest while any store is silent.
        return all(found < heard.number for found, _ in self._attempts(job))

    def has_later(self, number: int) -> bool:
        """Whether the stores have shown a whole checkpoint that is later than the log's."""
        job = self._state.jobs.get(number)
        if job is None or job.checkpoint is None or number not in self._held:
            return False
        return any(found > job.checkpoint.number for found, _ in self._attempts(job))

    def _is_replaced(self, number: int) -> bool:
        roll_call = self._state.roll_call
        return roll_call is not None and number < first_number(roll_call.first_term)

    def _best(self, job: JobRecord, all_heard: bool) -> Manifest | None:
        """The newest, unless it was surely an upload cut short. Logging one deletes the older.

        That is sure only if no store is silent or empty, and an older one, which none knows to have
        been replaced, still has both of its copies. An unmodified program's older one proves
        nothing, as it is kept in any case.
        """
        known = job.checkpoint or Manifest(0, 0, 0.0, ())
        heard = self._papers.last_heard.get(job.number, LastHeard(0, False))
        attempts = {x: parts for x, parts in self._attempts(job) if x >= known.number}
        safe = [
            number
            for number, parts in attempts.items()
            if all_heard
            and number >= heard.number
            and job.spec.checkpoint != "exit"
            and min(map(len, parts.values())) >= COPIES
        ]
        if (number := max(safe or attempts, default=known.number)) == known.number:
            return None
        if job.spec.checkpoint == "exit":  # The one before goes first, and so becomes `previous`.
            number = min(x for x in sorted(attempts)[-2:] if x > known.number)
        shards = tuple(self._shard(*part) for part in attempts[number].items())
        progress_s = heard.progress_s if known.number < heard.number <= number else known.progress_s
        roll_call = self._state.roll_call
        is_inherited = roll_call and number <= roll_call.began_with.get(job.number, 0)
        return Manifest(number, 0 if is_inherited else job.token, progress_s, shards)

    def _attempts(self, job: JobRecord) -> Iterator[tuple[int, Holders]]:
        """Those of which every rank's shard is found, each in the order of its ranks."""
        attempts: defaultdict[int, Holders] = defaultdict(dict)
        for store, copies in self._held[job.number].items():
            for copy in copies:
                if job.previous and copy.key.number == job.previous.number:
                    continue  # The job may have gone back from it.
                attempts[copy.key.number].setdefault(copy, []).append(store)
        for number, holders in attempts.items():
            # Sizes differ under one digest only through damage, which as a rule cuts a file short.
            longest = {(x.key, x.digest): x for x in sorted(holders, key=lambda copy: copy.size)}
            copies = sorted(longest.values(), key=lambda copy: copy.key.rank)
            # Two different shards for one rank leave no way to tell which fits the others.
            if [copy.key.rank for copy in copies] == list(range(job.spec.servers)):
                yield number, {copy: holders[copy] for copy in copies}

    def _shard(self, copy: HeldCopy, holders: list[str]) -> Shard:
        """It names two stores even if one lacks it, so that the audit has it repaired."""
        stores = tuple(dict.fromkeys([*holders, *self._stores]))
        return Shard(copy.size, copy.digest, stores[:COPIES])
