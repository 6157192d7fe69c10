"""The papers that a store keeps beside its shards."""

from collections.abc import Mapping, Set
from itertools import islice
from typing import Protocol
from zlib import crc32

from wattlease.model.papers import INVENTORY, PaperAnswer, PaperNews

MOST_WANTED = 64
"""In one answer. Their descriptions then come to a megabyte at most."""
LISTED_BYTES = 256 << 10
NUMBER_BYTES = 12
"""What listing a job takes, besides its paper."""


class PaperDisk(Protocol):
    def papers(self) -> dict[int, bytes]: ...

    def save_papers(self, papers: Mapping[int, bytes | None]) -> bool:
        """Durably set some, and forget those that are None. False if the disk failed."""


class PaperFile:
    def __init__(self, disk: PaperDisk) -> None:
        self._disk = disk
        self._papers = disk.papers()
        self._unsaved: dict[int, bytes | None] = {}
        self._inventory = crc32(self._papers.get(INVENTORY, b""))

    def answer(self, news: PaperNews, held: Set[int], fenced: Set[int]) -> PaperAnswer:
        """A job's paper stays while it is live, since its next checkpoint may come here again."""
        fresh = {job: text for job, text in news.papers.items() if self._papers.get(job) != text}
        self._papers |= fresh
        self._unsaved |= fresh
        if INVENTORY in fresh:
            self._inventory = crc32(fresh[INVENTORY])
        for job in self._papers.keys() - fenced - held - {INVENTORY}:
            del self._papers[job]
            self._unsaved[job] = None
        if self._unsaved and self._disk.save_papers(self._unsaved):
            self._unsaved = {}
        wanted = tuple(islice(sorted(held - self._papers.keys(), reverse=True), MOST_WANTED))
        listed = {} if news.list_from is None else self._list(news.list_from, held)
        return PaperAnswer(wanted, self._inventory, listed)

    def _list(self, first: int, held: Set[int]) -> dict[int, bytes]:
        listed, size = {}, 0
        for job in sorted(each for each in (INVENTORY, *held) if each >= first):
            listed[job] = self._papers.get(job, b"")
            if (size := size + NUMBER_BYTES + len(listed[job])) > LISTED_BYTES:
                break
        return listed
