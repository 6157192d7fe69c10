"""Which disks held which checkpoint, and when.

A plant cannot look at another machine's disk. So each store's machine lists its own many times a
second, and the lists are compared with the acknowledgements afterwards.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec.structs import replace

from wattlease.shards import layout
from wattlease_lab.backends.multihost.machine_log import Key, Listed
from wattlease_lab.driver.logged import Numbers
from wattlease_lab.driver.shard_survey import Survey
from wattlease_lab.record import CheckpointAck, CopiesAudit, InstanceStop, Line

LOOK_S = 0.02

Checkpoint = tuple[int, int, int]
"""A job's number, the checkpoint's number and its count of ranks."""


def defer(job: int, number: int, ranks: int) -> list[str]:
    """The plant's `Holders`: names the checkpoint, for `Holdings.resolve` to look up."""
    return [str(job), str(number), str(ranks)]


def _deferred(ack: CheckpointAck) -> Checkpoint:
    job, number, ranks = map(int, ack.stores)
    return job, number, ranks


class DiskMonitor:
    """A copy counts once its bytes have matched their digest."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._buckets = [layout.bucket(folder, index) for index in range(layout.BUCKETS)]
        self._held: defaultdict[str, set[Key]] = defaultdict(set)
        self._stamps: dict[str, tuple[int, int]] = {}
        self._since_s: float | None = None

    def look(self, now_s: float) -> Listed:
        listed, survey = Listed(now_s, self._since_s, [], []), Survey({"": self._folder})
        for bucket in filter(self._changed, self._buckets):
            before, held = self._held[bucket], set()
            with suppress(FileNotFoundError):
                for shard, _ in layout.copies_in(bucket):
                    key = shard.job, shard.number, shard.rank
                    if key in before or survey.holds_intact("", shard):
                        held.add(key)
            listed.added += held - before
            listed.removed += before - held
            self._held[bucket] = held
        self._since_s = now_s
        return listed

    def _changed(self, bucket: str) -> bool:
        """Also at the look after, since two changes within a tick of the clock get one stamp."""
        try:
            stamp = os.stat(bucket).st_mtime_ns
        except FileNotFoundError:
            stamp = 0
        last, before_last = self._stamps.get(bucket, (-1, -1))
        self._stamps[bucket] = stamp, last
        return not stamp == last == before_last


class Holdings:
    """A copy is held from the last look that missed it until the first that misses it again."""

    def __init__(
        self, looks: Mapping[str, Iterable[Listed]], machine_of: Mapping[str, str] | None = None
    ) -> None:
        """`looks` are by store. Two copies on stores of the same machine count as one."""
        self._spans: defaultdict[Key, list[tuple[str, float, float]]] = defaultdict(list)
        for store, own in looks.items():
            machine = machine_of[store] if machine_of else store
            for key, from_s, until_s in _spans(own):
                self._spans[key].append((machine, from_s, until_s))

    def holders(self, job: int, number: int, ranks: int, t_s: float) -> list[str]:
        """The machines with the checkpoint's least-copied shard."""
        shards = (self._spans.get((job, number, rank), ()) for rank in range(ranks))
        found = [{name for name, since, until in spans if since <= t_s < until} for spans in shards]
        least: set[str] = min(found, key=len)
        return sorted(least)

    def resolve(self, line: Line) -> Line:
        if not isinstance(line, CheckpointAck):
            return line
        return replace(line, stores=self.holders(*_deferred(line), line.t_s))

    def audit(
        self,
        first: Mapping[str | int, Checkpoint],
        history: Iterable[Line],
        committed: Numbers,
        t_s: float,
    ) -> CopiesAudit:
        """`first` has the running jobs' checkpoints. `history` is in order, and not resolved.

        A checkpoint is deleted once a newer one is in the log. So one that its job hears of after
        `t_s`, or that is `committed` as the drill ends, counts too.
        """
        newest = dict(first)
        later = defaultdict(set, {job: {number} for job, number in committed.items()})
        for line in history:
            if isinstance(line, CheckpointAck) and line.t_s > t_s:
                job, number, _ = _deferred(line)
                later[job].add(number)
            elif isinstance(line, CheckpointAck):
                newest[line.job] = _deferred(line)
            elif isinstance(line, InstanceStop) and line.why == "done" and line.t_s <= t_s:
                newest.pop(line.job, None)
        counts = [self._copies(each, later[each[0]], t_s) for each in newest.values()]
        return CopiesAudit(t_s, counts.count(0), counts.count(1))

    def _copies(self, heard: Checkpoint, later: set[int], t_s: float) -> int:
        job, number, ranks = heard
        numbers = (each for each in (number, *later) if each >= number)
        return max(len(self.holders(job, each, ranks, t_s)) for each in numbers)


def _spans(looks: Iterable[Listed]) -> Iterator[tuple[Key, float, float]]:
    held: dict[Key, float] = {}
    last_s = -inf
    for look in looks:
        removed = held.keys() - look.added if look.since_s is None else look.removed
        for key in removed:
            yield key, held.pop(key), look.t_s
        for key in look.added:
            held.setdefault(key, last_s if look.since_s is None else look.since_s)
        last_s = look.t_s
    yield from ((key, from_s, inf) for key, from_s in held.items())
