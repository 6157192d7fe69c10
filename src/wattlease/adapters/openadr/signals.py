"""What an event's signal asks for, interval by interval, and the grid's baseline for it."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from typing import NamedTuple
from xml.etree.ElementTree import Element

from wattlease.adapters.openadr.elements import (
    NEVER,
    UnsupportedError,
    duration,
    find_all,
    instant,
    text_at,
)
from wattlease.adapters.openadr.settings import OpenAdrSettings

MAX_INTERVALS = 100
MAX_BASELINE_INTERVALS = 500
"""Each can make a part of its own, and the cluster limits the number of live events."""
SIGNAL_TYPES = ("delta", "setpoint", "multiplier")

_MEGA_PER = {"none": 1e-6, "k": 1e-3, "M": 1.0, "G": 1e3}
_SCALE_OF = {"W": "none", "kW": "k", "MW": "M"}


class SignalSpan(NamedTuple):
    begin: datetime
    end: datetime


class Interval(NamedTuple):
    number: int
    begin: datetime
    end: datetime
    value: float


@dataclass(frozen=True)
class SignalStep:
    """An interval that asks for less power, or the piece of one that has one baseline."""

    number: int
    begin: datetime
    end: datetime
    drop_mw: float | None = None
    limit_mw: float | None = None
    baseline_mw: float | None = None


def read_span(node: Element) -> SignalSpan:
    """Of an active period or a baseline. A duration of zero means that it has no end."""
    begin = instant(text_at(node, "dtstart/date-time"))
    length = duration(text_at(node, "duration/duration"), begin)
    if length < timedelta(0):
        raise UnsupportedError("it ends before it begins")
    return SignalSpan(begin, begin + length if length else NEVER)


def read_intervals(stream: Element, span: SignalSpan, most: int = MAX_INTERVALS) -> list[Interval]:
    """The span has the last word on the end, unless the intervals add up to it."""
    intervals = list(_as_stated(find_all(stream, "intervals/interval"), span))
    if len(intervals) > most:
        raise UnsupportedError(f"it has more than {most} intervals")
    if sum((one.end - one.begin for one in intervals), timedelta(0)) == span.end - span.begin:
        return intervals
    if span.end == NEVER:
        return [*intervals[:-1], intervals[-1]._replace(end=NEVER)]
    if intervals[0].begin >= span.end:
        raise UnsupportedError("it ends before its first interval begins")
    if intervals[-1].end < span.end:
        raise UnsupportedError(f"its intervals end {span.end - intervals[-1].end} before it does")
    return [one._replace(end=min(one.end, span.end)) for one in intervals if one.begin < span.end]


def _as_stated(nodes: list[Element], span: SignalSpan) -> Iterator[Interval]:
    starts = [text_at(node, "dtstart/date-time") for node in nodes]
    end = span.begin
    for number, node in enumerate(nodes, start=1):
        begin = instant(starts[number - 1]) if starts[number - 1] else end
        if begin < end:
            raise UnsupportedError(f"interval {number} begins before its turn")
        end = begin + duration(text_at(node, "duration/duration"), begin)
        if end == begin and number == len(nodes):
            end = max(begin, span.end)
        elif end == begin and starts[number]:
            end = instant(starts[number])
        elif end <= begin:
            raise UnsupportedError(f"interval {number} has no length")
        value = float(text_at(node, "signalPayload/payloadFloat/value") or "nan")
        if not math.isfinite(value):
            raise UnsupportedError(f"interval {number} has no finite value")
        yield Interval(number, begin, end, value)


def read_baseline(node: Element, settings: OpenAdrSettings) -> list[Interval]:
    """In MW, whether it is given as power or as each interval's energy."""
    intervals = read_intervals(node, read_span(node), MAX_BASELINE_INTERVALS)
    scale = text_at(node, "energyReal/siScaleCode")
    mega = _mega_per(scale) if scale else _mw_per_unit(node, "its baseline", settings)
    return [
        one._replace(value=one.value * mega / (_hours(one) if scale else 1))
        for one in intervals
        if one.end > one.begin
    ]


def _hours(interval: Interval) -> float:
    if interval.end == NEVER:
        raise UnsupportedError("its baseline gives the energy of an interval that has no end")
    return (interval.end - interval.begin) / timedelta(hours=1)


def read_steps(
    signal: Element, intervals: list[Interval], baseline: list[Interval], settings: OpenAdrSettings
) -> Iterator[SignalStep]:
    signal_type = text_at(signal, "signalType")
    scale = 1.0 if signal_type == "multiplier" else _mw_per_unit(signal, "it", settings)
    for number, begin, end, value in intervals:
        step = SignalStep(number, begin, end)
        if signal_type == "setpoint":
            yield replace(step, limit_mw=_positive(value * scale, "setpoint"))
        elif signal_type == "multiplier":
            yield from _multiplied(step, value, baseline)
        elif value:
            step = replace(step, drop_mw=_drop(value * scale, settings))
            yield from _by_baseline(step, baseline) if baseline else [step]


def _drop(delta_mw: float, settings: OpenAdrSettings) -> float:
    if (delta_mw > 0) != (settings.delta_sheds == "positive"):
        raise UnsupportedError(f"it asks for more load, given delta_sheds = {settings.delta_sheds}")
    return abs(delta_mw)


def _multiplied(step: SignalStep, share: float, baseline: list[Interval]) -> Iterator[SignalStep]:
    if _positive(share, "multiplier") > 1:
        raise UnsupportedError("its multiplier asks for more load")
    if not baseline:
        raise UnsupportedError("it has a multiplier, and no baseline to multiply")
    for piece in _by_baseline(step, baseline):
        if drop_mw := (piece.baseline_mw or 0) * (1 - share):
            yield replace(piece, drop_mw=drop_mw)


def _by_baseline(step: SignalStep, baseline: list[Interval]) -> Iterator[SignalStep]:
    begin = step.begin
    for interval in baseline:
        if interval.begin <= begin < min(interval.end, step.end):
            end, baseline_mw = min(interval.end, step.end), _positive(interval.value, "baseline")
            yield replace(step, begin=begin, end=end, baseline_mw=baseline_mw)
            begin = end
    if begin < step.end:
        raise UnsupportedError(f"its baseline has no value for {begin:%Y-%m-%dT%H:%M:%SZ}")


def _positive(value: float, what: str) -> float:
    if value <= 0:
        raise UnsupportedError(f"its {what} is zero or less, and the site always draws power")
    return value


def _mw_per_unit(stream: Element, subject: str, settings: OpenAdrSettings) -> float:
    if scale := text_at(stream, "powerReal/siScaleCode"):
        return _mega_per(scale)
    if other := text_at(stream, "*/itemDescription"):
        raise UnsupportedError(f"{subject} is in {other}, not in real power")
    if settings.unit is None:
        raise UnsupportedError(f"{subject} states no unit, and [openadr] has no `unit` to assume")
    return _MEGA_PER[_SCALE_OF[settings.unit]]


def _mega_per(scale: str) -> float:
    if scale not in _MEGA_PER:
        raise UnsupportedError(f"its scale {scale!r} is not one of {', '.join(_MEGA_PER)}")
    return _MEGA_PER[scale]
