"""Keeping the ripple small while only some jobs are sliced.

Phases are chosen so that whole groups of jobs are steady. A price, a ramp or a cut takes part of a
group, so these bend the choice of jobs, as little as they can. Ripples are sized peak to trough.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Ints, Mask, enough
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.model.site import Site

A_ROUND = 0.5
"""Slices of this share of the ramp limit are as many as one round is likely to release."""
SAME_PEAK = 0.02
"""A peak that grows by this share of the ripple that is allowed counts as unchanged."""
PASSES = 16
"""Each pass aims at the ripple that the last one left."""
MOST_A_PASS = 1000
"""Of jobs. It bounds a round's work; what is left waits for the next."""
LOOK_AHEAD = 200
"""Of jobs in their own order, in each pass. Most passes end well before that."""
LONG_QUEUE = 1.0, 100
"""A queue is long if it would fill the ramp for this time, and has so many jobs to choose from."""
MANY_SERVERS, LONG_AMONG_MANY = 2000, (0.2, 20)
"""On a large site the last jobs of a queue are its gangs, whose order matters most."""
EVEN = 0.08
"""A long queue's ripple is first brought under this share of the limit, since each watt of ripple
is a watt a second that cannot come back."""
A_BITE = 0.3
"""A pass releases this share of the ripple. More would dig a trough where its peak was."""
LAST_IN_LINE = 1.3
"""The last job of the queue goes before the first only if it evens this many times as much."""


def too_uneven(pulses: Pulses, ripple_w: Floats, site: Site, room_w: float = NEVER) -> Mask:
    """Which of these pulses to leave out of a ripple that is too large. Jobs' ends can do that."""
    # However even a group of slices is, the last one to be released rises alone.
    if (tall := pulses.height_w > room_w).any():
        ripple_w = ripple_w - pulses.ripple_w(tall)
    return tall | flips(
        pulses, ~tall, ripple_w, np.where(tall, NEVER, 1.0), ramp_limit.most_ripple_w(site, room_w)
    )


def flips(pulses: Pulses, sliced: Mask, ripple_w: Floats, cost: Floats, allowed_w: float) -> Mask:
    """The jobs to slice, or to leave unsliced, instead, so that the ripple is within `allowed_w`.

    `cost` is for each watt of a job's pulse, and infinite for a job that may not change.
    """
    flipped, sign = np.zeros(len(sliced), bool), np.where(sliced, -1.0, 1.0)
    for _ in range(PASSES):
        if np.ptp(ripple_w) <= allowed_w:
            break
        rows, after_w = _evening(pulses, sign, ripple_w, np.where(flipped, NEVER, cost))
        if not len(rows):
            break
        count = _first(np.ptp(after_w, axis=1) <= allowed_w) + 1
        flipped[rows[:count]], ripple_w = True, after_w[:count][-1]
    return flipped


def fillers(pulses: Pulses, able: Mask, ripple_w: Floats, allowed_w: float, slot: int) -> Mask:
    """Those of these jobs that would fill the troughs by running on from this slot.

    The coming second may yet end a rise from a trough that was not filled, so it gets no new peak.
    """
    soon = (slot + np.arange(SLOTS // 2)) % SLOTS
    chosen, top_w = np.zeros(len(able), bool), ripple_w[soon].max() + SAME_PEAK * allowed_w
    rows = np.flatnonzero(able & (pulses.overlap(ripple_w) > 0))[:MOST_A_PASS]
    for row, each_w in zip(rows, pulses[rows].each_w(), strict=True):
        if np.ptp(ripple_w) <= allowed_w:
            break
        filled_w = ripple_w + each_w.max() - each_w
        if filled_w[soon].max() <= top_w and filled_w.var() < ripple_w.var():
            chosen[row], ripple_w = True, filled_w
    return chosen


def release_order(
    pulses: Pulses,
    ripple_w: Floats,
    site: Site,
    must: bool = False,
    room_w: float = NEVER,
    free_w: float = NEVER,
) -> Ints:
    """The first of these jobs to release: in their own order, but that others may clear the way.

    None if any of them would make the ripple too large, unless one `must` go. The order ends
    once its pulses are taller than `free_w`, which is what the ramp has left.
    """
    order: list[int] = []
    waiting = np.ones(len(pulses.height_w), bool)
    round_w = min(A_ROUND * ramp_limit.largest_step_w(site), max(free_w, 0.0))
    for _ in range(PASSES):
        if not waiting.any() or len(order) >= MOST_A_PASS or pulses.height_w[order].sum() > round_w:
            break
        if not len(rows := _making_room(pulses, waiting, ripple_w, site, room_w)):
            rows = _next_released(pulses, waiting, ripple_w, site, must and not order, room_w)
        if not len(rows):
            break
        order += rows.tolist()
        waiting[rows], ripple_w = False, ripple_w - pulses[rows].ripple_w()
    return np.array(order, np.intp)


def _making_room(
    pulses: Pulses, waiting: Mask, ripple_w: Floats, site: Site, room_w: float
) -> Ints:
    """The jobs that go out of turn, because a smaller ripple lets all the rest go sooner."""
    even_w, size_w = EVEN * ramp_limit.largest_step_w(site), float(np.ptp(ripple_w))
    backlog_s = pulses.height_w[waiting].sum() / ramp_limit.largest_step_w(site)
    least_s, least_jobs = LONG_AMONG_MANY if len(site.servers) >= MANY_SERVERS else LONG_QUEUE
    few = np.count_nonzero(pulses.height_w[waiting]) < least_jobs
    if size_w <= even_w or backlog_s < least_s or few:
        return np.zeros(0, np.intp)
    gain = _gain(pulses, np.full(len(waiting), -1.0), ripple_w) / np.maximum(pulses.height_w, 1)
    gain /= np.linspace(1, LAST_IN_LINE, len(waiting))
    rows = np.flatnonzero(waiting & (gain > 0))
    rows = rows[np.argsort(-gain[rows], kind="stable")][:MOST_A_PASS]
    rows = rows[: enough(pulses.height_w[rows], A_BITE * size_w)]
    sizes_w = np.ptp(ripple_w - np.cumsum(pulses[rows].each_w(), axis=0), axis=1)
    return rows[: _first(sizes_w > max(ramp_limit.tolerated_ripple_w(site, room_w), size_w))]


def _next_released(
    pulses: Pulses, waiting: Mask, ripple_w: Floats, site: Site, must: bool, room_w: float
) -> Ints:
    ahead, size_w = np.flatnonzero(waiting)[:LOOK_AHEAD], float(np.ptp(ripple_w))
    each_w = pulses[ahead].each_w()
    sizes_w = np.ptp(ripple_w - np.cumsum(each_w, axis=0), axis=1)
    if count := _first(sizes_w > max(ramp_limit.tolerated_ripple_w(site, room_w), size_w)):
        return ahead[:count]
    sign = np.full(len(waiting), -1.0)
    rows, after_w = _evening(pulses, sign, ripple_w, np.where(waiting, 1, NEVER))
    if count := _first(
        np.ptp(after_w, axis=1) > max(ramp_limit.most_ripple_w(site, room_w), size_w)
    ):
        return rows[:count]
    alone_w = np.ptp(ripple_w - each_w, axis=1)
    return ahead[alone_w <= max(ramp_limit.most_ripple_w(site, room_w), must * alone_w.min())][:1]


def _evening(pulses: Pulses, sign: Floats, ripple_w: Floats, cost: Floats) -> tuple[Ints, Floats]:
    """The cheapest changes that lessen this ripple, while they do, and the ripple after each."""
    gain = _gain(pulses, sign, ripple_w) / np.maximum(pulses.height_w, 1) / cost
    rows = np.flatnonzero(gain > 0)
    rows = rows[np.argsort(-gain[rows], kind="stable")][:MOST_A_PASS]
    rows = rows[: enough(pulses.height_w[rows], float(np.ptp(ripple_w)))]
    after_w = ripple_w + np.cumsum(pulses[rows].each_w() * sign[rows, None], axis=0)
    count = int(np.argmin((after_w * after_w).sum(axis=1))) + 1 if len(rows) else 0
    return rows[:count], after_w[:count]


def _gain(pulses: Pulses, sign: Floats, ripple_w: Floats) -> Floats:
    """By how much the ripple's sum of squares falls if one pulse is added or taken away."""
    return -2 * sign * pulses.overlap(ripple_w) - pulses.squares()


def _first(found: Mask) -> int:
    """Its length if there is none."""
    return int(np.argmax(np.append(found, True)))
