"""Which of a site's adapters is the active one.

They agree through Slurm, since jobs must be lent time with no leader too. The active one keeps a
note fresh in one node's `Comment`. A reservation would do, but each change of one restarts
Slurm's backfill. Two may both act for a pass, which is harmless: each change can be repeated.
"""

import re
from collections.abc import Callable, Container
from typing import NamedTuple

from wattlease.adapters.slurm.ports import Slurm

RENEW_S = 2.0
MISSED_POLLS = 3
SLACK_S = 7.0
"""A pass with a hundred changes takes some seconds."""

_NOTE = re.compile(r" ?wattlease-adapter=(\S+),at=(\d+),heard=(\d+),settled=(\d+)")


class SeatNote(NamedTuple):
    at: int
    heard: int
    """When a leader last took its report."""
    settled: int
    """All time that jobs lost before this has been lent."""
    name: str


class AdapterSeat:
    def __init__(self, name: str, slurm: Slurm, servers: Container[str], poll_s: float) -> None:
        self._name = name
        self._slurm = slurm
        self._servers = servers
        self._lapse_s = MISSED_POLLS * poll_s + SLACK_S
        self._place: tuple[str, str] | None = None
        """The node that has the note or is to get it, and the rest of its comment."""
        self.note: SeatNote | None = None

    def read(self) -> None:
        comments = {x: it for x, it in self._slurm.node_comments().items() if x in self._servers}
        notes = [
            (SeatNote(int(found[2]), int(found[3]), int(found[4]), found[1]), node)
            for node, comment in comments.items()
            if comment and (found := _NOTE.search(comment))
        ]
        self.note, node = max(notes) if notes else (None, min(comments, default=""))
        self._place = (node, _NOTE.sub("", comments[node])) if node else None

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
        if self._place:
            node, rest = self._place
            times = f"at={note.at},heard={note.heard},settled={note.settled}"
            self._slurm.comment_node(node, f"{rest} wattlease-adapter={note.name},{times}".lstrip())
            self.note = note
