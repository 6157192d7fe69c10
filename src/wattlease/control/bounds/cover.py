"""Cover for the servers that may be cut off, and so miss their orders.

The promise holds with any 5% of the servers cut off. So a bound adds what the worst 5% would fail
to give. A server's *loss* is how much more it draws if its order never arrives. A site may state a
larger share, and that any one hall may be cut off as well.
"""

from collections.abc import Callable, Iterable, Iterator

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, largest_sum
from wattlease.control.servers.snapshot import SiteSnapshot


def unspent(view: SiteSnapshot) -> int:
    """How many more servers may be cut off within the promise, besides any whole hall."""
    return max(view.inventory.silent_budget - int(_silent_elsewhere(view).min()), 0)


def halls_at_risk(view: SiteSnapshot) -> Iterator[Mask]:
    """The servers of each hall that may yet be cut off, with those that are silent now."""
    spare = _silent_elsewhere(view) <= view.inventory.silent_budget
    return (hall for number, hall in enumerate(budgeted_halls(view)) if spare[number])


def budgeted_halls(view: SiteSnapshot) -> Iterator[Mask]:
    inventory = view.inventory
    return map(
        inventory.within, range(len(inventory.site.halls) * inventory.site.fault_budget_hall)
    )


def _silent_elsewhere(view: SiteSnapshot) -> Ints:
    """By hall, if the budget has one: how many are silent in the others."""
    site, count = view.inventory.site, np.count_nonzero(view.silent)
    if not site.fault_budget_hall:
        return np.array([count])
    return count - np.bincount(view.inventory.hall[view.silent], minlength=len(site.halls))


def most_cut_off(view: SiteSnapshot) -> int:
    """As many as the promise allows, or as many as are silent if those are more."""
    return max(view.inventory.site.most_cut_off, int(np.count_nonzero(view.silent)))


def cover_w(losses_w: Floats, count: int, halls: Iterable[Mask] = ()) -> float:
    """What the worst `count` servers lose together, with the worst of these halls."""
    in_a_hall_w = max((float(losses_w[hall].sum()) for hall in halls), default=0.0)
    worst_w = largest_sum(losses_w, count)
    return min(worst_w + in_a_hall_w, float(losses_w.sum())) if in_a_hall_w else worst_w


def whole_cover_w(losses_w: Floats, view: SiteSnapshot) -> float:
    return cover_w(losses_w, view.inventory.silent_budget, budgeted_halls(view))


def stepwise_cover_w(
    excess_over_w: Callable[[float], Floats], count: int, thresholds_w: Iterable[float]
) -> Floats:
    """An upper bound on `cover_w` for each step of a sequence, such as the rungs of a ladder.

    For any threshold, the `count` largest losses add up to at most `count` times the threshold,
    plus every loss's excess over it. That excess adds up step by step, so no step needs a sort.
    `excess_over_w` gives its total at each step. The best of the thresholds counts.
    """
    return np.min([count * each_w + excess_over_w(each_w) for each_w in thresholds_w], axis=0)
