"""The leader's side of the papers: leaving them on the stores, and reading them after a restore."""

import zlib
from contextlib import suppress
from dataclasses import dataclass

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from wattlease.ledger.records import State
from wattlease.model import packing
from wattlease.model.jobs import JobSpec
from wattlease.model.papers import INVENTORY, LastHeard, PaperAnswer, PaperNews
from wattlease.model.spans import NumberSpans
from wattlease.model.teams import DEFAULT_TEAM

TOKEN_STEP = 10_000
"""The inventory's paper is sent again after this many starts."""
RESEND_S = 2.0
"""An inventory can be megabytes, and answers that were on their way still show the old one."""


class JobPaper(Struct, frozen=True):
    id: str
    spec: JobSpec
    submitted_by: str
    team: str = DEFAULT_TEAM


class InventoryPaper(Struct, frozen=True, order=True):
    history: int
    revision: int
    packed: bytes
    token_ceiling: int = 0
    """Above every token that has been given, by at least `TOKEN_STEP`."""
    stores: tuple[str, ...] = ()
    """They are in the site file and not in the log, and a restore may use an older file."""
    revoked: tuple[str, ...] = ()
    """The hashes of the API tokens that have been revoked."""


@dataclass
class _Shelf:
    """What is known of one store's papers."""

    answer: PaperAnswer | None = None
    """Its last, until that has been acted on."""
    inventory_at: float = float("-inf")
    list_from: int | None = INVENTORY
    """None once it has listed all."""
    testify_from: int | None = 0
    blank: bool = False
    """It had no inventory to list, so its disk may be new."""


class Papers:
    def __init__(self, state: State, stores: list[str]) -> None:
        self._state = state
        self._shelves = {name: _Shelf() for name in stores}
        self._own: tuple[InventoryPaper, bytes, int] | None = None
        """The log's, with its bytes and their checksum."""
        self.token_ceiling = 0
        """The highest that a store has, during a roll call."""
        self.revoked: set[str] = set()
        """All that any store has, during a roll call."""
        self.newest = InventoryPaper(-1, 0, b"")
        self.former = packing.Contents(frozenset(), frozenset(), frozenset())
        """The newest inventory that a store has, during a roll call."""
        self._found: dict[int, JobPaper | None] = {}
        self.last_heard: dict[int, LastHeard] = {}
        """By job: the latest that any store knows, during a roll call."""
        self._long_ended = NumberSpans()

    def news(self, store: str, now: float) -> PaperNews:
        state, shelf = self._state, self._shelves[store]
        papers: dict[int, bytes] = {}
        if answer := shelf.answer:
            shelf.answer, papers = None, self._describe(answer.wanted)
            # In a roll call its inventory may be the better one, and to have none is evidence.
            has_shown = self.has_shown_inventory(store) and not shelf.blank
            if (has_shown or not state.roll_call) and now > shelf.inventory_at + RESEND_S:
                text, checksum = self._inventory()
                if text and checksum != answer.inventory:
                    papers[INVENTORY], shelf.inventory_at = text, now
        if state.roll_call:
            return PaperNews(papers, shelf.list_from, shelf.testify_from)
        return PaperNews(papers)

    def hear(self, store: str, asked: PaperNews | None, answer: PaperAnswer | None) -> None:
        """A store of an earlier release gives no answer, and has nothing to list."""
        shelf, roll_call = self._shelves[store], self._state.roll_call
        shelf.answer = answer
        if roll_call and asked and asked.testify_from is not None:
            testimony = answer.testimony if answer else {}
            if asked.testify_from == shelf.testify_from:
                shelf.testify_from = max(testimony) + 1 if testimony else None
            for job, heard in testimony.items():
                self.last_heard[job] = max(heard, self.last_heard.get(job, heard))
                if heard.through:
                    self._long_ended.add(job, heard.through)
        if not (roll_call and asked) or asked.list_from is None:
            return
        listed = answer.listed if answer else {}
        if asked.list_from == INVENTORY:
            shelf.blank = not listed.get(INVENTORY)
        if asked.list_from == shelf.list_from:
            shelf.list_from = max(*listed, roll_call.known_job) + 1 if listed else None
        for job, text in listed.items():
            if job == INVENTORY:
                self._read_inventory(text)
            elif roll_call.known_job < job <= roll_call.last_job and not self._found.get(job):
                self._found[job] = _decode_job(text)

    def has_listed(self, store: str) -> bool:
        shelf = self._shelves[store]
        return self._state.roll_call is None or (shelf.list_from, shelf.testify_from) == (None,) * 2

    def has_shown_inventory(self, store: str) -> bool:
        return self._shelves[store].list_from != INVENTORY

    def restarted(self, store: str) -> None:
        """It may be on another disk now, so a roll call must ask it again."""
        self._shelves[store] = _Shelf()

    def blank(self) -> list[str]:
        """The stores that may have lost what they held, by their answers to the roll call."""
        return [name for name, shelf in self._shelves.items() if shelf.blank]

    def unlisted(self) -> list[str]:
        """The stores of the replaced history that the site file lacks."""
        return [name for name in self.newest.stores if name not in self._shelves]

    def unknown(self) -> dict[int, JobPaper | None]:
        """The jobs of a replaced history that may have shards, and that the log lacks."""
        lacked = (job for job in self._found if job not in self._state.jobs)
        found = {job: self._found[job] for job in lacked if not self.has_ended(job)}
        return found | dict.fromkeys(self.unshown())

    def has_ended(self, job: int) -> bool:
        """A store that was away at the time still has its shards."""
        heard = self.last_heard.get(job)
        return heard.ended if heard else job in self._long_ended

    def unshown(self) -> list[int]:
        """Jobs that the log lacks, with a checkpoint that a store knows of and none has shown."""
        if (roll_call := self._state.roll_call) is None:
            return []
        return [
            job
            for job in self.last_heard.keys() - self._found.keys() - self._state.jobs.keys()
            if roll_call.known_job < job <= roll_call.last_job and not self.last_heard[job].ended
        ]

    def _describe(self, numbers: tuple[int, ...]) -> dict[int, bytes]:
        papers = {}
        for number in numbers:
            if job := self._state.jobs.get(number):
                papers[number] = msgpack.encode(
                    JobPaper(job.id, job.spec, job.submitted_by, job.team)
                )
            elif not self._state.roll_call:
                papers[number] = b""
        return papers

    def _inventory(self) -> tuple[bytes, int]:
        if (logged := self._state.inventory) is None:
            return b"", 0
        ceiling = (self._state.last_token // TOKEN_STEP + 2) * TOKEN_STEP
        names = tuple(self._shelves), tuple(self._state.access.revoked)
        paper = InventoryPaper(self._state.history, logged.number, logged.packed, ceiling, *names)
        if self._state.roll_call:
            if self.revoked.issuperset(paper.revoked):
                return b"", 0
            revoked = tuple(sorted(self.revoked.union(paper.revoked)))
            paper = replace(self.newest, token_ceiling=self.token_ceiling, revoked=revoked)
        if self._own is None or self._own[0] != paper:
            text = msgpack.encode(paper)
            self._own = paper, text, zlib.crc32(text)
        return self._own[1:]

    def _read_inventory(self, text: bytes) -> None:
        with suppress(DecodeError, zlib.error):
            paper = msgpack.decode(text, type=InventoryPaper)
            self.token_ceiling = max(self.token_ceiling, paper.token_ceiling)
            self.revoked.update(paper.revoked)
            if paper > self.newest:
                self.former, self.newest = packing.contents(paper.packed), paper


def _decode_job(text: bytes) -> JobPaper | None:
    """A paper that is missing or damaged must not stop the roll call."""
    try:
        return msgpack.decode(text, type=JobPaper)
    except DecodeError:
        return None
