"""Keeping the ripple small while only some jobs are sliced.

Phases are chosen so that whole groups of jobs are steady. A price, a ramp or a cut takes part of a
group, so these bend the choice of jobs, as little as they can. Ripples are sized peak to trough.
"""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, enough
from wattlease.control.fleet.ripple import Pulses
from wattlease.model.site import Site

TOLERATED = 0.3
"""A ripple of this share of the ramp limit is left alone: one gang can make nearly as much."""
MOST = 0.5
"""No promise counts on slices that would make more. The rest is for swings and cut-off servers."""
PASSES = 10
"""Each pass aims at the ripple that the last one left."""
MOST_A_PASS = 1000
"""Of jobs. It bounds a round's work; what is left waits for the next."""


def tolerated_w(site: Site) -> float:
    return TOLERATED * site.ramp_mw_per_s * 1e6


def most_w(site: Site) -> float:
    return MOST * site.ramp_mw_per_s * 1e6


def too_uneven(pulses: Pulses, ripple_w: Floats, site: Site) -> Mask:
    """Which of these pulses to leave out of a ripple that is too large. Jobs' ends can do that."""
    everyone = np.ones(len(pulses.height_w), bool)
    return flips(pulses, everyone, ripple_w, np.ones(len(everyone)), most_w(site))


def flips(pulses: Pulses, sliced: Mask, ripple_w: Floats, cost: Floats, allowed_w: float) -> Mask:
    """The jobs to slice, or to leave unsliced, instead, so that the ripple is within `allowed_w`.

    `cost` is for each watt of a job's pulse, and infinite for a job that may not change.
    """
    flipped, sign = np.zeros(len(sliced), bool), np.where(sliced, -1.0, 1.0)
    for _ in range(PASSES):
        if (size_w := float(np.ptp(ripple_w))) <= allowed_w:
            break
        gain = _gain(pulses, sign, ripple_w) * ~flipped / np.maximum(pulses.height_w, 1) / cost
        rows = np.flatnonzero(gain > 0)
        rows = rows[np.argsort(-gain[rows], kind="stable")][:MOST_A_PASS]
        rows = rows[: enough(pulses.height_w[rows], size_w)]
        if not len(rows):
            break
        after_w = ripple_w + np.cumsum(pulses[rows].each_w() * sign[rows, None], axis=0)
        within = np.flatnonzero(np.ptp(after_w, axis=1) <= allowed_w)
        last = within[0] if len(within) else np.argmin((after_w * after_w).sum(axis=1))
        flipped[rows[: last + 1]], ripple_w = True, after_w[last]
    return flipped


def release_order(pulses: Pulses, ripple_w: Floats, allowed_w: float) -> Ints:
    """The first of these jobs to release, in their own order but for those that have to wait.

    Once the ripple has reached `allowed_w`, only those go that lessen it.
    """
    order, waiting = [], np.arange(len(pulses.height_w))
    worst_w = max(size_w := float(np.ptp(ripple_w)), allowed_w)
    for _ in range(PASSES):
        if len(waiting) < len(pulses.height_w) or size_w > allowed_w:
            rows = waiting[_gain(pulses, -1.0, ripple_w)[waiting] >= 0][:MOST_A_PASS]
        else:
            rows = waiting[:MOST_A_PASS]
        after_w = ripple_w - np.cumsum(pulses[rows].each_w(), axis=0)
        count = int(np.argmax(np.append(np.ptp(after_w, axis=1) > worst_w, True)))
        order += rows[:count].tolist()
        if count == len(rows) or len(order) >= MOST_A_PASS:
            break
        ripple_w = after_w[count - 1] if count else ripple_w
        waiting = np.setdiff1d(waiting, rows[: count + 1], assume_unique=True)
    if not order and len(pulses.height_w):
        # Any of them makes it worse. One has to go, or none ever would.
        order = [int(np.argmax(_gain(pulses, -1.0, ripple_w)))]
    return np.array(order, np.intp)


def _gain(pulses: Pulses, sign: Floats | float, ripple_w: Floats) -> Floats:
    """By how much the ripple's sum of squares falls if one pulse is added or taken away."""
    return -2 * sign * pulses.overlap(ripple_w) - pulses.squares()
