"""Which of a site's adapters is the active one.

They agree through the scheduler, since jobs must be lent time with no leader too. The active one
keeps a note fresh there. Two may both act for a pass, which is harmless: each change can be
repeated.
"""

import re
from collections.abc import Callable
from typing import NamedTuple, Protocol

RENEW_S = 2.0
MISSED_POLLS = 3
SLACK_S = 7.0
"""A pass with a hundred changes takes some seconds."""

NOTE = re.compile(r" ?wattlease-adapter=(\S+),at=(\d+),heard=(\d+),settled=(\d+)")


class SeatNote(NamedTuple):
    at: int
    heard: int
    """When a leader last took its report."""
    settled: int
    """All time that jobs lost before this has been lent."""
    name: str

    @classmethod
    def find(cls, text: str) -> "SeatNote | None":
        found = NOTE.search(text)
        return cls(int(found[2]), int(found[3]), int(found[4]), found[1]) if found else None

    def __str__(self) -> str:
        times = f"at={self.at},heard={self.heard},settled={self.settled}"
        return f"wattlease-adapter={self.name},{times}"


class NoteBoard(Protocol):
    """Where in the scheduler the note is kept."""

    def read(self) -> SeatNote | None: ...

    def write(self, note: SeatNote) -> None: ...


class AdapterSeat:
    def __init__(self, name: str, board: NoteBoard, poll_s: float) -> None:
        self._name = name
        self._board = board
        self._lapse_s = MISSED_POLLS * poll_s + SLACK_S
        self.note: SeatNote | None = None

    def read(self) -> None:
        self.note = self._board.read()

    @property
    def is_ours(self) -> bool:
        return self.note is None or self.note.name == self._name

    def may_take(self, now: float, leader_answers: Callable[[], bool]) -> bool:
        """If its holder is gone, or is cut off from a leader that we can reach."""
        if self.note is None or self.is_ours or abs(now - self.note.at) > self._lapse_s:
            return True
        return self.note.at - self.note.heard > self._lapse_s and leader_answers()

    def keep(self, now: float, heard: float, settled: float) -> None:
        if not (self.note and self.is_ours and 0 <= now - self.note.at < RENEW_S):
            self._write(SeatNote(int(now), int(heard), int(settled), self._name))

    def leave(self, now: float) -> None:
        """So that another takes over at its next poll."""
        self.read()
        if self.note and self.is_ours:
            self._write(self.note._replace(at=int(now - self._lapse_s - 1)))

    def _write(self, note: SeatNote) -> None:
        self._board.write(note)
        self.note = note
