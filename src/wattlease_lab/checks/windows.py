"""Each event as its client saw it: the request, the answer and the window."""

from dataclasses import dataclass
from math import inf

from wattlease_lab.record import (
    CampusLayout,
    EventAnswer,
    EventCancelSent,
    EventSent,
    Line,
    OtherLoadStep,
)

BASELINE_S = 10.0


@dataclass(frozen=True)
class Exchange:
    sent: EventSent
    answer: EventAnswer
    cancelled_s: float
    feed_halls: tuple[int, ...] = ()
    """For an event on a feed."""
    load_steps_s: tuple[float, ...] = ()
    """When other load stepped behind the meter that judges it."""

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

    @property
    def halls(self) -> tuple[int, ...]:
        """Those of its scope, or in a fleet its one site. None are listed for the whole."""
        return (part,) if isinstance(part := self.sent.part, int) else self.feed_halls

    def shares_scope(self, *halls: int) -> bool:
        """With these halls, or with the whole if none is given."""
        return not (halls and self.halls and set(halls).isdisjoint(self.halls))


def exchanges(history: list[Line]) -> list[Exchange]:
    """The events that were answered, in the order in which they were sent."""
    answers = {line.id: line for line in reversed(history) if isinstance(line, EventAnswer)}
    cancels = {line.id: line.t_s for line in reversed(history) if isinstance(line, EventCancelSent)}
    feed_of_hall = next((x.feed_of_hall for x in history if isinstance(x, CampusLayout)), [])
    steps = [line for line in history if isinstance(line, OtherLoadStep)]
    return [
        Exchange(
            sent,
            answers[sent.id],
            cancels.get(sent.id, inf),
            tuple(hall for hall, feed in enumerate(feed_of_hall) if feed == sent.feed),
            tuple(step.t_s for step in steps if sent.part is None or sent.feed == step.feed),
        )
        for sent in history
        if isinstance(sent, EventSent) and sent.id in answers
    ]
