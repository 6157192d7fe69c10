"""A firing's targets over time: its own share, taken off whatever lies beneath it."""

from dataclasses import dataclass
from datetime import datetime, timedelta

from msgspec.structs import replace

from wattlease.control.events.beneath import Beneath
from wattlease.ledger.records import EventRecord, Step
from wattlease.ledger.reserves import FiringRecord, ReserveRecord

SAME_SHARE = 0.003
"""A share that is deeper by less is not logged. The aim is further under the target than this."""
LATE_NEWS_S = 5.0
"""Enough for caps and pauses to meet a target that a leader hears of only after it fell due."""
LEAST_W = 1.0
"""A request's drop is positive, even while its share of the reserve is 0."""


@dataclass(frozen=True)
class FiringTargets:
    reserve: ReserveRecord
    firing: FiringRecord
    beneath: Beneath
    until: datetime
    """What begins or ends beneath it from then on is left to a later revision."""

    def first(self, event: EventRecord) -> EventRecord:
        """Its new event, with targets."""
        return self._with_targets(event, [], self._owed_w(event, event.due))

    def revised(self, old: EventRecord, at: datetime, known_at: datetime) -> EventRecord | None:
        """Its event with new targets from `at` on, or None if the old ones still hold.

        An easier target applies at once. A deeper one applies when it falls due, or `LATE_NEWS_S`
        after its cause was known if that is later. A shorter deadline takes the place of that time.
        """
        soonest = known_at + timedelta(seconds=min(old.request.deadline_s, LATE_NEWS_S))
        since = max(at, old.due)
        owed_w, moved = self._owed_w(old, since, soonest, *(x.until for x in old.steps)), False
        for edge, new_w in owed_w.items():
            old_w = old.owed_at_w(edge)
            owed_w[edge] = max(new_w, old_w) if edge < soonest else new_w
            moved |= abs(owed_w[edge] - old_w) > SAME_SHARE * self.reserve.request.mw * 1e6
        past = [Step(min(until, since), w) for begin, until, w in old.spans() if begin < since]
        return self._with_targets(old, past, owed_w) if moved else None

    def margin_w(self, event: EventRecord) -> float:
        """The doubt of its baseline, where the log's format has no other place for that."""
        return self.firing.doubt_w - event.doubt_w

    def _owed_w(
        self, event: EventRecord, since: datetime, *more: datetime
    ) -> dict[datetime, float]:
        """The target from each time at which it may change, in order."""
        own = (at for at, _ in self.reserve.owed_mw(self.firing))
        others = (at for at in self.beneath.edges() if at < self.until)
        edges = sorted({max(at, since) for at in (since, *own, *others, *more)})
        return {at: self._target_w(event, at) for at in edges}

    def _target_w(self, event: EventRecord, at: datetime) -> float:
        if at < self.firing.shares[0][0] + (event.due - event.start):
            return event.baseline_w
        own_w = self.reserve.owed_at_w(self.firing, at) + self.margin_w(event)
        return self._level_w(event, at) - max(own_w, LEAST_W)

    def _level_w(self, event: EventRecord, at: datetime) -> float:
        return self.beneath.level_w(event.baseline_w, self.firing.others_w, min(at, self.until))

    def _with_targets(
        self, event: EventRecord, past: list[Step], owed_w: dict[datetime, float]
    ) -> EventRecord:
        (*edges, last), (*each_w, last_w) = owed_w, owed_w.values()
        steps = [*past, *map(Step, [*edges, last][1:], each_w)]
        next_w = [*(step.owed_w for step in steps), last_w][1:]
        steps = [step for step, then_w in zip(steps, next_w, strict=True) if step.owed_w != then_w]
        own_w = self.firing.share * self.reserve.request.mw * 1e6 + self.margin_w(event)
        return replace(
            event,
            request=replace(event.request, drop_mw=max(own_w, LEAST_W) / 1e6),
            steps=steps,
            target_w=last_w,
            stacked_w=event.baseline_w - self._level_w(event, last),
        )
