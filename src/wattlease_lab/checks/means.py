"""Means of a meter's samples over many spans of time at once."""

import numpy as np

from wattlease_lab.record import Floats


def means_before(t_s: Floats, values: Floats, ends_s: Floats, span_s: float) -> Floats:
    """For each end, the mean of the samples in the `span_s` up to it. Not a number if none is."""
    first, end = (t_s.searchsorted(at_s, "right") for at_s in (ends_s - span_s, ends_s))
    sums = np.append(0.0, values.cumsum())
    with np.errstate(invalid="ignore"):
        means: Floats = (sums[end] - sums[first]) / (end - first)
    return means
