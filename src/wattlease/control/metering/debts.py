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
        sampled = (
            x.of(limit.scope, limit.title) for x in seconds if x.has(limit.scope, limit.title)
        )
        return sum(each.power_w - limit.target_w for each in sampled)

    events = (x for x in commitments.begun(now) if not x.moving)
    debts_j = {limit.identity: debt_j(limit) for limit in events}
    return {identity: each_j for identity, each_j in debts_j.items() if each_j > 0}
