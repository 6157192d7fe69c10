"""The audit record, and which of its lines are forgotten."""

from collections import Counter
from collections.abc import Callable
from datetime import datetime
from typing import Protocol

from wattlease.model.views import AuditLine

KEPT_LINES = 20_000
"""Of enrolments, and again of all the rest: a rotation of keys enrols each server three times."""
SPARE_LINES = 1_000
"""Old lines go this many at a time, since they are found by reading the whole record."""
ENROLLED = "node enrolled"
THE_CLUSTER = "wattlease"
"""The actor of what no client asked for."""


class Stamp(Protocol):
    """What every log entry says beside its change."""

    @property
    def format(self) -> int: ...

    @property
    def at(self) -> datetime: ...

    @property
    def actor(self) -> str: ...


Audit = Callable[[Stamp, str, str], None]
"""Adds an entry's action and its subject to the record."""


class AuditRecord:
    def __init__(self, lines: list[AuditLine]) -> None:
        self._lines = lines
        self._counts = self._count()

    def add(self, line: AuditLine) -> None:
        lines, enrolled = self._lines, line.action == ENROLLED
        lines.append(line)
        self._counts[enrolled] += 1
        if self._counts[enrolled] >= KEPT_LINES + SPARE_LINES:
            alike = [at for at, each in enumerate(lines) if (each.action == ENROLLED) == enrolled]
            old = set(alike[:-KEPT_LINES])
            lines[:] = [each for at, each in enumerate(lines) if at not in old]
            self._counts = self._count()

    def _count(self) -> Counter[bool]:
        return Counter(line.action == ENROLLED for line in self._lines)
