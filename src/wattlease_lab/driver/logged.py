"""Which checkpoints the log has acknowledged, read from the controllers' disks.

A job hears of that a moment later, or much later if it is cut off. Meanwhile the stores delete the
checkpoint that it knows of.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path

from wattlease.persistence import backups, logdisk

Numbers = Mapping[int, int]
"""By job number: the number of its newest checkpoint."""


def in_log(folder: Path) -> dict[int, int]:
    """Committed or not. An erased or damaged log vouches for nothing."""
    try:
        stored = logdisk.read(folder / logdisk.FILE_NAME)
    except logdisk.LogDiskError:
        return {}
    jobs = {} if stored.empty else backups.replay(stored).jobs
    return {number: job.checkpoint.number for number, job in jobs.items() if job.checkpoint}


def on_majority(logs: Sequence[Numbers], controllers: int) -> dict[int, int]:
    """The newest that more than half of all the controllers have reached."""
    last_needed = controllers // 2
    if len(logs) <= last_needed:
        return {}
    return {
        job: sorted((log.get(job, 0) for log in logs), reverse=True)[last_needed]
        for job in set[int]().union(*logs)
    }
