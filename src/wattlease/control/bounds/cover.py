"""Cover for the servers that may be cut off, and so miss their orders.

The promise holds with any 5% of the servers cut off. So a bound adds what the worst 5% would fail
to give. A server's *loss* is how much more it draws if its order never arrives.
"""

from collections.abc import Callable, Iterable

import numpy as np

from wattlease.control.arrays import Floats, largest_sum
from wattlease.control.servers.snapshot import SiteSnapshot


def unspent(view: SiteSnapshot) -> int:
    """How many more servers may be cut off within the promise."""
    return max(view.inventory.silent_budget - int(np.count_nonzero(view.silent)), 0)


def most_cut_off(view: SiteSnapshot) -> int:
    """The 5% of the promise, or as many as are silent if those are more."""
    return max(view.inventory.silent_budget, int(np.count_nonzero(view.silent)))


def cover_w(losses_w: Floats, count: int) -> float:
    """What the worst `count` servers lose together."""
    return largest_sum(losses_w, count)


def stepwise_cover_w(
    excess_over_w: Callable[[float], Floats], count: int, thresholds_w: Iterable[float]
) -> Floats:
    """An upper bound on `cover_w` for each step of a sequence, such as the rungs of a ladder.

    For any threshold, the `count` largest losses add up to at most `count` times the threshold,
    plus every loss's excess over it. That excess adds up step by step, so no step needs a sort.
    `excess_over_w` gives its total at each step. The best of the thresholds counts.
    """
    return np.min([count * each_w + excess_over_w(each_w) for each_w in thresholds_w], axis=0)
