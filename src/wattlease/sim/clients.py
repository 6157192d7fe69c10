"""The grid's client, the status readers and the operator. They write only what they saw."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from wattlease.drill.checks.findings import offer_id
from wattlease.drill.record import EventAnswer, EventCancelled, EventSent, StatusRead
from wattlease.drill.scenario import Event
from wattlease.model import api
from wattlease.model.api import Outcome, Problem, Request
from wattlease.model.views import EventView, JobView, Page, Status
from wattlease.sim.cluster import Cluster
from wattlease.sim.controllers import ControllerProcess
from wattlease.sim.network import LATENCY_S
from wattlease.sim.plan import Order
from wattlease.sim.world import ViolationError

View = TypeVar("View")

PATIENCE_S = 0.5
"""How long a client waits for one controller before it also asks the next."""
RETRY_S = 0.05
DRAIN_S = 15.0


class Clients:
    def __init__(self, cluster: Cluster, on_accept: Callable[[str], None]) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._rng = cluster.world.rng("clients")
        self._on_accept = on_accept
        self._reads = 0
        self.waiting = 0
        """Requests that have no answer yet."""
        self.status: Status | None = None
        self.jobs: list[JobView] | None = None
        self.cancelled: set[int] = set()
        """Job numbers. The plant cannot know of a job that was cancelled while it was parked."""
        self.turned_down: dict[str, Problem] = {}
        """Events that got an error in place of an answer."""

    def ask(self, request: Request, then: Callable[[Outcome], None] = lambda _: None) -> None:
        """Try one controller after another, until there is an answer or a definite error."""
        controllers = self._cluster.controllers
        tries, settled = [self._rng.randrange(len(controllers))], False

        def attempt(after: int) -> None:
            if not settled and after == tries[-1]:
                tries[-1] = number = after + 1
                self._once(controllers[number % len(controllers)], request, partial(reply, number))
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

    def _once(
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
        self._once(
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
            self.jobs = _view(outcome, Page[JobView]).items

        self.ask(api.ListJobs(limit=api.MAX_PAGE), keep)

    def submit(self, job: api.SubmitJob) -> None:
        self.ask(job, lambda outcome: self._world.note("client", _view(outcome, JobView).id))

    def send_event(self, event: Event) -> None:
        t_s = self._world.t_s
        request = api.EventRequest(
            event.id,
            event.deadline_s,
            event.hold_s,
            event.drop_mw,
            event.limit_mw,
            self._world.calendar(event.notice_s),
            None if event.hall is None else str(event.hall),
        )
        times_s = t_s + event.notice_s, event.deadline_s, event.hold_s
        self._cluster.record(
            EventSent(t_s, event.id, *times_s, event.hall, event.drop_mw, event.limit_mw)
        )
        self.ask(api.SubmitEvent(request), partial(self._answered, event, request))

    def _answered(self, event: Event, request: api.EventRequest, outcome: Outcome) -> None:
        if isinstance(outcome, Problem):
            self._world.note("client", "turned down", id=event.id, problem=outcome)
            self.turned_down[event.id] = outcome
            return
        view = _view(outcome, EventView)
        figures = view.baseline_mw, view.target_mw, view.feasible_mw, view.reason
        self._cluster.record(EventAnswer(self._world.t_s, view.id, view.result, *figures))
        again = api.SubmitEvent(request), partial(_check_same, view)
        self._world.after(self._rng.uniform(1, 30), self.ask, *again)
        if view.result == "accepted":
            self._on_accept(event.id)
            if event.cancel_s is not None:
                self._world.at(event.cancel_s, self._cancel, event.id)
        elif event.take_offer and view.feasible_mw:
            offer = replace(
                event,
                id=offer_id(event.id),
                drop_mw=view.feasible_mw,
                limit_mw=None,
                take_offer=False,
            )
            self.send_event(offer)

    def _cancel(self, name: str) -> None:
        self._cluster.record(EventCancelled(self._world.t_s, name))
        self.ask(api.CancelEvent(name), partial(_check_known, name))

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


def _view(outcome: Outcome, kind: type[View]) -> View:
    if isinstance(outcome, Problem):
        raise ViolationError("process", f"a valid request was answered with {outcome}")
    return msgspec.json.decode(outcome, type=kind)


def _check_same(first: EventView, outcome: Outcome) -> None:
    again = None if isinstance(outcome, Problem) else _view(outcome, EventView)
    answer = first.result, first.baseline_mw, first.target_mw, first.feasible_mw
    if not again or answer != (again.result, again.baseline_mw, again.target_mw, again.feasible_mw):
        raise ViolationError("reads", f"{first.id} was sent again, and got another answer")


def _check_known(name: str, outcome: Outcome) -> None:
    if isinstance(outcome, Problem) and outcome.code == "not_found":
        raise ViolationError("reads", f"{name} was accepted, and then unknown to a cancel")
