"""Reads what Slurm's commands print. Each function raises `ValueError` on anything else."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import islice

from msgspec.structs import replace

from wattlease.adapters.slurm.ports import (
    YEAR_MIN,
    JobStep,
    Policy,
    QueueEntry,
    SlurmNode,
    SlurmReservation,
)
from wattlease.model.hosts import expand

JOB_COLUMNS = (
    *("JobID", "JobArrayID", "HetJobID", "State", "Reason", "NodeList", "NumNodes", "MaxNodes"),
    *("NumCPUs", "OverSubscribe", "ReqNodes", "Feature", "tres-per-node", "tres-per-job"),
    *("MinMemory", "TimeLimit", "MinTime", "StartTime", "EndTime", "PreemptTime", "PriorityLong"),
    *("Reservation", "Partition", "UserID", "Account", "QOS", "Comment", "admin_comment"),
    "SubmitTime",
)
EXCLUSIVE_FROM = (26, 5)
"""This release has the column `Exclusive`, and `OverSubscribe` reads NO for ordinary jobs too."""
STEP_MANAGERS_FROM = (24, 5)
EXPEDITING_FROM = (25, 11)
NEXT_TASKS = 100
"""How many of an array's waiting tasks are looked at. More than a pass can give turns to."""
STEP_COLUMNS = ("JobID", "StepID", "TimeLimit", "StartTime")
NODE_FORMAT = "%N|%R|%t|%C|%f|%G"
LIMIT_CHECK_S = 30.0
"""How often slurmctld looks for jobs that are past a limit."""
PROLOG_S = 300.0
"""Allowed for a `PrologSlurmctld` that has no timeout."""
NO_TIMEOUT = 65_534

_UP = re.compile(r"(idle|resv|plnd|mix|alloc|comp|deg)[~#%+@?-]?")
"""With `deg` or `?` one of its devices is drained, and with `@` it will reboot once it is idle."""
_SHOWN_STEP = re.compile(
    r"^StepId=(\S+)\.(\S+) UserId=\S+ StartTime=(\d+) TimeLimit=(\S+)", re.MULTILINE
)
"""A step that is queued has no time of starting."""
_LIMIT = re.compile(r"(?:(?:(\d+)-)?(\d+):)?(\d+):\d+")
_GRES_NAME = re.compile(r"(?:^|,)(?:gres[:/])?([A-Za-z]\w*)")
_RESERVATION = re.compile(
    r"ReservationName=(.+?) StartTime=(\d+) EndTime=(\d+) .*? Nodes=(\S*) .*? Flags=(\S*)"
)
_COUNTS = re.compile(r" NumNodes=(\d+)(?:-(\d+))? NumCPUs=(\d+)\S* NumTasks=(\S+)")
_TASKS = re.compile(r"(\d+)(?:-(\d+)(?::(\d+))?)?")
_NO_TIME = ("", "NONE", "None", "Unknown", "UNLIMITED", "NOT_SET")
_NO_LIMIT = (*_NO_TIME, "INVALID", "Partition_Limit")
"""squeue calls a limit of over a year invalid."""
_BUDGET = re.compile(r"\bGrpWall=\d|\b(?:GrpTRESMins|MaxTRESMinsPJ)=\S*=\d")


def release(version: str) -> tuple[int, int]:
    """From squeue's answer to `--version`."""
    found = re.search(r"(\d+)\.(\d+)", version)
    if found is None:
        raise ValueError(f"{version.strip()!r} is no version")
    return int(found[1]), int(found[2])


def job_columns(release: tuple[int, int]) -> tuple[str, ...]:
    return (*JOB_COLUMNS, "Exclusive") if release >= EXCLUSIVE_FROM else JOB_COLUMNS


def rows(output: str, columns: Sequence[str], separator: str) -> Iterator[dict[str, str]]:
    """The separator ends every cell."""
    cells = ["" if cell in ("(null)", "N/A") else cell for cell in output.split(separator)]
    if cells.pop().strip():
        raise ValueError("it does not end with a whole row")
    for start in range(0, len(cells), len(columns)):
        yield dict(zip(columns, cells[start : start + len(columns)], strict=True))


def job(row: dict[str, str]) -> QueueEntry:
    limit_min = _minutes(row["TimeLimit"])
    ticking = limit_min is not None and row["State"] != "SUSPENDED"
    return QueueEntry(
        id=str(int(row["JobID"])),
        handle=row["JobArrayID"],
        het_id=row["HetJobID"],
        state="PENDING" if row["State"] == "EXPEDITING" else row["State"],
        reason=row["Reason"],
        nodes=tuple(expand(row["NodeList"])) if row["NodeList"] else (),
        node_count=max(int(row["NumNodes"].partition("-")[0]), 1),  # `--nodelist=` gives 0.
        most_nodes=_number(row["MaxNodes"]),
        cpus=_number(row["NumCPUs"]),
        exclusive=_is_exclusive(row),
        required=node_set(row["ReqNodes"]),
        features=row["Feature"],
        gres=_gres(f"{row['tres-per-node']},{row['tres-per-job']}"),
        memory=row["MinMemory"],
        limit_min=limit_min,
        least_limit_min=_minutes(row["MinTime"]) or 0,
        started_at=_time(row["StartTime"]),
        ends_at=(ticking and _time(row["EndTime"])) or math.inf,
        preempted=_time(row["PreemptTime"]) > 0,
        priority=int(row["PriorityLong"]),
        reservation=row["Reservation"],
        partitions=tuple(row["Partition"].split(",")),
        user=row["UserID"],
        account=row["Account"],
        qos=row["QOS"],
        comment=row["Comment"],
        admin_comment=row["admin_comment"],
        submitted_at=_time(row["SubmitTime"]),
        oversubscribes=row["OverSubscribe"] == "YES",
    )


def any_job(row: dict[str, str]) -> QueueEntry:
    """One odd record must not hide the others."""
    try:
        return job(row)
    except ValueError as error:
        id, nodes = str(int(row["JobID"])), tuple(sorted(node_set(row["NodeList"])))
        return QueueEntry(id, id, row["State"], "Unreadable", nodes, unreadable=str(error))


def next_tasks(job: QueueEntry) -> list[QueueEntry]:
    """One row such as `7_[1-9:2,20%5]` stands for all of an array's waiting tasks."""
    array, bracket, ranges = job.handle.partition("_[")
    if not bracket:
        return [job]
    tasks = islice(_task_numbers(ranges.rstrip("]").partition("%")[0]), NEXT_TASKS)
    return [replace(job, handle=f"{array}_{task}") for task in tasks]


def steps(rows: Iterable[dict[str, str]]) -> list[JobStep]:
    """Those that have limits of their own. Newer releases give all of a step's parts one name."""
    parts = defaultdict(list)
    for row in rows:
        number, _, component = row["StepID"].rpartition(".")[2].partition("+")
        if number.isdecimal():
            parts[str(int(row["JobID"])), number].append((component, row))
    return [
        JobStep(job, name, limit_min, _time(row["StartTime"]))
        for (job, number), its in parts.items()
        for at, (component, row) in enumerate(its)
        if (limit_min := _minutes(row["TimeLimit"])) is not None
        for name in [f"{number}+{component or at}" if component or its[1:] else number]
    ]


def shown_steps(job: QueueEntry, shown: str) -> list[JobStep]:
    """From `scontrol show step`. An array's own id selects the steps of all its tasks."""
    return steps(
        {"JobID": job.id, "StepID": name, "StartTime": started_at, "TimeLimit": limit}
        for owner, name, started_at, limit in _SHOWN_STEP.findall(shown)
        if owner in (job.id, job.handle)
    )


def node(line: str) -> SlurmNode:
    name, partition, state, counts, features, gres = line.split("|")
    _, idle_cpus, _, cpus = map(int, counts.split("/"))
    up = bool(_UP.fullmatch(state))
    return SlurmNode(
        name, partition, up, cpus, idle_cpus, frozenset(features.split(",")), _gres(gres)
    )


def named_nodes(partitions: str) -> list[SlurmNode]:
    """All that `scontrol show partition` names, each idle and of its partition's mean size."""
    nodes = []
    found = re.findall(r"PartitionName=(\S+) .* Nodes=(\S+) .* TotalCPUs=(\d+)", partitions)
    for partition, ranges, total in found:
        names = sorted(node_set(ranges))
        cpus = math.ceil(int(total) / max(len(names), 1))
        nodes += [SlurmNode(name, partition, True, cpus, cpus, hidden=True) for name in names]
    return nodes


def reservations(output: str) -> list[SlurmReservation]:
    """One that is overlooked could end a frozen job, or be a hold that we then make again."""
    lines = [line for line in output.splitlines() if line.startswith("ReservationName=")]
    if not lines and output.strip() and "No reservations" not in output:
        raise ValueError(f"{output[:80]!r} is no list of reservations")
    return list(map(_reservation, lines))


def preempts_by(config: str) -> str:
    """`qos`, `partition_prio`, or something else where Slurm preempts no job."""
    found = re.search(r"^PreemptType\s*= (?:preempt/)?(\S+)", config, re.MULTILINE)
    return found[1] if found else "none"


def qos_preemption(output: str) -> dict[str, frozenset[str]]:
    """From sacctmgr's lines of a name, a bar and the names that it preempts."""
    pairs = (line.split("|") for line in output.splitlines())
    return {name: frozenset(victims.split(",")) for name, victims, *_ in pairs if victims}


def qos_grace_s(output: str) -> dict[str, float]:
    """From the same lines, which go on with a bar and the `GraceTime`."""
    times = re.findall(r"^([^|\n]+)\|.*\|(?:(\d+)-)?(\d+):(\d+):(\d+)$", output, re.MULTILINE)
    graces = {
        name: 86_400.0 * _number(days) + 3600 * int(hours) + 60 * int(minutes) + int(seconds)
        for name, days, hours, minutes, seconds in times
    }
    return {name: grace_s for name, grace_s in graces.items() if grace_s}


def most_nodes(shown: str) -> float:
    """From `scontrol show job`, since squeue gives Slurm's lower estimate for a missing maximum.

    Each node gets a task, but a job that asks for GPUs in all may get as many tasks as it needs.
    """
    spread = "TresPerJob=" in shown
    counts = [
        int(most) if most else math.inf if spread else max(int(least), _number(tasks) or int(cpus))
        for least, most, cpus, tasks in _COUNTS.findall(shown)
    ]
    return max(counts, default=math.inf)


def enforces_budgets(config: str) -> bool:
    """With `safe`, Slurm tests budgets only before a job starts."""
    enforced = _setting(config, "AccountingStorageEnforce").split(",")
    return "limits" in enforced and "safe" not in enforced


def policy(config: str, partitions: str, associations: str) -> Policy:
    """From `scontrol show`. Give `assoc_mgr`'s records only if budgets are enforced."""
    overtime_s = _overrun_s(_setting(config, "OverTimeLimit"))
    own = re.findall(r"PartitionName=(\S+) .*\bOverTimeLimit=(\d+|UNLIMITED)", partitions)
    own_overtime_s = {name: _overrun_s(minutes) for name, minutes in own}
    sharing = re.findall(r"PartitionName=(\S+) .*\bOverSubscribe=(FORCE|YES):(\d+)", partitions)
    kill_wait_s = _number(_setting(config, "KillWait"))
    dying_s = LIMIT_CHECK_S + kill_wait_s
    budgets = "\n".join(filter(_BUDGET.search, associations.splitlines()))
    qos = frozenset(re.findall(r"^QOS=(\S+)\(\d+\)", budgets, re.MULTILINE))
    partition_qos = re.findall(r"PartitionName=(\S+) .*\bQoS=(\S+)", partitions)
    tiers = re.findall(r"PartitionName=(\S+) .*\bPriorityTier=(\d+)", partitions)
    giving_way = re.findall(r"PartitionName=(\S+) .*\bPreemptMode=\S*(?:CAN|REQ|SUS)", partitions)
    graces = re.findall(r"PartitionName=(\S+) .*\bGraceTime=([1-9]\d*)", partitions)
    preempts = preempts_by(config) in ("qos", "partition_prio")
    return Policy(
        partition_grace_s={name: float(grace_s) for name, grace_s in graces if preempts},
        # Whichever partition or QOS suspends, the cluster's own mode must have GANG.
        suspends=bool(re.search(r"^PreemptMode\s*= \S*GANG", config, re.MULTILINE)),
        tiers={name: int(tier) for name, tier in tiers},
        preemptible_partitions=frozenset(giving_way * (preempts_by(config) == "partition_prio")),
        overrun_s=max([overtime_s, *own_overtime_s.values()])
        + dying_s
        + _start_delay_s(config, partitions),
        has_our_prolog=_runs_our_script(config, "PrologSlurmctld"),
        has_our_epilog=_runs_our_script(config, "ResvEpilog"),
        kill_wait_s=kill_wait_s,
        kills_stragglers=bool(re.search(r"^WaitTime\s*= [1-9]", config, re.MULTILINE)),
        overtime_s=overtime_s,
        partition_overtime_s=own_overtime_s,
        jobs_per_cpu={name: int(count) for name, how, count in sharing if how == "FORCE"},
        jobs_per_cpu_if_asked={name: int(count) for name, how, count in sharing if how == "YES"},
        reservation_overrun_s=_overrun_s(_setting(config, "ResvOverRun")),
        budgeted_qos=qos,
        budgeted_partitions=frozenset(name for name, its in partition_qos if its in qos),
        budgeted_accounts=_with_children(set(re.findall(r" Account=(\S+)", budgets)), associations),
    )


@lru_cache(maxsize=256)
def node_set(ranges: str) -> frozenset[str]:
    return frozenset(() if ranges in ("", "(null)") else expand(ranges))


def _is_exclusive(row: dict[str, str]) -> bool:
    """An answer that we do not know means that it may share, which promises less."""
    if "Exclusive" in row:
        return row["Exclusive"] in ("NODE", "TOPO")
    return row["OverSubscribe"] in ("NO", "TOPO")


def _task_numbers(ranges: str) -> Iterator[int]:
    """Slurm cuts a long list short with dots, maybe in the middle of a number."""
    whole = ranges.rpartition(",")[0] if "..." in ranges else ranges
    for part in whole.split(","):
        found = _TASKS.fullmatch(part)
        if found is None:
            raise ValueError(f"{ranges[:80]!r} is no list of tasks")
        yield from range(int(found[1]), int(found[2] or found[1]) + 1, int(found[3] or 1))


def _reservation(line: str) -> SlurmReservation:
    found = _RESERVATION.match(line)
    if found is None:
        raise ValueError(f"{line[:80]!r} is no reservation")
    return SlurmReservation(
        name=found[1],
        nodes=node_set(found[4]),
        starts_at=float(found[2]),
        ends_at=float(found[3]),
        flags=frozenset(flag.partition("=")[0] for flag in found[5].split(",")),
        whole_nodes="CoreIDs=" not in line,
        licences=bool(re.search(r" Licenses=(?!\(null\))\S", line)),
    )


def _time(text: str) -> int:
    return 0 if text in _NO_TIME else int(text)


def _with_children(accounts: set[str], associations: str) -> frozenset[str]:
    parents = re.findall(r" Account=(\S+) .*\bParentAccount=([^\s(]+)", associations)
    while children := {child for child, parent in parents if parent in accounts} - accounts:
        accounts |= children
    return frozenset(accounts)


def _setting(config: str, name: str) -> str:
    found = re.search(rf"^{name}\s*= (\S+)", config, re.MULTILINE)
    if found is None:
        raise ValueError(f"it has no {name}")
    return found[1]


def _runs_our_script(config: str, name: str) -> bool:
    return bool(re.search(rf"^{name}\S*\s*= .*wattlease", config, re.MULTILINE))


def _start_delay_s(config: str, partitions: str) -> float:
    """Slurm moves a job's end by the time that its nodes took to boot, or its prolog to run."""
    # From 23.11 a prolog need not have a full path.
    programs = set(re.findall(r"^(\w+)\S*\s*= (?!\(null\))\S", config, re.MULTILINE))
    boots_s = re.findall(r"\bResumeTimeout\s*= ?(\d+)", f"{config}\n{partitions}")
    prologs_s = re.findall(r"^Prolog(?:Epilog)?Timeout\s*= (\d+)", config, re.MULTILINE)
    boot_s = max(map(int, boots_s), default=0)
    prolog_s = max((s for s in map(int, prologs_s) if 0 < s < NO_TIMEOUT), default=PROLOG_S)
    boots = not programs.isdisjoint(("ResumeProgram", "RebootProgram"))
    return boot_s * boots + prolog_s * ("PrologSlurmctld" in programs)


def _overrun_s(minutes: str) -> float:
    return math.inf if minutes == "UNLIMITED" else 60.0 * _number(minutes)


def _gres(text: str) -> frozenset[str]:
    return frozenset(_GRES_NAME.findall(text))


def _number(text: str) -> int:
    return int(text) if text.isdecimal() else 0


def _minutes(limit: str) -> int | None:
    if limit in _NO_LIMIT:
        return None
    found = _LIMIT.fullmatch(limit)
    if found is None:
        raise ValueError(f"{limit!r} is no time limit")
    days, hours, minutes = (int(part or 0) for part in found.groups())
    total_min = (days * 24 + hours) * 60 + minutes
    return total_min if total_min < YEAR_MIN else None
