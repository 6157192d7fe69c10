"""Finds the jobs whose `srun --wait` kills a step's slower tasks, by a timer that nobody can move.

Slurm does not show that option, so it is looked for in each job's batch script.
"""

import re
import time
from collections.abc import Callable

from wattlease.adapters.slurm.ports import QueueEntry

READING_S = 1.0
"""In each pass, so that thousands of scripts do not cost a new adapter its seat."""
KEPT_S = 3600.0

_SECONDS = r"""["']?(?!0\b)[\d$]"""
_WAIT = re.compile(
    rf"^[^#\n]*?(?:(?<![\w-])--wait(?:=|\s+)|\bSLURM_WAIT=|\bsrun\b[^#\n]*?\s-W\s*){_SECONDS}",
    re.MULTILINE,
)
"""The long option counts anywhere, since scripts often collect their options in a variable."""
LINE_CHARS = 1000
"""The search takes a time that grows with the square of a line's length."""


def has_wait(script: str) -> bool:
    lines = script.replace("\\\n", " ").splitlines()
    return any(_WAIT.search(line[:LINE_CHARS]) for line in lines)


class Stragglers:
    def __init__(self, read_script: Callable[[QueueEntry], str]) -> None:
        self._read_script = read_script
        self._waits: dict[str, bool] = {}
        self._asked_at: dict[str, float] = {}
        self._now = self._spent_s = 0.0

    def begin_pass(self, now: float) -> None:
        self._now, self._spent_s = now, 0.0
        self._asked_at = {id: at for id, at in self._asked_at.items() if now - at < KEPT_S}
        self._waits = {id: waits for id, waits in self._waits.items() if id in self._asked_at}

    def are_killed_by(self, job: QueueEntry) -> bool:
        """Until its script has been read, a job is taken at its worst only for a grant."""
        self._asked_at[job.id] = self._now
        if self.is_unread(job) and self._spent_s < READING_S:
            began = time.monotonic()
            try:
                self._waits[job.id] = has_wait(self._read_script(job))
            finally:
                self._spent_s += time.monotonic() - began
        return self._waits.get(job.id, job.state in ("PENDING", "CONFIGURING"))

    def is_unread(self, job: QueueEntry) -> bool:
        return job.id not in self._waits
