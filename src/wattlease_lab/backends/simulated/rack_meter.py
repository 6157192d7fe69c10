"""The true power of the racks on which events are tried. The record has only halls'."""

import numpy as np

from wattlease.model.rollout import Rack
from wattlease.model.site import Site
from wattlease_lab.plant.plant import Plant
from wattlease_lab.record import Floats


class RackMeter:
    def __init__(self, site: Site, plant: Plant) -> None:
        self._site, self._plant = site, plant
        self._watched: dict[Rack, tuple[list[int], list[tuple[float, float]]]] = {}

    def watch(self, rack: Rack) -> None:
        servers = [n for n, x in enumerate(self._site.servers) if (x.hall, x.rack) == rack]
        self._watched.setdefault(rack, (servers, []))

    def step(self, t_s: float) -> None:
        for servers, samples in self._watched.values():
            samples.append((t_s, float(self._plant.draws()[servers].sum())))

    def between(self, rack: Rack, from_s: float, to_s: float) -> tuple[Floats, Floats]:
        """The times of its samples, and its watts."""
        t_s, power_w = np.array(self._watched[rack][1]).reshape(-1, 2).T
        inside = (from_s <= t_s) & (t_s <= to_s)
        return t_s[inside], power_w[inside]
