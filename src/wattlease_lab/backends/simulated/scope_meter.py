"""The true power of the feeds, rows and racks that have promises. The record has only halls'."""

import numpy as np

from wattlease.model.site import Site
from wattlease.model.tree import Where
from wattlease_lab.plant.plant import Plant
from wattlease_lab.record import Floats


class ScopeMeter:
    def __init__(self, site: Site, plant: Plant) -> None:
        self._site, self._plant = site, plant
        self._watched: dict[Where, tuple[list[int], list[tuple[float, Floats]]]] = {}

    def watch(self, where: Where) -> None:
        servers = sorted(map(self._site.index_of.__getitem__, self._site.servers_in(where)))
        self._watched.setdefault(where, (servers, []))

    def watches(self, where: Where) -> bool:
        return where in self._watched

    def step(self, t_s: float) -> None:
        for servers, samples in self._watched.values():
            samples.append((t_s, self._plant.draws()[servers]))

    def between(self, where: Where, from_s: float, to_s: float) -> tuple[Floats, Floats]:
        """The times of its samples, and its watts."""
        t_s, each_w = self._by_server(where, from_s, to_s)
        return t_s, each_w.sum(axis=1)

    def most_with_new_jobs_w(self, where: Where, from_s: float, to_s: float) -> float:
        """Its highest power, if the servers that were idle at first had all along drawn their most.

        A job that starts while others are held down adds to a baseline that nobody has read whole.
        """
        servers, each_w = self._watched[where][0], self._by_server(where, from_s, to_s)[1]
        idle_w = [self._site.type_named[self._site.servers[n].type].idle_w for n in servers]
        new = each_w[0] <= np.array(idle_w) + 1
        return float(np.where(new, each_w.max(axis=0), each_w).sum(axis=1).max())

    def _by_server(self, where: Where, from_s: float, to_s: float) -> tuple[Floats, Floats]:
        servers, samples = self._watched[where]
        inside = [sample for sample in samples if from_s <= sample[0] <= to_s]
        each_w = np.array([watts for _, watts in inside]).reshape(-1, len(servers))
        return np.array([t_s for t_s, _ in inside]), each_w
