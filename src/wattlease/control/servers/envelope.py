"""The bounds on each server's draw. Promising, shedding, confirming and judging all ask here.

They bound its mean over a swing or a slice. What is unknown is wide, so a server that is silent,
booting, restoring or declared dead has no rule of its own.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, between
from wattlease.control.bounds.allowances import Risks
from wattlease.control.servers.changes import Changes
from wattlease.control.servers.descent import Draws
from wattlease.control.servers.inventory import WHOLE_SITE, Inventory
from wattlease.control.servers.occupancy import WARM_SHARE
from wattlease.control.servers.standing import Standing
from wattlease.control.servers.state import ServerTable
from wattlease.control.units import Units
from wattlease.model.draws import cap_left, failed_cap_chance, stop_left
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime


class Outlook(NamedTuple):
    """The most that each server draws at some time."""

    level_w: Floats
    """With its rated share of any cap that may fail."""
    risks: Risks


@dataclass
class Envelope:
    inventory: Inventory
    server_table: ServerTable
    units: Units
    draws: Draws
    standing: Standing
    changes: Changes
    verified: Mask
    """Its meter has been read since its last change settled."""
    metered: Mask
    """Its last reading tells what it draws."""
    mean_w: Floats
    """That reading, less its place in any pattern of slices."""
    lapse_at: Floats
    """By when any lease that it may hold has ended, and its guard has seen to that."""
    error_w: Floats
    """By hall: what the meters show beyond the levels."""
    idle_errors_w: Floats
    """The part of that on servers that run nothing, which no order will change."""
    overhead_w: float
    """What the site meter shows beyond the servers."""

    def __post_init__(self) -> None:
        standing, peak_w = self.standing, self.inventory.peak_w
        self._outlooks: dict[LeaseTime, Outlook] = {}
        self.top_run = standing.running | standing.doubted | standing.rising
        granted_w = np.maximum(standing.cap_w, self.server_table.rise_cap_w)
        self.top_cap_w = np.where(standing.doubted, peak_w, granted_w)
        self.copying = np.flatnonzero(self._may_copy())
        self.top_w = np.maximum(self.most_w(self.top_cap_w), self._unexplained_w())
        """The highest level that it has reported or may have been granted."""

    def high(self, at: LeaseTime) -> Outlook:
        """Under acknowledged orders alone, from now on."""
        if at not in self._outlooks:
            self._outlooks[at] = self._high(at)
        return self._outlooks[at]

    def total_w(self, outlook: Outlook, scope: int) -> float:
        """The most that a scope's mean over its swings and slices can be."""
        inventory = self.inventory
        inside = inventory.within(scope)
        margin_w = outlook.risks.margin_w(inside)
        if outlook is self._outlooks.get(self.standing.now):  # Later, there is time to try again.
            in_slice_w = (self.draws.high_w - self.top_cap_w) * self.draws.sliced
            one_w = outlook.risks.one_common_w(inside, in_slice_w)
            margin_w = max(outlook.risks.promised_margin_w(inside), one_w)
        return inventory.total(outlook.level_w, scope) + margin_w + self.offset_w(scope)

    @cached_property
    def late_w(self) -> Floats:
        """What `high` leaves out just now, since it is gone once the cap has settled.

        A cap starts to fall from the most that the job can want, so it bites a little late.
        """
        draws, unsure, inventory = self.draws, self._unsure, self.inventory
        late_w, at = np.zeros(inventory.count, np.float32), self.standing.now
        if not len(unsure):
            return late_w + self._first_slices_w
        ratings, cap_w = inventory.ratings, self.changes.proved_cap_w[unsure]
        low_w, high_w = draws.low_w[unsure], draws.high_w[unsure]
        above_w = np.minimum(cap_w, high_w + inventory.checkpoint_w[unsure])
        above_w -= np.minimum(cap_w, (low_w + high_w) / 2)
        above_w *= np.where(self.top_run[unsure], 1, draws.running_share[unsure])
        lapsed = self.standing.silent[unsure] & (self.lapse_at[unsure] < at)
        since = np.where(
            lapsed, self.lapse_at[unsure], (self.changes.at - self.changes.head_start_s)[unsure]
        )
        left = cap_left(ratings, at - since)
        lapsing_w = self.top_w[unsure] - self.leaseless_w[unsure] if lapsed.any() else 0
        fall_w = np.where(lapsed, lapsing_w, self._falls_w[1])
        late_w[unsure] = np.minimum(above_w * left, fall_w * (1 - left))
        return late_w + self._first_slices_w

    @cached_property
    def newly_sliced(self) -> Mask:
        """Until its cap has settled, a slice need not have the shape or the partners planned."""
        young = self.changes.at > self.standing.now - self.inventory.ratings.cap_settle_s
        return self.draws.sliced & ~self.standing.running & young

    @property
    def _first_slices_w(self) -> Floats:
        standing, draws, at = self.standing, self.draws, np.flatnonzero(self.newly_sliced)
        first_w = np.zeros(self.inventory.count, np.float32)
        top_w = np.minimum(draws.high_w[at], self.changes.falling_cap_w(at, standing.now))
        first_w[at] = np.maximum(top_w - self.high(standing.now).level_w[at], 0)
        return first_w

    @cached_property
    def swing_w(self) -> Floats:
        """How far it may be from its level just now: a cap or a stop ends a swing as it bites."""
        standing, draws, ratings = self.standing, self.draws, self.inventory.ratings
        cap_w, run = self.top_cap_w.copy(), self.top_run.copy()
        if len(at := self._unsure):
            cap_w[at] = np.maximum(cap_w[at], self.changes.falling_cap_w(at, standing.now))
            lapsed = at[self.lapse_at[at] + ratings.cap_settle_s < standing.now]
            lapsed = lapsed[standing.silent[lapsed]]
            cap_w[lapsed] = np.minimum(cap_w[lapsed], self.inventory.safe_cap_w[lapsed])
            elapsed_s = standing.now - self.changes.at[at] - draws.stop.lag_s[at]
            run[at] |= self._falls_w[0] * stop_left(ratings, elapsed_s) > 0
        return draws.swing_w(cap_w, run)

    def offset_w(self, scope: int) -> float:
        if scope == WHOLE_SITE:
            return float(self.error_w.sum()) + self.overhead_w
        return float(self.error_w[scope])

    def idle_error_w(self, scope: int) -> float:
        errors_w = self.idle_errors_w
        return max(float(errors_w.sum() if scope == WHOLE_SITE else errors_w[scope]), 0.0)

    @cached_property
    def dark(self) -> Mask:
        """Its switch has lately read off."""
        standing, dark = self.standing, self.standing.off.copy()
        at = np.flatnonzero(dark)
        # A new leader has the last one's word, for as long as it takes to ask.
        vouched_at = np.where(standing.kept_off[at], self.server_table.since, -np.inf)
        dark[at] = self.server_table.switches.lately_off(at, vouched_at, standing.now)
        return dark

    @cached_property
    def leaseless_w(self) -> Floats:
        """Its level once its lease has ended and its cap has settled."""
        return self.most_w(np.minimum(self.inventory.safe_cap_w, self.top_cap_w))

    @cached_property
    def loosest_cap_w(self) -> Floats:
        """The highest cap that may be in force. One that is new may not have taken hold."""
        return np.where(self.verified, self.top_cap_w, self.inventory.peak_w)

    def _unexplained_w(self) -> Floats:
        """A server that does not run the ledger's job may go on drawing what it was read at."""
        standing, readings = self.standing, self.server_table.readings
        vacant = (self.units.row >= self.units.count) & (readings["token"] == 0)
        other = (readings["token"] != 0) & ~standing.current & standing.running
        warm = readings["draw_w"] > self.inventory.idle_w * (1 + WARM_SHARE)
        shown = standing.responsive & warm & (vacant | other)
        shown_w = np.minimum(readings["draw_w"], self.top_cap_w) * shown
        return np.where(standing.unclaimed, self.top_cap_w, shown_w)

    def _may_copy(self) -> Mask:
        """It reads or writes a checkpoint, or may have been told to."""
        standing, phase = self.standing, self.standing.phase
        unstarted = (phase == Phase.EMPTY) & (self.units.row < self.units.count) & ~standing.running
        told = unstarted | standing.doubted
        return (told | (phase == Phase.FETCHING) | (phase == Phase.SAVING)) & ~standing.off

    def most_w(self, cap_w: Floats) -> Floats:
        """Its highest level under these caps, if its job runs whenever it may."""
        most_w: Floats = self.draws.level_w(cap_w, self.top_run)
        if self.standing.off.any():  # One that is off, unless we keep it so, can boot at any time.
            most_w = np.maximum(most_w, self.inventory.idle_w * ~self.standing.kept_off)
        self.add_checkpoints(most_w, cap_w)
        return most_w

    def add_checkpoints(self, level_w: Floats, cap_w: Floats, among: Mask | None = None) -> None:
        """Add, in place, what the servers draw that may be copying one, up to these caps."""
        inventory, at = self.inventory, self.copying
        if len(at := at if among is None else at[among[at]]):
            room_w = np.where(self.draws.capless[at], inventory.peak_w[at], cap_w[at]) - level_w[at]
            level_w[at] += between(room_w, 0, inventory.checkpoint_w[at])

    def _high(self, at: LeaseTime) -> Outlook:
        level_w, unsure = self.top_w.copy(), self._unsure
        if not len(unsure):
            return Outlook(level_w, Risks.none())
        ratings, changes = self.inventory.ratings, self.changes
        elapsed_s = at - changes.at[unsure] + changes.head_start_s[unsure]
        left, chance = cap_left(ratings, elapsed_s), failed_cap_chance(ratings, elapsed_s)
        unstopped = stop_left(ratings, elapsed_s - self.draws.stop.lag_s[unsure])
        by_stop_w, by_cap_w, failed_w = self._falls_w
        # What the job wants falls in a straight line, and a cap hides the first part of that.
        wanted_w = (self.draws.high_w[unsure] - level_w[unsure]) * unstopped
        unhidden_w = level_w[unsure] + wanted_w * (by_stop_w > 0)
        took_w = level_w[unsure] + np.clip(wanted_w, 0, by_stop_w)
        took_w = np.where(self.draws.capless[unsure], np.maximum(took_w, unhidden_w), took_w)
        failed_w = np.maximum(failed_w, np.minimum(unhidden_w, changes.proved_cap_w[unsure]))
        worst_w = np.maximum(took_w + by_cap_w, failed_w)
        took_w += by_cap_w * left
        if (silent := self.standing.silent[unsure]).any():
            quiet = unsure[silent]
            lapsed_s = at - self.lapse_at[quiet]
            left, lapse_chance = cap_left(ratings, lapsed_s), failed_cap_chance(ratings, lapsed_s)
            lapsing_w = np.maximum(took_w[silent] - self.leaseless_w[quiet], 0) * (1 - left)
            took_w[silent] -= lapsing_w
            chance[silent] = np.maximum(chance[silent], lapse_chance * (lapsing_w > 0))
        if (stopping := self._paused_by[unsure] < at).any():
            paused_w = self._paused_w(unsure[stopping], at)
            took_w[stopping] = np.minimum(took_w[stopping], paused_w)
            worst_w[stopping] = np.minimum(worst_w[stopping], paused_w)
        risks = Risks(unsure, worst_w - took_w, chance)
        level_w[unsure] = took_w + risks.expected_w
        return Outlook(level_w, risks)

    @cached_property
    def _failed_w(self) -> Floats:
        """Its level if no cap has taken since its meter last proved one."""
        return self.most_w(np.maximum(self.changes.proved_cap_w, self.top_cap_w))

    @cached_property
    def _was_w(self) -> Floats:
        """Its level when its last change began, with any checkpoint that it may be copying."""
        was_w, at = self.changes.was_w.copy(), self.copying
        room_w = self.changes.proved_cap_w[at] - was_w[at]
        was_w[at] += np.clip(room_w, 0, self.inventory.checkpoint_w[at])
        return was_w

    @cached_property
    def _unsure(self) -> Ints:
        """The servers that may be above `top_w`, or will fall below it with no further order."""
        standing = self.standing
        falling = ~self.verified & (self._was_w > self.top_w)
        unproved = self._failed_w > self.top_w
        return np.flatnonzero(falling | unproved | standing.silent | standing.pausing)

    @cached_property
    def _falls_w(self) -> tuple[Floats, Floats, Floats]:
        """For the unsure: the fall that a stop gives, then what a cap adds, and `_failed_w`."""
        at = self._unsure
        was_w = self._was_w[at]
        fall_w = np.maximum(was_w - self.top_w[at], 0) * ~self.verified[at]
        by_stop_w = np.zeros_like(fall_w)
        if (stopped := ~self.standing.running[at] & (fall_w > 0)).any():
            by_stop_w = np.clip(was_w - self._just_stopped_w[at], 0, fall_w) * stopped
        return by_stop_w, fall_w - by_stop_w, self._failed_w[at]

    @cached_property
    def _just_stopped_w(self) -> Floats:
        """Where a stop leaves it before the cap that came with the stop has had any effect."""
        return self.draws.stopped_w(self.loosest_cap_w)

    @cached_property
    def _paused_by(self) -> Floats:
        standing = self.standing
        return np.where(
            standing.overdue | standing.rising | standing.doubted, np.inf, standing.paused_by
        )

    def _paused_w(self, servers: Ints, at: LeaseTime) -> Floats:
        """Of servers that were running on to a safe point."""
        stopped_w, draws = self._just_stopped_w[servers], self.draws
        elapsed_s = at - self._paused_by[servers] - draws.stop.lag_s[servers]
        left = stop_left(self.inventory.ratings, elapsed_s)
        paused_w: Floats = stopped_w + (draws.high_w[servers] - stopped_w) * left
        return paused_w
