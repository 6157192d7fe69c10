"""Evidence for the lease promise, from what the fault injector did and what the plant saw."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from wattlease.model.site import Site
from wattlease_lab import promised
from wattlease_lab.record import Floats, LeaseAudit

_ROUNDING_W = 0.5
_NOISE_DEVIATIONS = 4
_EXAMPLES = 3
_OVER, CLEARLY_OVER = 1, 2


def out_of_reach(site: Site, down: Collection[str]) -> NDArray[np.bool_]:
    """The servers that no leader can reach while these nodes are dead, frozen or cut off."""
    return _cut_off(site, down) | _has_no_quorum(site, down)


def _has_no_quorum(site: Site, down: Collection[str]) -> bool:
    up = sum(controller.name not in down for controller in site.controllers)
    return up <= len(site.controllers) // 2


def _cut_off(site: Site, down: Collection[str]) -> NDArray[np.bool_]:
    """The servers that reach no relay."""
    lost = np.zeros(len(site.servers), bool)
    lost[[site.index_of[name] for name in down if name in site.index_of]] = True
    if sum(relay.name in down for relay in site.relays) > 1:
        lost |= [all(relay in down for relay in site.relays_of(n)) for n in range(len(lost))]
    return lost


class LeaseMonitor:
    """Holds each server that cannot have a lease to `promised.self_cap_s`, and any longest grace.

    That time covers one ignored cap command. Each further one that the plant ignored earns the
    server one more check of its meter.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        kinds = [site.type_named[server.type] for server in site.servers]
        self._safe_w = np.array([promised.safe_cap_w(kind) for kind in kinds])
        self._grace_s = promised.longest_grace_s(site)
        self._since_s = np.full(len(kinds), np.inf)
        self._no_quorum_s = np.inf
        self._over_since_s = np.full(len(kinds), np.inf)
        self._ignored_before = np.zeros(len(kinds))

    def set_down(self, down: Collection[str], now_s: float) -> None:
        """Name every node that is now dead, frozen or cut off."""
        lost = out_of_reach(self._site, down)
        self._since_s = np.where(lost, np.minimum(self._since_s, now_s), np.inf)
        no_quorum = _has_no_quorum(self._site, down)
        self._no_quorum_s = min(self._no_quorum_s, now_s) if no_quorum else np.inf
        # One that reaches a relay again may be given what is left of the last quorum's lease.
        if now_s < self._no_quorum_s + self._site.timing.lease_s:
            self._since_s[~_cut_off(self._site, down)] = self._no_quorum_s

    def excess(self, draw_w: Floats, speed_caps_w: Floats | float = 0.0) -> NDArray[np.uint64]:
        """By server: 0 up to its safe cap, 1 above it, and 2 if its meter must show that.

        A job's least speed raises the safe caps of its servers to `speed_caps_w`.
        """
        ratings, safe_w = self._site.ratings, np.maximum(self._safe_w, speed_caps_w)
        unseen = ratings.meter_bias + _NOISE_DEVIATIONS * ratings.meter_noise
        excess = np.zeros(len(draw_w), np.uint64)
        excess[draw_w > safe_w + _ROUNDING_W] = _OVER
        excess[draw_w > safe_w * (1 + unseen) + _ROUNDING_W] = CLEARLY_OVER
        return excess

    def audit(
        self,
        now_s: float,
        draw_w: Floats,
        stuck: NDArray[np.bool_],
        ignored: NDArray[np.uint64],
        speed_caps_w: Floats | float = 0.0,
    ) -> LeaseAudit | None:
        """Call a few times a second. `ignored` counts each server's ignored cap commands ever."""
        return self.audit_excess(now_s, self.excess(draw_w, speed_caps_w), stuck, ignored)

    def audit_excess(
        self,
        now_s: float,
        excess: NDArray[np.uint64],
        stuck: NDArray[np.bool_],
        ignored: NDArray[np.uint64],
    ) -> LeaseAudit | None:
        ratings = self._site.ratings
        check_s = promised.cap_check_s(ratings)
        self._ignored_before = np.where(np.isinf(self._since_s), ignored, self._ignored_before)
        failures = ignored - self._ignored_before
        # After an ignored command only the meter can tell, and it cannot show a small excess.
        above = excess >= np.where(failures > 0, CLEARLY_OVER, _OVER)
        self._over_since_s = np.where(above, np.minimum(self._over_since_s, now_s), np.inf)

        due_s = self._since_s + promised.self_cap_s(self._site.timing, ratings) + self._grace_s
        leaseless = now_s >= due_s
        if not leaseless.any():
            return None
        retried_s = np.maximum(
            due_s + (failures - 1) * check_s,
            self._over_since_s + failures * check_s + ratings.cap_settle_s,
        )
        retrying = (failures > 0) & (now_s < retried_s)
        over = np.flatnonzero(leaseless & above & ~stuck & ~retrying)
        examples = [self._site.servers[index].name for index in over[:_EXAMPLES]]
        return LeaseAudit(
            now_s, int(leaseless.sum()), int((leaseless & stuck).sum()), len(over), examples
        )
