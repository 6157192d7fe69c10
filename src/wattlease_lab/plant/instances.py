"""The simulated applications: which instances really exist, and how far each has come."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from wattlease_lab.plant.board import SimLaunch
from wattlease_lab.plant.hardware import FIRST_CHECKPOINT, Hardware, Program, SpreadPart
from wattlease_lab.plant.least_speeds import LeastSpeeds
from wattlease_lab.plant.physics import Columns, Flags, Reals
from wattlease_lab.plant.record import Line, PartialJob, Why
from wattlease_lab.plant.stalls import Edges, Stalls

Holders = Callable[[int, int, int], Sequence[str]]
"""Given a job, a checkpoint's number and its ranks: the stores with its least-copied shard."""

_KEPT_POINTS = 16


@dataclass(eq=False, slots=True)
class SimInstance:
    launch: SimLaunch
    """Of its first rank."""
    row: int
    columns: set[int] = field(default_factory=set)
    servers: set[str] = field(default_factory=set)
    """The name of every server that has run one of its ranks."""
    ranks: set[int] = field(default_factory=set)
    """Every rank that was launched, stopped ones too."""
    points: dict[int, float] = field(default_factory=dict)
    """The progress of each checkpoint that was asked for, until a later one is acknowledged."""
    acknowledged: int = 0
    why: Why | None = None
    to_safe_point_s: float = 0.0
    """How long it must still run to reach its next safe point; 0 or less while it is at one."""


def _as_rank_of_whole(launch: SimLaunch, part: SpreadPart) -> SimLaunch:
    rank = part.first_rank + launch.rank
    return replace(
        launch, job=part.number, job_id=part.id, token=part.number, rank=rank, servers=part.servers
    )


class SimInstances:
    """Arrays have a row for each instance, and a last one for servers that have none."""

    def __init__(self, names: Sequence[str], holders: Holders, hardware: Hardware) -> None:
        """`names` are the servers', by column."""
        self._names, servers = names, len(names)
        self._holders, self._programs = holders, hardware.programs
        self._stalls = Stalls(servers + 1, hardware.resume_cost_s)
        self._least_speeds = LeastSpeeds(servers + 1)
        self._edges: list[Edges] = []
        self._free_speed, self._worked_to = np.zeros(servers + 1), np.zeros(servers + 1)
        """Its speed while it works, and the time up to which its progress is counted."""
        self._early_timeouts: list[tuple[SimInstance, Line]] = []
        self._none = servers
        self._free = list(range(servers - 1, -1, -1))
        self._live: dict[tuple[int, int], list[SimInstance]] = {}
        self._by_row: dict[int, SimInstance] = {}
        self._values: dict[int, float] = {}
        self._warm_up_s: dict[int, float] = {}
        self._whole, self._value = np.zeros(servers + 1), np.zeros(servers + 1)
        self._end_s = np.full(servers + 1, np.inf)
        self._began_at: float | None = None
        self.progress_s, self.speed = np.zeros(servers + 1), np.zeros(servers + 1)
        self.rows = np.full(servers, self._none, np.intp)
        """By column."""
        self.work_full = 0.0
        self.stepping: dict[int, SimInstance] = {}
        """By row: those whose safe points are some time apart."""
        self.newest: dict[int, tuple[int, int]] = {}
        """By unfinished job: its newest acknowledged checkpoint, and how many ranks it has."""
        self.spread_parts: dict[int, SpreadPart] = {}
        """By the job number under which each part is registered."""
        self.partial: dict[int, list[tuple[float, bool]]] = {}
        """By job that also runs on other plants: its stops and resumes here, not yet taken.

        Only the merged record can tell how much such a job works.
        """
        self._partial_rows: dict[int, int] = {}
        self.lines: list[Line] = []

    def on(self, column: int) -> SimInstance | None:
        return self._by_row.get(int(self.rows[column]))

    def program(self, launch: SimLaunch) -> Program:
        return self._programs.get(launch.workload) or Program()

    def join(self, column: int, launch: SimLaunch, progress_s: float, at: float) -> None:
        if part := self.spread_parts.get(launch.job):
            launch = _as_rank_of_whole(launch, part)
        siblings = self._live.setdefault((launch.job, launch.token), [])
        # A rank launched twice under one token is a second instance, and must show as one.
        instance = next((other for other in siblings if launch.rank not in other.ranks), None)
        if instance is None:
            instance = self._create(launch, progress_s, at)
            siblings.append(instance)
        elif progress_s != self.progress_s[instance.row]:
            raise RuntimeError(f"the ranks of {launch.job_id} restored different checkpoints")
        instance.columns.add(column)
        instance.servers.add(self._names[column])
        instance.ranks.add(launch.rank)
        self.rows[column] = instance.row
        self._whole[instance.row] = len(instance.columns) == launch.servers

    def _create(self, launch: SimLaunch, progress_s: float, at: float) -> SimInstance:
        instance = SimInstance(launch, row := self._free.pop())
        self._by_row[row] = instance
        if launch.step_s:
            self.stepping[row], instance.to_safe_point_s = instance, launch.step_s
        # A gang that waits between steps is in no collective, so nothing times out.
        self._stalls.reset(row, Program() if launch.steps else self.program(launch))
        self._least_speeds.start(row, launch.least_speed)
        self.progress_s[row] = progress_s
        self._value[row] = value = launch.weight * launch.servers
        if launch.job in self.partial:
            self._value[row], self._partial_rows[row] = 0.0, launch.job
        if launch.job not in self._values:
            self._values[launch.job] = value
            self.work_full += value
        self._announce(instance, at)
        return instance

    def _announce(self, instance: SimInstance, at: float) -> None:
        if self._began_at is None:
            return
        launch, row = instance.launch, instance.row
        self._end_s[row] = launch.end_s + self._warm_up_s.get(launch.job, 0.0)
        self._write_start(instance, float(self.progress_s[row]), at)

    def _write_start(self, instance: SimInstance, progress_s: float, at: float) -> None:
        launch = instance.launch
        fields = {
            "progress_s": progress_s,
            "pausable": launch.pausable,
            "spread": launch.job in self.spread_parts,
            "value": float(launch.weight * launch.servers),
        }
        if launch.least_speed:
            fields["least_speed"] = launch.least_speed
        self._write("instance_start", instance, at, fields)

    def seed_checkpoint(self, job: int, ranks: int) -> None:
        self.newest[job] = FIRST_CHECKPOINT, ranks

    def begin(self, now: float) -> None:
        """Time 0. A job's work left counts from here, so none can finish during the warm-up."""
        self._began_at = now
        for instance, fields in self._early_timeouts:
            self._write_start(instance, fields["progress_s"], now)
            self._write("instance_stop", instance, now, fields)
        for row, instance in self._by_row.items():
            launch = instance.launch
            self._warm_up_s[launch.job] = self.progress_s[row] - (launch.progress_s or 0.0)
            self._announce(instance, now)

    def leave(self, column: int, why: Why, at: float) -> None:
        instance = self.on(column)
        if instance is None:
            return
        row, launch = instance.row, instance.launch
        if launch.job in self.spread_parts and instance.why is None and why != "timeout":
            self._write("spread_rank_lost", instance, at, {"server": self._names[column]})
        instance.columns.remove(column)
        if instance.why is None or why == "crashed":
            instance.why = why
        self.rows[column] = self._none
        self._whole[row] = self.speed[row] = self._free_speed[row] = 0.0
        self._stalls.reset(row, Program())
        if instance.columns:
            return
        fields: Line = {"progress_s": float(self.progress_s[row]), "why": instance.why}
        fields["servers"] = sorted(instance.servers)
        self._write("instance_stop", instance, at, fields)
        if why == "timeout" and self._began_at is None:
            self._early_timeouts.append((instance, fields))
        self._live[launch.job, launch.token].remove(instance)
        if not self._live[launch.job, launch.token]:
            del self._live[launch.job, launch.token]
        del self._by_row[row]
        self.stepping.pop(row, None)
        self._partial_rows.pop(row, None)
        self._end_s[row] = np.inf
        self._free.append(row)
        if instance.why == "done":
            self.work_full = max(0.0, self.work_full - self._values.pop(launch.job, 0.0))
            self.newest.pop(launch.job, None)

    def point(self, instance: SimInstance, number: int) -> float:
        """The progress that every rank saves in this checkpoint. The first to ask fixes it."""
        points = instance.points
        if number not in points and len(points) >= _KEPT_POINTS:
            del points[min(points)]
        return points.setdefault(number, float(self.progress_s[instance.row]))

    def acknowledge(self, column: int, number: int, at: float) -> None:
        instance = self.on(column)
        if instance is None or number not in instance.points or number <= instance.acknowledged:
            return
        launch, progress_s = instance.launch, instance.points[number]
        instance.acknowledged = number
        instance.points = {n: point for n, point in instance.points.items() if n >= number}
        self.newest[launch.job] = max((number, launch.servers), self.newest.get(launch.job, (0, 0)))
        stores = list(self._holders(launch.job, number, launch.servers))
        fields = {"progress_s": progress_s, "stores": stores, "number": number}
        self._write("checkpoint_ack", instance, at, fields)

    def reject(self, column: int, at: float) -> None:
        if instance := self.on(column):
            self._write("checkpoint_rejected", instance, at, {})

    def note_edges(self, columns: Columns, stopped: Flags, at: Reals) -> None:
        """These servers have stopped or resumed."""
        self._edges.append((self.rows[columns], stopped, at))

    def follow_edges(self) -> None:
        if self._edges:
            edges, self._edges = map(np.concatenate, zip(*self._edges, strict=True)), []
            for rows, stopped, at in self._stalls.gang_edges(*edges):
                self._work(rows, at)
                self._stalls.follow(rows, stopped, at)
                for row, job in self._partial_rows.items():
                    own = rows == row
                    self.partial[job] += zip(at[own].tolist(), stopped[own].tolist(), strict=True)

    def follow_throttles(self, throttle: Reals, now: float) -> None:
        """A gang runs at the share of its most throttled server."""
        least = np.ones(len(self._whole))
        np.minimum.at(least, self.rows, throttle)
        self._stalls.throttle(least, now)

    def take_partial(self, t_s: float, calendar_ahead_s: float) -> list[PartialJob]:
        taken = []
        for row, job in self._partial_rows.items():
            edges = [(at + calendar_ahead_s, stopped) for at, stopped in self.partial[job]]
            self.partial[job].clear()
            speed = float(self._free_speed[row])
            name, throttle = self._by_row[row].launch.job_id, float(self._stalls.throttles[row])
            taken.append(PartialJob(t_s, name, speed, edges, throttle))
        return taken

    def _work(self, rows: Columns | slice, until: Reals | float) -> None:
        worked_to = self._worked_to[rows]
        since = np.maximum(worked_to, self._stalls.works_from[rows])
        self.progress_s[rows] += self._free_speed[rows] * np.maximum(until - since, 0.0)
        self._worked_to[rows] = np.maximum(worked_to, until)

    def timed_out(self, now: float) -> list[tuple[SimInstance, float]]:
        """Each with the time at which it failed."""
        stalls = self._stalls
        return [(self._by_row[row], float(stalls.fails_at[row])) for row in stalls.failed(now)]

    def advance(self, now: float) -> list[SimInstance]:
        """Work on at the speeds last set. Gives the instances that have finished."""
        self._work(slice(None), now)
        finished = (self.progress_s >= self._end_s).nonzero()[0].tolist()
        for row in finished:
            self.progress_s[row] = max(self._end_s[row], self._by_row[row].launch.progress_s or 0.0)
        return [self._by_row[row] for row in finished]

    def set_speeds(self, server_speed: Reals, now: float) -> float:
        """Each instance goes at its slowest server's speed. Gives the value of them all."""
        self._free_speed = self._whole.copy()
        np.minimum.at(self._free_speed, self.rows, server_speed)
        self.speed = self._free_speed * (self._stalls.works_from <= now)
        return float((self.speed * self._value).sum())

    def too_slow(self, saving: Flags, now: float) -> int:
        """How many run slower than their least speed. `saving` is by column."""
        resting = np.concatenate([self.rows[saving], (self._whole == 0).nonzero()[0]])
        return self._least_speeds.too_slow(now, self.progress_s, resting)

    def _write(self, kind: str, instance: SimInstance, at: float, fields: Line) -> None:
        if self._began_at is not None:
            t_s, launch = max(0.0, at - self._began_at), instance.launch
            self.lines.append(
                {"t_s": t_s, "type": kind, "job": launch.job_id, "instance": launch.token} | fields
            )
