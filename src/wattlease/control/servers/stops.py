"""What a stop gives: how soon a paused server's draw falls, and how far."""

from typing import NamedTuple

from wattlease.control.arrays import Floats


class StopCurve(NamedTuple):
    """One element a server. All zeros is a stop that does what the site file says."""

    lag_s: Floats
    """It draws as if running for this long after a stop, before the rated fall begins."""
    left: Floats
    """The share of its draw above idle, with no cap, that is still there after the fall."""
    overrun_s: Floats
    """A slice draws for this much longer than it runs. With a whole period, slices give nothing."""
