"""Room in the ramp for what rises with no order: swings, slices, and checkpoints at safe points."""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.stops import StopCurve
from wattlease.control.power.raising import Raises, rippling
from wattlease.control.power.ramp import RIPPLE, Ramp
from wattlease.control.power.stray_swings import MEMORY_S, StraySwings
from wattlease.model.leases import Phase


def _lows_w(snapshot: FleetSnapshot) -> Floats:
    """By job. `Draws.low_w` bounds its low phase from above, and a rise needs it from below."""
    draws, gangs = snapshot.draws, snapshot.gangs
    swing = snapshot.profiles.swing[gangs.first(snapshot.allocations.workload)]
    lows_w = np.maximum(
        gangs.first(draws.high_w) * (1 - swing) / (1 + swing), gangs.first(draws.rest_w)
    )
    return np.minimum(lows_w, gangs.first(draws.low_w))


def _own_swings_w(snapshot: FleetSnapshot) -> Floats:
    """By job, with no cap."""
    gangs = snapshot.gangs
    return gangs.size * (gangs.first(snapshot.draws.high_w) - _lows_w(snapshot)) / 2


def _saving_swings_w(snapshot: FleetSnapshot) -> Floats:
    """A gang that is asked for a checkpoint steps up too, whenever it reaches a safe point."""
    gangs, swings_w = snapshot.gangs, np.zeros(snapshot.gangs.count)
    at = np.flatnonzero(snapshot.phase == Phase.SAVING)
    heads = at[(gangs.head[at] == at) & (snapshot.allocations.save_s[at] > 0)]
    rows = gangs.row[heads]
    swings_w[rows] = gangs.size[rows] * snapshot.inventory.checkpoint_w[heads] / 2
    return swings_w


def _full_swings_w(snapshot: FleetSnapshot) -> Floats:
    return _own_swings_w(snapshot) + _saving_swings_w(snapshot)


def _crowding(raises: Raises, snapshot: FleetSnapshot, run: Mask) -> Mask:
    """The raises that would free a swing which has no room in the ramp until the slices end."""
    draws, gangs, site, at = snapshot.draws, snapshot.gangs, snapshot.inventory.site, raises.servers
    if not (len(at) and (draws.sliced & ~run & snapshot.responsive).any()):
        return np.zeros(len(at), bool)
    wide = gangs.servers(2 * _own_swings_w(snapshot) > (1 - RIPPLE) * site.ramp_mw_per_s * 1e6)
    crowding: Mask = wide[at] & snapshot.run[at] & (raises.cap_w > _lows_w(snapshot)[gangs.row[at]])
    return crowding


def _unmeasured_ripple_w(snapshot: FleetSnapshot, run: Mask) -> Floats | float:
    """Slices that count as giving nothing may yet give all that is rated, and rise by as much."""
    draws = snapshot.draws
    unknown = ~snapshot.running_under(run) & (draws.duty > 0)
    if not (unknown.any() and (unknown := unknown & ~rippling(draws)).any()):
        return 0.0
    rated = replace(draws, stop=StopCurve(*np.zeros_like(draws.stop)))
    return rated.pulses(snapshot.gangs, snapshot.loosest_cap_w, unknown).ripple_w()


class RampRoom:
    """`run` is by server: whether its job runs once this round's orders have landed."""

    def __init__(self, inventory: Inventory, ramp: Ramp) -> None:
        self._ramp = ramp
        self._strays = StraySwings(inventory)
        self._ripple_w = 0.0
        """From peak to trough, with the slices that have not been measured."""
        self.crowded = False
        """Rises wait for checkpoints that have been asked for, so no routine one may begin."""

    def sure_w_per_s(self, snapshot: FleetSnapshot) -> float:
        return self._ramp.sure_w_per_s(*self._with_strays(_full_swings_w(snapshot), snapshot))

    def for_ripple_w(self, snapshot: FleetSnapshot) -> float:
        """Beside every job's swing with no cap, since slices can outlast any cap."""
        return self._ramp.ripple_room_w(*self._with_strays(_own_swings_w(snapshot), snapshot))

    def leave(self, snapshot: FleetSnapshot, run: Mask, measuring: bool) -> Floats:
        """Take it out of the budget. Returns the slices' ripple."""
        changed = (run != snapshot.run).any()
        ripple_w = (snapshot.pulses_under(run) if changed else snapshot.pulses).ripple_w()
        all_w = ripple_w + _unmeasured_ripple_w(snapshot, run)
        self._ripple_w = float(np.ptp(all_w))
        self._ramp.patient = bool(measuring and all_w.any())
        self._strays.watch(snapshot, snapshot.envelope.fleet.readings["draw_w"])
        swings_w = _full_swings_w(snapshot)
        self._ramp.leave_room(*self._with_strays(swings_w, snapshot))
        if all_w.any():
            free = snapshot.top_run & (
                snapshot.loosest_cap_w > snapshot.gangs.spread(_lows_w(snapshot))
            )
            swings_w *= snapshot.gangs.sum(free | snapshot.draws.capless) / snapshot.gangs.size
        swings = self._with_strays(swings_w, snapshot)
        self._ramp.leave_room_for_slices(all_w, *swings, snapshot.now)
        return ripple_w

    def too_soon(self, raises: Raises, snapshot: FleetSnapshot, run: Mask) -> Mask:
        """After `leave`: the raises that must wait for slices to end or checkpoints to begin."""
        return _crowding(raises, snapshot, run) | self._oversize(raises, snapshot, run)

    def _oversize(self, raises: Raises, snapshot: FleetSnapshot, run: Mask) -> Mask:
        """One server's rise may be over the whole budget. It then needs the rest of the limit."""
        rise_w = raises.quick_w + raises.slow_w / max(snapshot.ratings.cap_settle_s, 1.0)
        if not (large := rise_w > self._ramp.budget_w).any():
            return large
        sliced, saving = snapshot.draws.sliced & ~run, _saving_swings_w(snapshot).any()
        ripple_w = self._ripple_w * (sliced & snapshot.responsive).any()
        room_w = self._ramp.beside_w(*self._with_strays(_full_swings_w(snapshot), snapshot))
        large &= (rise_w > room_w - ripple_w) & (saving or ripple_w > 0)
        # To end a job's slices makes room, so only a checkpoint holds that up.
        large &= ~sliced[raises.servers] | saving
        self.crowded |= bool(saving and large.any())
        return large

    def _with_strays(self, swings_w: Floats, snapshot: FleetSnapshot) -> tuple[Floats, Floats]:
        """Each job's swing and its period, and one slow swing for the load of no known job."""
        stray_w = self._strays.step_w / 2
        return np.append(swings_w, stray_w), np.append(snapshot.job_period_s, MEMORY_S)
