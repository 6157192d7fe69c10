"""The sum of events' timelines, as Prometheus metrics."""

from collections.abc import Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric

from wattlease.model.timeline import BUCKETS_S, EventTimes, Histogram, Phase, Wait

_BOUNDS = (*map(str, BUCKETS_S), "+Inf")


def timeline_metrics(site: str, times: EventTimes) -> Iterator[Metric]:
    """Every series starts at 0. Events are rare, and `increase` would miss a series' first."""
    phases = HistogramMetricFamily(
        "wattlease_event_phase_seconds", "How long events took.", labels=("site", "phase")
    )
    for phase in get_args(Phase):
        histogram = times.phases.get(phase) or Histogram.empty()
        buckets = list(zip(_BOUNDS, accumulate(histogram.counts), strict=True))
        phases.add_metric((site, phase), buckets, histogram.total_s)
    yield phases
    for name, text, values in (
        ("wait_seconds", "How long answers waited for each thing.", times.waits_s),
        ("longest_waits", "Answers, by what they waited for longest.", times.longest),
    ):
        counter = CounterMetricFamily(f"wattlease_event_{name}", text, labels=("site", "cause"))
        for cause in get_args(Wait):
            counter.add_metric((site, cause), values.get(cause, 0))
        yield counter
