"""The site's servers as arrays. A change to the inventory makes a new one, and a new term."""

import numpy as np

from wattlease.control.arrays import Floats, Mask, sum_by
from wattlease.model.api import ProblemError
from wattlease.model.site import SILENT_SHARE, Site

WHOLE_SITE = -1
"""A scope is a hall's index, or this."""


class Inventory:
    def __init__(self, site: Site, has_switches: bool) -> None:
        self.site = site
        self.count = len(site.servers)
        self.halls = len(site.halls)
        self.silent_budget = int(self.count * SILENT_SHARE + 1e-9)
        self.names = [server.name for server in site.servers]
        self.ratings = site.ratings
        """The site's, but that caps count as slow as they have been seen to be."""
        self.hall_index = {name: index for index, name in enumerate(site.halls)}
        self.type_index = {kind.name: index for index, kind in enumerate(site.server_types)}
        self.workload_index = {each.name: index for index, each in enumerate(site.workloads)}
        self.hall = np.array([self.hall_index[server.hall] for server in site.servers])
        self._runs = np.flatnonzero(np.diff(self.hall, prepend=-1))
        """Where each stretch of servers in one hall begins."""
        self.type = np.array([self.type_index[server.type] for server in site.servers])
        racks: dict[tuple[str, str], int] = {}
        self.rack = np.array(
            [racks.setdefault((server.hall, server.rack), len(racks)) for server in site.servers]
        )
        self.racks = list(racks)
        self.idle_w = self._by_type("idle_w")
        self.min_cap_w = self._by_type("min_cap_w")
        self.safe_cap_w = self._by_type("leaseless_cap_w")
        self.peak_w = self._by_type("peak_w")
        self.off_w = self._by_type("off_w")
        self.boot_s = self._by_type("boot_s")
        self.checkpoint_w = self._by_type("checkpoint_w")
        self.served = [np.array(site.served_by(relay), int) for relay in range(len(site.relays))]
        relay_index = {name: index for index, name in enumerate(site.relay_named)}
        pairs = [relay_index[name] for n in range(self.count) for name in site.relays_of(n)]
        self.first_relay, self.second_relay = np.array(pairs[::2]), np.array(pairs[1::2])
        self.most_in_a_hall = site.most_in_a_hall
        self.may_sleep = has_switches and "slurm" not in site.sections
        """Another scheduler would go on giving work to servers that we had switched off."""
        slurm = site.sections.get("slurm")
        self.scheduler_poll_s: float | None = None if slurm is None else slurm.get("poll_s", 1.0)
        """How often another scheduler's adapter reports, if the site has one."""
        self.site_metered = "site_meter" in site.sections.get("devices", {})
        self._everywhere = np.ones(self.count, bool)
        self.sizes = self.by_scope(self._everywhere)

    def _by_type(self, name: str) -> Floats:
        values = np.array([getattr(kind, name) for kind in self.site.server_types], np.float32)
        return values[self.type]

    def scope(self, hall: str | None) -> int:
        if hall is None:
            return WHOLE_SITE
        if hall not in self.hall_index:
            known = ", ".join(self.site.halls)
            raise ProblemError("invalid", f"there is no hall {hall!r}; the halls are {known}")
        return self.hall_index[hall]

    def within(self, scope: int) -> Mask:
        return self._everywhere if scope == WHOLE_SITE else np.equal(self.hall, scope)

    def total(self, values: Floats, scope: int) -> float:
        chosen = values if scope == WHOLE_SITE else values[self.hall == scope]
        return float(chosen.sum(dtype=np.float64))

    def by_hall(self, values: Floats | Mask) -> Floats:
        runs = np.add.reduceat(values, self._runs, dtype=np.float64)
        return sum_by(self.hall[self._runs], runs, self.halls)

    def by_scope(self, values: Floats | Mask) -> Floats:
        """By hall, and then for the site."""
        by_hall = self.by_hall(values)
        return np.append(by_hall, by_hall.sum())
