"""Stops the clock of a job that we hold back, by lending it time in advance.

The loan is written into the job's AdminComment by the request that raises its limit, so a
restarted adapter neither lends twice nor forgets. When the job runs freely again, it keeps the
minutes that have passed and gives back the rest.
"""

import math
import re
from collections.abc import Collection

from wattlease.adapters.slurm.ports import Log, QueueEntry, Slurm, SlurmError

AHEAD_MIN = 5
"""A loan reaches at least this far past the expected end, and is renewed by as much again."""
CHANGES_PER_PASS = 100

_LOAN = re.compile(r" ?wattlease-lent=(\d+)min@(\d+)")


class Limits:
    def __init__(self, slurm: Slurm, log: Log) -> None:
        self._slurm = slurm
        self._log = log

    def update(
        self,
        jobs: list[QueueEntry],
        held_back: Collection[str],
        *,
        since: float,
        until: float,
        settle: bool,
        now: float,
    ) -> None:
        """Cover the time from `since` to `until` for the jobs held back, and renew older loans.

        With `settle`, the loans of jobs that are not held back end instead.
        """
        changes = []
        for job in jobs:
            loan = _LOAN.search(job.admin_comment)
            if job.limit_min is None or not (loan or job.id in held_back):
                continue
            lent_min = int(loan[1]) if loan else 0
            began = int(loan[2]) if loan else int(max(since, job.started_at))
            own_min = max(1, job.limit_min - lent_min)
            comment = _LOAN.sub("", job.admin_comment)
            needed_min = math.ceil((until - began) / 60) + AHEAD_MIN
            if settle and job.id not in held_back:
                kept_min = min(lent_min, max(0, math.ceil((now - began) / 60)))
                changes.append((job, own_min + kept_min, comment))
            elif needed_min > lent_min:
                lent_min = needed_min + AHEAD_MIN
                comment = f"{comment} wattlease-lent={lent_min}min@{began}".lstrip()
                changes.append((job, own_min + lent_min, comment))
        changes.sort(key=lambda change: change[0].started_at + 60 * (change[0].limit_min or 0))
        for job, limit_min, comment in changes[:CHANGES_PER_PASS]:
            self._set(job, limit_min, comment)

    def _set(self, job: QueueEntry, limit_min: int, comment: str) -> None:
        try:
            self._slurm.set_limit(job, limit_min, comment)
        except SlurmError as error:  # It may have just ended.
            self._log("limit_not_set", slurm_job=job.id, why=str(error))
        else:
            self._log("limit_set", slurm_job=job.id, from_min=job.limit_min, to_min=limit_min)
