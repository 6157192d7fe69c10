"""The windows that one of the grid's events asks for from now on, and when each is due."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from typing import NamedTuple

from wattlease.adapters.openadr.dispatch import DispatchTerms
from wattlease.adapters.openadr.signals import SignalSpan, SignalStep

AT_ONCE = timedelta(seconds=1)
"""An interval that begins this soon after it was issued is meant to begin at once."""
NEARLY_DUE = timedelta(seconds=2)
"""A deadline that is this close is tried, but is as good as passed."""
STALE = timedelta(seconds=60)
"""An older start gives way to the present, since the cluster keeps only minutes of readings."""
LONGEST = timedelta(days=7)
"""The API's longest hold. A longer interval is promised a week at a time."""
RENEWAL = timedelta(days=1)
"""How long before one week ends the next is asked for."""
HURRIED = tuple(timedelta(seconds=count) for count in (2, 10, 60, 600))
"""The deadlines that are tried, in turn, for what should be in force already."""


class RampPeriod(NamedTuple):
    start: datetime
    due: datetime

    @property
    def deadline_s(self) -> float:
        return (self.due - self.start).total_seconds()


@dataclass(frozen=True)
class Window:
    step: SignalStep
    hall: str | None
    ramp: RampPeriod
    """By the grid's own times, so that time spent on the way counts at admission."""
    ramp_up: timedelta
    owed: bool = False
    """The grid counts on it already, so a deadline that is past earns no new ramp-up period."""
    strict: bool = False
    """Nothing stands for it yet, so it is promised by the grid's deadline or not at all."""

    def ramps(self, calendar: Callable[[], datetime]) -> Iterator[RampPeriod]:
        """What to ask for, in turn. If the grid's deadline is past, that is the rest from now."""
        late = self._is_late(calendar())
        if (now := calendar()) < self.ramp.due:
            yield self.ramp._replace(start=now) if self.ramp.start < now - STALE else self.ramp
        hurried = [length for length in HURRIED if self.owed and length < self.ramp_up]
        for length in (*hurried, self.ramp_up) if late else ():
            if (start := max(calendar(), self.step.begin)) < self.step.end:
                yield _ramp_from(start, length, self.step.end)

    def latest(self, now: datetime) -> datetime:
        """When the target is due at the latest."""
        return max(now, self.step.begin) + self.ramp_up if self._is_late(now) else self.ramp.due

    def _is_late(self, now: datetime) -> bool:
        """Whether it may be given a later deadline than the grid's."""
        nearly_due = min(NEARLY_DUE, (self.ramp.due - self.ramp.start) / 2)
        return not self.strict and self.ramp.due - now < nearly_due


def windows(terms: DispatchTerms, superseded: Sequence[SignalSpan], now: datetime) -> list[Window]:
    steps: Iterable[SignalStep] = (week for step in terms.steps for week in _weeks(step, now))
    for span in superseded:
        steps = [piece for step in steps for piece in _outside(step, span)]
    return [
        Window(step, terms.hall, _ramp(step, terms), abs(terms.ramp))
        for step in steps
        if step.end > now
    ]


def _weeks(step: SignalStep, now: datetime) -> Iterator[SignalStep]:
    begin = step.begin + max(0, (now - step.begin) // LONGEST) * LONGEST
    while begin < step.end and (begin == step.begin or begin <= now + RENEWAL):
        yield replace(step, begin=begin, end=min(step.end, begin + LONGEST))
        begin += LONGEST


def _outside(step: SignalStep, span: SignalSpan) -> Iterator[SignalStep]:
    if step.begin < span.begin:
        yield replace(step, end=min(step.end, span.begin))
    if step.end > span.end:
        yield replace(step, begin=max(step.begin, span.end))


def _ramp(step: SignalStep, terms: DispatchTerms) -> RampPeriod:
    """Only the event's own start can have its ramp after it, or power would rise between steps."""
    if step.begin == terms.span.begin:
        ahead = terms.ramp > timedelta(0) and step.begin - terms.delay > terms.issued + AT_ONCE
    else:
        ahead = step.begin > terms.issued + AT_ONCE
    if ahead:  # The cluster has no baseline for a start from long before it heard of the event.
        return RampPeriod(max(step.begin - abs(terms.ramp), terms.issued), step.begin)
    # An issue date past the end can only come from a clock that is wrong.
    start = terms.issued if step.begin < terms.issued < step.end else step.begin
    return _ramp_from(start, abs(terms.ramp), step.end)


def _ramp_from(start: datetime, ramp_up: timedelta, end: datetime) -> RampPeriod:
    return RampPeriod(start, start + (ramp_up if start + ramp_up < end else (end - start) / 2))
