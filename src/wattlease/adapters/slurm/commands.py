"""Slurm, through its own commands, which find the cluster by SLURM_CONF or their defaults."""

import os
import re
import secrets
import subprocess
import tempfile
from collections.abc import Collection

from wattlease.adapters.slurm.ports import Hold, QueueEntry, SlurmError, SlurmNode
from wattlease.runtime.sitefile.hosts import expand

TIMEOUT_S = 20.0
HOLD_PREFIX = "wattlease-"
# FLEX is what keeps Slurm from killing the jobs that we admitted when the reservation ends.
HOLD_FLAGS = "IGNORE_JOBS,OVERLAP,FLEX,NO_HOLD_JOBS_AFTER_END"

_COLUMNS = (
    *("JobID", "JobArrayID", "State", "Reason", "NodeList", "NumNodes", "TimeLimit", "StartTime"),
    *("PriorityLong", "Reservation", "Partition", "QOS", "Comment", "admin_comment"),
)
_FREE = re.compile(r"(idle|resv|plnd)[~#%]?")
_HOLD = re.compile(rf"ReservationName=({HOLD_PREFIX}\w+) \S+ EndTime=(\d+) .* State=ACTIVE\b")
_LIMIT = re.compile(r"(?:(?:(\d+)-)?(\d+):)?(\d+):\d+")


class SlurmCommands:
    def placed(self) -> list[QueueEntry]:
        return self._queue("RUNNING,SUSPENDED,STOPPED")

    def pending(self) -> list[QueueEntry]:
        return self._queue("PENDING")

    def nodes(self) -> list[SlurmNode]:
        output = _run("sinfo", "--all", "--noheader", "--Node", "--format=%N %R %t")
        rows = (line.split() for line in output.splitlines())
        return [SlurmNode(row[0], row[1], bool(_FREE.fullmatch(row[2]))) for row in rows if row[2:]]

    def holds(self) -> list[Hold]:
        lines = _run("scontrol", "--oneliner", "show", "reservation").splitlines()
        return [Hold(found[1], float(found[2])) for found in map(_HOLD.match, lines) if found]

    def begin_hold(self, nodes: Collection[str], for_s: float) -> None:
        # Thousands of names are too long for one argument until Slurm has folded them into ranges.
        with tempfile.NamedTemporaryFile("w") as names:
            print(*sorted(nodes), sep="\n", file=names, flush=True)
            ranges = _run("scontrol", "show", "hostlist", names.name).strip()
        _run(
            *("scontrol", "create", "reservation"),
            f"ReservationName={HOLD_PREFIX}{secrets.token_hex(4)}",
            *("StartTime=now", f"EndTime=now+{round(for_s)}", f"Nodes={ranges}"),
            # Everybody else: a job can be admitted only if its owner may use the reservation.
            *("Users=-nobody", f"Flags={HOLD_FLAGS}"),
        )

    def end_hold(self, hold: Hold, after_s: float) -> None:
        # Slurm refuses to delete a reservation in which a job runs, but lets it end.
        _run("scontrol", "update", f"ReservationName={hold.name}", f"EndTime=now+{round(after_s)}")

    def admit(self, job: QueueEntry, hold: Hold | None) -> None:
        _run(
            "scontrol", "update", f"JobId={job.handle}", f"Reservation={hold.name if hold else ''}"
        )

    def set_limit(self, job: QueueEntry, limit_min: int, admin_comment: str) -> None:
        changes = (f"TimeLimit={limit_min}", f"AdminComment={admin_comment}")
        _run("scontrol", "update", f"JobId={job.handle}", *changes)

    def _queue(self, states: str) -> list[QueueEntry]:
        # A user's comment may hold any fixed separator, and newlines.
        separator = f"|{secrets.token_hex(8)}|"
        columns = ",".join(f"{column}:{separator}" for column in _COLUMNS)
        options = ("--all", "--array", "--noheader", f"--states={states}", f"--Format={columns}")
        return parse_queue(_run("squeue", *options), separator)


def parse_queue(output: str, separator: str) -> list[QueueEntry]:
    cells = ["" if cell == "(null)" else cell for cell in output.split(separator)]
    try:
        if cells.pop().strip():
            raise ValueError("it does not end with a whole row")
        starts = range(0, len(cells), len(_COLUMNS))
        rows = (cells[start : start + len(_COLUMNS)] for start in starts)
        return [_entry(dict(zip(_COLUMNS, row, strict=True))) for row in rows]
    except ValueError as error:
        raise SlurmError(f"cannot read squeue's output: {error}") from error


def _entry(row: dict[str, str]) -> QueueEntry:
    return QueueEntry(
        id=str(int(row["JobID"])),
        handle=row["JobArrayID"],
        state=row["State"],
        reason=row["Reason"],
        nodes=tuple(expand(row["NodeList"])) if row["NodeList"] else (),
        node_count=int(row["NumNodes"].partition("-")[0]),
        limit_min=_minutes(row["TimeLimit"]),
        started_at=float(row["StartTime"]) if row["StartTime"].isdigit() else 0.0,
        priority=int(row["PriorityLong"]),
        reservation=row["Reservation"],
        partitions=tuple(row["Partition"].split(",")),
        qos=row["QOS"],
        comment=row["Comment"],
        admin_comment=row["admin_comment"],
    )


def _minutes(limit: str) -> int | None:
    """None for UNLIMITED, NOT_SET and the like."""
    found = _LIMIT.fullmatch(limit)
    if found is None:
        return None
    days, hours, minutes = (int(part or 0) for part in found.groups())
    return (days * 24 + hours) * 60 + minutes


def _run(*command: str) -> str:
    # A shell's SQUEUE_USERS or SINFO_PARTITION would hide part of the cluster from us.
    hiding = ("SQUEUE_", "SINFO_", "SCONTROL_")
    environment = {name: value for name, value in os.environ.items() if not name.startswith(hiding)}
    try:
        done = subprocess.run(
            command,
            env=environment | {"SLURM_TIME_FORMAT": "%s"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=TIMEOUT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SlurmError(f"{command[0]}: {error}") from error
    if done.returncode:
        reason = done.stderr.decode(errors="replace").strip()
        raise SlurmError(f"{' '.join(command[:3])}: {reason}")
    return done.stdout.decode(errors="surrogateescape")
