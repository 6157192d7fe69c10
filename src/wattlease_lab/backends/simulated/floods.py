"""Clients that flood the controllers with reads, which cost what they do on 12,000 servers."""

from functools import partial

from wattlease.model import api
from wattlease.model.api import Outcome, Problem, Request
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.backends.simulated.plan import Flood

COSTS_S = {b'{"items"': 0.015, b'"jobs_capped"': 0.01}
"""The time to make a full page and a preview, by a mark that only that answer has."""
BACK_OFF_S = 0.5
_REQUESTS: dict[str, Request] = {
    "jobs": api.ListJobs(limit=api.MAX_PAGE),
    "nodes": api.ListNodes(limit=api.MAX_PAGE),
    "preview": api.PreviewEvent(api.EventRequest("flood", 10, 60, drop_mw=0.001)),
}


def cost_s(answer: bytes) -> float:
    return sum(seconds for mark, seconds in COSTS_S.items() if mark in answer)


def begin(cluster: SimCluster, clients: Clients, flood: Flood) -> None:
    world = cluster.world

    def read(controller: ControllerProcess) -> None:
        if world.t_s < flood.at_s + flood.for_s:
            clients.ask_once(controller, _REQUESTS[flood.request], partial(answered, controller))

    def answered(controller: ControllerProcess, outcome: Outcome) -> None:
        world.after(BACK_OFF_S if isinstance(outcome, Problem) else 0.0, read, controller)

    world.note("client", repr(flood))
    for controller in cluster.controllers:
        controller.cost_s = cost_s
    for number in range(flood.clients):
        read(cluster.controllers[number % len(cluster.controllers)])
