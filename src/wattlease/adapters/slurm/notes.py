"""The note in a running job's AdminComment: what it has been lent, and the limit that was allowed.

The request that changes a limit writes the note too. So whichever adapter comes next neither
lends twice nor forgets, and two that act at once do no harm.
"""

import math
import re
from typing import NamedTuple

from wattlease.adapters.slurm.ports import YEAR_MIN, QueueEntry

_ANY = re.compile(r" ?wattlease-lent=\S*")
_NOTE = re.compile(r"wattlease-lent=(\d+)min,until=(\d+)(?:,limit=(\d+))?(?!\S)")


class LoanNote(NamedTuple):
    lent_min: int
    until: int
    """All time that it lost before this moment has been made up. It may lie ahead."""
    limit_min: int | None
    """Its limit as the bookings know it. One that is higher has been raised by somebody else."""

    @property
    def limit_s(self) -> float:
        return 60.0 * self.limit_min if self.limit_min and self.limit_min < YEAR_MIN else math.inf


def note_of(job: QueueEntry) -> LoanNote | None:
    """None too for the note of an earlier run, which a requeued job still has."""
    found = _NOTE.search(job.admin_comment)
    if found is None or int(found[2]) < int(job.started_at):
        return None
    return LoanNote(int(found[1]), int(found[2]), int(found[3]) if found[3] else None)


def with_note(job: QueueEntry, note: LoanNote) -> str:
    limit = f",limit={note.limit_min}" if note.limit_min else ""
    text = f"wattlease-lent={note.lent_min}min,until={note.until}{limit}"
    return f"{_ANY.sub('', job.admin_comment)} {text}".lstrip()


def is_raised(job: QueueEntry) -> bool:
    note = note_of(job)
    return note is not None and job.limit_s > note.limit_s


def allowed_end(job: QueueEntry) -> float:
    """When its limit ends it, leaving out a raise that has yet to be granted."""
    note = note_of(job)
    if note is None or job.limit_s <= note.limit_s or job.suspended:
        return job.ends_at
    if job.limit_min is None:
        return job.started_at + note.limit_s
    return job.ends_at - (job.limit_s - note.limit_s)
