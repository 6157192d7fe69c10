"""A window's verdict: kept if `high` met the limit, missed if `low` broke it, and else unknown."""

from collections.abc import Iterable
from datetime import timedelta
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.ledger.records import EventRecord, Evidence, Point, Ruling
from wattlease.model.findings import NO_DOUBTS, Reason, Stretch
from wattlease.model.seconds import LEAST_SHOWN, READING_AGE_S, SAMPLE_S, UNWATCHED_S
from wattlease.model.site import TARGET_SLACK

HALF_S = SAMPLE_S / 2
NEXT_S = 2 * SAMPLE_S
"""Samples that are closer than this leave no gap between them."""
EDGE_S = SAMPLE_S + HALF_S
"""A part of a window always has a whole sample within this of each end, if there is no gap."""
SHORT_S = NEXT_S + EDGE_S
"""A shorter window may have no whole sample inside it, as samples drift or a failover skips one."""
MOST_FINDINGS = 20
"""Each is logged again with every entry. Later ones are joined to the last of their kind."""
MISSES: tuple[Reason, ...] = ("over_limit", "mean_over")
WEIGHED: tuple[Reason, ...] = ("under_limit", "limit_in_doubt", "over_limit")


class _Owed(NamedTuple):
    """Of the window, with one target. Times count from the event's origin."""

    since_s: float
    until_s: float
    owed_w: float
    slack_w: float | None = None

    @property
    def limit_w(self) -> float:
        return self.owed_w + (self.slack_w or self.owed_w * TARGET_SLACK)


class Judge:
    """Goes on from what the log holds of an event, which it does not change."""

    def __init__(self, event: EventRecord) -> None:
        self._event = event
        self._parts = [
            _Owed(
                event.offset_s(since), event.offset_s(until), owed_w - event.doubt_w, event.slack_w
            )
            for since, until, owed_w in event.spans()
        ]
        self._evidence = replace(event.evidence or Evidence(-inf, last_high_w=inf))
        self._findings = list(event.findings)
        self._final = event.judged
        self._lenient_w = 0.0

    def allow_for_doubt(self, doubt_w: float) -> None:
        """A firing's aim is this much under what it most likely owes. To lack that is no miss."""
        self._lenient_w += doubt_w

    def doubt(self, reason: Reason) -> None:
        """Something that the samples do not show puts the whole window in doubt."""
        if self._parts and not self._final and not self._has(reason):
            self._find(reason, self._window)

    def weigh(self, points: Iterable[Point], last: bool) -> Ruling:
        for point in points if self._parts else ():
            if not self._final:
                self._take(point)
        if last and not self._final:
            self._conclude()
        event = self._event
        return Ruling(
            missed=event.missed or self._has("over_limit"),
            fell_short=event.fell_short or self._has("mean_over"),
            unwatched=event.unwatched or self._in_doubt,
            findings=self._findings,
            evidence=None if self._final else self._evidence,
        )

    @property
    def _window(self) -> _Owed:
        return self._parts[-1]._replace(since_s=self._parts[0].since_s)

    @property
    def _in_doubt(self) -> bool:
        return any(each.reason not in (*NO_DOUBTS, *MISSES) for each in self._findings)

    def _has(self, reason: Reason) -> bool:
        return any(each.reason == reason for each in self._findings)

    def _take(self, point: Point) -> None:
        at_s, evidence = point.offset_s, self._evidence
        low_w, high_w = point.least_w or 0.0, inf if point.most_w is None else point.most_w
        if self._leaves_gap_open(at_s, point.power_w, high_w):
            high_w = inf
        self._cross_gap(at_s, None if high_w == inf else high_w)
        if high_w < inf:
            evidence.shown_until_s, evidence.last_high_w = at_s, high_w
            since_s, until_s, *_ = self._window
            evidence.shown_s += SAMPLE_S * (since_s + HALF_S <= at_s <= until_s + READING_AGE_S)
        self._weigh(at_s, low_w, point.power_w, high_w)
        if at_s > self._window.until_s + READING_AGE_S:
            self._conclude()

    def _leaves_gap_open(self, at_s: float, power_w: float, high_w: float) -> bool:
        """A new leader's first bounds are wide. One that proves nothing is no worse than none."""
        bridgeable = NEXT_S <= at_s - self._evidence.shown_until_s <= UNWATCHED_S - SAMPLE_S
        parts = self._within(at_s - HALF_S, at_s + HALF_S) if bridgeable else ()
        return bool(parts) and power_w <= min(part.limit_w for part in parts) < high_w

    def _weigh(self, at_s: float, low_w: float, power_w: float, high_w: float) -> None:
        """Every sample in the window counts, however many targets its second has had."""
        evidence, window = self._evidence, self._window
        if not (parts := self._within(at_s - HALF_S, at_s + HALF_S)):
            return
        since_s, until_s = max(at_s - HALF_S, window.since_s), min(at_s + HALF_S, window.until_s)
        owed_w = _mean_owed_w(parts, since_s, until_s)
        # A long part has samples of its own, and power moves at its ends. A short one has none.
        sampled = len(parts) > 1 and all(x.until_s - x.since_s >= NEXT_S for x in parts)
        second = _Owed(since_s, until_s, _easiest_w(parts) if sampled else owed_w, window.slack_w)
        if not window.since_s + HALF_S <= at_s <= window.until_s - HALF_S:
            if window.until_s - window.since_s < SHORT_S and high_w <= second.limit_w:
                self._find("under_limit", second, low_w, high_w)
            return
        # A sample holds readings from either side. Those from outside can only cast doubt.
        read = at_s - HALF_S - READING_AGE_S, at_s + SAMPLE_S
        easiest = second._replace(owed_w=_easiest_w(self._within(*read)))
        if read[0] < window.since_s or read[1] > window.until_s or self._has("calendar_stepped"):
            low_w = min(low_w, second.owed_w)
        if not sampled:
            sure_w = min(low_w, max(owed_w, low_w - easiest.owed_w + owed_w))
            evidence.least_excess_j += (sure_w - owed_w - self._lenient_w) * SAMPLE_S
            evidence.excess_j += (power_w - owed_w) * SAMPLE_S * (high_w < inf)
        if low_w > easiest.limit_w + self._lenient_w:
            self._find("over_limit", second, low_w, high_w)
        elif second.limit_w < high_w < inf:
            self._find("limit_in_doubt", second, low_w, high_w)
        elif high_w < inf:
            self._find("under_limit", second, low_w, high_w)

    def _within(self, since_s: float, until_s: float) -> list[_Owed]:
        return [x for x in self._parts if x.since_s < until_s and since_s < x.until_s]

    def _cross_gap(self, at_s: float, high_w: float | None) -> None:
        """Nothing is raised while nobody watches, so a short gap is as good as its two ends.

        `high_w` is None while the gap goes on.
        """
        from_s, from_w = self._evidence.shown_until_s, self._evidence.last_high_w
        if at_s - from_s < NEXT_S:
            return
        for part in self._parts:
            gap = _Owed(max(from_s, part.since_s), min(at_s, part.until_s), part.owed_w)
            length_s = gap.until_s - gap.since_s
            opening = from_s < part.since_s + HALF_S
            confirmed = self._event.confirmed and not self._event.revision
            enters = from_w <= part.limit_w or (opening and confirmed)
            enters |= opening and at_s - part.since_s <= EDGE_S
            # A sample that reaches past the end may hold the ramp, and is not weighed.
            enters |= part.until_s - from_s < HALF_S
            leaves = high_w is None or high_w <= part.limit_w or part.until_s - from_s <= EDGE_S
            if length_s > 0 and not (length_s <= UNWATCHED_S and enters and leaves):
                self._find("unread", gap)

    def _conclude(self) -> None:
        self._final = True
        if not self._parts:
            return
        evidence, window = self._evidence, self._window
        self._cross_gap(inf, inf)
        length_s = window.until_s - window.since_s
        owed_w = _mean_owed_w(self._parts, window.since_s, window.until_s)
        low_w, mean_w = (
            owed_w + each_j / length_s
            for each_j in (evidence.least_excess_j - self._unsampled_credit_j(), evidence.excess_j)
        )
        if low_w > owed_w:
            self._find("mean_over", window._replace(owed_w=owed_w), low_w)
        elif mean_w > owed_w:
            self._find("mean_in_doubt", window._replace(owed_w=owed_w), low_w)
        self._weigh_order(low_w, mean_w)
        weighed = any(map(self._has, WEIGHED))
        if not weighed or evidence.shown_s <= LEAST_SHOWN * max(length_s - READING_AGE_S, 0.0):
            self._find("unread", window)

    def _weigh_order(self, low_w: float, mean_w: float) -> None:
        """The part of a mandatory order that was not promised is held to the same two tests."""
        if (ordered_w := self._event.ordered_w) is None:
            return
        ordered = self._window._replace(owed_w=ordered_w)
        highs_mw = (x.high_mw or 0.0 for x in self._findings if x.reason in WEIGHED)
        high_w = max(highs_mw, default=inf) * 1e6
        if mean_w > ordered_w or high_w > ordered.limit_w:
            self._find("order_unmet", ordered, low_w, high_w)

    def _unsampled_credit_j(self) -> float:
        """A firing runs ahead of a share that is growing, in steps too short for a whole sample."""
        if self._event.reserve is None:
            return 0.0
        deepest_w = min(part.owed_w for part in self._parts)
        return sum((x.owed_w - deepest_w) * min(x.until_s - x.since_s, NEXT_S) for x in self._parts)

    def _find(self, reason: Reason, part: _Owed, low_w: float = 0.0, high_w: float = inf) -> None:
        since, until = (self._event.origin + timedelta(seconds=each_s) for each_s in part[:2])
        high_mw = None if high_w == inf else high_w / 1e6
        new = Stretch(reason, since, until, part.owed_w / 1e6, low_w / 1e6, high_mw)
        findings = self._findings
        alike = [index for index, each in enumerate(findings) if each.reason == reason]
        if alike and (len(findings) >= MOST_FINDINGS or _goes_on(findings[alike[-1]], new)):
            findings[alike[-1]] = joined(findings[alike[-1]], new)
        else:
            findings.append(new)


def _mean_owed_w(parts: list[_Owed], since_s: float, until_s: float) -> float:
    if len(parts) == 1:
        return parts[0].owed_w
    owed_j = sum(x.owed_w * (min(x.until_s, until_s) - max(x.since_s, since_s)) for x in parts)
    return owed_j / (until_s - since_s)


def _easiest_w(parts: list[_Owed]) -> float:
    return max(part.owed_w for part in parts)


def _goes_on(old: Stretch, new: Stretch) -> bool:
    return old.owed_mw == new.owed_mw and (new.since - old.until).total_seconds() < SAMPLE_S


def joined(old: Stretch, new: Stretch) -> Stretch:
    def excess_mw(each: Stretch) -> float:
        return (each.low_mw if each.reason in MISSES else each.high_mw or 0.0) - each.owed_mw

    worst = max(old, new, key=excess_mw)
    return replace(worst, since=min(old.since, new.since), until=max(old.until, new.until))
