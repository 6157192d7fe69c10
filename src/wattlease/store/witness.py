"""What a store last heard of every job's checkpoint, wherever its shards are, or of its end.

A store on an old disk cannot know what it lacks. After a restore, the others can say so.
"""

from collections.abc import Container, Mapping, Sequence
from heapq import nsmallest
from typing import Protocol

from wattlease.model.copies import Sync, first_number
from wattlease.model.papers import LastHeard

ENDED_KEPT = 20_000
"""As many as the log keeps."""
PAGE = 5000


class WitnessDisk(Protocol):
    def testimony(self) -> dict[int, LastHeard]: ...

    def save_testimony(self, testimony: Mapping[int, LastHeard]) -> None:
        """Returns at once. A slow disk must not hold up the answer to the leader."""


class Witness:
    def __init__(self, disk: WitnessDisk) -> None:
        self._disk = disk
        self._heard = disk.testimony()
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
                del self._heard[next(job for job in self._heard if job not in self.live)]
            self._disk.save_testimony(dict(self._heard))

    def page(self, first: int) -> dict[int, LastHeard]:
        jobs = nsmallest(PAGE, (job for job in self._heard if job >= first))
        return {job: self._heard[job] for job in jobs}

    def _is_new(self, job: int, news: LastHeard) -> bool:
        old = self._heard.get(job)
        if old is None:
            return True
        # A restored log keeps an ended job's checkpoint, as a failed job's, if a store is silent.
        if old.ended and news.finished and news.number < first_number(old.term + 1):
            return False
        return news > old and (news.number, news.finished) != (old.number, old.finished)
