"""What random runs do that no controller could answer for, taken out before they are judged."""

from math import inf

from msgspec.structs import replace

from wattlease.drill.checks.findings import Terms, offer_id
from wattlease.drill.record import (
    CheckpointAck,
    EventSent,
    InstanceStop,
    Line,
    merge,
)


def without_late(terms: Terms, history: list[Line], late: set[str]) -> tuple[Terms, list[Line]]:
    """Past the budget a request can arrive after its deadline, and get an error for an answer."""
    events = tuple(each for each in terms.events if not {each.id, offer_id(each.id)} & late)
    kept = [line for line in history if not (isinstance(line, EventSent) and line.id in late)]
    return replace(terms, events=events), kept


def with_disowned(history: list[Line], disowned: list[InstanceStop]) -> list[Line]:
    """An instance counts as stopped when the operator says so, however long it runs on."""
    ends_s = {(stop.job, stop.instance): stop.t_s for stop in reversed(disowned)}

    def counts(line: Line) -> bool:
        if isinstance(line, InstanceStop | CheckpointAck):
            return line.t_s < ends_s.get((line.job, line.instance), inf)
        return True

    return merge(filter(counts, history), disowned)
