"""Lets a granted job past our reservations by putting it into one, and takes that back.

A job in a reservation of ours overlooks other people's too, so it is told to exclude their nodes.
Its own reservation and exclusions are noted in its AdminComment by the same request. Slurm changes
exclusions only while a job waits, so those stay noted while it runs, in case it is requeued.
"""

import re
from urllib.parse import quote, unquote

from wattlease.adapters.common.ports import LogPort
from wattlease.adapters.slurm.ports import (
    OUR_PREFIX,
    JobChange,
    QueueEntry,
    Slurm,
    SlurmError,
    SlurmSilentError,
)
from wattlease.adapters.slurm.view import SlurmView

_ASKED = re.compile(r" ?wattlease-was=([^\s;]*);(\S*)")
_STARTED = re.compile(r" ?wattlease-excluded=(\S*)")


def is_let_in(job: QueueEntry) -> bool:
    noted = _ASKED.search(job.admin_comment) or _STARTED.search(job.admin_comment)
    return job.reservation.startswith(OUR_PREFIX) or bool(noted)


class ReservationGate:
    def __init__(self, slurm: Slurm, log: LogPort) -> None:
        self._slurm = slurm
        self._log = log

    def let_in(self, job: QueueEntry, hold: str, barred: set[str]) -> bool:
        """False if Slurm refuses, as it does every change to a job of `scrontab`."""
        change = JobChange(reservation=hold)
        if barred or job.reservation:
            note = f"wattlease-was={quote(job.reservation)};{','.join(sorted(job.excluded))}"
            comment = f"{job.admin_comment} {note}".lstrip()
            change = JobChange(comment, reservation=hold, excluded=job.excluded | barred)
        return self._change(job, change, "admitted")

    def take_back(self, job: QueueEntry, view: SlurmView) -> None:
        change = JobChange(reservation="")
        if asked := _ASKED.search(job.admin_comment):
            change = JobChange(_without_note(job), None, _home(asked, view), _names(asked[2]))
        elif started := _STARTED.search(job.admin_comment):
            reservation = "" if job.reservation.startswith(OUR_PREFIX) else None
            change = JobChange(_without_note(job), None, reservation, _names(started[1]))
        self._change(job, change, "admission_withdrawn")

    def send_home(self, view: SlurmView) -> dict[str, JobChange]:
        """Put jobs that have started back into their own reservations. Gives the changes."""
        changes = {}
        for job in view.jobs:
            if not job.suspended and (asked := _ASKED.search(job.admin_comment)):
                comment = f"{_without_note(job)} wattlease-excluded={asked[2]}".lstrip()
                change = JobChange(comment, reservation=_home(asked, view) or None)
                if self._change(job, change, "admitted_job_started"):
                    changes[job.id] = change
        return changes

    def _change(self, job: QueueEntry, change: JobChange, event: str) -> bool:
        try:
            self._slurm.change_job(job, change)
        except SlurmSilentError:
            raise
        except SlurmError as error:  # It may have just started, or been cancelled.
            self._log("admission_not_set", slurm_job=job.handle, why=str(error))
            return False
        self._log(event, slurm_job=job.handle)
        return True


def _without_note(job: QueueEntry) -> str:
    return _STARTED.sub("", _ASKED.sub("", job.admin_comment))


def _names(listed: str) -> frozenset[str]:
    return frozenset(filter(None, listed.split(",")))


def _home(asked: re.Match[str], view: SlurmView) -> str:
    name = unquote(asked[1])
    return name if name in view.reservation_named else ""
