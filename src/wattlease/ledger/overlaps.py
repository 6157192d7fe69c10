"""Sharing out a drop among overlapping events, so that each watt-hour is claimed once.

Halls' events claim before the site's, and otherwise the first accepted claims first. Each takes
no more than the drop that it owed, except the last, which takes what is left.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from wattlease.ledger.arithmetic import Floats


class Claimant(NamedTuple):
    """An event at a run of moments. Powers are in any one unit."""

    hall: str | None
    drop: Floats
    """How far its scope is under the load that it counts from."""
    owed_drop: Floats
    """The drop that it owes; NaN outside its window."""


def shared(claimants: list[Claimant]) -> list[Floats]:
    """For each, in order of acceptance: the part of its drop that the others claim."""
    shares = [np.zeros(len(each.drop)) for each in claimants]
    for moment in range(len(claimants[0].drop) if claimants else 0):
        inside = [n for n, each in enumerate(claimants) if np.isfinite(each.owed_drop[moment])]
        present = [claimants[n] for n in inside]
        drops, owed = [x.drop[moment] for x in present], [x.owed_drop[moment] for x in present]
        for n, share in zip(inside, shared_at([x.hall for x in present], drops, owed), strict=True):
            shares[n][moment] = share
    return shares


def shared_at(halls: list[str | None], drops: list[float], owed: list[float]) -> list[float]:
    """The same at one moment, for the events whose windows are open."""
    last_in = {hall: index for index, hall in enumerate(halls)}
    takes_the_rest = {last_in[None]} if None in last_in else set(last_in.values())
    taken: defaultdict[str | None, float] = defaultdict(float)
    shares = [0.0] * len(halls)
    for index in sorted(range(len(halls)), key=lambda index: halls[index] is None):
        hall, drop = halls[index], drops[index]
        if drop <= 0:
            continue
        claim = drop - taken[hall]
        if index not in takes_the_rest and owed[index] < claim:
            claim = owed[index]
        if claim > 0:
            for scope in {hall, None}:
                taken[scope] += claim
            drop -= claim
        shares[index] = drop
    return shares
