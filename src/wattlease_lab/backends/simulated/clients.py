"""The status readers and the operator, and how any client finds a controller."""

from collections.abc import Callable
from functools import partial

import msgspec

from wattlease.model import api
from wattlease.model.api import Outcome, Problem, Request
from wattlease.model.views import JobView, Page, Status
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.backends.simulated.grid import Grid, view_of
from wattlease_lab.backends.simulated.network import LATENCY_S
from wattlease_lab.backends.simulated.plan import Order
from wattlease_lab.record import StatusRead

PATIENCE_S = 0.5
"""How long a client waits for one controller before it also asks the next."""
RETRY_S = 0.05
DRAIN_S = 15.0


class Clients:
    def __init__(self, cluster: SimCluster, on_accept: Callable[[str], None]) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._rng = cluster.world.rng("clients")
        self.grid = Grid(cluster, self.ask, on_accept)
        self._reads = 0
        self.waiting = 0
        """Requests that have no answer yet."""
        self.status: Status | None = None
        self.jobs: list[JobView] | None = None
        self.cancelled: set[int] = set()
        """Job numbers. The plant cannot know of a job that was cancelled while it was parked."""

    def ask(self, request: Request, then: Callable[[Outcome], None] = lambda _: None) -> None:
        """Try one controller after another, until there is an answer or a definite error."""
        controllers = self._cluster.controllers
        tries, settled = [self._rng.randrange(len(controllers))], False

        def attempt(after: int) -> None:
            if not settled and after == tries[-1]:
                tries[-1] = number = after + 1
                self.ask_once(
                    controllers[number % len(controllers)], request, partial(reply, number)
                )
                self._world.after(PATIENCE_S, attempt, number)

        def reply(number: int, outcome: Outcome) -> None:
            nonlocal settled
            if isinstance(outcome, Problem) and outcome.code == "unavailable":
                self._world.after(RETRY_S, attempt, number)
            elif not settled:
                settled = True
                self.waiting -= 1
                then(outcome)

        self.waiting += 1
        attempt(tries[-1])

    def ask_once(
        self, controller: ControllerProcess, request: Request, reply: Callable[[Outcome], None]
    ) -> None:
        def answer(outcome: Outcome) -> None:
            self._world.after(self._rng.uniform(*LATENCY_S), reply, outcome)

        if controller.alive:
            arguments = controller.life, controller.request, request, answer
            self._world.after(self._rng.uniform(*LATENCY_S), controller.call, *arguments)
        else:
            answer(Problem("unavailable", "connection refused"))

    def read_status(self, every_s: float) -> None:
        """From now on, from each controller in turn."""
        self._world.after(every_s, self.read_status, every_s)
        self._reads += 1
        controller = self._cluster.controllers[self._reads % len(self._cluster.controllers)]
        self.ask_once(
            controller, api.GetStatus(), partial(self._read, controller.name, self._world.now)
        )

    def _read(self, controller: str, sent_at: float, outcome: Outcome) -> None:
        if isinstance(outcome, Problem):
            return
        world = self._world
        self.status = msgspec.json.decode(outcome, type=Status)
        if world.zero:
            line = StatusRead(world.t_s, sent_at - world.zero, self.status.accepted_ids, controller)
            self._cluster.history.append(line)

    def list_jobs(self) -> None:
        def keep(outcome: Outcome) -> None:
            self.jobs = view_of(outcome, Page[JobView]).items

        self.ask(api.ListJobs(limit=api.MAX_PAGE), keep)

    def submit(self, job: api.SubmitJob) -> None:
        self.ask(job, lambda outcome: self._world.note("client", view_of(outcome, JobView).id))

    def give(self, order: Order) -> None:
        """The cluster may turn it down, which is no fault."""
        genesis, rng = self._cluster.genesis, self._rng
        pausable = [job for job in genesis.running if job.spec.pause != "never"]
        if not pausable:
            return
        job = rng.choice(pausable)
        server = genesis.site.servers[job.servers[0]].name
        requests: dict[str, Request] = {
            "move": api.MoveJob(job.id, rng.choice((None, *genesis.site.halls))),
            "checkpoint": api.CheckpointJob(job.id),
            "cancel": api.CancelJob(job.id),
            "drain": api.DrainNode(server),
        }
        if order.kind == "cancel":
            self.cancelled.add(job.number)
        self._world.note("operator", repr(requests[order.kind]))
        self.ask(requests[order.kind], partial(self._given, order, server))

    def _given(self, order: Order, server: str, outcome: Outcome) -> None:
        if order.kind == "drain":
            self._world.after(DRAIN_S, self.ask, api.DrainNode(server, drain=False))
