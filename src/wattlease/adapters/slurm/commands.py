"""Slurm, through its own commands, which find the cluster by SLURM_CONF or their defaults."""

import math
import os
import re
import secrets
import subprocess
import tempfile
import time
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress

from msgspec.structs import replace

from wattlease.adapters.slurm import parsing
from wattlease.adapters.slurm.ports import (
    JobChange,
    JobStep,
    Policy,
    QueueEntry,
    SlurmError,
    SlurmNode,
    SlurmReservation,
    SlurmSilentError,
)

TIMEOUT_S = 20.0
# FLEX is what keeps Slurm from killing the jobs that we admitted when the reservation ends.
OUR_FLAGS = "IGNORE_JOBS,OVERLAP,FLEX,NO_HOLD_JOBS_AFTER_END"
# squeue does not count a job as RUNNING while it has one of the last three flags.
PLACED = "RUNNING,SUSPENDED,STOPPED,CONFIGURING,SIGNALING,RESIZING"
EVERYBODY = ("-nobody", "-root")
"""A job can be admitted only if its owner may use the reservation, and the only way to say
"everybody" is to leave one user out. Slurm refuses `nobody` from 25.11, and wherever users need an
association. From 23.11 root may use any reservation, so leaving root out then costs nothing."""
TASK_LIST_CHARS = 1024

_UNANSWERED = re.compile("Unable to contact|timed out|Zero Bytes|Communication|standby|unavailable")
_SQUEUE = ("squeue", "--all", "--noheader")


class SlurmCommands:
    def __init__(self) -> None:
        self._columns: Sequence[str] = ()
        self._preempts_qos: dict[str, frozenset[str]] = {}
        self._qos_grace_s: dict[str, float] = {}

    def placed(self) -> list[QueueEntry]:
        return self._queue(PLACED)

    def whole_job(self, id: str) -> list[QueueEntry]:
        try:
            # An array's own id selects all its tasks. Only a first component's selects the others.
            jobs = [job for job in self._queue(PLACED, f"--jobs={id}") if job.id == id]
        except SlurmError as error:
            if "Invalid job id" in str(error):  # A step daemon can outlive its job's record.
                return []
            raise
        return self._queue(PLACED, f"--jobs={jobs[0].het_id}") if jobs and jobs[0].het_id else jobs

    def pending(self) -> list[QueueEntry]:
        jobs = self._queue("PENDING")
        # Only the short format has the excluded nodes, and only the long one the AdminComment.
        lines = _run(*_SQUEUE, "--states=PENDING", "--format=%A|%x").splitlines() if jobs else []
        with _reading("squeue"):
            excluded = dict(line.split("|", 1) for line in lines)
            return [
                task
                for job in jobs
                if job.id in excluded
                for task in parsing.next_tasks(
                    replace(job, excluded=parsing.node_set(excluded[job.id]))
                )
            ]

    def most_nodes(self, job: QueueEntry) -> float:
        try:
            return parsing.most_nodes(_show("job", job.handle))
        except SlurmSilentError:
            raise
        except SlurmError:  # It may have just been cancelled.
            return math.inf

    def steps(self) -> list[JobStep]:
        return _steps()

    def steps_of(self, job: QueueEntry) -> list[JobStep]:
        return [step for step in _steps(f"--jobs={job.handle}") if step.job == job.id]

    def nodes(self) -> list[SlurmNode]:
        output = _run("sinfo", "--all", "--noheader", "--Node", f"--format={parsing.NODE_FORMAT}")
        with _reading("sinfo"):
            return list(map(parsing.node, output.splitlines()))

    def reservations(self) -> list[SlurmReservation]:
        with _reading("scontrol"):
            return parsing.reservations(_show("reservation"))

    def policy(self) -> Policy:
        self._columns = ()  # Slurm may have been upgraded.
        config = _show("config")
        with _reading("scontrol"):
            enforced = parsing.enforces_budgets(config)
            associations = _show("assoc_mgr", "flags=assoc,qos") if enforced else ""
            policy = parsing.policy(config, _show("partition"), associations)
        if parsing.preempts_by(config) != "qos":
            return policy
        # slurmctld goes on from its cache while the database is down, and so do we.
        with suppress(SlurmError), _reading("sacctmgr"):
            listing = _run("sacctmgr", "-nP", "show", "qos", "format=Name,Preempt,GraceTime")
            self._preempts_qos = parsing.qos_preemption(listing)
            self._qos_grace_s = parsing.qos_grace_s(listing)
        return replace(policy, preempts_qos=self._preempts_qos, qos_grace_s=self._qos_grace_s)

    def reserve(self, name: str, nodes: Collection[str], starts_at: float, ends_at: float) -> None:
        create = (
            *("scontrol", "create", "reservation", f"ReservationName={name}"),
            *(f"StartTime=uts{starts_at:.0f}", f"EndTime=uts{ends_at:.0f}"),
            *(f"Nodes={_ranges(nodes)}", f"Flags={OUR_FLAGS}"),
        )
        try:
            _run(*create, f"Users={EVERYBODY[0]}")
        except SlurmSilentError:
            raise
        except SlurmError:
            _run(*create, f"Users={EVERYBODY[1]}")

    def move_end(self, reservation: SlurmReservation, ends_at: float) -> None:
        _update(ReservationName=reservation.name, EndTime=f"uts{ends_at:.0f}")

    def lift(self, reservation: SlurmReservation) -> None:
        try:
            _run("scontrol", "delete", f"ReservationName={reservation.name}")
        except SlurmError:  # Slurm does not delete one in which a job runs, but lets it end.
            start = None if reservation.starts_at <= time.time() else f"uts{time.time() - 2:.0f}"
            _update(ReservationName=reservation.name, StartTime=start, EndTime="now")

    def change_job(self, job: QueueEntry, change: JobChange) -> None:
        _update(
            JobId=job.handle,
            TimeLimit=change.limit_min,
            Reservation=change.reservation,
            ExcNodeList=None if change.excluded is None else _ranges(change.excluded),
            AdminComment=change.admin_comment,
        )

    def limit_step(self, step: JobStep, limit_min: int) -> None:
        _update(StepId=f"{step.job}.{step.name}", TimeLimit=limit_min)

    def _queue(self, states: str, *only: str) -> list[QueueEntry]:
        with _reading("squeue"):
            columns = self._columns = self._columns or parsing.job_columns(_run("squeue", "-V"))
            return list(map(parsing.job, _table(columns, f"--states={states}", *only)))


def _steps(*only: str) -> list[JobStep]:
    with _reading("squeue"):
        rows = _table(parsing.STEP_COLUMNS, "--steps", *only)
        return list(filter(None, map(parsing.step, rows)))


def _table(columns: Sequence[str], *selection: str) -> Iterator[dict[str, str]]:
    # A user's comment may hold any fixed separator, and newlines.
    separator = f"|{secrets.token_hex(8)}|"
    layout = ",".join(f"{column}:{separator}" for column in columns)
    return parsing.rows(_run(*_SQUEUE, *selection, f"--Format={layout}"), columns, separator)


def _show(*what: str) -> str:
    return _run("scontrol", "--all", "--oneliner", "show", *what)


def _update(**fields: str | int | None) -> None:
    _run("scontrol", "update", *(f"{key}={new}" for key, new in fields.items() if new is not None))


def _ranges(nodes: Collection[str]) -> str:
    """Thousands of names are too long for one argument until Slurm has folded them into ranges."""
    if not nodes:
        return ""
    with tempfile.NamedTemporaryFile("w", encoding="utf-8") as names:
        print(*sorted(nodes), sep="\n", file=names, flush=True)
        return _run("scontrol", "show", "hostlist", names.name).strip()


@contextmanager
def _reading(command: str) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise SlurmError(f"cannot read {command}'s output: {error}") from error


def _run(*command: str) -> str:
    # A shell's SQUEUE_USERS or SINFO_PARTITION would hide part of the cluster from us.
    hiding = ("SQUEUE_", "SINFO_", "SCONTROL_")
    environment = {name: value for name, value in os.environ.items() if not name.startswith(hiding)}
    try:
        done = subprocess.run(
            command,
            env=environment | {"SLURM_TIME_FORMAT": "%s", "SLURM_BITSTR_LEN": str(TASK_LIST_CHARS)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=TIMEOUT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SlurmSilentError(f"{command[0]}: {error}") from error
    if done.returncode:
        reason = done.stderr.decode(errors="replace").strip()
        kind = SlurmSilentError if _UNANSWERED.search(reason) else SlurmError
        raise kind(f"{' '.join(command[:3])}: {reason}")
    return done.stdout.decode(errors="surrogateescape")
