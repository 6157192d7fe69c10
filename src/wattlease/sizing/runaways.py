"""Finds the jobs of a history that a scheduler's database only believes to be running.

Slurm calls one whose end it never heard of a runaway, and lists it in every later period.
"""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

import numpy as np

from wattlease.control.arrays import Floats, Mask

DAY_S = 86_400
TIMES_THE_LONGEST = 2
"""The longest job that ended shows the site's time limit, which few jobs are allowed to pass."""
ALWAYS_BELIEVED_S = 7 * DAY_S
"""A common time limit. A short history may hold no job that ran so long and ended."""
NEVER_BELIEVED_S = 60 * DAY_S
"""So that one runaway that was closed late does not vouch for all the others."""
MOST_NAMED = 5


class JobLengths:
    def __init__(self, ids: Sequence[str], start_s: Floats, end_s: Floats, ended: Mask) -> None:
        self._ids, self._start_s = ids, start_s
        self._any_end = bool(np.isfinite(end_s).any())
        length_s = end_s - start_s
        self._too_long = ended & (length_s > NEVER_BELIEVED_S)
        longest_s = length_s[ended & ~self._too_long].max(initial=0.0)
        self._most_s = np.clip(TIMES_THE_LONGEST * longest_s, ALWAYS_BELIEVED_S, NEVER_BELIEVED_S)
        last_s = max(start_s.max(initial=0.0), end_s[ended].max(initial=0.0))
        self.runaways: Mask = ~ended & (np.minimum(end_s, last_s) - start_s > self._most_s)

    def notes(self, kept: bool) -> Iterator[str]:
        if not self._any_end:
            yield "No job has an end, so each counts as running for ever. Check that column."
        if self.runaways.any():
            done, advice = (
                ("Counted as load", "Remove any that are not running")
                if kept
                else ("Left out as runaways", "If they are running, give --keep-runaways")
            )
            why = f"with no end, and over {self._most_s / DAY_S:.0f} days old"
            yield f"{done}: {self._named(self.runaways, why)}. {advice}."
        if self._too_long.any():
            why = f"of over {NEVER_BELIEVED_S // DAY_S} days"
            yield f"Counted as load: {self._named(self._too_long, why)}. Check their ends."

    def _named(self, jobs: Mask, why: str) -> str:
        rows = np.flatnonzero(jobs).tolist()
        names = dict.fromkeys(map(self._name, rows[:MOST_NAMED]))
        count = f"{len(rows):,} job{'s' * (len(rows) > 1)}"
        return f"{count} {why} ({'such as ' * (len(rows) > len(names))}{', '.join(names)})"

    def _name(self, row: int) -> str:
        began = datetime.fromtimestamp(self._start_s[row], UTC)
        return self._ids[row][:80] or f"one from {began:%Y-%m-%d %H:%M} UTC"
