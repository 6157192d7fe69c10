"""A feed's targets over time, and the numbered limit that they call for now. It does no I/O.

At each moment, the target of the newest message that covers that moment rules. "Newest" goes by
the time in the message, so the order of arrival does not matter. Times are Unix times, and an
infinite limit is no limit.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby
from math import inf
from uuid import UUID

from msgspec import Struct
from msgspec.structs import replace

MAX_TARGETS = 500
"""Still to come on one feed. A day of five-minute targets is 288."""
REMEMBERED = 100
"""How many of the newest messages are known by their ids. So are those that share the oldest
one's time, up to `MAX_TARGETS` in all."""
NUMBER_GAP = 1000
"""Our limits' numbers are at least this far apart. In format 5 a limit that is set by hand takes
the next number, so it falls in the gap, and stands until our next."""
LEAST_TIME_US = 10**15
"""September 2001. A lower number is a count, such as a limit set by hand has, and not a time."""


class TargetOrigin(Struct, frozen=True):
    """The message that set a target."""

    id: UUID = UUID(int=0)
    time_us: int = 0
    correlation_id: UUID = UUID(int=0)
    traceparent: str | None = None
    tracestate: str | None = None


class LoadTarget(Struct, frozen=True):
    start_s: float = 0.0
    end_s: float = inf
    limit_mw: float = inf
    origin: TargetOrigin = TargetOrigin()
    best_effort: bool = False


class NumberedLimit(Struct, frozen=True):
    """It keeps its number for good, so to send it again can never undo a later limit."""

    number: int
    limit_mw: float
    sent_s: float
    newest: TargetOrigin
    """The newest message when it was made."""


class FeedTimeline(Struct, frozen=True):
    targets: tuple[LoadTarget, ...] = (LoadTarget(),)
    """In order. Each begins where the one before ends, and the last never ends."""
    seen: tuple[TargetOrigin, ...] = ()
    """Oldest first."""
    limit: NumberedLimit | None = None

    @property
    def newest(self) -> TargetOrigin:
        return self.seen[-1] if self.seen else TargetOrigin()

    def since(self, now_s: float) -> list[LoadTarget]:
        """The target that rules now, and those to come."""
        present, *later = (target for target in self.targets if target.end_s > now_s)
        # If the clock has been put back, the first target that is left covers the gap.
        return [replace(present, start_s=min(present.start_s, now_s)), *later]

    def is_news(self, origin: TargetOrigin) -> bool:
        """Whether this message has surely not come before."""
        forgotten = len(self.seen) >= REMEMBERED and origin.time_us < self.seen[0].time_us
        return not (forgotten or self._has_seen(origin))

    def _has_seen(self, origin: TargetOrigin) -> bool:
        return any(known.id == origin.id for known in self.seen)

    def taking(self, new: Sequence[LoadTarget], now_s: float) -> "FeedTimeline":
        """With the targets of one message. Raises `ValueError` if that makes too many.

        One that may be a repeat replaces only older messages' targets, so a repeat changes nothing.
        """
        if not new or self._has_seen(origin := new[0].origin):
            return self
        targets, is_news = self.since(now_s), self.is_news(origin)
        for target in new[:MAX_TARGETS]:
            targets = _overlaid(targets, target, wins_ties=is_news)
        targets = [target for target in targets if target.end_s > now_s]
        if max(len(new), sum(target.origin.time_us > 0 for target in targets)) > MAX_TARGETS:
            raise ValueError(f"a feed would have more than {MAX_TARGETS} targets")
        if not is_news and targets == self.since(now_s):
            return self
        return replace(self, targets=tuple(targets), seen=self._seen_with(origin))

    def recovering(self, logged: Sequence[LoadTarget], now_s: float) -> "FeedTimeline":
        """With those targets of the cluster's plan that a lost or old file lacks."""
        targets = self.since(now_s)
        for target in logged:
            targets = _overlaid(targets, target, wins_ties=False)
        newest = max((target.origin for target in targets), key=lambda each: each.time_us)
        seen = self._seen_with(newest) if newest.time_us > self.newest.time_us else self.seen
        return FeedTimeline(tuple(targets), seen, self.limit)

    def lowered(self, limit_mw: float, number: int) -> "FeedTimeline":
        """The cluster has this limit from our plan, so it is for us to end."""
        last = self.limit or NumberedLimit(number, limit_mw, 0.0, TargetOrigin())
        if self.limit and (last.number > number or last.limit_mw == limit_mw):
            return self
        return replace(self, limit=replace(last, limit_mw=limit_mw))

    def is_behind(self, number: int) -> bool:
        """Whether the cluster's latest number shows a message of which this has no record."""
        return number >= (self.limit.number + NUMBER_GAP if self.limit else LEAST_TIME_US)

    def adopting(self, number: int, limit_mw: float, time_us: int, now_s: float) -> "FeedTimeline":
        """Count the cluster's limit as a target with no end, which no older message can lift.

        It may be another sender's, so a lower target that has yet to begin stays.
        """
        origin = TargetOrigin(time_us=time_us)
        target = LoadTarget(min(time_us / 1e6, now_s), inf, limit_mw, origin)
        targets = _overlaid(known := self.since(now_s), target)
        for lower in (x for x in known[1:] if x.limit_mw < limit_mw):
            kept = replace(lower, origin=replace(lower.origin, time_us=time_us))
            targets = _overlaid(targets, kept)
        limit = NumberedLimit(number, limit_mw, now_s, origin)
        return FeedTimeline(tuple(targets), self._seen_with(origin), limit)

    def outnumbered(self, number: int, send_again: bool) -> "FeedTimeline":
        """Another sender's limit has this number. It stands until our next, which outranks it."""
        number += NUMBER_GAP * send_again
        last = self.limit or NumberedLimit(number, inf, 0.0, TargetOrigin())
        return replace(self, limit=replace(last, number=number))

    def _seen_with(self, origin: TargetOrigin) -> tuple[TargetOrigin, ...]:
        seen = sorted((*self.seen, origin), key=lambda each: each.time_us)[-MAX_TARGETS:]
        oldest_us = seen[-REMEMBERED:][0].time_us
        return tuple(each for each in seen if each.time_us >= oldest_us)

    def advanced(self, now_s: float, deadline_s: float, taken: float = inf) -> "FeedTimeline":
        """With a new `limit`, if another is called for or a new message has confirmed this one.

        A lower target is sent one deadline ahead, so that it is met when its interval starts.
        `taken` is the highest number that the cluster has.
        """
        targets = tuple(self.since(now_s))
        near = (x for x in targets if x.start_s <= now_s + deadline_s)
        target = min(near, key=lambda each: each.limit_mw)
        last, newest = self.limit, self.newest
        if not self.seen:
            return self
        if last and (last.limit_mw, last.newest) == (target.limit_mw, newest):
            return self
        if target.limit_mw < (last.limit_mw if last else inf):
            sent_s = max(target.start_s - deadline_s, target.origin.time_us / 1e6)
        elif last and last.limit_mw == target.limit_mw and last.number > taken:
            sent_s = last.sent_s
        else:
            called_s = target.start_s - (deadline_s if target.start_s > now_s else 0.0)
            sent_s = max(called_s, newest.time_us / 1e6)
        number = max(newest.time_us, last.number + NUMBER_GAP if last else 0)
        limit = NumberedLimit(number, target.limit_mw, min(sent_s, now_s), newest)
        return FeedTimeline(targets, self.seen, limit)


def is_looser(new: FeedTimeline, old: FeedTimeline, now_s: float) -> bool:
    """Whether it allows more at any moment from now on."""
    return any(ours.limit_mw > was.limit_mw for ours, was in _side_by_side(new, old, now_s))


def no_looser(new: FeedTimeline, old: FeedTimeline, now_s: float) -> list[LoadTarget]:
    """The parts of its new targets that allow no more than `old` does."""
    pairs = _side_by_side(new, old, now_s)
    return [x for x, was in pairs if x.origin != was.origin and x.limit_mw <= was.limit_mw]


def _side_by_side(
    new: FeedTimeline, old: FeedTimeline, now_s: float
) -> Iterator[tuple[LoadTarget, LoadTarget]]:
    """For each stretch in which neither changes: the new target, cut to it, and the old one."""
    news, olds = new.since(now_s), old.since(now_s)
    while news and olds:
        start_s, end_s = max(news[0].start_s, olds[0].start_s), min(news[0].end_s, olds[0].end_s)
        yield replace(news[0], start_s=start_s, end_s=end_s), olds[0]
        news, olds = (x[1:] if x[0].end_s == end_s else x for x in (news, olds))


def _overlaid(
    targets: list[LoadTarget], new: LoadTarget, wins_ties: bool = True
) -> list[LoadTarget]:
    """`new` takes those parts of its interval that no newer message has."""

    def gives_way(old: LoadTarget) -> bool:
        overlaps = old.start_s < new.end_s and new.start_s < old.end_s
        if old.origin.time_us == new.origin.time_us:
            return overlaps and (wins_ties or old.origin == new.origin)
        return overlaps and old.origin.time_us < new.origin.time_us

    result: list[LoadTarget] = []
    for covered, group in groupby(targets, gives_way):
        run = list(group)
        if covered:
            start_s, end_s = max(run[0].start_s, new.start_s), min(run[-1].end_s, new.end_s)
            middle = replace(new, start_s=start_s, end_s=end_s)
            parts = (replace(run[0], end_s=start_s), middle, replace(run[-1], start_s=end_s))
            run = [part for part in parts if part.start_s < part.end_s]
        result += run
    return result
