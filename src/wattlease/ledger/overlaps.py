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
    order = sorted(range(len(claimants)), key=lambda index: claimants[index].hall is None)
    waiting: defaultdict[str | None, Floats | int] = defaultdict(int)
    for each in claimants:
        waiting[each.hall] = waiting[each.hall] + np.isfinite(each.owed_drop)
    taken: defaultdict[str | None, Floats | float] = defaultdict(float)
    shares: dict[int, Floats] = {}
    for index in order:
        hall, drop, owed_drop = claimants[index]
        inside = np.isfinite(owed_drop)
        waiting[hall] = waiting[hall] - inside
        on_offer = np.maximum(drop, 0) * inside
        claim = np.maximum(on_offer - taken[hall], 0)
        is_last = np.equal(waiting[hall] + waiting[None], 0)
        claim = np.where(is_last, claim, np.fmin(claim, np.maximum(owed_drop, 0)))
        for scope in {hall, None}:
            taken[scope] = taken[scope] + claim
        shares[index] = on_offer - claim
    return [shares[index] for index in range(len(claimants))]
