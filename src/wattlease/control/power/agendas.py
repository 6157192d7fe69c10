"""Making the agenda from all that has been promised or let in, whether logged yet or not."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.bounds.failed_caps import likely_failures
from wattlease.control.copies.manager import CopyManager
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.arrivals import Arrivals
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.depths import has_slow_cap
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.governor import Governor
from wattlease.control.power.parking import Rates
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import failed_cap_chance
from wattlease.model.leases import Phase
from wattlease.model.site import Site

USABLE_BANDWIDTH = 0.7


@dataclass(eq=False)
class AgendaSource:
    commitments: Commitments
    arrivals: Arrivals
    copy_manager: CopyManager
    governor: Governor
    ramp: RampDesk
    answers_per_s: Callable[[], float]
    _floor_cache: tuple[int, FloorCache] | None = None
    _agenda: tuple[int, Agenda] | None = None

    def current(self, snapshot: SiteSnapshot) -> Agenda:
        floor_cache, commitments = self._floors(snapshot), self.commitments
        version, agenda = self._agenda or (-1, None)
        if not agenda or agenda.floor_cache is not floor_cache or version != commitments.version:
            acting = frozenset(commitments.acting)
            repairing_s = self.copy_manager.repairing_s(snapshot.now)
            agenda = Agenda(
                floor_cache,
                commitments.limits,
                acting,
                max(_storage_busy_s(snapshot), repairing_s),
                commitments.standby,
            )
            self._agenda = commitments.version, agenda
        return agenda

    def for_offer(self, snapshot: SiteSnapshot) -> list[Agenda]:
        """The agendas by which an offer's request may be judged, the present one last.

        An offer must outlast the starts, boots and failed checks of caps that are imminent. It may
        not count on them either, and they can lower a floor: one failed cap can take a whole
        server off the cover for the others. So it is the least that any of these gives.
        """
        agendas, waking = [self.current(snapshot)], snapshot.allocations.waking
        floor_cache = agendas[0].floor_cache
        if self.arrivals.announced or waking.any():
            snapshot = replace(
                snapshot,
                stays_off=snapshot.stays_off & ~waking,
                switchable=snapshot.switchable & ~waking,
            )
            floor_cache = replace(floor_cache.beside(self.arrivals.announced), snapshot=snapshot)
            agendas.append(agendas[0].under(floor_cache))
        if (on_trial := _on_trial(snapshot)).any():
            draws = replace(snapshot.draws, capless=snapshot.draws.capless | on_trial)
            floor_cache = replace(floor_cache, snapshot=replace(snapshot, draws=draws))
            agendas.append(agendas[0].under(floor_cache))
        return agendas[::-1]

    def _floors(self, snapshot: SiteSnapshot) -> FloorCache:
        arrivals = self.arrivals
        version, floors = self._floor_cache or (-1, None)
        if not floors or floors.snapshot is not snapshot or version != arrivals.version:
            rates = self._rates(snapshot)
            kept_on = snapshot.allocations.drained.copy()
            kept_on[list(self.commitments.memory.failed_off)] = True
            let_in = arrivals.let_in(snapshot)
            cover = self.commitments.cover
            floors = FloorCache(snapshot, rates, let_in, arrivals.returning, None, kept_on, cover)
            self._floor_cache = arrivals.version, floors
        return floors

    def _rates(self, snapshot: SiteSnapshot) -> Rates:
        stores_up = sum(self.copy_manager.up(snapshot.now).values())
        gb_per_s = sure_gb_per_s(snapshot.inventory.site, stores_up)
        room_gb = self.copy_manager.room_gb(snapshot.now)
        return Rates(gb_per_s, self.ramp.sure_w_per_s(snapshot), room_gb, self.answers_per_s())


def sure_gb_per_s(site: Site, stores_up: int) -> float:
    """One store may be lost, or already is, and a checkpoint needs two."""
    stores = min(stores_up, len(site.stores) - 1)
    share = stores / len(site.stores) if stores >= 2 else 0.0
    return site.storage_gb_per_s * share * USABLE_BANDWIDTH


def _on_trial(snapshot: SiteSnapshot) -> Mask:
    """The servers whose new caps are about to be checked, and which an offer takes to fail.

    An agent goes by the rated time, so it reports every slower cap as failed for a while. Of the
    others, as many count as may well fail by chance: those that would raise a floor the most.
    """
    inventory, slow = snapshot.inventory, has_slow_cap(snapshot)
    unproved = snapshot.envelope.changes.proved_cap_w > snapshot.cap_w
    biting = snapshot.has_job & snapshot.run & (snapshot.cap_w < snapshot.draws.low_w)
    biting &= ~snapshot.throttled
    tried = biting & unproved & ~snapshot.verified
    failing, others = tried & slow, np.flatnonzero(tried & ~slow & ~snapshot.draws.capless)
    if len(others):
        draws, chance = snapshot.draws, float(failed_cap_chance(snapshot.ratings, 0.0))
        runs = draws.share(snapshot.floor_w)
        cost_w = ((draws.high_w - inventory.min_cap_w) * runs)[others]
        worst = np.argsort(-cost_w, kind="stable")[: likely_failures(chance * (cost_w > 0).sum())]
        failing[others[worst[cost_w[worst] > 0]]] = True
    return failing


def _storage_busy_s(snapshot: SiteSnapshot) -> float:
    """The time that the moves and restores under way will take."""
    allocations, units = snapshot.allocations, snapshot.units
    fetching = units.heads[units.tally(snapshot.phase == Phase.FETCHING.value) > 0]
    moving = (job for job in allocations.departing.values() if job.why == "moved")
    size_gb = sum(job.spec.checkpoint_gb for job in moving if job.state == "leaving")
    size_gb += float(allocations.checkpoint_gb[fetching].sum())
    return size_gb / snapshot.inventory.site.storage_gb_per_s
