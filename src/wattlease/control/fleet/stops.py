"""What a stop gives: how soon a paused server's draw falls, and how far."""

from typing import NamedTuple

from wattlease.control.arrays import Floats


class StopCurve(NamedTuple):
    """One element a server. All zeros is a stop that does what the site file says."""

    lag_s: Floats
    """It draws as if running for this long after a stop, before the rated fall begins.

    A slice is that much longer, so a lag of a whole period means that slices give nothing.
    """
    left: Floats
    """The share of its draw above idle, with no cap, that is still there after the fall."""
