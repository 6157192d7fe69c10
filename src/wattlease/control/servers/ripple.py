"""The ripple that sliced jobs make together: their draw over one period, less its mean."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, pick, sum_by
from wattlease.model.slices import PERIOD_S, SLOT_S

SLOTS = round(PERIOD_S / SLOT_S)
_APART = np.abs(np.subtract.outer(np.arange(SLOTS), np.arange(SLOTS)))
_BENT = _APART * (SLOTS - _APART) / (2 * SLOTS) - (SLOTS**2 - 1) / (12 * SLOTS)
"""Row `n` bends up by 1 in slot `n`, and down by as much over the whole period. Its mean is 0."""
LAGS_S = np.arange(0.0, 1.5, 0.2)
"""Tried for stops that are not yet measured. A longer lag leaves hardly a gap between slices."""


def clipped_slice(
    span_w: Floats, room_w: Floats, run_s: Floats, settle_s: float
) -> tuple[Floats, Floats, Floats]:
    """The length, edge and height of a slice that wants `span_w`, where a cap leaves `room_w`.

    The cap clips what the job wants, so the slice reaches its top sooner and leaves it later.
    """
    height_w = np.minimum(room_w, span_w)
    edge_s = settle_s * height_w / span_w.clip(1, np.inf)
    return (run_s + settle_s - edge_s).clip(-np.inf, PERIOD_S), edge_s, height_w


@dataclass(frozen=True)
class Pulses:
    """One element a job: what its slices add to its stopped draw, as a trapezoid.

    The pulse climbs for `edge_s` from `start_s`, and falls for as long from `length_s` later.
    """

    start_s: Floats
    """Not a number until the job has been placed."""
    length_s: Floats
    edge_s: Floats
    height_w: Floats

    def __getitem__(self, chosen: Ints | Mask) -> "Pulses":
        return Pulses(*(getattr(self, name)[chosen] for name in self.__dataclass_fields__))

    def widest_if_late_w(self, workload: Ints, beside_w: Floats | float = 0.0) -> Floats:
        """The sum with another ripple, if each workload's stops lag so as to make it widest."""
        _, group = np.unique(workload, return_inverse=True)
        late = (replace(self, length_s=np.minimum(self.length_s + x, PERIOD_S)) for x in LAGS_S)
        by_group_w = np.stack([x.ripples_w(group, group.max() + 1) for x in late], axis=1)
        sum_w = np.zeros(SLOTS) + beside_w
        spans_w = np.subtract.outer(sum_w, sum_w)
        for by_lag_w in by_group_w:
            spans_w += (by_lag_w[:, :, None] - by_lag_w[:, None]).max(axis=0)
        peak, trough = divmod(int(spans_w.argmax()), SLOTS)
        for by_lag_w in by_group_w:
            sum_w += by_lag_w[np.argmax(by_lag_w[:, peak] - by_lag_w[:, trough])]
        return sum_w

    def ripple_w(self, share: Floats | Mask | float = 1.0) -> Floats:
        """One element a slot, with this share of each pulse."""
        if isinstance(share, float):
            return self._whole_w * share
        if (share == 1).all():
            return self._whole_w.copy()
        return self._sum_w(pick(share, self._live[0]))

    def ripples_w(self, group: Ints, groups: int) -> Floats:
        """A row for each group, with the ripple that its jobs make together."""
        slots, bends_w = self._corners
        bend_w = sum_by((slots + group * SLOTS).ravel(), bends_w.ravel(), groups * SLOTS)
        return _from_bends(bend_w.reshape(groups, SLOTS))

    def peak_w(self) -> float:
        """Jobs that are yet to be placed go where they fit best, which costs one pulse at most."""
        unplaced_w = self.height_w[np.isnan(self.start_s)]
        return float(self.ripple_w().max() + unplaced_w.max(initial=0))

    def each_w(self) -> Floats:
        """A row for each job, with the ripple that it makes alone."""
        slots, bends_w = self._corners
        each_w: Floats = np.einsum("kn,knj->nj", bends_w, _BENT[slots])
        return each_w

    def overlap(self, ripple_w: Floats) -> Floats:
        """`each_w() @ ripple_w`, without the rows: positive where a pulse adds to the ripple."""
        slots, bends_w = self._corners
        overlap: Floats = np.einsum("kn,kn->n", _from_bends(ripple_w)[slots], bends_w)
        return overlap

    def squares(self) -> Floats:
        """The sum of the squares of each row of `each_w()`, without the rows."""
        spread_s = self.length_s * (1 - self.length_s / PERIOD_S) - self.edge_s / 3
        return self.height_w**2 * np.maximum(spread_s, 0) / SLOT_S

    @cached_property
    def _whole_w(self) -> Floats:
        return self._sum_w(1.0)

    def _sum_w(self, share: Floats | Mask | float) -> Floats:
        """`share` is of the live pulses."""
        live, (slots, bends_w, later) = self._live
        if not len(live):
            return np.zeros(SLOTS)
        bends_w = bends_w * share
        all_w, later_w = (sum_by(slots.ravel(), x.ravel(), 0) for x in (bends_w, bends_w * later))
        slot = np.arange(len(all_w))
        bend_w = sum_by(slot % SLOTS, all_w - later_w, SLOTS)
        return _from_bends(bend_w + sum_by((slot + 1) % SLOTS, later_w, SLOTS))

    @cached_property
    def _live(self) -> tuple[Ints, tuple[Ints, Floats, Floats]]:
        """Those that make any ripple, and their bends."""
        live = np.flatnonzero((self.height_w != 0) & ~np.isnan(self.start_s))
        return live, _bends(*(pick(getattr(self, x), live) for x in self.__dataclass_fields__))

    @cached_property
    def _corners(self) -> tuple[Ints, Floats]:
        """Where each pulse bends, and by how much. A bend is shared by the slots beside it."""
        placed = ~np.isnan(self.start_s)
        start_s, height_w = np.where(placed, self.start_s, 0), self.height_w * placed
        slots, bends_w, later = _bends(start_s, self.length_s, self.edge_s, height_w)
        later_w = bends_w * later
        return pick(np.arange(SLOTS), np.vstack([slots, slots + 1])), np.vstack(
            [bends_w - later_w, later_w]
        )


def _bends(
    start_s: Floats, length_s: Floats, edge_s: Floats, height_w: Floats
) -> tuple[Ints, Floats, Floats]:
    """A row for each of a pulse's four corners: its slot, its bend, and how late it is in that."""
    at, bends_w = np.empty((2, 4, len(start_s)))
    edge = (edge_s / SLOT_S).clip(0.01, np.inf)
    at[0] = start_s.astype(float) / SLOT_S
    at[2] = at[0] + length_s / SLOT_S
    np.add(at[::2], edge, out=at[1::2])
    bends_w[::3] = height_w / edge
    bends_w[1:3] = -bends_w[0]
    slots = at.astype(np.intp)
    at -= slots
    return slots, bends_w, at


def _from_bends(bends_w: Floats) -> Floats:
    """The periodic curve with no mean that bends by so much in each slot."""
    # Unlike `@`, this starts no threads, which on a busy machine took ten times as long.
    curve_w: Floats = np.einsum("...i,ij->...j", bends_w, _BENT)
    return curve_w
