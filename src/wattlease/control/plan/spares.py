"""Which jobs may be sliced, and which gangs are sliced last, so that they can fill a gap.

Every job that is not `unsliceable` may be sliced, whatever other jobs there are. Floors, the plan
and the relays' ladder all go by that, so no job's end puts another's slices out of their reach.

Servers that are cut off leave a gap in the slices. Jobs of one server can be shifted into it, and
gangs cannot. Where there are too few of the first kind, some gangs of every phase are only capped.
These are the *spares*: a gap is filled by slicing those that lie in it.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Mask, largest_sum
from wattlease.control.groups import Groups
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S


def are_unfit(pulses: Pulses, room_w: float) -> Mask:
    """By job: the ramp has no room for its slices, or they count as giving nothing."""
    unfit: Mask = (pulses.height_w > room_w) | (pulses.height_w == 0)
    return unfit


def unsliceable(view: SiteSnapshot) -> Mask:
    """By job: a pause would slice it, and its slices `are_unfit`."""
    if not view.draws.sliced.any():
        return np.zeros(view.units.count, bool)
    return (view.units.tally(view.draws.sliced) > 0) & are_unfit(_pulses(view), view.slices_room_w)


class WorstGap(NamedTuple):
    """The gap in the gangs' slices if the fault budget is spent on servers of one phase."""

    cut_w: float
    """The slices of as many servers as may be cut off."""
    gangs_w: float
    """All the gangs' slices that run at one moment. No gap is deeper than that either."""
    allowed_w: float
    """The ramp limit has room for a gap of this depth."""
    shiftable_w: float
    """What jobs of one server can bring into a gap."""

    @classmethod
    def of(
        cls, pulses: Pulses, sliced: Mask, units: Groups, inventory: Inventory, room_w: float
    ) -> "WorstGap":
        """If these jobs are sliced, and slices may have `room_w` of the ramp limit."""
        height_w, lone = pulses.height_w * (sliced & ~are_unfit(pulses, room_w)), units.size == 1
        mean_w = height_w * pulses.length_s / PERIOD_S
        return cls(
            largest_sum(units.spread(height_w * ~lone / units.size), inventory.silent_budget),
            float(mean_w[~lone].sum()),
            room_w - ramp_limit.tolerated_ripple_w(inventory.site, room_w),
            float((height_w - mean_w)[lone].sum()),
        )

    @property
    def spare_share(self) -> float:
        """The share of the gangs that must be spares. It is a half at most.

        With a share `s`, each sliced watt has `s / (1 - s)` spare watts of the same phase. Those
        fill as much of its gap, and the rest must be `allowed_w` at most.
        """
        left_w = self.allowed_w + self.shiftable_w
        if min(self.cut_w, self.gangs_w) <= left_w:
            return 0.0
        return min(
            (self.cut_w - left_w) / (2 * self.cut_w - left_w), (1 - left_w / self.gangs_w) / 2
        )


def spares(view: SiteSnapshot, limited: Mask | None = None) -> Mask:
    """By job, among those that are `limited`, by default all. Only a promise has a spare sliced."""
    units = view.units
    if not view.draws.sliced.any():
        return np.zeros(units.count, bool)
    pulses, room_w = _pulses(view), view.slices_room_w
    able = units.pausable & ~are_unfit(pulses, room_w) & (True if limited is None else limited)
    if not (share := WorstGap.of(pulses, able, units, view.inventory, room_w).spare_share):
        return np.zeros(units.count, bool)
    able &= (units.size > 1) & (units.tally(view.controlled) > 0)
    return in_every_phase(pulses, able, share, units.tally(~view.run) > 0)


def in_every_phase(pulses: Pulses, among: Mask, share: float, slicing: Mask) -> Mask:
    """This share of these jobs, spread evenly over the period.

    One that is `slicing` already is taken only once the share is a whole pulse behind. Otherwise
    each job's end would change the choice among all that come after it.
    """
    chosen, rows = np.zeros(len(among), bool), np.flatnonzero(among)
    rows = rows[np.argsort(pulses.start_s[rows], kind="stable")]
    heights_w, owed_w = pulses.height_w[rows], 0.0
    dues_w = heights_w * (0.5 + slicing[rows])
    for row, height_w, due_w in zip(
        rows.tolist(), heights_w.tolist(), dues_w.tolist(), strict=True
    ):
        owed_w += share * height_w
        if owed_w >= due_w:
            chosen[row], owed_w = True, owed_w - height_w
    return chosen


def _pulses(view: SiteSnapshot) -> Pulses:
    return view.draws.pulses(view.units, view.inventory.min_cap_w, view.draws.sliced)
