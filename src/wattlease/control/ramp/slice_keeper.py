"""Keeping the slices that are under way even, by shifts, and by the order of the leader's stops."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints
from wattlease.control.plan.balance import release_order
from wattlease.control.plan.gaps import Ceiling, shifts
from wattlease.control.plan.raises import Raises
from wattlease.control.plan.rooms import WantedRises
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.claims import Cause, Priority, RiseClaims
from wattlease.control.ramp.ripple import SiteRipple
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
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
AIM_UNDER_HEDGE = 0.3
"""Shifts aim at this share of the ripple that is allowed, so a hedge lowers their aim as much."""
FRUITLESS_S = 1.0
"""When no shift would help, none is looked for again for this long."""


class ShiftOrders(NamedTuple):
    """Jobs of one server whose slices move to a later phase."""

    servers: Ints
    from_s: Floats
    to_s: Floats
    both_s: float
    """For how long they run in both phases."""
    tasks: list[Shift]


class SliceKeeper:
    def __init__(self, server_table: ServerTable, book: RampBook, servers: int) -> None:
        self._server_table, self._book = server_table, book
        self._may_stop = np.zeros(servers, np.uint32)
        """The token of the instance whose stop has had its turn."""
        self._stopping = np.zeros(servers, bool)
        self._stopped_at = self._fruitless_at = LONG_AGO
        self._to_unpin: Ints = np.zeros(0, np.intp)

    def take_pinned(self) -> Ints:
        """The servers whose shifts have had to wait for the log since the last call."""
        servers, self._to_unpin = self._to_unpin, self._to_unpin[:0]
        return servers

    def holds_stop(self, servers: list[int], token: int, sliced: bool) -> bool:
        """Whether this instance's stop would end slices, and has yet to have its turn."""
        if not sliced or self._may_stop[servers[0]] == token:
            return False
        readings = self._server_table.readings.of(servers)
        paused = (readings["flags"] & leases.RUN == 0) | ~self._server_table.run[servers]
        live = (readings["phase"] > Phase.READY) & (readings["phase"] < Phase.DONE)
        return bool((paused & live & (readings["token"] == token)).any())

    def can_end_slices(self, snapshot: SiteSnapshot, ripple: SiteRipple) -> bool:
        """Whether an order is left to give that would end any. A stop may never be confirmed."""
        slicing = ripple.slicing & snapshot.responsive
        return bool((slicing & (self._may_stop != snapshot.allocations.token)).any())

    def act(
        self, snapshot: SiteSnapshot, ripple: SiteRipple, wanted: WantedRises
    ) -> tuple[bool, ShiftOrders | None]:
        """Whether changes are on their way, which no raise may come on top of, and new shifts."""
        now = snapshot.now
        stopping = (
            now < self._stopped_at + STOP_S and (self._stopping & ~snapshot.draws.empty).any()
        )
        if stopping or self._server_table.shifts.unconfirmed(now):
            return True, None
        if not ripple.slicing.any():
            return False, None
        if orders := self._even_out(snapshot, ripple, wanted):
            return True, orders
        return self._take_turns_to_stop(snapshot, ripple, wanted)

    def resumable(self, raises: Raises, snapshot: SiteSnapshot, wanted: WantedRises) -> Raises:
        """These raises, less the resumes that must wait for a second shift to be over."""
        if (tripled := self._server_table.shifts.tripled_by_a_resume(snapshot.now)) is None:
            return raises
        return raises[~(tripled & ~snapshot.run & ~wanted.first)[raises.servers]]

    def late_pauses(self, snapshot: SiteSnapshot, ripple: SiteRipple, wanted: WantedRises) -> Ints:
        """The silent servers that must not take the pauses which they have missed.

        The other slices have been made even without theirs, which would now make a beat. A target
        that is not safe without them comes first.
        """
        if not ripple.late.any() or any(room.safe_w <= 0 for room in wanted.rooms):
            return np.zeros(0, np.intp)
        even_w = ripple.lasting.ripple_w() + ripple.last_seen_w
        most_w = ramp_limit.most_ripple_w(snapshot.inventory.site, snapshot.slices_room_w)
        beats = np.ptp(even_w + ripple.late_w) > max(most_w, np.ptp(even_w))
        return np.flatnonzero(ripple.late & beats)

    def _even_out(
        self, snapshot: SiteSnapshot, ripple: SiteRipple, wanted: WantedRises
    ) -> ShiftOrders | None:
        """Shifts for a ripple that is too large. A hedge takes a part of what is allowed."""
        pulses, hedge_w = ripple.lasting, ripple.hedge_w
        size_w = float(np.ptp(pulses.ripple_w() + hedge_w))
        most_w = ramp_limit.most_ripple_w(snapshot.inventory.site, snapshot.slices_room_w)
        if size_w + np.ptp(ripple.unsure_w) <= most_w:
            return None
        beat_w = np.ptp(pulses.ripple_w() + hedge_w + snapshot.former_slices_w(WHOLE_SITE))
        over = bool(beat_w > ramp_limit.step_beside_w(snapshot.inventory.site, 0))
        return self._shift(snapshot, pulses, ripple, wanted, WORTH_A_SHIFT * size_w, over)

    def _take_turns_to_stop(
        self, snapshot: SiteSnapshot, ripple: SiteRipple, wanted: WantedRises
    ) -> tuple[bool, ShiftOrders | None]:
        """A sliced job that is stopped leaves a gap, as one that is released does."""
        stopping = snapshot.allocations.stopping
        waiting = ripple.slicing & stopping & snapshot.current
        waiting &= self._may_stop != snapshot.allocations.token
        if not waiting.any() or np.any(snapshot.former_slices_w(WHOLE_SITE)):
            return False, None
        # Silent servers may be slicing too, and the pulses below leave them out.
        room_w = max(snapshot.slices_room_w - ripple.doubt_w, 0.0)
        rows, pulses = np.flatnonzero(snapshot.units.tally(waiting)), ripple.lasting
        ripple_w, site = pulses.ripple_w(), snapshot.inventory.site
        if len(order := release_order(pulses[rows], ripple_w, site, room_w=room_w)):
            self._let_stop(snapshot, rows[order])
            return True, None
        size_w, sizes_w = float(np.ptp(ripple_w)), np.ptp(ripple_w - pulses[rows].each_w(), axis=1)
        # Rises that have been ordered have the rest of the ramp.
        most_w = max(min(room_w, size_w + self._book.free_w(snapshot.now)), size_w)
        row, orders = rows[np.argmin(sizes_w, keepdims=True)], None
        # With no other job left to release, waiting would not help.
        if sizes_w.min() > most_w and (ripple.slicing & snapshot.responsive & ~stopping).any():
            left = replace(pulses, height_w=pulses.height_w.copy())
            left.height_w[row] = 0
            if not (orders := self._shift(snapshot, left, ripple, wanted, most_w)):
                return False, None
        self._let_stop(snapshot, row)
        return True, orders

    def _let_stop(self, snapshot: SiteSnapshot, rows: Ints) -> None:
        units = snapshot.units
        self._stopping = units.servers(np.isin(np.arange(units.count), rows))
        self._may_stop[self._stopping] = snapshot.allocations.token[self._stopping]
        self._stopping &= snapshot.responsive
        self._stopped_at = snapshot.now

    def _shift(
        self,
        snapshot: SiteSnapshot,
        pulses: Pulses,
        ripple: SiteRipple,
        wanted: WantedRises,
        enough_w: float,
        over_limit: bool = False,
    ) -> ShiftOrders | None:
        """Shifts, if any can bring the ripple of these pulses down to `enough_w`.

        A beat that is `over_limit` has left the book no room, and its gap is seldom a whole slice
        wide. So the new slices may then overhang the gap by the height of one.
        """
        server_table, units, now = self._server_table, snapshot.units, snapshot.now
        if self._fruitless_at < now < self._fruitless_at + FRUITLESS_S:
            return None
        able = ripple.slicing & ~snapshot.top_run & snapshot.controlled
        able &= ~wanted.measuring & ~snapshot.allocations.stopping
        able &= snapshot.current & (server_table.rise_cap_w == 0) & snapshot.allocations.alone
        if (doubled := server_table.shifts.doubled(now)) is not None:
            able &= ~doubled
        lone = able[units.heads]
        overhang_w = float(pulses.height_w[lone].max(initial=0)) * over_limit
        spare_w = {WHOLE_SITE: max(self._book.free_w(now), 0.0) + overhang_w}
        for room in wanted.rooms:
            spare_w[room.scope] = min(spare_w.get(room.scope, NEVER), max(room.safe_w, 0.0))
        ceilings = {x: _ceiling(snapshot, pulses, x, room_w) for x, room_w in spare_w.items()}
        aim_w = ramp_limit.tolerated_ripple_w(snapshot.inventory.site, snapshot.slices_room_w) / 2
        aim_w -= float(np.ptp(ripple.unsure_w)) * AIM_UNDER_HEDGE
        terms = aim_w, enough_w, [*ceilings.values()], ripple.hedge_w
        rows, slots = shifts(pulses, lone, *terms)
        if not len(rows):
            self._fruitless_at = now
            return None
        if wanted.pinned is not None and (pinned := wanted.pinned[units.heads])[rows].any():
            self._to_unpin = units.heads[rows]
            # The best choice wavers from round to round, so those that are free now may do.
            rows, slots = shifts(pulses, lone & ~pinned, *terms)
            if not len(rows):
                return None
        grown_w = (spare_w[WHOLE_SITE] - ceilings[WHOLE_SITE].room_w.min(keepdims=True)).clip(0)
        grown_w = np.minimum(grown_w, spare_w[WHOLE_SITE])
        latest = now + snapshot.inventory.site.timing.raise_s
        if not self._book.grant(
            RiseClaims.steps(Cause.SHIFT, grown_w, now, latest, Priority.FILLS_GAP), now
        ):
            return None
        return self._orders(snapshot, units.heads[rows], slots * SLOT_S)

    def _orders(self, snapshot: SiteSnapshot, servers: Ints, later_s: Floats) -> ShiftOrders:
        server_table, allocations = self._server_table, snapshot.allocations
        from_s = (snapshot.draws.phase_s - allocations.phase_s)[servers]
        to_s = ((from_s + later_s) % PERIOD_S).astype(np.float32)
        both_s = PERIOD_S * (1 + float(snapshot.draws.running_share[servers].max()))
        tokens, versions = allocations.token[servers], server_table.readings["version"][servers]
        tasks = map(Shift, tokens.tolist(), versions.tolist(), to_s.tolist())
        return ShiftOrders(servers, from_s, to_s, both_s, list(tasks))


def _ceiling(snapshot: SiteSnapshot, pulses: Pulses, scope: int, spare_w: float) -> Ceiling:
    """New slices may fill a scope up to the peak that it has anyway, and by `spare_w` more."""
    jobs = snapshot.units.within(scope)
    ripple_w = pulses.ripple_w(jobs)
    if snapshot.units.cross(scope):  # The pulses of such units lie only partly in it.
        ripple_w = snapshot.ripple_under_w(snapshot.run, scope)
    room_w = ripple_w.max() + spare_w - ripple_w - snapshot.former_slices_w(scope)
    return Ceiling(jobs, room_w.clip(0))
