"""Reads what Slurm's commands print. Each function raises `ValueError` on anything else."""

import math
import re
from collections.abc import Iterator, Sequence
from functools import lru_cache

from wattlease.adapters.slurm.ports import JobStep, Policy, QueueEntry, SlurmNode, SlurmReservation
from wattlease.config.sitefile.hosts import expand

JOB_COLUMNS = (
    *("JobID", "JobArrayID", "HetJobID", "State", "Reason", "NodeList", "NumNodes", "MaxNodes"),
    *("NumCPUs", "OverSubscribe", "ReqNodes", "Feature", "tres-per-node", "tres-per-job"),
    *("MinMemory", "TimeLimit", "MinTime", "StartTime", "EndTime", "PreemptTime", "PriorityLong"),
    *("Reservation", "Partition", "UserID", "Account", "QOS", "Comment", "admin_comment"),
)
STEP_COLUMNS = ("JobID", "StepID", "TimeLimit", "StartTime")
NODE_FORMAT = "%N|%R|%t|%C|%f|%G"
LIMIT_CHECK_S = 30.0
"""How often slurmctld looks for jobs that are past a limit."""

_UP = re.compile(r"(idle|resv|plnd|mix|alloc|comp)[~#%+-]?")
_LIMIT = re.compile(r"(?:(?:(\d+)-)?(\d+):)?(\d+):\d+")
_GRES_NAME = re.compile(r"(?:^|,)(?:gres[:/])?([A-Za-z]\w*)")
_RESERVATION = re.compile(
    r"ReservationName=(.+?) StartTime=(\d+) EndTime=(\d+) .*? Nodes=(\S*) .*? Flags=(\S*)"
)
_BUDGET = re.compile(r"\bGrpWall=\d|\b(?:GrpTRESMins|MaxTRESMinsPJ)=\S*=\d")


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
        state=row["State"],
        reason=row["Reason"],
        nodes=tuple(expand(row["NodeList"])) if row["NodeList"] else (),
        node_count=int(row["NumNodes"].partition("-")[0]),
        most_nodes=_number(row["MaxNodes"]),
        cpus=_number(row["NumCPUs"]),
        exclusive=row["OverSubscribe"] == "NO",
        required=node_set(row["ReqNodes"]),
        features=row["Feature"],
        gres=_gres(f"{row['tres-per-node']},{row['tres-per-job']}"),
        memory=row["MinMemory"],
        limit_min=limit_min,
        least_limit_min=_minutes(row["MinTime"]) or 0,
        started_at=_number(row["StartTime"]),
        ends_at=(ticking and _number(row["EndTime"])) or math.inf,
        preempted=_number(row["PreemptTime"]) > 0,
        priority=int(row["PriorityLong"]),
        reservation=row["Reservation"],
        partitions=tuple(row["Partition"].split(",")),
        user=row["UserID"],
        account=row["Account"],
        qos=row["QOS"],
        comment=row["Comment"],
        admin_comment=row["admin_comment"],
    )


def step(row: dict[str, str]) -> JobStep | None:
    """None if it has no limit of its own."""
    name, limit_min = row["StepID"].rpartition(".")[2], _minutes(row["TimeLimit"])
    if limit_min is None or not name[:1].isdigit():
        return None
    return JobStep(str(int(row["JobID"])), name, limit_min, _number(row["StartTime"]))


def node(line: str) -> SlurmNode:
    name, partition, state, counts, features, gres = line.split("|")
    _, idle_cpus, _, cpus = map(int, counts.split("/"))
    up = bool(_UP.fullmatch(state))
    return SlurmNode(
        name, partition, up, cpus, idle_cpus, frozenset(features.split(",")), _gres(gres)
    )


def reservations(output: str) -> list[SlurmReservation]:
    return [
        SlurmReservation(
            name=found[1],
            nodes=node_set(found[4]),
            starts_at=float(found[2]),
            ends_at=float(found[3]),
            flags=frozenset(flag.partition("=")[0] for flag in found[5].split(",")),
            whole_nodes="CoreIDs=" not in found.string,
        )
        for found in map(_RESERVATION.match, output.splitlines())
        if found
    ]


def enforces_budgets(config: str) -> bool:
    """With `safe`, Slurm tests budgets only before a job starts."""
    enforced = _setting(config, "AccountingStorageEnforce").split(",")
    return "limits" in enforced and "safe" not in enforced


def policy(config: str, partitions: str, associations: str) -> Policy:
    """From `scontrol show`. Give `assoc_mgr`'s records only if budgets are enforced."""
    over = [_setting(config, "OverTimeLimit"), *re.findall(r"\bOverTimeLimit=(\w+)", partitions)]
    dying_s = LIMIT_CHECK_S + _number(_setting(config, "KillWait"))
    budgets = "\n".join(filter(_BUDGET.search, associations.splitlines()))
    qos = frozenset(re.findall(r"^QOS=(\S+)\(\d+\)", budgets, re.MULTILINE))
    partition_qos = re.findall(r"PartitionName=(\S+) .*\bQoS=(\S+)", partitions)
    return Policy(
        overrun_s=max(map(_overrun_s, over)) + dying_s,
        reservation_overrun_s=_overrun_s(_setting(config, "ResvOverRun")),
        budgeted_qos=qos,
        budgeted_partitions=frozenset(name for name, its in partition_qos if its in qos),
        budgeted_accounts=_with_children(set(re.findall(r" Account=(\S+)", budgets)), associations),
    )


@lru_cache(maxsize=256)
def node_set(ranges: str) -> frozenset[str]:
    return frozenset(() if ranges in ("", "(null)") else expand(ranges))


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


def _overrun_s(minutes: str) -> float:
    return math.inf if minutes == "UNLIMITED" else 60.0 * _number(minutes)


def _gres(text: str) -> frozenset[str]:
    return frozenset(_GRES_NAME.findall(text))


def _number(text: str) -> int:
    return int(text) if text.isdecimal() else 0


def _minutes(limit: str) -> int | None:
    """None for UNLIMITED, NOT_SET and the like."""
    found = _LIMIT.fullmatch(limit)
    if found is None:
        return None
    days, hours, minutes = (int(part or 0) for part in found.groups())
    return (days * 24 + hours) * 60 + minutes
