"""What random runs do that no controller could answer for, taken out before they are judged."""

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.checks.findings import AskedFall
from wattlease_lab.checks.windows import BASELINE_S
from wattlease_lab.record import (
    CheckpointAck,
    EventAnswer,
    EventSent,
    InstanceStop,
    Line,
    MeterTrace,
    merge,
)


def without_late(history: list[Line], late: set[str]) -> list[Line]:
    """Past the budget a request can arrive after its deadline, and get an error for an answer."""
    return [line for line in history if not (isinstance(line, EventSent) and line.id in late)]


def as_limits(history: list[Line], commitments: Iterable[Commitment]) -> list[Line]:
    """Show each event as a limit at its easiest target, over the window that it ended up with."""
    named = {each.sent.id: each for each in commitments}

    def shown(line: Line) -> Line:
        if not isinstance(line, EventSent | EventAnswer) or line.id not in named:
            return line
        event = named[line.id]
        limit_mw = max(target_mw for _, target_mw in event.targets)
        if isinstance(line, EventAnswer):
            return replace(line, target_mw=limit_mw, fallen_mw=0.0) if event.revision else line
        times = {"start_s": event.start_s, "deadline_s": event.deadline_s, "hold_s": event.hold_s}
        return replace(line, **times, drop_mw=None, limit_mw=limit_mw)

    return list(map(shown, history))


def falls_of(event: Commitment, meter: MeterTrace, guessed: bool) -> list[AskedFall]:
    """A baseline that is the grid's own, or a guess past the budget, may be under the true power.

    A drop from it then also asks for the difference.
    """
    sent, above_mw = event.sent, 0.0
    if guessed or event.answer.request.baseline_mw is not None:
        before_w = meter.between(sent.t_s - BASELINE_S, sent.t_s).power_w(sent.part)
        above_mw = max(float(before_w.mean()) / 1e6 - event.answer.baseline_mw, 0.0)
    return [replace(fall, drop_mw=fall.drop_mw + above_mw) for fall in event.falls]


def with_disowned(history: list[Line], disowned: list[InstanceStop]) -> list[Line]:
    """An instance counts as stopped when the operator says so, however long it runs on."""
    ends_s = {(stop.job, stop.instance): stop.t_s for stop in reversed(disowned)}

    def counts(line: Line) -> bool:
        if isinstance(line, InstanceStop | CheckpointAck):
            return line.t_s < ends_s.get((line.job, line.instance), inf)
        return True

    return merge(filter(counts, history), disowned)
