"""Filling the gaps that cut-off servers and ended jobs leave in the slices.

A gang must keep its phase, since its ranks run together. A job on one server has no peer to stall,
so its slices can move into a gap. It runs in its former slices too until it has had a new one.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask, fitting, largest_sum
from wattlease.control.groups import Groups
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S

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


def unfillable(pulses: Pulses, units: Groups, snapshot: SiteSnapshot, room_w: float) -> Mask:
    """The gangs to leave unsliced, so that lone jobs could fill the gap of the worst cut.

    That cut spends the fault budget on servers whose slices all fall together. Gangs are kept in
    the order of their arrival, since any first part of that order is nearly as even as the whole.
    """
    site, cut_off = snapshot.inventory.site, snapshot.inventory.silent_budget
    left_out, lone = np.zeros(units.count, bool), units.size == 1
    rows = np.flatnonzero(~lone & (pulses.height_w > 0))
    if not (cut_off and len(rows)):
        return left_out
    lone_w = float(pulses.height_w[lone].sum())
    deepest_w = lone_w + room_w - ramp_limit.tolerated_ripple_w(site, room_w)
    if largest_sum(units.spread(pulses.height_w / units.size), cut_off) <= deepest_w:
        return left_out
    # No gap is deeper than all the slices that run at one moment.
    number = snapshot.allocations.number[units.heads[rows]]
    rows = rows[np.lexsort((number, number == 0))]
    mean_w = pulses.height_w * pulses.length_s / PERIOD_S
    left_out[rows[fitting(mean_w[rows], deepest_w - float(mean_w[lone].sum())) :]] = True
    return left_out


def unsliceable(snapshot: SiteSnapshot, limited: Mask | None = None) -> Mask:
    """By job: the ramp has no room for its slices or their gaps, or they count as giving nothing.

    Only the jobs that are `limited`, by default all, are sliced, and so could fill a gap.
    """
    draws, units, room_w = snapshot.draws, snapshot.units, snapshot.slices_room_w
    if not draws.sliced.any():
        return np.zeros(units.count, bool)
    pulses = draws.pulses(units, snapshot.inventory.min_cap_w, draws.sliced)
    left_out = (pulses.height_w > room_w) | (pulses.height_w == 0)
    counted = ~left_out & units.pausable
    counted &= True if limited is None else limited
    pulses = replace(pulses, height_w=pulses.height_w * counted)
    return (units.tally(draws.sliced) > 0) & (
        left_out | unfillable(pulses, units, snapshot, room_w)
    )
