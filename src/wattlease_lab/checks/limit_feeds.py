"""Each standing limit as its client saw it: the limits that it sent, and what the site owed."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from math import inf

import numpy as np

from wattlease_lab.checks.windows import BASELINE_S, Exchange
from wattlease_lab.record import (
    DrillRecord,
    EventAnswer,
    EventSent,
    Floats,
    LimitSent,
    StandingLimitAnswer,
    StandingLimitSent,
)


@dataclass(frozen=True)
class LimitFeed:
    sent: StandingLimitSent
    answer: StandingLimitAnswer
    limits: list[LimitSent]
    before_mw: float
    """The site's true mean power in the 10 s before it was booked."""

    @property
    def due_s(self) -> float:
        return self.limits[0].t_s + self.sent.deadline_s if self.limits else inf

    def turns(self) -> Iterator[tuple[LimitSent, float]]:
        """Each limit, and until when it was the latest one sent."""
        ends_s = [*(limit.t_s for limit in self.limits[1:]), self.sent.until_s]
        return zip(self.limits, ends_s, strict=False)

    def recent_mw(self, t_s: Floats) -> tuple[Floats, Floats]:
        """The lowest and the highest limit that has been the latest in the last `deadline_s`.

        The highest is what the site owes.
        """
        lowest_mw, highest_mw = np.full_like(t_s, inf), np.full_like(t_s, -inf)
        for limit, until_s in self.turns():
            span = slice(*t_s.searchsorted([limit.t_s, until_s + self.sent.deadline_s]))
            lowest_mw[span] = np.minimum(lowest_mw[span], limit.limit_mw)
            highest_mw[span] = np.maximum(highest_mw[span], limit.limit_mw)
        return lowest_mw, highest_mw

    def holds(self) -> Iterator[Exchange]:
        """Each unbroken run of limits under the site's load, shown as an event."""
        for binds, run in groupby(self.turns(), lambda turn: turn[0].limit_mw < self.before_mw):
            if binds:
                turns = list(run)
                from_s, until_s = turns[0][0].t_s, turns[-1][1]
                lowest_mw = min(limit.limit_mw for limit, _ in turns)
                name, deadline_s = f"{self.sent.id} from {from_s}", self.sent.deadline_s
                sent = EventSent(from_s, name, from_s, deadline_s, inf, None, limit_mw=lowest_mw)
                yield Exchange(sent, EventAnswer(from_s, name, "accepted", self.before_mw), until_s)


def feeds(record: DrillRecord) -> list[LimitFeed]:
    """The standing limits that were answered, in the order in which they were booked."""
    answers = {line.id: line for line in reversed(record.lines(StandingLimitAnswer))}
    found = []
    for sent in record.periods(StandingLimitSent):
        before = record.meter.between(sent.t_s - BASELINE_S, sent.t_s)
        if sent.id in answers and len(before):
            limits = [limit for limit in record.lines(LimitSent) if limit.id == sent.id]
            before_mw = float(before.power_w().mean()) / 1e6
            found.append(LimitFeed(sent, answers[sent.id], limits, before_mw))
    return found
