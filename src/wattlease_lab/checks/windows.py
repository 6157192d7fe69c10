"""Each event as its client saw it: the request, the answer and the window."""

from dataclasses import dataclass
from math import inf

from wattlease_lab.record import EventAnswer, EventCancelSent, EventSent, Line

BASELINE_S = 10.0


@dataclass(frozen=True)
class Exchange:
    sent: EventSent
    answer: EventAnswer
    cancelled_s: float

    @property
    def accepted(self) -> bool:
        return self.answer.result == "accepted"

    @property
    def due_s(self) -> float:
        return self.sent.start_s + self.sent.deadline_s

    @property
    def end_s(self) -> float:
        return min(self.due_s + self.sent.hold_s, self.cancelled_s)

    @property
    def target_mw(self) -> float:
        """What was asked for, whatever target the answer states."""
        if self.sent.limit_mw is not None:
            return self.sent.limit_mw
        return self.answer.baseline_mw - self.answer.stacked_mw - (self.sent.drop_mw or 0.0)

    @property
    def owed_mw(self) -> float:
        """The level that power is held to."""
        return self.target_mw - self.answer.fallen_mw

    def shares_scope(self, hall: int | None) -> bool:
        return hall is None or self.sent.part in (None, hall)


def exchanges(history: list[Line]) -> list[Exchange]:
    """The events that were answered, in the order in which they were sent."""
    answers = {line.id: line for line in reversed(history) if isinstance(line, EventAnswer)}
    cancels = {line.id: line.t_s for line in reversed(history) if isinstance(line, EventCancelSent)}
    return [
        Exchange(sent, answers[sent.id], cancels.get(sent.id, inf))
        for sent in history
        if isinstance(sent, EventSent) and sent.id in answers
    ]
