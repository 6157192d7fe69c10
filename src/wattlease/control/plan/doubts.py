"""The ripple of slices that the leader cannot be sure of, and how to even out the others."""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask, first_of_run
from wattlease.control.groups import Groups
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S

MOST_HEDGE = 0.7
"""Of the largest ripple that is allowed. The rest is for what shifts and releases leave uneven."""
FINE = 0.1
"""Of the same. Slices can be tuned finely if no server's pulse is taller than this."""


def hedge_w(snapshot: SiteSnapshot, doubted_w: list[Floats]) -> Floats:
    """By slot: what to add to the known ripple, to get the one that should be made even.

    Nobody can tell whether silent servers slice. If the other slices are made even for one answer,
    they are very uneven for the other, and the ramp's book must keep room for that. Half way
    between the two, either answer needs only half as much room. `doubted_w` is from `doubts_w`.
    Where that is too coarse, the slices are made even for what those servers last reported.
    """
    seen_w = last_seen_w(snapshot)
    half_w: Floats = sum(doubted_w, np.zeros(SLOTS)) / 2 - seen_w
    if not (size_w := float(np.ptp(half_w))):
        return seen_w
    inventory = snapshot.inventory
    most_w = ramp_limit.most_ripple_w(inventory.site, snapshot.slices_room_w)
    fine = float((inventory.min_cap_w - inventory.idle_w).max()) <= FINE * most_w
    return seen_w + half_w * (min(MOST_HEDGE * most_w / size_w, 1.0) * fine)


def last_seen_w(snapshot: SiteSnapshot) -> Floats:
    """The ripple of silent servers that last reported slices, and count as running all the same.

    An earlier leader may have resumed them. But a resume is answered at once, so that can be true
    of one round's raises at most, which fit the ramp. The others go on slicing.
    """
    standing = snapshot.envelope.standing
    seen = snapshot.silent & snapshot.top_run & standing.doubted & snapshot.draws.sliced
    seen &= snapshot.current & ~(standing.running | standing.rising)
    return ripple_of_w(snapshot, seen, snapshot.inventory.min_cap_w)


def likely_ripple_w(snapshot: SiteSnapshot, run: Mask, known_w: Floats) -> Floats:
    """`known_w`, the ripple under these orders, with the slices that silent servers last reported.

    Those count at their lowest caps, so beside them all others do. A new leader takes every cap to
    be still settling, and the taller slices would leave a gap that is not there.
    """
    if not (seen_w := last_seen_w(snapshot)).any():
        return known_w
    return snapshot.lasting_pulses(run).ripple_w() + seen_w


def rippling(draws: Draws) -> Mask:
    """The servers whose slices are known to have gaps between them, and so count in the ripple."""
    return draws.sliced & (draws.duty + draws.stop.overrun_s / PERIOD_S < 1)


def ripple_of_w(snapshot: SiteSnapshot, few: Mask, cap_w: Floats) -> Floats:
    """The ripple of a few servers' slices, at a cost that does not grow with the site."""
    if not len(at := np.flatnonzero(few)):
        return np.zeros(SLOTS)
    gangs = Groups(first_of_run(snapshot.units.row[at]))
    return snapshot.draws[at].pulses(gangs, cap_w[at], few[at]).ripple_w()


def unmeasured_ripple_w(snapshot: SiteSnapshot, paused: Mask) -> Floats | float:
    """Slices that count as giving nothing may yet give all that is rated, and rise by as much."""
    pulses = unmeasured_pulses(snapshot, paused)
    return 0.0 if pulses is None else pulses.ripple_w()


def unmeasured_pulses(snapshot: SiteSnapshot, paused: Mask) -> Pulses | None:
    draws = snapshot.draws
    unknown = paused & (draws.duty > 0)
    if not (unknown.any() and (unknown := unknown & ~rippling(draws)).any()):
        return None
    return draws.as_rated.pulses(snapshot.units, snapshot.loosest_cap_w, unknown)


def doubts_w(snapshot: SiteSnapshot, run: Mask) -> list[Floats]:
    """How the ripple changes if the silent servers do not do what the bounds take them to.

    One that counts as running may be slicing: it was told to, or may have been by an earlier
    leader, or never got its resume. One that counts as slicing may have lost its job in a crash.
    """
    silent = snapshot.silent & snapshot.draws.sliced
    if not silent.any():
        return []
    least_w, told = snapshot.inventory.min_cap_w, ~(run & snapshot.running)
    may_slice = silent & snapshot.top_run & snapshot.allocations.pausable
    may_slice &= told | snapshot.envelope.standing.doubted
    # A job whose stop is not known is sliced only to measure that, which is rare.
    unmeasured_w = unmeasured_ripple_w(snapshot, may_slice & told)
    return [
        ripple_of_w(snapshot, may_slice, least_w) + unmeasured_w,
        -ripple_of_w(snapshot, silent & ~snapshot.top_run, least_w),
    ]
