"""The standing claim of the slices' ripple, and the moments at which a rise fits beside it.

The book takes the ripple at its worst, but never leaves ordered rises with nothing, since slices
end only by rises. So a rise that goes alone also has to choose a good moment of the slices' period.
"""

from collections import deque
from functools import cached_property
from math import ceil, sqrt

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask, excess, largest_sum
from wattlease.control.groups import Groups
from wattlease.control.plan.doubts import (
    doubts_w,
    hedge_w,
    last_seen_w,
    likely_ripple_w,
    ripple_of_w,
    unmeasured_pulses,
    unmeasured_ripple_w,
)
from wattlease.control.plan.raises import Raises
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import slice_gaps
from wattlease.model.leases import STUCK
from wattlease.model.slices import PERIOD_S, SLOT_S
from wattlease.model.timing import LeaseTime

BLUR_SIGMAS = 4.0
"""For the errors of clocks. A period has dozens of rises, so three deviations are often passed."""
STUCK_SIGMAS = 4.0
MOST_SUSPECTS = 4
"""Only on a small site does one server's pulse decide a moment, and few are silent there."""
SECOND = round(1 / SLOT_S)
A_ROUND = round(0.25 / SLOT_S)
"""In slots. The best stretch of a period is this long, so that a round falls within it."""


class SiteRipple:
    """The whole site's ripple, once this round's orders have landed. `run` is as they say."""

    def __init__(self, snapshot: SiteSnapshot, run: Mask, stray_step_w: float) -> None:
        self._snapshot, self._run, self._stray_step_w = snapshot, run, stray_step_w
        self.slicing: Mask = snapshot.draws.sliced & ~run
        changed = (run != snapshot.run).any()
        self.known_w = (snapshot.pulses_under(run) if changed else snapshot.pulses).ripple_w()
        """By slot: of the slices that have been measured, on servers that have been heard."""

    @cached_property
    def lasting(self) -> Pulses:
        return self._snapshot.lasting_pulses(self._run)

    @cached_property
    def shapes_w(self) -> Floats:
        """A row for each shape that it may truly have, with the slices that are not known."""
        heard_w = self._heard_shapes_w
        return np.vstack([heard_w, *(heard_w + x for x in self._doubts_w if np.any(x))])

    @cached_property
    def _heard_shapes_w(self) -> Floats:
        """Those of the shapes in which silent servers do what the bounds take them to."""
        snapshot = self._snapshot
        paused = ~((snapshot.silent & snapshot.top_run) | (~snapshot.silent & self._run))
        unmeasured = unmeasured_pulses(snapshot, paused)
        all_w = self.known_w + (0.0 if unmeasured is None else unmeasured.ripple_w())
        shapes_w = all_w[None]
        if all_w.any():
            lasting_w = all_w - self.known_w + self.lasting.ripple_w()
            former_w = snapshot.former_slices_w(WHOLE_SITE)
            shapes_w = np.array([all_w, lasting_w, all_w + former_w, lasting_w + former_w])
        if unmeasured is not None and (slicing := unmeasured.height_w > 0).any():
            workload = snapshot.allocations.workload[snapshot.units.heads[slicing]]
            late_w = unmeasured[slicing].widest_if_late_w(workload, self.known_w)
            if np.ptp(late_w) > np.ptp(shapes_w) + 1:
                shapes_w = np.vstack([shapes_w, late_w])
        return shapes_w

    @cached_property
    def hedge_w(self) -> Floats:
        """By slot: shifts and releases even out the sum of this and the known ripple."""
        return hedge_w(self._snapshot, self._doubts_w)

    @cached_property
    def last_seen_w(self) -> Floats:
        """The part of the hedge that is most likely there."""
        return last_seen_w(self._snapshot)

    @cached_property
    def likely_w(self) -> Floats:
        return likely_ripple_w(self._snapshot, self._run, self.known_w)

    @property
    def hedged_w(self) -> Floats:
        """The ripple that releases keep even."""
        return self.likely_w + self.unsure_w

    @property
    def unsure_w(self) -> Floats:
        """The rest of the hedge. The truth lies that far to one side or the other."""
        return self.hedge_w - self.last_seen_w

    @cached_property
    def unanswering_w(self) -> float:
        """The ripple that silent servers' slices would make if all other slices ended."""
        snapshot = self._snapshot
        slicing = snapshot.silent & snapshot.draws.sliced & ~snapshot.top_run
        own_w = ripple_of_w(snapshot, slicing, snapshot.inventory.min_cap_w)
        return float(np.ptp(own_w + self.last_seen_w))

    @cached_property
    def late_w(self) -> Floats:
        """By slot: what silent servers would add by taking the pauses that they have missed."""
        return ripple_of_w(self._snapshot, self.late, self._snapshot.inventory.min_cap_w)

    @cached_property
    def late(self) -> Mask:
        snapshot = self._snapshot
        unsent = snapshot.envelope.server_table.pause_withheld
        return self.slicing & snapshot.silent & snapshot.running & ~unsent

    @cached_property
    def _doubts_w(self) -> list[Floats]:
        return doubts_w(self._snapshot, self._run)

    @cached_property
    def extremes_w(self) -> tuple[Floats, Floats]:
        """Its troughs and its peaks: as the bounds take silent servers, and under each doubt."""
        truths_w = np.array([self._heard_shapes_w + x for x in (0.0, *(self._doubts_w or (0, 0)))])
        blur_w = self._blur_w if truths_w.any() else 0.0
        troughs_w = truths_w.min(axis=(1, 2)) - self.gap_w
        return troughs_w, truths_w.max(axis=(1, 2)) + blur_w + self._stuck_w

    @cached_property
    def gap_w(self) -> float:
        """What is kept for the deepest gap that the rest of the fault budget could still open."""
        snapshot, inventory = self._snapshot, self._snapshot.inventory
        if not (inventory.gap_w and self.slicing.any()):
            return 0.0
        site, at = inventory.site, np.flatnonzero(self.slicing)
        tops_w = np.minimum(snapshot.cap_w[at], snapshot.draws.high_w[at])
        pulses_w = excess(tops_w * (1 + site.slice_overshoot) - inventory.idle_w[at])
        lost = snapshot.silent[at]
        gap_w = largest_sum(pulses_w[~lost], max(inventory.silent_budget - int(lost.sum()), 0))
        # A trough cannot lose more slices than run in it.
        in_trough_w = float((pulses_w * snapshot.draws.duty[at]).sum() + self.shapes_w[0].min())
        return max(min(gap_w, in_trough_w) - slice_gaps.excess_w(site), 0.0)

    @cached_property
    def doubt_w(self) -> float:
        """The most by which silent servers can make it larger than the known slices do."""
        return float(max(map(np.ptp, self._doubts_w), default=0.0))

    def is_good_moment(self, one: Raises, needed: bool) -> bool:
        """Whether this raise, given now, fits beside each shape.

        One that is `needed` goes at the best moment of the period, though it fits at none.
        """
        snapshot, shapes_w = self._snapshot, self.shapes_w
        if not (shapes_w.any() or self._stuck_w):
            return True
        rise_w = float(one.quick_w[0] + one.slow_w[0])
        # No slice that it ends is taller than its server's peak.
        most_w = np.ptp(shapes_w) + self._stuck_w + snapshot.inventory.peak_w[one.servers[0]]
        if most_w + rise_w <= self._room_w:
            return True
        shapes_w = np.vstack([shapes_w, *(shapes_w + each_w for each_w in self._suspects_w)])
        resumed = np.zeros(snapshot.inventory.count, bool)
        resumed[one.servers] = ~snapshot.run[one.servers]
        ended_w = ripple_of_w(snapshot, resumed, snapshot.cap_w)
        added_w = rise_w - ended_w - unmeasured_ripple_w(snapshot, resumed)
        by_shape_w = np.array([_steepest_w(x, x + added_w, snapshot) for x in shapes_w])
        rises_w = by_shape_w.max(axis=0)
        if needed and rises_w.min() > ramp_limit.largest_step_w(snapshot.inventory.site):
            # No moment is safe under the worst shape, which must not decide for all the others.
            rises_w = by_shape_w.mean(axis=0)
            return bool(rises_w[_slot_of(snapshot)] <= _best_w(rises_w))
        return bool(rises_w[_slot_of(snapshot)] <= max(self._room_w, needed * _best_w(rises_w)))

    def fit_at_no_moment(self, steps_w: Floats) -> Mask:
        if steps_w.max(initial=0) + np.ptp(self.shapes_w) <= self._room_w:
            return np.zeros(len(steps_w), bool)
        rises_w = np.max([_steepest_w(x, x, self._snapshot) for x in self.shapes_w], axis=0)
        return steps_w > self._room_w - _best_w(rises_w)

    @cached_property
    def _suspects(self) -> Ints:
        """The silent servers that would slice their own jobs if their caps were stuck.

        One whose cap has already failed slices as soon as its lease lapses. So it counts before it
        is called silent, once its lease could lapse while a raise that is ordered now still lands.
        """
        snapshot, draws = self._snapshot, self._snapshot.draws
        lapsing = snapshot.envelope.standing.heard < snapshot.now - _trusted_s(snapshot)
        at = _self_slicing(snapshot, snapshot.silent | (lapsing & draws.capless))
        return at[np.lexsort((draws.rest_w[at] - draws.high_w[at], ~draws.capless[at]))]

    @property
    def answering_w(self) -> float:
        """The part of the claim that is for servers which still answer. Only raises need it."""
        return _pulses_w(self._snapshot, self._suspects[~self._snapshot.silent[self._suspects]])

    @cached_property
    def _stuck_w(self) -> float:
        """The pulses of as many of those as may be stuck. The known and the tallest count."""
        at, draws = self._suspects, self._snapshot.draws
        expected = len(at) * self._snapshot.ratings.cap_stuck_share
        at = at[: draws.capless[at].sum() + ceil(expected + STUCK_SIGMAS * sqrt(expected))]
        return _pulses_w(self._snapshot, at)

    @property
    def _suspects_w(self) -> Floats:
        """A row for each of the first few, with the ripple that it would make."""
        at = self._suspects[: MOST_SUSPECTS * bool(self._stuck_w)]
        draws = self._snapshot.draws[at]
        rated = draws.as_rated
        return rated.pulses(Groups(np.arange(len(at))), draws.high_w, draws.sliced).each_w()

    @cached_property
    def _room_w(self) -> float:
        """For the ripple and one rise together."""
        snapshot = self._snapshot
        widest_w = float(snapshot.units.sum(snapshot.step_w).max(initial=self._stray_step_w))
        return ramp_limit.step_beside_w(
            snapshot.inventory.site, widest_w + self._blur_w + self.gap_w
        )

    @cached_property
    def _blur_w(self) -> float:
        """What the errors of servers' clocks may add to a rise, by moving their slices' edges."""
        snapshot = self._snapshot
        pulses, error_s = snapshot.pulses, snapshot.ratings.clock_error_s
        edge_s = np.maximum(pulses.edge_s, error_s + 1e-9)
        # Each of a rise's two ends can lie on either edge of each server's pulse.
        squares = (pulses.height_w * error_s / edge_s) ** 2 / 3 / snapshot.units.size
        return BLUR_SIGMAS * float(np.sqrt((squares * 4 * edge_s / PERIOD_S).sum()))


class Troughs:
    """The ripple's low points of the last `span_s`. A rise counts from them after slices end."""

    def __init__(self, span_s: float) -> None:
        self._span_s = span_s
        self._ended: deque[tuple[LeaseTime, Floats]] = deque()
        self._troughs_w: Floats = np.zeros(3)

    def claim_w(self, ripple: SiteRipple, now: LeaseTime) -> float:
        """Note this round's ripple, and return its claim: from the lowest trough to its peak.

        Silent servers keep doing whatever they do, so no rise begins under one doubt about them
        and ends under another.
        """
        self._ended.append((now, self._troughs_w))
        while self._ended[0][0] < now - self._span_s:
            self._ended.popleft()
        self._troughs_w, peaks_w = ripple.extremes_w
        lowest_w = np.min([self._troughs_w, *(each_w for _, each_w in self._ended)], axis=0)
        return float((peaks_w - lowest_w).max())


def gap_claim_w(snapshot: SiteSnapshot) -> float:
    """The most that a gap will claim, once the jobs that are there now are sliced."""
    gap_w = snapshot.inventory.gap_w
    return gap_w and gap_w * bool((snapshot.draws.sliced & snapshot.allocations.pausable).any())


def lasting_claim_w(snapshot: SiteSnapshot) -> float:
    """What the ripple claims even with no job paused, and every server answering.

    Where caps are slow, a server with a stuck cap is a suspect between any two of its reports.
    """
    if _trusted_s(snapshot) >= snapshot.inventory.site.timing.renew_s:
        return 0.0
    draws = snapshot.draws
    stuck = (snapshot.flags & STUCK != 0) & draws.sliced
    return _pulses_w(snapshot, np.flatnonzero(stuck))


def _trusted_s(snapshot: SiteSnapshot) -> float:
    """A lease outlasts any raise that is ordered within this long of its server's last report."""
    timing = snapshot.inventory.site.timing
    return timing.lease_s - timing.spread_s - timing.raise_s - snapshot.ratings.cap_settle_s


def _self_slicing(snapshot: SiteSnapshot, servers: Mask) -> Ints:
    """Those of these that would slice their jobs, with no lease and a stuck cap."""
    draws = snapshot.draws
    at = np.flatnonzero(servers & snapshot.top_run & draws.sliced)
    return at[draws.high_w[at] > snapshot.inventory.safe_cap_w[at]]


def _pulses_w(snapshot: SiteSnapshot, at: Ints) -> float:
    return float((snapshot.draws.high_w[at] - snapshot.draws.rest_w[at]).sum())


def _slot_of(snapshot: SiteSnapshot) -> int:
    return int(snapshot.calendar_s / SLOT_S) % SLOTS


def _best_w(rises_w: Floats) -> float:
    return float(_ahead(rises_w, np.arange(A_ROUND)).max(axis=1).min())


def _steepest_w(before_w: Floats, after_w: Floats, snapshot: SiteSnapshot) -> Floats:
    """By the slot in which a change is ordered: the largest rise in a second that spans it."""
    late_s = snapshot.inventory.site.timing.raise_s + snapshot.ratings.pause_settle_s
    landing = round(late_s / SLOT_S)
    tops_w = _ahead(after_w, np.arange(landing + SECOND + 1))
    # Each second begins at its lowest point before the change has surely landed.
    lows_w = np.full((landing + 2 * SECOND + 1, SLOTS), np.inf, before_w.dtype)
    lows_w[:-SECOND] = _ahead(before_w, np.arange(-SECOND, landing + 1)).T
    lowest_w = sliding_window_view(lows_w, SECOND + 1, axis=0).min(axis=2)
    steepest_w: Floats = (tops_w.T - lowest_w).max(axis=0)
    return steepest_w


def _ahead(by_slot_w: Floats, offsets: Ints) -> Floats:
    """A row for each slot, with the values at these offsets from it."""
    return by_slot_w[np.add.outer(np.arange(SLOTS), offsets) % SLOTS]
