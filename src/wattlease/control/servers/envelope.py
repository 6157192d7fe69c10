"""The most that each server may have been granted, and how far its meter has borne that out.

`bounds` starts from this. What is unknown is wide, so a server that is silent, booting, restoring
or declared dead has no rule of its own.
"""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Mask, between, excess, select
from wattlease.control.frozen import derived
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.changes import Changes
from wattlease.control.servers.draw_models import safe_caps_w
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.occupancy import WARM_SHARE
from wattlease.control.servers.standing import Standing
from wattlease.control.servers.state import ServerTable
from wattlease.control.units import Units
from wattlease.model.leases import Phase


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
    """That reading."""
    lapse_at: Floats
    """By when any lease that it may hold has ended, and its guard has seen to that."""
    error_w: Floats
    """By scope: what the meters show beyond the levels."""
    idle_errors_w: Floats
    """The part of that on servers that run nothing, which no order will change."""
    overhead_w: float
    """What the site meter shows beyond the servers."""
    covered: Mask
    """Load of no known job may go on beneath its job, which has yet to run."""

    def __post_init__(self) -> None:
        standing = self.standing
        self.top_run = standing.running | (standing.doubted & standing.former_run) | standing.rising
        granted_w = np.maximum(standing.cap_w, self.server_table.rise_cap_w)
        self.top_cap_w = np.maximum(standing.former_cap_w * standing.doubted, granted_w)
        self.copying = np.flatnonzero(self._may_copy())
        self.top_w = np.maximum(self.most_w(self.top_cap_w), self._unexplained_w())
        """The highest level that it has reported or may have been granted."""

    def offset_w(self, scope: int) -> float:
        if not self.inventory.scopes.is_recorded(scope):
            return self._excess_w(scope, self.standing.responsive)
        return float(self.error_w[scope]) + self.overhead_w * (scope == WHOLE_SITE)

    def idle_error_w(self, scope: int) -> float:
        if not self.inventory.scopes.is_recorded(scope):
            return self._excess_w(scope, self.standing.responsive & self.changes.at_rest)
        return max(float(self.idle_errors_w[scope]), 0.0)

    @derived
    def dark(self) -> Mask:
        """Its switch has lately read off."""
        standing, dark = self.standing, self.standing.off.copy()
        at = np.flatnonzero(dark)
        # A new leader has the last one's word, for as long as it takes to ask.
        vouched_at = np.where(standing.kept_off[at], self.server_table.since, -np.inf)
        dark[at] = self.server_table.switches.lately_off(at, vouched_at, standing.now)
        return dark

    @derived
    def safe_cap_w(self) -> Floats:
        return safe_caps_w(self.inventory, self.draws)

    @derived
    def leaseless_w(self) -> Floats:
        """Its level once its lease has ended and its cap has settled."""
        return self.most_w(np.minimum(self.safe_cap_w, self.top_cap_w))

    @derived
    def loosest_cap_w(self) -> Floats:
        """The highest cap that may be in force. One that is new may not have taken hold."""
        settled = self.standing.heard > self.changes.capped_at + self.inventory.ratings.cap_check_s
        cap_w = np.maximum(self.top_cap_w, self.inventory.knee_w)
        return select(settled | self.verified, cap_w, self.inventory.peak_w)

    def _excess_w(self, scope: int, among: Mask) -> float:
        """In a row or a rack, no server's shortfall makes up for another's excess."""
        at = self.inventory.scopes.index(scope)
        return float((excess(self.changes.error_w[at]) * among[at]).sum(dtype=np.float64))

    def _unexplained_w(self) -> Floats:
        """A server that does not run the ledger's job may go on drawing what it was read at."""
        standing, readings = self.standing, self.server_table.readings
        vacant = ~standing.has_job & (readings["token"] == 0)
        other = (readings["token"] != 0) & ~standing.current & standing.running
        warm = readings["draw_w"] > self.inventory.idle_w * (1 + WARM_SHARE)
        shown = standing.responsive & warm & (vacant | other)
        shown_w = np.minimum(readings["draw_w"], self.top_cap_w) * shown
        return select(standing.unclaimed, self.top_cap_w, shown_w)

    def _may_copy(self) -> Mask:
        """It reads or writes a checkpoint, or may have been told to."""
        standing, phase = self.standing, self.standing.phase
        unstarted = (phase == Phase.EMPTY.value) & standing.has_job & ~standing.running
        told = unstarted | (standing.doubted & ~standing.responsive)
        told[self.server_table.saves.unanswered] = True
        return (
            told | (phase == Phase.FETCHING.value) | (phase == Phase.SAVING.value)
        ) & ~standing.off

    def most_w(self, cap_w: Floats, in_force_w: Floats | None = None) -> Floats:
        """Its highest level under these orders, if its job runs whenever it may.

        With `in_force_w`, only their throttles have taken, and those are the caps.
        """
        if in_force_w is None:
            most_w: Floats = self.draws.level_w(cap_w, self.top_run).copy()
        else:
            most_w, cap_w = self.draws.under_w(cap_w, in_force_w, self.top_run), in_force_w
        if self.standing.off.any():  # One that is off, unless we keep it so, can boot at any time.
            most_w = np.maximum(most_w, self.inventory.idle_w * ~self.standing.kept_off)
        self.add_checkpoints(most_w, cap_w)
        return most_w

    def add_checkpoints(self, level_w: Floats, cap_w: Floats, among: Mask | None = None) -> None:
        """Add, in place, what the servers draw that may be copying one, up to these caps."""
        inventory, at = self.inventory, self.copying
        if len(at := at if among is None else at[among[at]]):
            draws = self.draws
            # A throttle bounds a save too, but only as far as it works on all that draws there.
            top_w = np.where(draws.left[at] > 0, np.maximum(cap_w[at], draws.knee_w[at]), cap_w[at])
            room_w = np.where(draws.capless[at], inventory.peak_w[at], top_w) - level_w[at]
            level_w[at] += between(room_w, 0, inventory.checkpoint_w[at])
