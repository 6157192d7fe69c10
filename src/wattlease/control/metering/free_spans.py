"""One scope's readings from the times when no event held it down. Its baseline is their mean."""

from collections import deque
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.limits import BASELINE_S
from wattlease.ledger.loads import FreeSpan
from wattlease.model.seconds import READING_AGE_S, UNWATCHED_S
from wattlease.model.views import Period

KEPT_SPANS, KEPT_S = 1000, 200.0
SPARE_S = 2.0
"""A request may have been sent this long before a successor takes it."""
JOINED_S = 0.01


class FreeMean(NamedTuple):
    """The means of `FreeSpan`'s figures over a baseline's ten seconds."""

    power_w: float
    load_w: float
    under_w: float
    over_w: float


class FreeSpans:
    def __init__(self) -> None:
        self._spans = deque[FreeSpan]()
        self._covered_s = 0.0

    @property
    def last_s(self) -> float:
        return self._spans[-1].end_s if self._spans else -NEVER

    def append(self, span: FreeSpan) -> None:
        self._spans.append(span)
        self._covered_s += span.length_s
        while len(self._spans) > KEPT_SPANS or self._covered_s > KEPT_S:
            self._covered_s -= self._spans.popleft().length_s

    def adopt(self, newest: list[FreeSpan]) -> None:
        """Take another controller's word from the first of these on. Older spans stay."""
        while self._spans and newest and self.last_s >= newest[0].end_s:
            self._covered_s -= self._spans.pop().length_s
        for span in newest:
            self.append(span)

    def forget_since(self, calendar_s: float) -> None:
        while len(self._spans) > 1 and self.last_s > calendar_s:
            self._covered_s -= self._spans.pop().length_s

    def take_out(self, since_s: float, gone_w: float) -> None:
        """So much of the power since that calendar time turns out not to have been drawn."""
        for back in range(1, len(self._spans) + 1):
            if (span := self._spans[-back]).end_s <= since_s:
                return
            less_w = gone_w * min((span.end_s - since_s) / span.length_s, 1.0)
            self._spans[-back] = replace(
                span,
                power_w=span.power_w - less_w,
                load_w=span.load_w - less_w,
                under_w=max(span.under_w - less_w, 0.0),
                over_w=span.over_w + less_w,  # It may have fallen silent first, and off later.
            )

    def vouch(self, since_s: float, until_s: float, least_w: float) -> None:
        """Power turns out to have been at least this high between those calendar times."""
        for back in range(1, len(self._spans) + 1):
            if (span := self._spans[-back]).end_s - span.length_s < since_s:
                return
            if span.end_s <= until_s and span.under_w > span.power_w - least_w:
                self._spans[-back] = replace(span, under_w=max(span.power_w - least_w, 0.0))

    def newest(self, before_s: float = NEVER) -> list[FreeSpan]:
        """Oldest first, from a little over a baseline's worth before a calendar time."""
        taken, covered_s = [], 0.0
        for span in reversed(self._spans):
            taken.append(span)
            covered_s += span.length_s * (span.end_s <= before_s)
            if covered_s > BASELINE_S + SPARE_S:
                break
        return taken[::-1]

    def mean(self, before_s: float = NEVER) -> FreeMean | None:
        """Of the last ten free seconds before a time. The oldest span stands for any that lack."""
        if not self._spans:
            return None
        power_j = load_j = under_j = over_j = 0.0
        for span, part_s in self._parts_s(before_s):
            power_j += span.power_w * part_s
            load_j += span.load_w * part_s
            under_j += span.under_w * part_s
            over_j += span.over_w * part_s
        return FreeMean(*(j / BASELINE_S for j in (power_j, load_j, under_j, over_j)))

    def _parts_s(self, before_s: float) -> Iterator[tuple[FreeSpan, float]]:
        """Newest first, with how much of each counts towards the mean."""
        left_s = BASELINE_S
        for span in reversed(self._spans):
            if (part_s := _part_before_s(span, before_s)) >= left_s:
                break
            if part_s > 0:
                yield span, part_s
                left_s -= part_s
        yield span, left_s

    def lag_doubt_w(self, before_s: float = NEVER) -> float:
        """How far that mean can be from the true one of the `named_periods`, as load changes.

        A change that we ordered is counted at once, and any other up to two readings' ages late.
        """
        earlier = self.mean(min(before_s, self.last_s) - READING_AGE_S)
        return (
            abs(mean.power_w - earlier.power_w)
            if earlier and (mean := self.mean(before_s))
            else 0.0
        )

    def named_periods(self, before_s: float = NEVER) -> list[Period]:
        """When the power of `periods` was truly drawn. No edge may move into a held second."""
        if len(periods := self.periods(before_s)) != 1:
            return periods
        earlier = self.periods(periods[0].until.timestamp() - READING_AGE_S)
        if len(earlier) != 1 or earlier[0].since >= periods[0].since:
            return periods
        return [replace(earlier[0], power_mw=periods[0].power_mw)]

    def unrecorded_s(self, before_s: float = NEVER) -> float:
        """How many of those ten seconds no reading speaks for. Its two ends bridge a short gap."""
        left_s, gaps_s = BASELINE_S, 0.0
        for span in reversed(self._spans):
            part_s = min(_part_before_s(span, before_s), left_s)
            gaps_s += part_s * max(1 - UNWATCHED_S / span.length_s, 0.0)
            if (left_s := left_s - part_s) <= 0:
                break
        return left_s + gaps_s

    def periods(self, before_s: float = NEVER) -> list[Period]:
        """Which seconds those are, oldest first: more than one run if an event lies between."""
        if not (spans := self.newest(before_s)[::-1]):
            return []
        reach_s = np.array([0.0, *(_part_before_s(span, before_s) for span in spans)]).cumsum()
        reach_s = np.minimum(reach_s, BASELINE_S)
        counted = np.array([astuple(span)[:3] for span in spans]).T
        counted[0], counted[1] = np.minimum(counted[0], before_s), reach_s[1:] - reach_s[:-1]
        ends_s, lengths_s, _ = counted = counted[:, counted[1] > 0][:, ::-1]
        [breaks] = (ends_s[1:] - ends_s[:-1] > lengths_s[1:] + JOINED_S).nonzero()
        edges = pairwise([0, *(breaks + 1).tolist(), len(ends_s)])
        return [_period(*counted[:, first:after]) for first, after in edges if first < after]


def _part_before_s(span: FreeSpan, before_s: float) -> float:
    part_s = before_s - (span.end_s - span.length_s)
    return span.length_s if part_s > span.length_s else max(part_s, 0.0)


def _period(ends_s: Floats, lengths_s: Floats, power_w: Floats) -> Period:
    since, until = (datetime.fromtimestamp(s, UTC) for s in (ends_s[0] - lengths_s[0], ends_s[-1]))
    return Period(since, until, float((power_w * lengths_s).sum() / lengths_s.sum()) / 1e6)
