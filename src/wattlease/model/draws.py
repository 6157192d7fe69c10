"""How a server's draw follows a cap or a throttle, by the hardware's ratings.

The leader's bounds and the relays' tallies both build on these terms, so they cannot disagree.
Each function takes arrays, with one element for each server or job.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from wattlease.model.timing import Ratings

_Floats = NDArray[np.floating[Any]]
MOST_RETRIES = 3
"""No bound counts on more, by when a failure is too rare to need any cover."""


def level_under_cap_w(low_w: _Floats, high_w: _Floats, cap_w: _Floats) -> _Floats:
    """The mean draw of a job that wants `low_w` for half of its swing and `high_w` for the rest."""
    return (np.minimum(low_w, cap_w) + np.minimum(high_w, cap_w)) / 2


def cap_for_level_w(low_w: _Floats, level_w: _Floats) -> _Floats:
    """The cap that gives this mean. Above the bottom of a swing, it bites for half of the time."""
    return level_w + np.maximum(level_w - low_w, 0)


def cap_left(ratings: Ratings, elapsed_s: _Floats | float) -> _Floats:
    """The share of a cap's drop that is still to come, this long after the cap was set."""
    return _left(elapsed_s / max(ratings.cap_settle_s, 1e-3))


def throttle_left(ratings: Ratings, elapsed_s: _Floats) -> _Floats:
    """The same for a throttle, or for a job that stops."""
    return _left((elapsed_s + 1e-4) / (ratings.pause_settle_s + 1e-6))


def failed_cap_chance(ratings: Ratings, elapsed_s: _Floats | float) -> _Floats:
    """The chance that a cap has had no effect, this long after it was set.

    Some caps are stuck for good. Other commands are ignored by chance: the agent sees that on its
    meter and tries once more, so in the end only those that were ignored twice are left.
    """
    at_first = min(ratings.cap_stuck_share + ratings.cap_fail_rate, 1.0)
    lasting = lasting_failed_cap_chance(ratings)
    return lasting + (at_first - lasting) * cap_left(ratings, elapsed_s - ratings.cap_check_s)


def lasting_failed_cap_chance(ratings: Ratings) -> float:
    """The chance that a cap still has no effect once its retry has settled."""
    return min(ratings.cap_stuck_share + ratings.cap_fail_rate**2, 1.0)


def failed_throttle_chance(ratings: Ratings, elapsed_s: _Floats) -> _Floats:
    """The chance that a throttle has had no effect. The agent tries again after each check."""
    retries = (elapsed_s - ratings.pause_settle_s) // ratings.throttle_check_s
    chance: _Floats = ratings.throttle_fail_rate ** (1 + retries.clip(0, MOST_RETRIES))
    return chance


def _left(done: _Floats | float) -> _Floats:
    """What is left of a change that goes in a straight line. `done` may be outside 0 to 1."""
    return np.subtract(1, done).clip(0.0, 1.0)
