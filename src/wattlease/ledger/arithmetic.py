"""The arithmetic of an event's figures.

Times are in seconds and sorted. Powers are in any one unit.
"""

import numpy as np
from numpy.typing import NDArray

from wattlease.model.site import TARGET_SLACK

RECOVERED_SHARE = 0.99

Floats = NDArray[np.float64]


def between(t_s: Floats, from_s: float, to_s: float) -> slice:
    """The samples from one time to another, both included."""
    first = int(np.searchsorted(t_s, from_s, side="left"))
    return slice(first, int(np.searchsorted(t_s, to_s, side="right")))


def time_to_target_s(
    t_s: Floats, power: Floats, target: float, start_s: float, end_s: float
) -> float | None:
    """Until power stays within the slack of the target. None if it was still over at the end."""
    span = between(t_s, start_s, end_s)
    over = np.flatnonzero(power[span] > target * (1 + TARGET_SLACK))
    first = span.start + (int(over[-1]) + 1 if len(over) else 0)
    return float(t_s[first]) - start_s if first < span.stop else None


def delivery(baseline: float, target: float, mean: float) -> float | None:
    """None for a limit at or above the baseline, which asks for no drop."""
    return (baseline - mean) / (baseline - target) if baseline > target else None


def rises(t_s: Floats, power: Floats) -> Floats:
    """How far each sample is above the lowest one in the second before it."""
    first = np.searchsorted(t_s, t_s - 1 - 1e-9)
    index = np.arange(len(t_s))
    lowest = power.copy()
    for back in range(1, int((index - first).max()) + 1):
        np.minimum(lowest, power[np.maximum(index - back, first)], out=lowest)
    return power - lowest


def recovery_s(t_s: Floats, work_share: Floats, end_s: float) -> float | None:
    after = between(t_s, end_s, np.inf)
    back = np.flatnonzero(work_share[after] >= RECOVERED_SHARE)
    return float(t_s[after][back[0]]) - end_s if len(back) else None
