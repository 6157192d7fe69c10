"""Holds each running sum that confirms an event to the bound that a whole look would have given."""

from wattlease.control.arrays import LONG_AGO
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.running_sum import RunningSum
from wattlease.control.frozen import freeze, thawed
from wattlease.control.leader import Leader
from wattlease_lab.backends.simulated.world import ViolationError

ROUNDING = 1e-5


def check_confirmations(leader: Leader, now: float) -> None:
    confirmed_at, sums = leader.confirmer.confirmed_by
    for total in sums if confirmed_at == now else ():
        if total.servers_w < (1 - ROUNDING) * (bound_w := looked_w(total, now)):
            figures = f"a sum of {total.servers_w:.0f} W, where the bound is {bound_w:.0f} W"
            raise ViolationError("envelope", f"an event was confirmed by {figures}")


def looked_w(total: RunningSum, now: float) -> float:
    """The bound that the sum stands for. The look is not kept, so the run goes on unchanged."""
    table = thawed(total.last.table.frozen())
    table.take_acknowledgements()
    table.owed_since[total.given_up] = LONG_AGO
    bound = confirmed(total.last.retaken(freeze(table), now), total.at)[total.scope]
    return bound.mean_w - bound.offset_w
