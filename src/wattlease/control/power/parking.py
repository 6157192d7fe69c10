"""The order in which jobs are parked, and for each number of them the floor and the time."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, fitting, largest
from wattlease.control.bounds.cover import budgeted_halls, stepwise_cover_w
from wattlease.control.power.load import Load
from wattlease.control.servers.snapshot import SiteSnapshot

MOST_LEAVING = 1000
"""Jobs that are being checkpointed to leave, at one time."""
TURN_S = 3.0
"""What one job's leaving takes beside its safe point and its bytes."""
LEAST_GB = 1e-9
"""A checkpoint that is declared empty still needs two stores that can take it."""
PROMPT_S = 1.0
"""Jobs that begin a checkpoint within this take turns at the storage. Others are asked at once."""
DELAY_CLASSES_S = (5.0, 15.0, 45.0, 135.0, 405.0)
"""One slow job delays all after it, so jobs are sorted by these before anything else."""


class Rates(NamedTuple):
    """What can be counted on within the fault budget."""

    storage_gb_per_s: float
    ramp_w_per_s: float
    room_gb: float = np.inf
    """What the stores can still take, beside all that they keep."""
    answers_per_s: float = np.inf
    """How many servers' answers to orders the relays were measured to carry."""


def _totals(values: Floats) -> Floats:
    return np.append(0.0, np.cumsum(values))


class Parking:
    """Element `k` of each array is for the first `k` jobs parked, and every empty server off."""

    def __init__(
        self,
        snapshot: SiteSnapshot,
        load: Load,
        inside: Mask,
        rates: Rates,
        other_w: float,
        reached_w: Floats,
        cut_w: Floats,
    ) -> None:
        """`other_w` is the floor with nothing parked, less its cover for cuts."""
        inventory, units, heads = snapshot.inventory, load.units, load.units.heads
        self._units, self._silent, self._budget = units, snapshot.silent, inventory.silent_budget
        self._halls = list(budgeted_halls(snapshot))
        sleepable = load.sleepable & inside
        freed_w = np.maximum(reached_w - inventory.off_w, 0) * sleepable
        emptied_w = freed_w * ~load.busy
        self._lost_w = np.maximum(cut_w - reached_w + emptied_w, 0) * inside
        # One silent server keeps a gang that is told to stop on all its servers.
        self._lost_w[heads] += (
            units.sum(emptied_w * load.lingering) - (emptied_w * load.lingering)[heads]
        )
        self._gain_w = units.sum(freed_w * load.busy)
        # One silent server keeps its whole gang from parking, so a gang's gain is mostly not firm.
        self._spoiled_w = self._gain_w - (freed_w * load.busy)[heads]
        self._parked_lost_w = self._lost_w + freed_w * load.busy
        able = load.parkable[heads] & (self._gain_w > 0) & (units.tally(load.draws.blind) == 0)
        able &= rates.storage_gb_per_s > 0

        storage_s, delay_s = self._times_s(snapshot, load, rates)
        usual_w = self._threshold_w(self._parked_lost_w * units.servers(able))
        firm_w = self._gain_w - self._added_cover_w(usual_w)
        rows = np.flatnonzero(able)
        keys = (
            load.weight[heads],
            -firm_w / (storage_s + 1e-9),
            np.searchsorted(DELAY_CLASSES_S, delay_s),
            ~load.leaving[heads],
            load.saves_fail[heads],
        )
        rows = rows[np.lexsort([key[rows] for key in keys])]

        self.heads: Ints = heads[rows]
        levels_w = other_w - float(emptied_w.sum(dtype=float)) - _totals(self._gain_w[rows])
        # However small the site, one of the servers that are off may be turned on by hand.
        boot_w = (inventory.idle_w - inventory.off_w) * inside
        off = (emptied_w > 0) | (load.draws.rest_w < inventory.idle_w)
        boots_w = np.append(boot_w[off].max(initial=0), boot_w[self.heads])
        levels_w += np.maximum(self._cover_w(rows, able, usual_w), np.maximum.accumulate(boots_w))
        self.power_w = np.minimum.accumulate(levels_w)
        self._rising_w = -self.power_w
        # Jobs that cannot save, or are past the stores' sure room, are tried but back no promise.
        sizes_gb = np.maximum(load.checkpoint_gb, LEAST_GB * ~load.leaving)
        with_room = fitting(sizes_gb[self.heads], rates.room_gb)
        self.sure = sure = min(with_room, int((~load.saves_fail[self.heads]).sum()))
        self.power_w[sure:] = self.power_w[sure]
        rise_s = units.sum(inventory.checkpoint_w) / rates.ramp_w_per_s
        self.work_s = _totals((storage_s + rise_s)[rows])
        self.work_s[1:] += np.maximum.accumulate(delay_s[rows])
        resume_s = (inventory.min_cap_w - inventory.idle_w) / rates.ramp_w_per_s
        self.resume_s = _totals(units.sum(resume_s * load.paused)[rows])
        """A paused job must run to checkpoint. This is the ramp's time for those paused now."""
        self.resume_all_s = _totals(units.sum(resume_s * (load.paused | load.pausable))[rows])

    def needed(self, target_w: float) -> int:
        """How many jobs it takes to reach a target; all that help, if it cannot be reached."""
        return int(self._rising_w.searchsorted(min(-target_w, self._rising_w[-1])))

    @staticmethod
    def _times_s(snapshot: SiteSnapshot, load: Load, rates: Rates) -> tuple[Floats, Floats]:
        """For each job: its time at the storage, which adds up, and its own delay, which not."""
        heads, stores = load.units.heads, max(len(snapshot.inventory.site.stores), 1)
        save_s = load.save_s[heads]
        # A failover makes every job under way begin again. For prompt jobs that is only a few.
        tries = np.where((save_s > PROMPT_S) & ~load.leaving[heads], 2, 1)
        bytes_s = load.checkpoint_gb[heads] / max(rates.storage_gb_per_s, 1e-9)
        # One shard goes to two stores, however many there are.
        alone_s = bytes_s * (np.maximum(stores / (2 * load.units.size), 1) - 1)
        return tries * (bytes_s + (TURN_S + save_s) / MOST_LEAVING), tries * (save_s + alone_s)

    def _threshold_w(self, lost_w: Floats) -> float:
        """The least that any of the worst silent servers costs."""
        if not self._budget:
            return float(lost_w.max(initial=0)) + float(self._gain_w.sum())
        worst_w = largest(lost_w, self._budget)
        return float(worst_w.min()) if len(worst_w) == self._budget else 0.0

    def _with_spoiled_w(self) -> Floats:
        lost_w = self._parked_lost_w.astype(np.float64)
        lost_w[self._units.heads] += self._spoiled_w
        return lost_w

    def _added_cover_w(self, threshold_w: float, among: Mask | bool = True) -> Floats:
        before_w, after_w = (
            np.maximum(lost_w - threshold_w, 0) for lost_w in (self._lost_w, self._with_spoiled_w())
        )
        return self._units.sum((after_w - before_w) * among)

    def _cover_w(self, rows: Ints, able: Mask, usual_w: float) -> Floats:
        """What the worst silent servers cost. Those silent now may swap places with any others."""
        units, silent = self._units, self._silent
        all_parked_w = np.where(units.servers(able), self._with_spoiled_w(), self._lost_w)

        def excess_over_w(threshold_w: float) -> Floats:
            unparked_w = float(np.maximum(self._lost_w - threshold_w, 0).sum(dtype=float))
            return unparked_w + _totals(self._added_cover_w(threshold_w)[rows])

        thresholds_w = {usual_w, *map(self._threshold_w, (self._lost_w, all_parked_w))}
        worst_w = stepwise_cover_w(excess_over_w, self._budget, thresholds_w)
        by_hall = (
            self._lost_w[x].sum() + _totals(self._added_cover_w(0, x)[rows]) for x in self._halls
        )
        worst_w += np.max([0 * worst_w, *by_hall], axis=0)
        known_w = float(self._lost_w[silent].sum(dtype=float))
        blocked_w = self._gain_w * (units.tally(silent) > 0)
        return np.maximum(worst_w, known_w + _totals(blocked_w[rows]))
