"""A server that has no lease and cannot cap must throttle or pause its job instead.

The audit of leases reads only power, and so has to leave such servers out.
"""

import numpy as np

from wattlease.model.site import Site
from wattlease_lab import promised
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.world import ViolationError
from wattlease_lab.faults.leaseless import CLEARLY_OVER, LeaseMonitor
from wattlease_lab.plant.hardware import Running

LOOK_S = 0.25


class StuckOracle:
    def __init__(self, cluster: SimCluster) -> None:
        self._cluster, site = cluster, cluster.genesis.promised_site()
        self._monitor = LeaseMonitor(site)
        self._allowed_s = promised.stuck_pause_s(site.timing, site.ratings) + LOOK_S
        self._lone_jobs = {job.number for job in cluster.genesis.running if _is_lone(job, site)}
        self._over_since: dict[int, float] = {}
        self._look()

    def _look(self) -> None:
        cluster, now = self._cluster, self._cluster.world.now
        cluster.world.after(LOOK_S, self._look)
        over = self._monitor.excess(cluster.plant.capped_draws()) == CLEARLY_OVER
        owing = filter(self._must_pause, np.flatnonzero(over & cluster.plant.stuck()).tolist())
        self._over_since = {index: self._over_since.get(index, now) for index in owing}
        for index, since in self._over_since.items():
            if now - since > self._allowed_s:
                name, ran = cluster.servers[index].name, f"ran on for {now - since:.2f} s"
                raise ViolationError("lease", f"{name} cannot cap, and {ran} with no lease")

    def _must_pause(self, index: int) -> bool:
        server = self._cluster.servers[index]
        if not server.up or not server.oracle.lapsed:
            return False
        hardware = server.agent.hardware
        if self._cluster.plant.speed_caps_w()[index] > server.kind.min_cap_w:
            return False  # Its job's least speed allows no throttle.
        if not (rank := hardware.scan()) or rank.job not in self._lone_jobs or hardware.paused:
            return False
        return rank.pausable or hardware.share() > rank.least_share + server.oracle.watts_share


def _is_lone(job: Running, site: Site) -> bool:
    """Whether none of the guarantee's three exceptions can apply to it."""
    kind = site.type_named[site.servers[job.servers[0]].type]
    fits = kind.min_cap_w - kind.idle_w <= site.ramp_mw_per_s * 1e6
    return len(job.servers) == 1 and not job.spread and job.spec.pause != "never" and fits
