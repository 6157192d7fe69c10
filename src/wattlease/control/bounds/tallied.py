"""Bounds for the seconds in which there was no leader, and so no view.

Each relay then adds up its own servers' terms, and hands these tallies to the next leader.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask

TALLIES_APART_S = 1.0
"""Relays tally twice a second, so across a longer gap something is missing."""
FRESH_ERROR = 0.03
"""A tally's readings are of mixed ages, so they prove this share less than their sum."""

AGREEING = 1.25
"""Two relays' sums of the same servers differ by less than this factor."""


class Told(NamedTuple):
    """One relay's tallies of one part of the site, as columns."""

    at: Floats
    power_w: Floats
    fresh_w: Floats
    high_w: Floats


def proved_w(times: Floats, at: Floats, fresh_w: Floats) -> Floats:
    """The lower of the tallies on either side, and nothing where they are far apart."""
    before, after, near = _neighbours(times, at)
    least_w: Floats = np.minimum(fresh_w[before], fresh_w[after]) * near * (1 - FRESH_ERROR)
    return least_w


def proved_by_any_w(times: Floats, series: list[Told]) -> Floats:
    """The most that either relay proves of a part's power."""
    least_w = np.zeros(len(times))
    for told in series:
        within = (told.at[0] <= times) & (times <= told.at[-1])
        least_w = np.maximum(least_w, proved_w(times, told.at, told.fresh_w) * within)
    return least_w


def bounded_w(times: Floats, series: list[Told]) -> Floats:
    """Agents report to their two relays in turn, so each relay's sum is one of the same power."""
    bounds_w = np.full((len(series), len(times)), NEVER)
    for bound_w, told in zip(bounds_w, series, strict=True):
        before, after, near = _neighbours(times, told.at)
        near &= (told.at[0] <= times) & (times <= told.at[-1])
        bound_w[near] = (told.high_w[before] + told.high_w[after])[near] / 2
    # One that has lost many servers says nothing of them, and the other is the better bound.
    best_w = bounds_w.min(axis=0)
    mean_w: Floats = np.where(bounds_w <= best_w * AGREEING, bounds_w, best_w).mean(axis=0)
    return mean_w


def _neighbours(times: Floats, at: Floats) -> tuple[Ints, Ints, Mask]:
    after = np.searchsorted(at, times).clip(0, len(at) - 1)
    before = (after - 1).clip(0)
    return before, after, at[after] - at[before] <= TALLIES_APART_S
