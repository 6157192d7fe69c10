"""What a stop gives: how soon a paused server's draw falls, and how far."""

from typing import NamedTuple

from wattlease.control.arrays import Floats, Mask, select
from wattlease.model.slices import PERIOD_S

ENDLESS_S = 1e6
"""The lag of a stop that will not come."""


class StopCurve(NamedTuple):
    """One element a server. All zeros is a stop that does what the site file says."""

    lag_s: Floats
    """It draws as if running for this long after a stop, before the rated fall begins."""
    left: Floats
    """The share of its draw above idle, with no cap, that is still there after the fall."""
    overrun_s: Floats
    """A slice draws for this much longer than it runs. With a whole period, slices give nothing."""

    def never_on(self, servers: Mask) -> "StopCurve":
        """The same, but that these servers do not obey an order to stop."""
        lag_s = select(servers, ENDLESS_S, self.lag_s)
        return StopCurve(lag_s, self.left, select(servers, PERIOD_S, self.overrun_s))


class StopInterval(NamedTuple):
    """What a stop leaves drawn: at least, most likely, and at most.

    The three are the same for a job whose stop has been measured. For any other they span all
    that it may do, so that no user needs a rule of its own for such jobs.
    """

    low: StopCurve
    """An unmeasured stop does all that is rated. A resume then rises furthest."""
    likely: StopCurve
    """An unmeasured freeze works. Slices give nothing yet, since queued work often fills them."""
    high: StopCurve
    """An unmeasured stop gives nothing. Promises rest on this."""

    @classmethod
    def of(cls, high: StopCurve, measured: Mask) -> "StopInterval":
        if measured.all():
            return cls(high, high, high)
        low = StopCurve(*(each * measured for each in high))
        return cls(low, high._replace(left=low.left), high)
