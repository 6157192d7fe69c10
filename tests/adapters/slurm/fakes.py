"""A Slurm and a cluster in memory, on a clock that the test moves."""

import math
import re
from collections import Counter
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

from msgspec.structs import asdict, replace

from wattlease.adapters.slurm.adapter import SlurmAdapter
from wattlease.adapters.slurm.holds import is_hold
from wattlease.adapters.slurm.parts import named_jobs
from wattlease.adapters.slurm.ports import (
    JobStep,
    Policy,
    QueueEntry,
    SlurmError,
    SlurmNode,
    SlurmReservation,
)
from wattlease.adapters.slurm.rules import slurm_settings
from wattlease.api.errors import ApiError
from wattlease.ledger.job_book import is_next_revision
from wattlease.model.site import Server, ServerType, Site, Workload
from wattlease.model.views import Hold, Holds, Page, Reservation

DAY_S = 86_400
EPOCH = 1_800_000_000.0
OVERTIME_S = 300


def policy(**settings) -> Policy:
    """With the least that the adapter asks for, in order to slow a job."""
    least = dict.fromkeys(("overtime_s", "reservation_overrun_s", "overrun_s"), OVERTIME_S)
    return Policy(**least | {"kill_wait_s": 120, "has_our_epilog": True} | settings)


def site_with(table: dict, ramp_mw_per_s: float = 1.0) -> Site:
    """g1 to g4 in hall a, g5 in hall b, and c1, of another type, in hall a."""
    servers = [Server(f"g{n}", "gpu", "a" if n < 5 else "b", "r", "h") for n in range(1, 6)]
    workloads = (("train", "gpu", 6000), ("infer", "gpu", 3000), ("solve", "cpu", 1000))
    return Site(
        "s",
        (ServerType("gpu", 1000, 4000, 7000), ServerType("cpu", 300, 900, 1500)),
        tuple(Workload(*workload, slowdown=0.5) for workload in workloads),
        (*servers, Server("c1", "cpu", "a", "r", "h")),
        controllers=(),
        relays=(),
        stores=(),
        sections={"slurm": table},
        ramp_mw_per_s=ramp_mw_per_s,
    )


class FakeSlurm:
    """Five nodes of two CPUs. Like backfill with no plan, it starts whatever fits."""

    def __init__(self) -> None:
        self.now = EPOCH
        self.jobs: dict[str, QueueEntry] = {}
        self.more_nodes: list[SlurmNode] = []
        self.features: frozenset[str] = frozenset()
        self.step_list: list[JobStep] = []
        self.unread: set[str] = set()
        self.reserved: dict[str, SlurmReservation] = {}
        self.settings = policy()
        self.comments = dict.fromkeys(("g1", "g2", "g3", "g4", "g5"), "")
        self.timed_out: list[str] = []
        """A job whose step times out ends with it."""
        self.own_prolog_s = 0.0
        self.scripts: dict[str, str] = {}
        self.finished: list[str] = []
        self.finishes_after_s: dict[str, float] = {}
        self._later_s: Counter[str] = Counter()
        """Slurm moves an end that a change leaves in the past up to the present."""
        self.unstartable: set[str] = set()
        self.needs_nodes: dict[str, int] = {}
        """Jobs that gave no `--nodes`, and that take more than Slurm's estimate says."""
        self.unchangeable: set[str] = set()
        self.unraisable: set[str] = set()
        self.failure = SlurmError("Access/permission denied")
        self.down = False

    def add(self, id: int, *nodes: str, runs_s: float = math.inf, **fields) -> None:
        self.finishes_after_s[str(id)] = runs_s
        entry = QueueEntry(str(id), str(id), "RUNNING" if nodes else "PENDING", nodes=nodes)
        usual = {"started_at": self.now, "partitions": ("batch",), "exclusive": True}
        self.jobs[entry.id] = replace(entry, **usual | fields)

    def book(self, name: str, nodes: str, in_s: float, for_s: float, *flags: str) -> None:
        span = self.now + in_s, self.now + in_s + for_s
        self.reserved[name] = SlurmReservation(
            name, frozenset(nodes.split()), *span, frozenset(flags)
        )

    def change(self, id: str, **fields) -> None:
        self.jobs[id] = replace(self.jobs[id], **fields)

    def schedule(self) -> None:
        for job in list(self.jobs.values()):
            if job.state in ("PENDING", "COMPLETING") or job.id not in self.jobs:
                continue
            if job.state == "CONFIGURING":
                self._run_prolog(job)
            elif self.now > job.started_at + self.finishes_after_s[job.id]:
                self.finished.append(self.jobs.pop(job.id).id)
            elif self._is_overdue(job):
                doomed = [each.id for each in self.jobs.values() if each.whole == job.whole]
                self.timed_out += [self.jobs.pop(id).id for id in doomed]
        for job in sorted(
            self.pending(False), key=lambda job: (not job.reservation, -job.priority)
        ):
            nodes = tuple(node.name for node in self._nodes() if self._may_use(job, node))
            ready = job.reason == "None" and job.id not in self.unstartable
            if ready and len(nodes) >= (count := self.most_nodes(job)):
                nodes = nodes[:count]
                state = "CONFIGURING" if self.settings.has_our_prolog else "RUNNING"
                self.change(job.id, state=state, nodes=nodes, started_at=self.now)

    def _run_prolog(self, job: QueueEntry) -> None:
        """As `deploy/wattlease-slurm-prolog` does, for a job that cannot be requeued."""
        note = re.search(rf"wattlease-start={job.started_at:.0f}:(\d+)", job.admin_comment)
        begins_at = job.started_at + self.own_prolog_s
        holds = (hold for hold in self.holds if not hold.nodes.isdisjoint(job.nodes))
        heard = re.findall(r",heard=(\d+)", " ".join(self.comments.values()))
        is_judged = note or self.now - max(map(int, heard), default=0) < 15
        if not is_judged and any(x.overlaps(self.now, self.now + job.limit_s) for x in holds):
            return
        if self.now >= max(int(note[1]) if note else begins_at + 30, begins_at):
            self._later_s[job.id] = self.now - job.started_at
            self.change(job.id, state="RUNNING")

    def _is_overdue(self, job: QueueEntry) -> bool:
        ends = [self._ends_at(job) + self.settings.overtime_of(job)]
        ends += [it.started_at + 60 * it.limit_min for it in self.step_list if it.job == job.id]
        own = self.reserved.get(job.reservation)
        if own and "FLEX" not in own.flags:
            ends.append(own.ends_at + self.settings.reservation_overrun_s)
        return self.now > min(ends)

    def _ends_at(self, job: QueueEntry) -> float:
        return job.started_at + job.limit_s + self._later_s[job.id]

    def _may_use(self, job: QueueEntry, node: SlurmNode) -> bool:
        here = [each for each in self.jobs.values() if node.name in each.nodes]
        most = node.cpus * self.settings.sharing(job, node.partition)
        if len(here) >= (1 if job.exclusive else most) or node.name in job.excluded:
            return False
        if any(each.exclusive or each.ending for each in here):
            return False
        drawing = (
            x for x in self.reserved.values() if "MAGNETIC" in x.flags and node.name in x.nodes
        )
        own = self.reserved.get(job.reservation) or next(drawing, None)
        if own and own.flags & {"OVERLAP", "MAINT"}:
            return True
        others = (
            each for each in self.reserved.values() if each != own and node.name in each.nodes
        )
        crossed = any(each.overlaps(self.now, self.now + job.limit_s) for each in others)
        return not crossed and (own is None or node.name in own.nodes or "ANY_NODES" in own.flags)

    @property
    def holds(self) -> list[SlurmReservation]:
        return [it for it in self.reserved.values() if is_hold(it) and it.ends_at > self.now]

    @property
    def held(self) -> bool:
        return any(hold.starts_at <= self.now for hold in self.holds)

    def _nodes(self) -> list[SlurmNode]:
        used = Counter()
        for job in self.jobs.values():
            used.update(dict.fromkeys(job.nodes, 2 if job.exclusive else 1))
        nodes = [SlurmNode(f"g{n}", "batch", True, 2, 2, self.features) for n in range(1, 6)]
        return [replace(it, idle_cpus=max(2 - used[it.name], 0)) for it in nodes + self.more_nodes]

    def _answer(self, value):
        if self.down:
            raise SlurmError("slurmctld is down")
        return value

    def placed(self):
        jobs = [job for job in self.jobs.values() if job.state != "PENDING"]
        return self._answer([replace(job, ends_at=self._ends_at(job)) for job in jobs])

    def pending(self, asked=True):
        jobs = [job for job in self.jobs.values() if job.state == "PENDING"]
        return self._answer(jobs) if asked else jobs

    def most_nodes(self, job):
        return self.needs_nodes.get(job.id, job.node_count)

    def script(self, job):
        return self.scripts.get(job.id, "")

    def steps(self):
        return self._answer([step for step in self.step_list if step.job in self.jobs])

    def steps_unread(self):
        return self.unread

    def nodes(self):
        return self._answer(self._nodes())

    def node_comments(self):
        return self._answer(dict(self.comments))

    def comment_node(self, node, comment):
        self.comments[node] = comment

    def reservations(self):
        return self._answer(list(self.reserved.values()))

    def policy(self):
        return self._answer(self.settings)

    def reserve(self, name, nodes, starts_at, ends_at):
        flags = frozenset({"FLEX", "OVERLAP"})
        self.reserved[name] = SlurmReservation(name, frozenset(nodes), starts_at, ends_at, flags)

    def move_end(self, reservation, ends_at):
        self.reserved[reservation.name] = replace(self.reserved[reservation.name], ends_at=ends_at)

    def set_nodes(self, reservation, nodes):
        self.reserved[reservation.name] = replace(reservation, nodes=frozenset(nodes))

    def lift(self, reservation):
        del self.reserved[reservation.name]

    def change_job(self, job, change):
        raised = 60 * (change.limit_min or 0) > self.jobs[job.id].limit_s
        if job.id in self.unchangeable or (raised and job.id in self.unraisable):
            raise self.failure
        self.change(job.id, **{key: new for key, new in asdict(change).items() if new is not None})
        if change.limit_min and job.nodes:
            self._later_s[job.id] += max(self.now - self._ends_at(self.jobs[job.id]), 0)

    def limit_step(self, step, limit_min):
        first = replace(
            step, name=step.name.replace(f"+{step.component}", "+0"), limit_min=limit_min
        )
        others = [it for it in self.step_list if (it.job, it.name) != (first.job, first.name)]
        self.step_list = sorted([*others, first], key=lambda it: (it.job, it.name))

    def unlimit_steps(self, job):
        self.step_list = [step for step in self.step_list if step.job != job.id]

    def end_step(self, step, limit_min):
        self.limit_step(step, limit_min)


class FakeCluster:
    """Its views have only the fields that the adapter reads."""

    def __init__(self, slurm: FakeSlurm) -> None:
        self.standing_limits = []
        self.speakers: set[str] = set()
        self.named: list[tuple[tuple[str, ...], bool]] = []
        """Of the questions that named servers: those, and whether the job was running."""
        self._slurm = slurm
        self.views: dict[str, SimpleNamespace] = {}
        self.windows: list[tuple[float, float]] = []
        self.cut_short: list[tuple[float, float]] = []
        self.armed: list[tuple[float, float]] = []
        """The periods of reserves."""
        self.deadline_s = 0.0
        self.capped: set[str] = set()
        self.grants = 0
        self.most_servers = 5
        self.asked: list[tuple] = []
        self.reserved: list[tuple[str, int]] = []
        self.occupied: list[dict[str, float | None]] = []
        self.down = False
        self.lose_answers = False
        self.fault = None
        self.shown_as = "running"
        self.silent: set[str] = set()
        """A job that is let go on one of these stays `stopping`."""
        self.refusal: ApiError | None = None

    def begin_event(self, for_s: float) -> None:
        self.windows = [(self._slurm.now, self._slurm.now + for_s)]

    def book(self, in_s: float, for_s: float) -> None:
        self.windows.append((self._slurm.now + in_s, self._slurm.now + in_s + for_s))

    def cancel(self, index: int) -> None:
        since, until = self.windows.pop(index)
        if since < self._slurm.now:
            self.cut_short.append((since, min(until, self._slurm.now)))

    @property
    def logged(self) -> list[tuple[float, float]]:
        return sorted(self.windows + self.cut_short)

    @property
    def live(self) -> list[SimpleNamespace]:
        return [view for view in self.views.values() if view.state == "running"]

    def _reach(self) -> None:
        """While an event is on, every job that may be paused is."""
        if self.down:
            raise ApiError("unavailable", "no controller answers")
        holding = any(since <= self._slurm.now < until for since, until in self.windows)
        for view in self.views.values():
            if view.state == "stopping" and self.silent.isdisjoint(view.servers):
                view.state = "done"
            view.action = "capped" if self.capped.intersection(view.servers) else "none"
            if holding and view.spec.pause != "never":
                view.action = "paused"

    def _spans(self):
        self._reach()
        live = sorted(window for window in self.windows if window[1] > self._slurm.now)
        return _date(self._slurm.now), [tuple(map(_date, window)) for window in live]

    def status(self):
        at, _ = self._spans()
        events = [
            SimpleNamespace(
                state="ended" if end <= at else "holding" if due <= at else "booked",
                start=due - timedelta(seconds=self.deadline_s),
                due=due,
                end=end,
                targets=[SimpleNamespace(since=due)],
            )
            for due, end in (map(_date, window) for window in self.logged)
        ]
        return SimpleNamespace(at=at, events=events, standing_limits=self.standing_limits)

    def report_occupancy(self, occupied, fault=None, *, scheduler):
        self.speakers.add(scheduler)
        at, spans = self._spans()
        self.fault = fault
        self.occupied += (
            [] if fault else [{name: each.left_s for each in occupied for name in each.servers}]
        )
        armed = [tuple(map(_date, span)) for span in self.armed if span[1] > self._slurm.now]
        holds = [Hold(*span) for span in spans] + [Hold(*span, standing=True) for span in armed]
        return Holds(at, holds)

    def jobs(self, *, state=None, affected=False, offset=0, limit=100):
        self._reach()
        views = [view for view in self.live if state in (None, self.shown_as)]
        if state == "stopping":
            views = [view for view in self.views.values() if view.state == state]
        elif self.shown_as == "queued":
            views = [SimpleNamespace(**vars(view) | {"servers": []}) for view in views]
        views = [view for view in views if not affected or view.action != "none"]
        return Page(views[offset : offset + 2], len(views))

    def submit_job(self, id, spec, servers=(), team=None):
        self._reach()
        holders = (view for view in self.views.values() if view.state != "done")
        if any(set(view.servers) & set(servers) for view in holders):
            raise ApiError("conflict", "a server runs another job")
        if self.refusal:
            raise self.refusal
        self.views[id] = SimpleNamespace(id=id, spec=spec, servers=servers, state="running")
        self.views[id].team = team or "default"
        if self.lose_answers:
            raise ApiError("unavailable", "the leader died")

    def amend_job(self, id, spec, team=None):
        self._reach()
        assert is_next_revision(self.views[id].spec, spec)
        self.views[id].spec = spec
        self.views[id].team = team or self.views[id].team

    def finish_job(self, id, servers=()):
        self._reach()
        view = self.views[id]
        view.servers = tuple(name for name in view.servers if name not in servers)
        view.state = view.state if servers else "stopping"
        self._reach()

    def reserve_start(
        self,
        workload,
        servers,
        full_speed=False,
        server_share=None,
        names=(),
        running=False,
        *,
        scheduler,
        least_speed=None,
        **terms,
    ):
        self.speakers.add(scheduler)
        floor = [least_speed] if least_speed else []
        self.named += [(names, running)] * bool(names)
        self.asked.append((servers, *terms.values(), *["full speed"] * full_speed, *floor))
        if self.grants == 0 or servers > self.most_servers:
            return Reservation(False, "no room")
        self.grants -= 1
        self.reserved.append((workload, servers))
        return Reservation(True, "")


def _date(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)


class World:
    def __init__(self, slurm=None, ramp_mw_per_s=1.0, ramp_mw_per_min=None, **table) -> None:
        self.site = replace(site_with(table, ramp_mw_per_s), ramp_mw_per_min=ramp_mw_per_min)
        self.slurm = slurm or FakeSlurm()
        self.cluster = FakeCluster(self.slurm)
        self.logged: list[str] = []
        self.standby: SlurmAdapter | None = None
        self.restart()

    def restart(self) -> None:
        """Under the same name, so that it need not wait for its seat."""
        self.adapter = self.new_adapter("first")

    def new_adapter(self, name: str, cluster=None) -> SlurmAdapter:
        settings, cluster = slurm_settings(self.site), cluster or self.cluster
        return SlurmAdapter(name, self.site, settings, self.slurm, cluster, self._log)

    def add_standby(self) -> None:
        self.standby = self.new_adapter("second")

    def _log(self, event: str, /, **fields: object) -> None:
        assert "traceback" not in fields, fields["traceback"]
        self.logged.append(event)

    def run(self, seconds: int = 1, adapter: bool = True) -> None:
        """Without `adapter` the first is dead, and only a standby can act."""
        for _ in range(seconds):
            for each in filter(None, (adapter and self.adapter, self.standby)):
                each.step(self.slurm.now)
            self.slurm.schedule()
            self.slurm.now += 1

    def registered(self) -> list[tuple]:
        return sorted((v.spec.external, *v.servers, v.spec.pause) for v in self.cluster.live)

    def sliced(self) -> dict[str, list[str]]:
        """By server: the jobs that a pause would stop."""
        live = (view for view in self.cluster.live if view.spec.pause == "slice")
        return {server: [*named_jobs(view.spec)] for view in live for server in view.servers}

    def running(self) -> list[str]:
        return [job.id for job in self.slurm.jobs.values() if job.state == "RUNNING"]
