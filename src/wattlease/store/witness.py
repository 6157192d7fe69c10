"""What a store last heard of every job's checkpoint, wherever its shards are, or of its end.

A store on an old disk cannot know what it lacks. After a restore, the others can say so.
"""

from collections.abc import Container, Mapping, Sequence
from heapq import nsmallest
from typing import Protocol

from wattlease.model.copies import Sync, first_number
from wattlease.model.papers import LastHeard
from wattlease.model.spans import NumberSpans

ENDED_KEPT = 20_000
"""As many as the log keeps. Of earlier ones, only the numbers are kept."""
SPANS_KEPT = 20_000
"""A span ends only at a job that is still live, or of which this store never heard."""
PAGE = 5000


class WitnessDisk(Protocol):
    def testimony(self) -> dict[int, LastHeard]: ...

    def save_testimony(self, testimony: Mapping[int, LastHeard]) -> None:
        """Returns at once. A slow disk must not hold up the answer to the leader."""


class Witness:
    def __init__(self, disk: WitnessDisk) -> None:
        self._disk = disk
        self._testimony = disk.testimony()
        self._heard = {job: heard for job, heard in self._testimony.items() if not heard.through}
        self._long_ended = NumberSpans()
        for job in sorted(self._testimony.keys() - self._heard.keys()):
            self._long_ended.add(job, self._testimony[job].through)
        self.live = {job for job, heard in self._heard.items() if not heard.ended}

    def hear(self, sync: Sync, ended: Sequence[int], fenced: Container[int] = ()) -> None:
        """`fenced` has the jobs that the store took to be live until now."""
        # Until its roll call is over, a restored log is sure only of what it has done itself.
        least = first_number(sync.term) if sync.survey else 1
        news = {
            x.job: LastHeard(sync.term, False, x.restarts, x.number, x.finished, x.progress_s)
            for x in sync.fences
            if x.number >= least
        }
        news |= {
            job: LastHeard(sync.term, True) for job in ended if job in self.live or job in fenced
        }
        if news := {job: heard for job, heard in news.items() if self._is_new(job, heard)}:
            for job, heard in news.items():
                self._heard.pop(job, None)
                self._heard[job] = heard
                (self.live.discard if heard.ended else self.live.add)(job)
            while len(self._heard) - len(self.live) > ENDED_KEPT:
                oldest = next(job for job in self._heard if job not in self.live)
                del self._heard[oldest]
                self._long_ended.add(oldest, oldest)
            self._long_ended.keep_highest(SPANS_KEPT)
            self._testimony = self._spans() | self._heard
            self._disk.save_testimony(self._testimony)

    def page(self, first: int) -> dict[int, LastHeard]:
        jobs = nsmallest(PAGE, (job for job in self._testimony if job >= first))
        return {job: self._testimony[job] for job in jobs}

    def _spans(self) -> dict[int, LastHeard]:
        """Each under its first job of which nothing has been heard since."""
        spans = {}
        for first, last in self._long_ended:
            if job := next((x for x in range(first, last + 1) if x not in self._heard), None):
                spans[job] = LastHeard(0, True, through=last)
        return spans

    def _is_new(self, job: int, news: LastHeard) -> bool:
        old = self._heard.get(job)
        if old is None:
            return True
        # A restored log keeps an ended job's checkpoint, as a failed job's, if a store is silent.
        if old.ended and news.finished and news.number < first_number(old.term + 1):
            return False
        return news > old and (news.number, news.finished) != (old.number, old.finished)
