"""Keeping the slices that are under way even, by shifts, and by the order of the leader's stops."""

from dataclasses import replace

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.plan.balance import release_order
from wattlease.control.plan.gaps import Ceiling, shifts
from wattlease.control.plan.levels import Levels
from wattlease.control.power.ramp import Ramp
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.shifts import FIRST_FORMAT
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S, SLOT_S
from wattlease.model.tasks import Shift

STOP_S = 1.0
"""A job that is still there this long after it was let stop is waited for no longer."""
WORTH_A_SHIFT = 0.9
"""Shifts for the ripple's own sake must bring it down to this share of its size."""
FRUITLESS_S = 1.0
"""When no shift would help, none is looked for again for this long."""


class SliceKeeper:
    def __init__(self, server_table: ServerTable, ramp: Ramp, servers: int) -> None:
        self._server_table, self._ramp = server_table, ramp
        self._may_stop = np.zeros(servers, np.uint32)
        """The token of the instance whose stop has had its turn."""
        self._stopping = np.zeros(servers, bool)
        self._stopped_at = self._fruitless_at = LONG_AGO

    def holds_stop(self, servers: list[int], token: int, sliced: bool) -> bool:
        """Whether this instance's stop would end slices, and has yet to have its turn."""
        if not sliced or self._may_stop[servers[0]] == token:
            return False
        readings = self._server_table.readings[servers]
        paused = (readings["flags"] & leases.RUN == 0) | ~self._server_table.run[servers]
        live = (readings["phase"] > Phase.READY) & (readings["phase"] < Phase.DONE)
        return bool((paused & live & (readings["token"] == token)).any())

    def act(self, snapshot: SiteSnapshot, run: Mask, wanted: list[Levels], spared: Mask) -> bool:
        """True while its changes are on their way, which no other may then come on top of.

        `run` is as this round has ordered. The slices of `spared` servers are being measured.
        """
        now, draws = snapshot.now, snapshot.draws
        if now < self._stopped_at + STOP_S and (self._stopping & ~draws.empty).any():
            return True
        if self._server_table.shifts.unconfirmed(now):
            return True
        if not (slicing := draws.sliced & ~run).any():
            return False
        pulses = snapshot.lasting_pulses(run)
        size_w, room_w = float(np.ptp(pulses.ripple_w())), snapshot.slices_room_w
        stopping = snapshot.allocations.stopping
        able = slicing & ~snapshot.top_run & snapshot.controlled & ~spared & ~stopping
        if size_w > ramp_limit.most_ripple_w(snapshot.inventory.site, room_w) and self._shift(
            snapshot, pulses, able, wanted, WORTH_A_SHIFT * size_w
        ):
            return True
        waiting = slicing & stopping & snapshot.current
        waiting &= self._may_stop != snapshot.allocations.token
        if not len(rows := np.flatnonzero(snapshot.units.tally(waiting))):
            return False
        ripple_w, site = pulses.ripple_w(), snapshot.inventory.site
        if np.any(snapshot.former_slices_w(WHOLE_SITE)):
            return False
        if len(order := release_order(pulses[rows], ripple_w, site, room_w=room_w)):
            return self._let_stop(snapshot, rows[order])
        sizes_w = np.ptp(ripple_w - pulses[rows].each_w(), axis=1)
        # Rises that have been ordered have the rest of the ramp.
        most = max(min(room_w, size_w + self._ramp.room_w(now)), size_w)
        row = rows[np.argmin(sizes_w, keepdims=True)]
        left = replace(pulses, height_w=pulses.height_w.copy())
        left.height_w[row] = 0
        # With no other job left to release, waiting would not help.
        last = not (slicing & snapshot.responsive & ~stopping).any()
        if sizes_w.min() <= most or last or self._shift(snapshot, left, able, wanted, most):
            return self._let_stop(snapshot, row)
        return False

    def _let_stop(self, snapshot: SiteSnapshot, rows: Ints) -> bool:
        units = snapshot.units
        self._stopping = units.servers(np.isin(np.arange(units.count), rows))
        self._may_stop[self._stopping] = snapshot.allocations.token[self._stopping]
        self._stopping &= snapshot.responsive
        self._stopped_at = snapshot.now
        return True

    def _shift(
        self,
        snapshot: SiteSnapshot,
        pulses: Pulses,
        able: Mask,
        wanted: list[Levels],
        enough_w: float,
    ) -> bool:
        """Order shifts, if they can bring the ripple of these pulses down to `enough_w`."""
        server_table, units, now = self._server_table, snapshot.units, snapshot.now
        if (
            server_table.format < FIRST_FORMAT
            or self._fruitless_at < now < self._fruitless_at + FRUITLESS_S
        ):
            return False
        able = able & snapshot.current & (server_table.rise_cap_w == 0) & snapshot.allocations.alone
        if (doubled := server_table.shifts.doubled(now)) is not None:
            able &= ~doubled
        spare_w = {WHOLE_SITE: max(self._ramp.room_w(now), 0.0)}
        for each in wanted:
            left_w = max(each.top_w - snapshot.bound_w(each.at, each.limit.scope), 0.0)
            spare_w[each.limit.scope] = min(spare_w.get(each.limit.scope, NEVER), left_w)
        ceilings = {x: _ceiling(snapshot, pulses, x, room_w) for x, room_w in spare_w.items()}
        aim_w = ramp_limit.tolerated_ripple_w(snapshot.inventory.site, snapshot.slices_room_w) / 2
        lone = able[units.heads]
        rows, slots = shifts(pulses, lone, aim_w, enough_w, [*ceilings.values()])
        if len(rows):
            grown_w = spare_w[WHOLE_SITE] - ceilings[WHOLE_SITE].room_w.min()
            self._ramp.charge(min(max(float(grown_w), 0.0), spare_w[WHOLE_SITE]), now)
            self._order(snapshot, units.heads[rows], slots * SLOT_S)
        else:
            self._fruitless_at = now
        return bool(len(rows))

    def _order(self, snapshot: SiteSnapshot, servers: Ints, later_s: Floats) -> None:
        server_table, allocations = self._server_table, snapshot.allocations
        from_s = (snapshot.draws.phase_s - allocations.phase_s)[servers]
        to_s = ((from_s + later_s) % PERIOD_S).astype(np.float32)
        both_s = PERIOD_S * (1 + float(snapshot.draws.running_share[servers].max()))
        server_table.shifts.order(servers, from_s, to_s, both_s, snapshot.now)
        tokens, versions = allocations.token[servers], server_table.readings["version"][servers]
        tasks = map(Shift, tokens.tolist(), versions.tolist(), to_s.tolist())
        server_table.tasks += zip(servers.tolist(), tasks, strict=True)


def _ceiling(snapshot: SiteSnapshot, pulses: Pulses, scope: int, spare_w: float) -> Ceiling:
    """New slices may fill a scope up to the peak that it has anyway, and by `spare_w` more."""
    ripple_w = pulses.ripple_w(jobs := snapshot.jobs_within(scope))
    room_w = ripple_w.max() + spare_w - ripple_w - snapshot.former_slices_w(scope)
    return Ceiling(jobs, room_w.clip(0))
