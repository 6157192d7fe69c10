"""What amendments asked of each part of an event's window. It may have had a thousand."""

from bisect import bisect_right
from dataclasses import replace
from datetime import datetime, timedelta
from itertools import pairwise
from operator import itemgetter

from wattlease.control.limits import LINGER_S, Limit
from wattlease.ledger.records import EventRecord, Terms


class AmendedSpans:
    """It reads the event's terms once, however many parts are asked about."""

    def __init__(self, event: EventRecord) -> None:
        self._spans = self.unended = event.spans()
        """The parts that were not long over at the last amendment, and always the last part."""
        if event.terms and (amended_at := event.terms[-1].changed_at):
            over = self._index_at(amended_at - timedelta(seconds=LINGER_S))
            self.unended = self._spans[over:] or self._spans[-1:]
        self._ruling: dict[datetime, list[Terms]] = {}
        for terms in event.terms:
            self._ruling.setdefault(terms.since, []).append(terms)
        # Terms that only ease or put off the ones before them ask for nothing new.
        steps = pairwise(event.terms)
        self._news = [b for a, b in steps if b.target_w < a.target_w or b.since < a.since]

    def as_asked(self, limit: Limit, since: datetime) -> Limit:
        """With what an amendment asked, if one made the part that begins at `since`."""
        its = self._ruling.get(since, [])
        first = next((terms for terms in its if terms.target_w == its[-1].target_w), None)
        if not (first and first.revision and (at := first.changed_at)):
            return limit
        then = self._spans[(index := self._index_at(at)) : index + 1]
        then_w = next((owed_w for begin, _, owed_w in then if begin <= at), limit.baseline_w)
        shed_w, known_s = max(limit.baseline_w - then_w, 0.0), limit.known_s
        news = bisect_right(self._news, first.revision, key=lambda terms: terms.revision)
        if news and limit.baseline_w - limit.target_w > shed_w:
            known_s = (since - (self._news[news - 1].changed_at or at)).total_seconds()
        amended_s = (since - at).total_seconds()
        return replace(limit, amended_s=amended_s, shed_w=shed_w, known_s=known_s)

    def _index_at(self, at: datetime) -> int:
        """Of the first part that ends after this time."""
        return bisect_right(self._spans, at, key=itemgetter(1))
