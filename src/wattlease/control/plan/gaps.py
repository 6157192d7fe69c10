"""Filling the gaps that cut-off servers and ended jobs leave in the slices.

A gang must keep its phase, since its ranks run together. A job on one server has no peer to stall,
so its slices can move into a gap. It runs in its former slices too until it has had a new one.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.servers.ripple import SLOTS, Pulses

MOST_WEIGHED, MOST_TRIED = 1200, 700
"""Of jobs. They bound a round's work; what is left waits for the next."""
LEAST_GAIN = 0.1
"""A shift must lessen the ripple's sum of squares by twice this share of its own pulse's."""
_LATER = np.subtract.outer(np.arange(SLOTS), np.arange(SLOTS)).T % SLOTS
"""Row `n` indexes a curve so that it comes `n` slots later."""


class Ceiling(NamedTuple):
    """What the new slices of some jobs may add, while their former ones still run."""

    jobs: Mask
    room_w: Floats
    """By slot."""


def shifts(
    pulses: Pulses,
    lone: Mask,
    aim_w: float,
    enough_w: float,
    ceilings: list[Ceiling],
    beside_w: Floats | float = 0.0,
) -> tuple[Ints, Ints]:
    """Which of the `lone` jobs to shift so that the ripple falls to `aim_w`, and by what slots.

    None, unless it falls to `enough_w` at least. It counts together with the ripple `beside_w`.
    """
    ripple_w, rows = pulses.ripple_w() + beside_w, np.flatnonzero(lone & (pulses.height_w > 0))
    rows = rows[np.argsort(-pulses.height_w[rows].round(-2), kind="stable")][:MOST_WEIGHED]
    all_w, tried = pulses[rows].each_w(), np.zeros(len(rows), bool)
    chosen: list[tuple[int, int]] = []
    for _ in range(min(len(rows), MOST_TRIED)):
        # The one that sits highest on the ripple leaves the smallest gap of its own.
        place = int(np.argmax(np.where(tried, -np.inf, np.einsum("ij,j->i", all_w, ripple_w))))
        row, each_w, tried[place] = int(rows[place]), all_w[place], True
        others_w, later_w = ripple_w - each_w, each_w[_LATER]
        overlaps, added_w = np.einsum("ij,j->i", later_w, others_w), later_w - each_w.min()
        rooms_w = [ceiling.room_w for ceiling in ceilings if ceiling.jobs[row]]
        fits = np.all([(added_w <= room_w + 1).all(axis=1) for room_w in rooms_w], axis=0)
        best = int(np.argmin(np.where(fits, overlaps, np.inf)))
        if fits[best] and overlaps[best] < overlaps[0] - LEAST_GAIN * (each_w * each_w).sum():
            chosen.append((row, best))
            ripple_w = others_w + later_w[best]
            for room_w in rooms_w:
                room_w -= added_w[best]
            if np.ptp(ripple_w) <= aim_w:
                break
    if np.ptp(ripple_w) > enough_w:
        chosen.clear()
    rows, slots = np.array(chosen, np.intp).reshape(-1, 2).T
    return rows, slots
