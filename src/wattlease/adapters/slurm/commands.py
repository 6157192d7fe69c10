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
from wattlease.adapters.slurm.managed_steps import ManagedSteps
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
PLACED = "RUNNING,SUSPENDED,STOPPED,COMPLETING,CONFIGURING,SIGNALING,RESIZING"
EVERYBODY = ("-nobody", "-root")
"""A job can be admitted only if its owner may use the reservation, and the only way to say
"everybody" is to leave one user out. Slurm refuses `nobody` from 25.11, and wherever users need an
association. From 23.11 root may use any reservation, so leaving root out then costs nothing."""
TASK_LIST_CHARS = 1024
STALE_S = 60.0
"""An adapter that was stalled for this long would undo what another has done meanwhile."""

_UNANSWERED = re.compile("Unable to contact|timed out|Zero Bytes|Communication|standby|unavailable")
_SQUEUE = ("squeue", "--all", "--noheader")
_SINFO = ("sinfo", "--all", "--noheader")


class SlurmCommands:
    def __init__(self) -> None:
        self._release: tuple[int, int] | None = None
        self._running: list[QueueEntry] = []
        """As last read."""
        self._managed = ManagedSteps(_has_step_manager, _steps_of)
        self._preempts_qos: dict[str, frozenset[str]] = {}
        self._qos_grace_s: dict[str, float] = {}
        self._named_nodes: list[SlurmNode] | None = None
        self._read_at = math.inf

    def placed(self) -> list[QueueEntry]:
        self._read_at = time.monotonic()
        jobs = self._queue(PLACED)
        self._running = [job for job in jobs if job.state != "CONFIGURING" and not job.ending]
        return jobs

    def pending(self) -> list[QueueEntry]:
        # Nor does it count one as PENDING that waits after an expedited requeue.
        states = "PENDING" + ",EXPEDITING" * (self._version() >= parsing.EXPEDITING_FROM)
        jobs = [job for job in self._queue(states) if job.state == "PENDING"]
        # Only the short format has the excluded nodes, and only the long one the AdminComment.
        lines = _run(*_SQUEUE, f"--states={states}", "--format=%A|%x").splitlines() if jobs else []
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

    def script(self, job: QueueEntry) -> str:
        try:
            return _run("scontrol", "write", "batch_script", job.whole, "-")
        except SlurmSilentError:
            raise
        except SlurmError:
            return ""

    def steps(self) -> list[JobStep]:
        with _reading("squeue"):
            listed = parsing.steps(_table(_SQUEUE, parsing.STEP_COLUMNS, "--steps"))
            possible = self._version() >= parsing.STEP_MANAGERS_FROM
            return listed + self._managed.read(self._running if possible else [])

    def steps_unread(self) -> set[str]:
        return self._managed.unread

    def nodes(self) -> list[SlurmNode]:
        if self._named_nodes is None:
            self.policy()
        output = _run(*_SINFO, "--Node", f"--format={parsing.NODE_FORMAT}")
        with _reading("sinfo"):
            listed = list(map(parsing.node, output.splitlines()))
        # Before 23.02 sinfo leaves out cloud nodes that sleep, though Slurm wakes them for a job.
        names = {node.name for node in listed}
        return listed + [node for node in self._named_nodes or () if node.name not in names]

    def node_comments(self) -> dict[str, str]:
        with _reading("sinfo"):
            rows = _table(_SINFO, ("NodeList", "Comment"))
            return {
                x: row["Comment"] for row in rows for x in parsing.node_set(row["NodeList"].strip())
            }

    def comment_node(self, node: str, comment: str) -> None:
        _run("scontrol", "update", f"NodeName={node}", f"Comment={comment}")

    def reservations(self) -> list[SlurmReservation]:
        with _reading("scontrol"):
            return parsing.reservations(_show("reservation"))

    def policy(self) -> Policy:
        self._release = None  # Slurm may have been upgraded.
        config = _show("config")
        with _reading("scontrol"):
            enforced = parsing.enforces_budgets(config)
            associations = _show("assoc_mgr", "flags=assoc,qos") if enforced else ""
            partitions = _show("partition")
            policy = parsing.policy(config, partitions, associations)
            self._named_nodes = parsing.named_nodes(partitions)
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
        self._update(ReservationName=reservation.name, EndTime=f"uts{ends_at:.0f}")

    def set_nodes(self, reservation: SlurmReservation, nodes: Collection[str]) -> None:
        self._update(ReservationName=reservation.name, Nodes=_ranges(nodes))

    def lift(self, reservation: SlurmReservation) -> None:
        try:
            _run("scontrol", "delete", f"ReservationName={reservation.name}")
        except SlurmError:  # Slurm does not delete one in which a job runs, but lets it end.
            start = None if reservation.starts_at <= time.time() else f"uts{time.time() - 2:.0f}"
            self._update(ReservationName=reservation.name, StartTime=start, EndTime="now")

    def change_job(self, job: QueueEntry, change: JobChange) -> None:
        self._update(
            JobId=job.handle,
            TimeLimit=change.limit_min,
            Reservation=change.reservation,
            ExcNodeList=None if change.excluded is None else _ranges(change.excluded),
            AdminComment=change.admin_comment,
        )

    def limit_step(self, step: JobStep, limit_min: int) -> None:
        self._update(StepId=f"{step.job}.{step.number}", TimeLimit=limit_min)
        self._managed.note_limit(step, limit_min)

    def unlimit_steps(self, job: QueueEntry) -> None:
        self._update(StepId=job.id, TimeLimit="UNLIMITED")
        self._managed.note_no_limits(job)

    def end_step(self, step: JobStep, limit_min: int) -> None:
        self.limit_step(step, limit_min)
        if step.name != step.number:  # Its other components cannot be given their limits back.
            _run("scancel", "--ctld", "--signal=TERM", f"{step.job}.{step.number}")

    def _update(self, **fields: str | int | None) -> None:
        if time.monotonic() - self._read_at > STALE_S:
            raise SlurmSilentError(f"what was read of Slurm is over {STALE_S:g} s old")
        _run("scontrol", "update", *(f"{key}={x}" for key, x in fields.items() if x is not None))

    def _version(self) -> tuple[int, int]:
        with _reading("squeue"):
            release = self._release = self._release or parsing.release(_run("squeue", "-V"))
        return release

    def _queue(self, states: str) -> list[QueueEntry]:
        columns = parsing.job_columns(self._version())
        with _reading("squeue"):
            return list(map(parsing.any_job, _table(_SQUEUE, columns, f"--states={states}")))


def _has_step_manager(job: QueueEntry) -> bool:
    return " StepMgrEnabled=Yes" in _show("job", job.handle)


def _steps_of(job: QueueEntry) -> list[JobStep]:
    return parsing.shown_steps(job, _show("step", job.id))


def _table(
    command: Sequence[str], columns: Sequence[str], *selection: str
) -> Iterator[dict[str, str]]:
    # A user's comment may hold any fixed separator, and newlines.
    separator = f"|{secrets.token_hex(8)}|"
    layout = ",".join(f"{column}:{separator}" for column in columns)
    return parsing.rows(_run(*command, *selection, f"--Format={layout}"), columns, separator)


def _show(*what: str) -> str:
    return _run("scontrol", "--all", "--oneliner", "show", *what)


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
    hiding = ("SQUEUE_", "SINFO_", "SCONTROL_", "SCANCEL_")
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
