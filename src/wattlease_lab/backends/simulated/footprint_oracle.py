"""Each lowering that a lease orders lies inside a commitment's footprint, or has passed the gate.

The footprints are those of the manual, worked out from what clients sent. The only other dips that
a leader orders by caps and pauses are smoothing, and those that pass the gate: its measurements,
and the cap under which a large gang saves.
"""

from collections.abc import Iterator
from math import inf
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.model.site import Site
from wattlease_lab import promised
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.misses import wait
from wattlease_lab.driver.script import climb_s
from wattlease_lab.plant.plant import Plant

BITES = 0.9
"""A cap over this share of a server's present draw only trims its swings."""
MISTIMED = 1.05
"""The lead counts caps at their measured speed, which may be a little under the true one."""
ON_ITS_WAY_S = 4.5
"""An order can reach its server for as long as a lease lasts."""


class AskedHold(NamedTuple):
    """A time for which somebody asked the site to be held down."""

    asked_s: float
    due_s: float
    end_s: float


class FootprintOracle:
    def __init__(self, site: Site, plant: Plant) -> None:
        self._site, self._plant = site, plant
        self._gated_at = np.full(len(site.servers), -inf)
        rated = set[str]().union(*(site.servers_in(x.where) for x in site.scopes if x.rating_w))
        self._rated = np.array([server.name in rated for server in site.servers])
        self._lowerings: list[tuple[float, str]] = []

    def gated(self, servers: Mask, now: float) -> None:
        """The leader has sent orders, and the gate has agreed to a dip on these servers."""
        if len(servers) == len(self._gated_at):
            self._gated_at[servers] = now

    def lowered(self, server: int, cap_w: float, held_back: bool, now: float) -> None:
        """A lease has made an agent set this cap, or throttle or pause its job.

        That lowers nothing if the job has ended, or has yet to come up to its draw.
        """
        plant = self._plant
        draw_w, wanted_w = plant.capped_draws()[server], plant.wanted_w()[server]
        at_work = plant.physics.running[server] and draw_w > BITES * wanted_w
        bites = not self._site.smooth and cap_w < BITES * draw_w
        if self._rated.any():  # A rating never ends, and slows a gang on all its servers.
            jobs = plant.load().jobs
            at_work = at_work and not self._rated[jobs == jobs[server]].any()
        if at_work and (held_back or bites) and now > self._gated_at[server] + ON_ITS_WAY_S:
            how = "throttled or paused" if held_back else f"capped at {cap_w:.0f} W"
            self._lowerings.append((now, f"{self._site.servers[server].name} was {how}"))

    def check(self, claims: list[AskedHold], zero: float) -> Iterator[Finding]:
        """The first lowering outside them all. A glide may begin as soon as it is asked for."""
        site = self._site
        lead_s = promised.lead_s(site.timing, site.ratings) * MISTIMED
        lead_s = inf if site.ramp_mw_per_min else lead_s
        back_s = promised.return_s(site) + climb_s(site)
        spans_s = [(max(x.asked_s, x.due_s - lead_s), x.end_s + back_s) for x in claims]
        for t_s, what in ((at - zero, what) for at, what in self._lowerings if at > zero > 0):
            if not any(from_s <= t_s <= to_s for from_s, to_s in spans_s):
                message = f"{what} at {t_s:.2f} s, which is in no commitment's footprint"
                yield Finding("footprint", message, wait("dip", t_s, t_s))
                return
