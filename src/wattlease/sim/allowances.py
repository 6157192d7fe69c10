"""What random runs do that no controller could answer for, taken out before they are judged."""

from math import inf

from wattlease.drill.record import (
    CheckpointAck,
    EventCancelled,
    EventSent,
    InstanceStop,
    Line,
    merge,
)
from wattlease.sim.commitments import Commitment


def without_late(history: list[Line], late: set[str]) -> list[Line]:
    """Past the budget a request can arrive after its deadline, and get an error for an answer."""
    return [line for line in history if not (isinstance(line, EventSent) and line.id in late)]


def without_amended(history: list[Line], commitments: list[Commitment]) -> list[Line]:
    """A record has no line for an amendment, so `windows` judges these in place of its checkers."""
    amended = (each.sent for each in commitments if each.revision)
    return merge(history, (EventCancelled(sent.t_s, sent.id) for sent in amended))


def with_disowned(history: list[Line], disowned: list[InstanceStop]) -> list[Line]:
    """An instance counts as stopped when the operator says so, however long it runs on."""
    ends_s = {(stop.job, stop.instance): stop.t_s for stop in reversed(disowned)}

    def counts(line: Line) -> bool:
        if isinstance(line, InstanceStop | CheckpointAck):
            return line.t_s < ends_s.get((line.job, line.instance), inf)
        return True

    return merge(filter(counts, history), disowned)
