"""An event's figures, from its trace."""

from functools import partial

import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from wattlease.api import report_arithmetic as arithmetic
from wattlease.api.report_arithmetic import Floats
from wattlease.model.views import EventView, Trace

GAP_SPANS = 2.5
"""Samples that are further apart than this many spans leave a gap."""
NEIGHBOURS = 4
SECONDS_PER_HOUR = 3600


class Series(Struct, frozen=True):
    """A trace's samples as columns. Time counts from the event's start."""

    t_s: Floats
    power_mw: Floats
    estimated_mw: Floats
    work_share: Floats

    @classmethod
    def of(cls, trace: Trace) -> "Series":
        rows = sorted(
            (
                (sample.at - trace.event.start).total_seconds(),
                *(sample.power_mw, sample.estimated_mw, sample.work_share),
            )
            for sample in trace.samples
        )
        return cls(*np.array(rows, dtype=np.float64).reshape(-1, 4).T)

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


class Figures(Struct):
    """Shares are fractions of 1. A figure is None where the samples do not give it."""

    baseline_mw: float
    target_mw: float | None
    time_to_target_s: float | None = None
    mean_mw: float | None = None
    delivery: float | None = None
    delivered_mwh: float | None = None
    worst_excess_mw: float | None = None
    """The window's highest sample less the target. Negative if all were under it."""
    ramp_mw_per_s: float | None = None
    work_lost: float | None = None
    recovery_s: float | None = None
    estimated_share: float | None = None
    """Of the energy in the window."""
    most_estimated_mw: float | None = None
    window_s: float = 0.0
    """So far, if the event is still open."""
    unsampled_s: float = 0.0
    """Of the window. No energy is claimed for it."""


def measure(event: EventView, series: Series) -> Figures:
    figures = Figures(event.baseline_mw, event.target_mw)
    if event.target_mw is None:
        return figures
    due_s, end_s = window_s(event)
    still_open = event.state in ("booked", "shedding", "holding")
    until_s = min(end_s, series.t_s.max(initial=0.0)) if still_open else end_s
    window = arithmetic.between(series.t_s, due_s, end_s)
    figures.window_s = figures.unsampled_s = max(0.0, float(until_s) - due_s)
    if len(series.t_s) > 1:
        figures.ramp_mw_per_s = _steepest_rise_mw(series)
    if window.start >= window.stop:
        return figures
    steps_s = np.diff(series.t_s[window], prepend=due_s, append=until_s)
    spans_s = series.spans_s()[window]
    gaps = steps_s > GAP_SPANS * np.append(spans_s, spans_s[-1])
    figures.unsampled_s = float(steps_s[gaps].sum())
    _measure_window(figures, event.target_mw, series, window)
    figures.time_to_target_s = arithmetic.time_to_target_s(
        series.t_s, series.power_mw, event.target_mw, 0.0, end_s
    )
    figures.recovery_s = arithmetic.recovery_s(series.t_s, series.work_share, end_s)
    return figures


def window_s(event: EventView) -> tuple[float, float]:
    return (event.due - event.start).total_seconds(), (event.end - event.start).total_seconds()


def _measure_window(figures: Figures, target_mw: float, series: Series, window: slice) -> None:
    power_mw, estimated_mw = series.power_mw[window], series.estimated_mw[window]
    mean = partial(np.average, weights=series.spans_s()[window])
    mean_mw = figures.mean_mw = float(mean(power_mw))
    sampled_h = (figures.window_s - figures.unsampled_s) / SECONDS_PER_HOUR
    figures.delivery = arithmetic.delivery(figures.baseline_mw, target_mw, mean_mw)
    figures.delivered_mwh = (figures.baseline_mw - mean_mw) * sampled_h
    figures.worst_excess_mw = float(power_mw.max()) - target_mw
    figures.work_lost = 1 - float(mean(series.work_share[window]))
    figures.estimated_share = float(mean(estimated_mw)) / mean_mw if mean_mw > 0 else 0.0
    figures.most_estimated_mw = float(estimated_mw.max())


def _steepest_rise_mw(series: Series) -> float:
    """Between samples that are more than a second apart, power is taken to rise evenly."""
    steps_s, steps_mw = np.diff(series.t_s), np.diff(series.power_mw)
    apart = steps_s > 1
    even_mw = (steps_mw[apart] / steps_s[apart]).max(initial=0.0)
    return float(max(even_mw, arithmetic.rises(series.t_s, series.power_mw).max()))
