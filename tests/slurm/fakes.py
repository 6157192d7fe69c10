"""A Slurm and a cluster in memory, on a clock that the test moves."""

from datetime import UTC, datetime
from types import SimpleNamespace

from msgspec.structs import replace

from wattlease.adapters.slurm.adapter import Adapter
from wattlease.adapters.slurm.ports import Hold, QueueEntry, SlurmError, SlurmNode
from wattlease.adapters.slurm.rules import slurm_settings
from wattlease.api.errors import ApiError
from wattlease.model.site import Server, ServerType, Site, Workload
from wattlease.model.views import Page, Reservation

EPOCH = 1_800_000_000.0


def site_with(table: dict) -> Site:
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
    )


class FakeSlurm:
    def __init__(self) -> None:
        self.now = EPOCH
        self.jobs: dict[str, QueueEntry] = {}
        self.hold: Hold | None = None
        self.timed_out: list[str] = []
        self.unstartable: set[str] = set()
        self.down = False

    def add(self, id: int, *nodes: str, **fields) -> None:
        entry = QueueEntry(str(id), str(id), "RUNNING" if nodes else "PENDING", nodes=nodes)
        usual = {"started_at": self.now, "partitions": ("batch",)}
        self.jobs[entry.id] = replace(entry, **usual | fields)

    def change(self, id: str, **fields) -> None:
        self.jobs[id] = replace(self.jobs[id], **fields)

    def schedule(self) -> None:
        for job in list(self.jobs.values()):
            free = tuple(node.name for node in self._nodes() if node.free)[: job.node_count]
            if job.state != "PENDING":
                if job.limit_min and self.now > job.started_at + 60 * job.limit_min:
                    self.timed_out.append(self.jobs.pop(job.id).id)
            elif len(free) == job.node_count and self._may_start(job):
                self.change(job.id, state="RUNNING", nodes=free, started_at=self.now)

    def _may_start(self, job: QueueEntry) -> bool:
        held = self.held and job.reservation != self.hold.name
        return not held and job.reason == "None" and job.id not in self.unstartable

    @property
    def held(self) -> bool:
        return self.hold is not None and self.now < self.hold.ends_at

    def _nodes(self) -> list[SlurmNode]:
        busy = {node for job in self.jobs.values() for node in job.nodes}
        return [SlurmNode(f"g{n}", "batch", f"g{n}" not in busy) for n in range(1, 6)]

    def _answer(self, value):
        if self.down:
            raise SlurmError("slurmctld is down")
        return value

    def placed(self):
        return self._answer([job for job in self.jobs.values() if job.state != "PENDING"])

    def pending(self):
        return self._answer([job for job in self.jobs.values() if job.state == "PENDING"])

    def nodes(self):
        return self._answer(self._nodes())

    def holds(self):
        return self._answer([self.hold] if self.held else [])

    def begin_hold(self, nodes, for_s):
        self.hold = Hold(f"wattlease-{self.now}", self.now + for_s)

    def end_hold(self, hold, after_s):
        self.hold = Hold(hold.name, self.now + after_s)

    def admit(self, job, hold):
        self.change(job.id, reservation=hold.name if hold else "")

    def set_limit(self, job, limit_min, admin_comment):
        self.change(job.id, limit_min=limit_min, admin_comment=admin_comment)


class FakeCluster:
    """Its views have only the fields that the adapter reads."""

    def __init__(self, slurm: FakeSlurm) -> None:
        self._slurm = slurm
        self.views: dict[str, SimpleNamespace] = {}
        self.window = (0.0, 0.0)
        self.grants = 0
        self.reserved: list[tuple[str, int]] = []
        self.down = False
        self.lose_answers = False
        self.shown_as = "running"

    def begin_event(self, for_s: float) -> None:
        self.window = (self._slurm.now, self._slurm.now + for_s)

    @property
    def live(self) -> list[SimpleNamespace]:
        return [view for view in self.views.values() if view.state == "running"]

    def _reach(self) -> bool:
        """Whether the event is on, in which case every job that may be paused is."""
        if self.down:
            raise ApiError("unavailable", "no controller answers")
        holding = self._slurm.now < self.window[1]
        for view in self.views.values():
            view.action = "paused" if holding and view.spec.pause == "freeze" else "none"
        return holding

    def status(self):
        at, start, end = (datetime.fromtimestamp(t, UTC) for t in (self._slurm.now, *self.window))
        event = SimpleNamespace(state="holding" if self._reach() else "ended", start=start, end=end)
        return SimpleNamespace(at=at, holding_starts=self._reach(), events=[event])

    def jobs(self, *, state=None, affected=False, offset=0, limit=100):
        self._reach()
        views = [view for view in self.live if state in (None, self.shown_as)]
        if self.shown_as == "queued":
            views = [SimpleNamespace(**vars(view) | {"servers": []}) for view in views]
        views = [view for view in views if not affected or view.action != "none"]
        return Page(views[offset : offset + 2], len(views))

    def submit_job(self, id, spec, servers=()):
        self._reach()
        self.views[id] = SimpleNamespace(id=id, spec=spec, servers=servers, state="running")
        if self.lose_answers:
            raise ApiError("unavailable", "the leader died")

    def cancel_job(self, id):
        self._reach()
        self.views[id].state = "cancelled"

    def reserve_start(self, workload, servers):
        if self.grants == 0:
            return Reservation(False, "no room")
        self.grants -= 1
        self.reserved.append((workload, servers))
        return Reservation(True, "")


class World:
    def __init__(self, **table) -> None:
        self.site = site_with(table)
        self.slurm = FakeSlurm()
        self.cluster = FakeCluster(self.slurm)
        self.logged: list[str] = []
        self.restart()

    def restart(self) -> None:
        settings = slurm_settings(self.site)
        self.adapter = Adapter(self.site, settings, self.slurm, self.cluster, self._log)

    def _log(self, event: str, /, **fields: object) -> None:
        self.logged.append(event)

    def run(self, seconds: int = 1, adapter: bool = True) -> None:
        for _ in range(seconds):
            if adapter:
                self.adapter.step(self.slurm.now)
            self.slurm.schedule()
            self.slurm.now += 1

    def registered(self) -> list[tuple]:
        return sorted((v.spec.external, *v.servers, v.spec.pause) for v in self.cluster.live)

    def running(self) -> list[str]:
        return [job.id for job in self.slurm.jobs.values() if job.state == "RUNNING"]
