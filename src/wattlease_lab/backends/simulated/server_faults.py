"""Servers that fail their jobs, and the operator who sets that right afterwards.

Such a fault does nothing until a job saves or starts there, so each comes with a move.
"""

from collections import Counter

from wattlease.model import api
from wattlease.model.views import JobView, Page
from wattlease_lab.backends.simulated.clients import Clients, view_of
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.servers import SimServer
from wattlease_lab.plant.ailments import Ailment

MOST_BAD = 2
"""At a time. A job that fails on three servers is rightly given up."""
TIDY_AFTER_S = (5.0, 30.0, 90.0, 200.0)
"""From a fault's end. A server may be blamed well after that, once its job has run elsewhere."""


class ServerFaults:
    def __init__(self, cluster: SimCluster, faults: ScenarioFaults, clients: Clients) -> None:
        self._cluster, self._faults, self._clients = cluster, faults, clients
        self._world, self._rng = cluster.world, cluster.world.rng("server faults")

    def failed_save(self, for_s: float) -> None:
        if busy := self._move_one():
            self._afflict(busy, "failed_save", for_s)

    def full_server(self, for_s: float) -> None:
        """The server that a job is leaving, or those that it may be given."""
        busy = self._move_one()
        for server in [busy] if busy and self._rng.random() < 0.4 else self._next_free():
            self._afflict(server, "full_disk", for_s)

    def bad_server(self, for_s: float) -> None:
        self._move_one()
        for server in self._next_free():
            self._afflict(server, "bad_server", for_s)

    def agent_disk(self, for_s: float) -> None:
        """An agent restarts on an empty disk, at some point of a move or well apart from it."""
        server = self._move_one() or self._rng.choice(self._cluster.servers)
        strike = self._faults.strike, "wipe", "agent", [server.name], self._rng.uniform(0.01, 1)
        self._world.after(self._rng.random() * for_s * self._rng.choice((0.05, 1)), *strike)

    def _move_one(self) -> SimServer | None:
        """Ask for a job to be moved, and give one of its servers."""
        names = {job.number: job.id for job in self._cluster.genesis.running}
        ranks = ((each, each.agent.hardware.scan()) for each in self._cluster.servers)
        movable = [(each, x.job) for each, x in ranks if x and x.pausable and x.job in names]
        if not movable:
            return None
        server, number = self._rng.choice(movable)
        self._clients.ask(api.MoveJob(names[number]))
        return server

    def _next_free(self) -> list[SimServer]:
        """The first free server of a hall and type is the one that the next job gets."""
        site, seen, firsts = self._cluster.site, Counter[tuple[str, str]](), []
        for server, place in zip(self._cluster.servers, site.servers, strict=True):
            if server.agent.hardware.scan() is None:
                seen[place.hall, place.type] += 1
                firsts += [server] * (seen[place.hall, place.type] == 1)
        return self._rng.sample(firsts, min(MOST_BAD, len(firsts)))

    def _afflict(self, server: SimServer, ailment: Ailment, for_s: float) -> None:
        self._faults.strike(ailment, "agent", [server.name], for_s)
        for after_s in TIDY_AFTER_S:
            self._world.after(for_s + after_s, self._tidy)

    def _tidy(self) -> None:
        status = self._clients.status
        for server in status.faulty_servers if status else ():
            self._clients.ask(api.DrainNode(server.name, drain=False))
        self._clients.ask(api.ListJobs(limit=api.MAX_PAGE, state="failed"), self._restart)

    def _restart(self, outcome: api.Outcome) -> None:
        for job in view_of(outcome, Page[JobView]).items:
            self._clients.ask(api.RestartJob(job.id))
