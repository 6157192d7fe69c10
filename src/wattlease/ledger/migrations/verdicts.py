"""The rule by which entries of formats 1 and 2 give their verdicts. It must never change.

Later entries carry the leader's own judgement, which the ledger only stores.
"""

from math import inf

from wattlease.ledger.entries import EventWatched
from wattlease.ledger.records import EventRecord, Evidence, Point
from wattlease.model.seconds import LEAST_SHOWN, READING_AGE_S, SAMPLE_S, UNWATCHED_S
from wattlease.model.site import TARGET_SLACK


class Format2Judge:
    """Takes an event's samples in order, and keeps its findings in the event."""

    def __init__(self, event: EventRecord, watched: EventWatched) -> None:
        self._event = event
        self._blur_s = watched.blur_s
        self._bounded = watched.origin is not None
        """False for an entry of format 1, whose verdict has been given and must not change."""
        self._spans = [
            (event.offset_s(since), event.offset_s(until), owed_w)
            for since, until, owed_w in event.spans()
        ]
        self._opens_s, self._closes_s = event.offset_s(event.due), event.offset_s(event.end)
        # Samples that format 1 took have been judged already.
        seen_s = event.points[-1].offset_s if event.points else -inf
        self._evidence = event.evidence or Evidence(seen_s, max(seen_s - self._opens_s, 0.0))
        event.evidence = None if event.judged else self._evidence

    def take(self, point: Point) -> None:
        if self._event.judged or not self._spans:
            return
        if point.offset_s < self._opens_s + self._blur_s:
            over = point.power_w > self._spans[0][2] * (1 + TARGET_SLACK)
            self._evidence.opened_unseen = over and point.most_w == inf
        if point.offset_s < self._opens_s:
            return
        self._note_gap(point.offset_s)
        if point.offset_s > self._closes_s + READING_AGE_S:
            self.conclude()
            return
        since_s, until_s, owed_w = next(
            (span for span in self._spans if point.offset_s <= span[1]), self._spans[-1]
        )
        least_w = point.power_w - point.estimated_w if point.least_w is None else point.least_w
        if since_s + self._blur_s <= point.offset_s <= self._closes_s:
            # At its edges a sample holds readings from outside, which can only cast doubt.
            edge_s = self._blur_s + READING_AGE_S / 2
            within = since_s + edge_s + READING_AGE_S / 2 <= point.offset_s <= until_s - edge_s
            least_w = least_w if within or not self._bounded else min(least_w, owed_w)
            self._event.missed |= least_w > owed_w * (1 + TARGET_SLACK)
            # Power is let up at once, so a sample that outlasts its target casts no doubt.
            if point.offset_s + self._blur_s * self._bounded <= until_s:
                self._weigh(point.power_w, least_w, owed_w)
        of_the_window = point.offset_s >= self._opens_s + READING_AGE_S
        if point.most_w is None or (of_the_window and point.most_w <= owed_w * (1 + TARGET_SLACK)):
            self._evidence.shown_until_s = point.offset_s
            self._evidence.shown_s += SAMPLE_S

    def conclude(self) -> None:
        event, evidence = self._event, self._evidence
        if self._spans and not event.judged:
            self._note_gap(self._closes_s)
        if self._spans and not event.judged and self._bounded:
            event.fell_short = evidence.least_excess_j > 0
            event.unwatched |= evidence.excess_j > 0 and not event.fell_short
            event.unwatched |= evidence.opened_unseen
            readable_s = max(self._closes_s - self._opens_s - READING_AGE_S, 0.0)
            event.unwatched |= evidence.shown_s <= LEAST_SHOWN * readable_s
        event.judged, event.evidence = True, None

    def _weigh(self, power_w: float, least_w: float, owed_w: float) -> None:
        limit_w = owed_w * (1 + TARGET_SLACK)
        # An excess that is only an estimate proves nothing either way.
        self._event.unwatched |= least_w <= limit_w < power_w
        self._evidence.excess_j += (power_w - owed_w) * SAMPLE_S
        self._evidence.least_excess_j += (least_w - owed_w) * SAMPLE_S

    def _note_gap(self, until_s: float) -> None:
        since_s = max(self._evidence.shown_until_s, self._opens_s)
        self._event.unwatched |= min(until_s, self._closes_s) - since_s > UNWATCHED_S
