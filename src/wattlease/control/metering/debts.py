"""The energy by which open windows were over their targets when this leader took over."""

from wattlease.control.limits import Limit, LimitId
from wattlease.control.metering.history import History
from wattlease.control.power.commitments import Commitments
from wattlease.model.timing import LeaseTime


def inherited_debts_j(
    history: History, commitments: Commitments, now: LeaseTime
) -> dict[LimitId, float]:
    """By the seconds that the last leader sent to its followers."""

    def debt_j(limit: Limit) -> float:
        seconds = history.since(commitments.clock.seconds(limit.due) + 0.5)
        if limit.rack_hall is None:
            powers_w = [second.power_w[limit.scope] for second in seconds]
        else:
            powers_w = [x.racks[limit.id].power_w for x in seconds if limit.id in x.racks]
        return sum(power_w - limit.target_w for power_w in powers_w)

    events = (x for x in commitments.begun(now) if not x.moving)
    debts_j = {limit.identity: debt_j(limit) for limit in events}
    return {identity: each_j for identity, each_j in debts_j.items() if each_j > 0}
