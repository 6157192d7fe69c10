"""What the adapter needs of Slurm."""

import math
import re
from collections.abc import Collection, Hashable, Iterable
from typing import Protocol

from msgspec import Struct, field

from wattlease.model.ports import SchedulerError

OUR_PREFIX = "wattlease-"
YEAR_MIN = 365 * 24 * 60
"""Slurm gives this limit to some jobs that have none, and squeue prints no higher one."""


class SlurmError(SchedulerError):
    """A Slurm command failed, took too long or printed something unexpected."""


class SlurmSilentError(SlurmError):
    """slurmctld gave no answer, so it has refused nothing."""


class QueueEntry(Struct, frozen=True):
    id: str
    """The plain number by which its step daemons know it."""
    handle: str
    """What `scontrol` takes. Waiting tasks of an array share an id, and differ only here."""
    state: str
    reason: str = "None"
    nodes: tuple[str, ...] = ()
    node_count: int = 1
    most_nodes: int = 0
    """The top of a range such as `--nodes=2-8`."""
    cpus: int = 1
    exclusive: bool = False
    required: frozenset[str] = frozenset()
    excluded: frozenset[str] = frozenset()
    features: str = ""
    gres: frozenset[str] = frozenset()
    memory: str = ""
    limit_min: int | None = None
    least_limit_min: int = 0
    """`--time-min`, below which Slurm refuses a limit."""
    started_at: float = 0.0
    ends_at: float = math.inf
    """By its own limit, and unknown while it is suspended."""
    preempted: bool = False
    het_id: str = ""
    priority: int = 1
    reservation: str = ""
    partitions: tuple[str, ...] = ()
    user: str = ""
    account: str = ""
    qos: str = ""
    """From 24.11 a waiting job may name several, with commas between."""
    comment: str = ""
    admin_comment: str = ""
    submitted_at: float = 0.0
    oversubscribes: bool = False
    """It was submitted with `--oversubscribe`."""
    unreadable: str = ""
    """What was not understood of its record. It then has only its ids, state and nodes."""

    @property
    def whole(self) -> str:
        """Names the job that Slurm starts and ends as one, with all its components."""
        return self.het_id or self.id

    @property
    def each_qos(self) -> list[str]:
        return self.qos.split(",")

    @property
    def seniority(self) -> tuple[float, ...]:
        """How Slurm orders jobs of equal priority: by submission, then by id, then by task."""
        return self.submitted_at, *map(int, re.findall(r"\d+", self.handle))

    @property
    def limit_s(self) -> float:
        return math.inf if self.limit_min is None else 60.0 * self.limit_min

    @property
    def suspended(self) -> bool:
        return self.state in ("SUSPENDED", "STOPPED")

    @property
    def ending(self) -> bool:
        """It has ended or been told to, and `nodes` are those that it has yet to leave."""
        return self.state == "COMPLETING"

    @property
    def shape(self) -> Hashable:
        """Waiting jobs of one shape fare alike."""
        size = self.node_count, self.most_nodes, self.cpus, self.memory, self.limit_min
        where = self.partitions, self.reservation, self.required, self.excluded
        whose = self.user, self.qos, self.comment, self.het_id
        return size, where, whose, self.exclusive, self.oversubscribes, self.features, self.gres


def nodes_of(jobs: Iterable[QueueEntry]) -> set[str]:
    return {node for job in jobs for node in job.nodes}


class JobStep(Struct, frozen=True):
    """A job step that has a time limit of its own."""

    job: str
    name: str
    """Such as `3`, or `3+1` for a component of a heterogeneous step."""
    limit_min: int
    started_at: float

    @property
    def number(self) -> str:
        return self.name.partition("+")[0]

    @property
    def component(self) -> int:
        return int(self.name.partition("+")[2] or 0)


class SlurmNode(Struct, frozen=True):
    """A node has one of these for each partition that it is in."""

    name: str
    partition: str
    up: bool = True
    cpus: int = 1
    idle_cpus: int = 1
    features: frozenset[str] = frozenset()
    gres: frozenset[str] = frozenset()
    hidden: bool = False
    """Only its partition names it, as with a sleeping cloud node. It may have any feature."""


class SlurmReservation(Struct, frozen=True):
    name: str
    nodes: frozenset[str]
    starts_at: float
    ends_at: float
    flags: frozenset[str] = frozenset()
    whole_nodes: bool = True
    licences: bool = False

    @property
    def ours(self) -> bool:
        return self.name.startswith(OUR_PREFIX)

    def in_force(self, now: float) -> bool:
        return self.starts_at <= now < self.ends_at

    def overlaps(self, since: float, until: float) -> bool:
        return self.starts_at < until and since < self.ends_at


class Policy(Struct, frozen=True):
    """The settings that decide when Slurm ends a job, and which it starts first."""

    overrun_s: float = 0.0
    """How long a job's processes can outlast its limit, counted from when it gets its nodes."""
    reservation_overrun_s: float = 0.0
    overtime_s: float = 0.0
    partition_overtime_s: dict[str, float] = field(default_factory=dict)
    """`OverTimeLimit`: the cluster's, and that of each partition which has its own."""
    has_our_prolog: bool = False
    has_our_epilog: bool = False
    """As `ResvEpilog`, by which slurmctld lends past a reservation's end with no adapter."""
    kill_wait_s: float = 0.0
    kills_stragglers: bool = False
    """`WaitTime`: srun kills a step some time after its first task ends, by a timer of its own."""
    jobs_per_cpu: dict[str, int] = field(default_factory=dict)
    """For the partitions that have `OverSubscribe=FORCE`."""
    jobs_per_cpu_if_asked: dict[str, int] = field(default_factory=dict)
    """For those that have `OverSubscribe=YES`."""
    budgeted_qos: frozenset[str] = frozenset()
    budgeted_partitions: frozenset[str] = frozenset()
    budgeted_accounts: frozenset[str] = frozenset()
    """The jobs of these three are killed when a budget of minutes runs out."""
    tiers: dict[str, int] = field(default_factory=dict)
    """Each partition's `PriorityTier`."""
    preemptible_partitions: frozenset[str] = frozenset()
    """Their jobs give way to those of a higher tier."""
    preempts_qos: dict[str, frozenset[str]] = field(default_factory=dict)
    partition_grace_s: dict[str, float] = field(default_factory=dict)
    qos_grace_s: dict[str, float] = field(default_factory=dict)
    """`GraceTime`, where there is one: how long a preempted job runs on."""
    suspends: bool = False
    """A job that gives way may be suspended, and go on afterwards."""

    @property
    def longest_grace_s(self) -> float:
        return max([0.0, *self.partition_grace_s.values(), *self.qos_grace_s.values()])

    def overtime_of(self, job: QueueEntry) -> float:
        own = (self.partition_overtime_s.get(name, self.overtime_s) for name in job.partitions)
        return min(own, default=self.overtime_s)

    def sharing(self, job: QueueEntry, partition: str) -> int:
        """How many jobs Slurm would put on one CPU there, this one among them."""
        asked = self.jobs_per_cpu_if_asked.get(partition, 1) if job.oversubscribes else 1
        return 1 if job.exclusive else self.jobs_per_cpu.get(partition, asked)

    def stretch(self, job: QueueEntry) -> int:
        """With `GANG`, jobs that share a CPU take turns, and only a job's own turns count."""
        return max(self.sharing(job, x) for x in job.partitions or ("",)) if self.suspends else 1

    def longest_run_s(self, job: QueueEntry) -> float:
        """From its start until its processes have gone, unless we slow it."""
        return job.limit_s * self.stretch(job) + self.overrun_s

    def has_grace(self, job: QueueEntry) -> bool:
        return job.qos in self.qos_grace_s or any(
            x in self.partition_grace_s for x in job.partitions
        )

    def tier(self, job: QueueEntry) -> int:
        return max((self.tiers.get(name, 0) for name in job.partitions), default=0)

    def may_be_suspended(self, job: QueueEntry) -> bool:
        if not self.suspends:
            return False
        if any(job.qos in victims for victims in self.preempts_qos.values()):
            return True
        gives_way = not self.preemptible_partitions.isdisjoint(job.partitions)
        return gives_way and max(self.tiers.values(), default=0) > self.tier(job)

    def may_preempt(self, job: QueueEntry, victim: QueueEntry) -> bool:
        if any(victim.qos in self.preempts_qos.get(qos, ()) for qos in job.each_qos):
            return True
        gives_way = not self.preemptible_partitions.isdisjoint(victim.partitions)
        return gives_way and self.tier(job) > self.tier(victim)


class JobChange(Struct, frozen=True):
    """Made in one request. What is None stays."""

    admin_comment: str | None = None
    limit_min: int | None = None
    reservation: str | None = None
    excluded: frozenset[str] | None = None


class Slurm(Protocol):
    """Times are Unix seconds. Each call may raise `SlurmError`."""

    def placed(self) -> list[QueueEntry]: ...

    def pending(self) -> list[QueueEntry]:
        """Of an array, only the tasks that are next."""

    def most_nodes(self, job: QueueEntry) -> float:
        """That a waiting job could start on. Without `--nodes`, `node_count` is only the least."""

    def script(self, job: QueueEntry) -> str:
        """Empty if it is no batch job."""

    def steps(self) -> list[JobStep]:
        """Those of the jobs that `placed` last gave."""

    def steps_unread(self) -> set[str]:
        """The ids of the jobs whose steps that call may have left out."""

    def nodes(self) -> list[SlurmNode]: ...

    def node_comments(self) -> dict[str, str]: ...

    def comment_node(self, node: str, comment: str) -> None: ...

    def reservations(self) -> list[SlurmReservation]: ...

    def policy(self) -> Policy: ...

    def reserve(self, name: str, nodes: Collection[str], starts_at: float, ends_at: float) -> None:
        """Keep every job off these nodes, except those that are put into the reservation."""

    def move_end(self, reservation: SlurmReservation, ends_at: float) -> None: ...

    def set_nodes(self, reservation: SlurmReservation, nodes: Collection[str]) -> None: ...

    def lift(self, reservation: SlurmReservation) -> None: ...

    def change_job(self, job: QueueEntry, change: JobChange) -> None: ...

    def limit_step(self, step: JobStep, limit_min: int) -> None:
        """Of a heterogeneous step, this reaches only the first component."""

    def unlimit_steps(self, job: QueueEntry) -> None:
        """Take the limit off every step of the job, and off each of their components."""

    def end_step(self, step: JobStep, limit_min: int) -> None:
        """Give it back a limit that it has reached."""
