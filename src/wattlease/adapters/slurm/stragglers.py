"""Finds the jobs whose `srun --wait` kills a step's slower tasks, by a timer that nobody can move.

Slurm does not show that option. So it is looked for in each job's batch script, which can be read
before a grant, and `deploy/wattlease-srun-prolog` marks the job of any step that begins with it.
"""

import re
import time
from collections.abc import Callable
from itertools import takewhile

from wattlease.adapters.slurm.ports import QueueEntry

READING_S = 1.0
"""In each pass, so that thousands of scripts do not cost a new adapter its seat."""
KEPT_S = 3600.0
MARK = "wattlease-srun-wait"

_SECONDS = r"""["']?(?!0\b)[\d$]"""
_OPTION = re.compile(rf"(?<![\w-])(?:--wait[= ]|-W ?){_SECONDS}")
_LONG_OPTION = re.compile(rf"(?<![\w-])--wait[= ]{_SECONDS}")
_VARIABLE = re.compile(rf"\bSLURM_WAIT={_SECONDS}")
_COLLECTS_OPTIONS = re.compile(r"""(?:(?:\w+ )?\w+\+?=)?["'( ]*[-$]""")
"""Such as `OPTIONS="--label`, or a later line of the same."""
_SRUN = re.compile(r"(?<![\w-])srun ([^;|&]*)")
_SUBSTITUTION = re.compile(r"\$\({1,2}[^()]*\)+")
_SWITCHES = re.compile(
    r"-[lsuvKOQ]|--(?:exact|exclusive|kill-on-bad-exit|label|overlap|pty|unbuffered)"
)
"""The usual options of srun that the next word is no value of."""


def has_wait(script: str) -> bool:
    for line in script.replace("\\\n", " ").splitlines():
        words = takewhile(lambda word: not word.startswith("#"), line.split())
        code = " ".join(words)
        plain = _SUBSTITUTION.sub("$value", code)
        commands = (*_SRUN.findall(code), *_SRUN.findall(plain))
        if _VARIABLE.search(code) or any(_OPTION.search(_own_options(x)) for x in commands):
            return True
        if _COLLECTS_OPTIONS.match(plain) and _LONG_OPTION.search(plain):
            return True
    return False


def _own_options(arguments: str) -> str:
    """Those of srun's arguments that come before the program that it runs."""
    own: list[str] = []
    may_be_value = False
    for word in arguments.split():
        if not (may_be_value or word.lstrip("\"'").startswith(("-", "$"))):
            break
        own.append(word)
        is_bare = re.fullmatch(r"-\w|--[\w-]+", word)
        may_be_value = bool(is_bare) and not _SWITCHES.fullmatch(word)
    return " ".join(own)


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
        if MARK in job.comment and job.state == "PENDING":  # It has been requeued.
            self._waits[job.id] = True
        if self.is_unread(job) and self._spent_s < READING_S:
            began = time.monotonic()
            try:
                self._waits[job.id] = has_wait(self._read_script(job))
            finally:
                self._spent_s += time.monotonic() - began
        return self._waits.get(job.id, job.state in ("PENDING", "CONFIGURING"))

    def judge_marks(
        self, jobs: list[QueueEntry], may_be_spared: Callable[[QueueEntry], bool]
    ) -> None:
        """Any user can write the mark, so it counts only once no promise needs the job slowed."""
        for job in jobs:
            if MARK in job.comment and not self._waits.get(job.id) and may_be_spared(job):
                self._waits[job.id] = True

    def is_unread(self, job: QueueEntry) -> bool:
        return job.id not in self._waits
