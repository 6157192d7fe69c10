"""Letting a job run for a moment, where a long limit would keep it paused for ever.

During its turn the plan pauses other jobs first, and leaves the extra room that a resume needs.
A job gets one when its routine checkpoint is due, since only a job that runs can save. It also gets
one when the plan has long wanted it to run, and its resume has not fitted under the limit.
"""

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask, fitting
from wattlease.control.limits import Limit
from wattlease.control.plan.reach import affordable_w
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase

RESUME_S = 5.0
"""A turn begins this long before the checkpoint is due, which is about what a resume takes."""
SHARE = 0.2
"""Of the lowest target: the most power that turns take together. One job alone may take more."""
TRIFLE_S = 30.0
"""A job that was frozen this soon after its last checkpoint is not woken for another."""
STUCK_S, HELPED_S = 10.0, 15.0
"""A resume that has waited for the first of these times has a turn, for up to the second."""


class RunTurns:
    def __init__(self, allocations: Allocations, ramp: RampDesk) -> None:
        self._allocations, self._ramp = allocations, ramp
        self._wanted_at = np.full(allocations.inventory.count, NEVER)
        """By server: since when its resume has been wanted, with room for it in the ramp."""

    def choose(self, view: SiteSnapshot, limits: list[Limit]) -> Mask:
        """The servers whose jobs have a turn now. Those that have waited longest go first."""
        units, nobody = view.units, np.zeros(view.inventory.count, bool)
        if not limits:
            return nobody
        waited_s = np.maximum(self._waited_to_save_s(view), self._waited_to_resume_s(view))
        due = (waited_s >= 0) & np.any([units.within(limit.scope) for limit in limits], axis=0)
        if not due.any():
            return nobody
        order = np.flatnonzero(due)[np.argsort(-waited_s[due], kind="stable")]
        return units.servers(_fitting_jobs(view, order, limits))

    def _waited_to_save_s(self, view: SiteSnapshot) -> Floats:
        """By unit: for how long it has been owed a turn. Negative if it is owed none."""
        units, heads, allocations = view.units, view.units.heads, self._allocations
        launched = (view.phase >= Phase.RUNNING.value) & (view.phase <= Phase.HELD.value)
        able = view.controlled & view.staying & launched & ~view.allocations.saves_fail
        frozen = ~view.running[heads]
        frozen &= view.changed_at[heads] > view.envelope.server_table.since
        frozen_s = view.calendar_s - view.now + view.changed_at[heads]
        saved = frozen & (frozen_s < allocations.saved_s[heads] + TRIFLE_S)
        overdue_s = view.calendar_s - allocations.checkpoint_due[heads]
        owed = (units.tally(~able) == 0) & ~saved & units.pausable  # Others save as they are.
        return np.where(owed, overdue_s + RESUME_S, -NEVER)

    def _waited_to_resume_s(self, view: SiteSnapshot) -> Floats:
        """The same for a resume. Where the ramp is what holds it up, a turn would not help."""
        now, book = view.now, self._ramp.book
        wanted = (self._ramp.waiting_w > 0) & ~view.run & (book.free_w(now) > book.room_w / 2)
        wanted &= now < self._wanted_at + STUCK_S + HELPED_S
        self._wanted_at = np.where(wanted, np.minimum(self._wanted_at, now), NEVER)
        waited_s: Floats = now - self._wanted_at[view.units.heads] - STUCK_S
        return waited_s


def _fitting_jobs(view: SiteSnapshot, order: Ints, limits: list[Limit]) -> Mask:
    """The first of these units. One for which the limits have no room keeps no other waiting."""
    each_w = view.units.sum(view.inventory.min_cap_w - view.inventory.idle_w)
    most_w = min(affordable_w(x.lowest_w, x.scope, view) for x in limits)
    room_w = min(most_w, *(SHARE * limit.target_w for limit in limits))
    order, chosen = order[each_w[order] <= most_w], np.zeros(view.units.count, bool)
    chosen[order[: max(fitting(each_w[order], room_w), 1)]] = True
    return chosen
