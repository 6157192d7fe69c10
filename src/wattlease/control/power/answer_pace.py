"""How many servers can confirm an event before its deadline.

An acceptance must come before the deadline, and only once servers have answered their orders.
Relays carry those at a limited pace, which the leader measures. Where that is too slow for all the
servers, an event goes by those that give the most: an offer counts only them, and they are the
first to be floored.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Mask, fitting
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model.timing import LeaseTime

SLOWEST_FACTOR = 2.5
"""Real orders may take this many times as long as the measured ones, which change nothing."""
LEADER_S = 0.1
"""Of the time to a deadline: what the leader needs to judge the event, and to log its answer."""
SLOW_S, QUICK_DEADLINE_S = 0.5, 2.0
"""Answers that take longer than the first, for an event due within the second, are a near miss."""


class SlowAnswers:
    """The last event whose answers were slow. It is better evidence than any earlier probe."""

    def __init__(self) -> None:
        self.at, self.per_s = LONG_AGO, NEVER

    def note(self, table: ServerTable, asked_at: LeaseTime, due: LeaseTime, now: LeaseTime) -> None:
        """An event is about to be answered."""
        if now - asked_at > SLOW_S and due - asked_at <= QUICK_DEADLINE_S:
            answered = np.count_nonzero(table.acknowledged(np.flatnonzero(table.throttled)))
            self.at, self.per_s = now, answered / (now - asked_at)


def beyond_reach(
    view: SiteSnapshot, scope: int, left_s: float, answers_per_s: float, called: int = 0
) -> Mask:
    """The servers of a scope whose answers there is no time for. Usually there are none.

    `called` is the number of servers that must first answer a roll call.
    """
    units, draws, inventory = view.units, view.draws, view.inventory
    answers = answers_per_s * max(left_s - LEADER_S, LEADER_S) / SLOWEST_FACTOR - called
    if answers >= inventory.count:
        return np.zeros(inventory.count, bool)
    inside = inventory.within(scope)
    fall_w = draws.running_w(inventory.peak_w) - draws.running_w(view.floor_w)
    each_w = units.sum(fall_w * (view.throttles & inside)) / units.size
    rows = np.flatnonzero(units.within(scope))
    rows = rows[np.argsort(-each_w[rows], kind="stable")]
    late = np.zeros(units.count, bool)
    late[rows[fitting(units.size[rows], answers) :]] = True
    return units.servers(late) & inside
