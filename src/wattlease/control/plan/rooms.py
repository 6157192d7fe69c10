"""What a round's plan asks of the ramp: the raises that it wants, and the room under each limit."""

from typing import NamedTuple

from wattlease.control.arrays import Mask
from wattlease.control.plan.raises import Raises


class LimitRoom(NamedTuple):
    """What one limit leaves for rises in its scope."""

    scope: int
    raises_w: float
    """For raises, which last: up to the limit's aim."""
    spare_w: float
    """For rises that take no lease, such as boots and writes: up to where the leader would cut."""
    safe_w: float
    """Up to the level at which the promise could break."""
    rippled_w: float
    """By how much the slices' ripple lowers the aim."""
    owed_w: float
    """What was taken from jobs beyond the plan, as cover or for a probe, and must go back."""


class WantedRises(NamedTuple):
    raises: Raises
    rooms: tuple[LimitRoom, ...]
    run: Mask
    """By server, as this round has ordered."""
    first: Mask
    """Its resume goes before any other rise: its job is being parked, or is half launched."""
    measuring: Mask
    """It is paused in order to see what that gives."""
    slices_stay: bool
    """The plan keeps some jobs sliced."""
