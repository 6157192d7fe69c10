"""An event's figures, from its samples."""

from collections.abc import Iterable
from datetime import datetime
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from wattlease.ledger import arithmetic
from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.records import EventRecord, Point
from wattlease.model.seconds import UNWATCHED_S
from wattlease.model.views import Figures, Period

GAP_SPANS = 2.5
"""Samples that are further apart than this many spans leave a gap."""
NEIGHBOURS = 4
SECONDS_PER_HOUR = 3600
BASELINE_ERROR = 0.01
"""Two baselines of one load differ by up to this share."""


class Series(Struct, frozen=True):
    """Samples as columns. Time counts from the event's start."""

    t_s: Floats
    power_mw: Floats
    estimated_mw: Floats
    work_share: Floats
    shared_mw: Floats

    @classmethod
    def of(cls, rows: Iterable[tuple[float, float, float, float, float]]) -> "Series":
        return cls(*np.array(sorted(rows), dtype=np.float64).reshape(-1, 5).T)

    @property
    def interval_s(self) -> float:
        return float(np.median(np.diff(self.t_s))) if len(self.t_s) > 1 else 1.0

    def spans_s(self) -> Floats:
        """The usual step around each sample, or 1 s if less. A long trace's old part is thinned."""
        if len(self.t_s) <= 2 * NEIGHBOURS + 1:
            return np.ones_like(self.t_s)
        steps_s = np.pad(np.diff(self.t_s), (NEIGHBOURS + 1, NEIGHBOURS), mode="reflect")
        usual_s = np.median(sliding_window_view(steps_s, 2 * NEIGHBOURS + 1), axis=1)
        spans_s: Floats = np.maximum(1.0, usual_s.round())
        return spans_s


class WindowPart(NamedTuple):
    """A stretch of a window with one target. Times count from the event's start."""

    since_s: float
    until_s: float
    owed_mw: float

    @classmethod
    def of(cls, start: datetime, since: datetime, until: datetime, owed_mw: float) -> "WindowPart":
        return cls((since - start).total_seconds(), (until - start).total_seconds(), owed_mw)


class WindowTerms(NamedTuple):
    baseline_mw: float
    target_mw: float | None
    counted_from_mw: float
    parts: list[WindowPart]
    still_open: bool


def mean_mw(periods: list[Period]) -> float:
    seconds = [(period.until - period.since).total_seconds() for period in periods]
    return float(np.average([period.power_mw for period in periods], weights=seconds))


def start_load_w(event: EventRecord) -> float | None:
    """What its scope would have drawn at its start, with nothing held down. None if unknown."""
    if (load := event.start_load) is None:
        return None
    if load.left_w is not None:
        return load.left_w
    return mean_mw(load.periods) * 1e6 if load.periods else None


def counted_from_w(event: EventRecord) -> float:
    """A drop counts from what was promised, and a limit from the load that it found."""
    if event.request.baseline_mw is not None:
        return event.baseline_w
    if event.fallen_w is not None and event.request.drop_mw:
        return event.baseline_w - event.fallen_w
    if (load_w := start_load_w(event)) is None:
        return event.baseline_w
    moved_w = abs(load_w - event.baseline_w) if _counts_a_rise(event) else event.baseline_w - load_w
    return load_w if moved_w > BASELINE_ERROR * event.baseline_w else event.baseline_w


def _counts_a_rise(event: EventRecord) -> bool:
    return event.start_load is not None and event.start_load.counts_a_rise


def figures_of(event: EventRecord, points: list[Point], still_open: bool) -> Figures:
    if event.target_w is None:
        return Figures(event.baseline_w / 1e6, None)
    start_s = event.offset_s(event.start)
    series = Series.of(
        (x.offset_s - start_s, x.power_w / 1e6, x.estimated_w / 1e6, x.work_share, x.shared_w / 1e6)
        for x in points
    )
    parts = [WindowPart.of(event.start, since, until, w / 1e6) for since, until, w in event.spans()]
    levels_mw = event.baseline_w / 1e6, event.target_w / 1e6, counted_from_w(event) / 1e6
    figures = measure(WindowTerms(*levels_mw, parts, still_open), series)
    if _counts_a_rise(event) and figures.delivered_mwh:
        # Load may rise under a limit that never binds. That delivers nothing, and takes nothing.
        figures.delivered_mwh = max(figures.delivered_mwh, 0.0)
    figures.band_swing_mw = event.band_swing_w and event.band_swing_w / 1e6
    if event.recovery_s is not None:
        figures.recovery_s = event.recovery_s
    return figures


def measure(terms: WindowTerms, series: Series) -> Figures:
    figures = Figures(terms.baseline_mw, terms.target_mw)
    if terms.target_mw is None:
        return figures
    figures.counted_from_mw = terms.counted_from_mw
    if len(series.t_s) > 1:
        figures.ramp_mw_per_s = _steepest_rise_mw(series)
    if not terms.parts:
        return figures
    due_s, end_s = terms.parts[0].since_s, terms.parts[-1].until_s
    until_s = min(end_s, float(series.t_s.max(initial=0.0))) if terms.still_open else end_s
    weights_s, owed_mw = _weights_s(series, terms.parts, until_s), _owed_mw(series, terms.parts)
    figures.window_s = max(0.0, until_s - due_s)
    figures.unsampled_s = round(max(0.0, figures.window_s - float(weights_s.sum())), 6)
    if weights_s.any():
        _measure_window(figures, terms.counted_from_mw, series, weights_s, owed_mw)
        figures.time_to_target_s = arithmetic.time_to_target_s(
            series.t_s, series.power_mw / np.maximum(owed_mw, 1e-12), 1.0, 0.0, end_s
        )
        figures.recovery_s = arithmetic.recovery_s(series.t_s, series.work_share, end_s)
    return figures


def _owed_mw(series: Series, parts: list[WindowPart]) -> Floats:
    """At each sample. Those outside the window get its first or its last target."""
    _, until_s, owed_mw = np.array(parts, dtype=np.float64).T
    chosen: Floats = owed_mw[np.searchsorted(until_s[:-1], series.t_s)]
    return chosen


def _weights_s(series: Series, parts: list[WindowPart], until_s: float) -> Floats:
    """How many of the window's seconds each sample stands for. None stands for a long gap."""
    weights_s, spans_s = np.zeros_like(series.t_s), series.spans_s()
    first = int(np.searchsorted(series.t_s, parts[0].since_s))
    for part in parts:
        ends_s = min(part.until_s, until_s)
        inside = slice(first, max(first, int(np.searchsorted(series.t_s, ends_s, side="right"))))
        first, usual_s = inside.stop, spans_s[inside]
        if len(usual_s):
            steps_s = np.diff(series.t_s[inside], prepend=part.since_s, append=ends_s)
            bridged = steps_s <= np.maximum(
                GAP_SPANS * np.append(usual_s, usual_s[-1]), UNWATCHED_S
            )
            weights_s[inside] = usual_s * steps_s[bridged].sum() / usual_s.sum()
    return weights_s


def _measure_window(
    figures: Figures, from_mw: float, series: Series, weights_s: Floats, owed_mw: Floats
) -> None:
    mean, inside = partial(np.average, weights=weights_s), weights_s > 0
    sampled_h = float(weights_s.sum()) / SECONDS_PER_HOUR
    power_mw = figures.mean_mw = float(mean(series.power_mw))
    figures.owed_mw = float(mean(owed_mw))
    figures.delivery = arithmetic.delivery(from_mw, figures.owed_mw, power_mw)
    figures.shared_mwh = float(mean(series.shared_mw)) * sampled_h
    figures.delivered_mwh = (from_mw - power_mw) * sampled_h - figures.shared_mwh
    figures.worst_excess_mw = float((series.power_mw - owed_mw)[inside].max())
    figures.work_lost = 1 - float(mean(series.work_share))
    figures.estimated_share = float(mean(series.estimated_mw)) / power_mw if power_mw > 0 else 0.0
    figures.most_estimated_mw = float(series.estimated_mw[inside].max())


def _steepest_rise_mw(series: Series) -> float:
    """Between samples that are more than a second apart, power is taken to rise evenly."""
    steps_s, steps_mw = np.diff(series.t_s), np.diff(series.power_mw)
    apart = steps_s > 1
    even_mw = (steps_mw[apart] / steps_s[apart]).max(initial=0.0)
    return float(max(even_mw, arithmetic.rises(series.t_s, series.power_mw).max()))
