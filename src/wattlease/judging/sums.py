"""Adding up the seconds of many sites, so that one promise over all of them is judged once.

Their verdicts cannot be combined instead: one site may miss while the sum keeps the promise.
"""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from itertools import chain, repeat
from math import ceil, inf

import numpy as np

from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.records import Point
from wattlease.model.seconds import SAMPLE_S, UNWATCHED_S, SecondsRun

_ESTIMATED, _LOW, _LIKELY, _HIGH = range(4)


def summed_points(
    sites: Iterable[Sequence[SecondsRun]],
    origin: datetime,
    since_s: int,
    until_s: int,
    peaks_w: Iterable[float] = (),
    estimates_w: Iterable[Mapping[int, float]] = (),
) -> list[Point]:
    """One sample for the judge for each Unix second from `since_s` to just before `until_s`.

    Each site's runs are in order. They should reach `UNWATCHED_S` past both ends, where the site
    has any, since a short gap is bridged from the seconds on either side. Any other second that a
    site lacks is bounded only by its peak, if that is given, so wait for a silent site first.
    `estimates_w` has, by each run's first second, the part of it that its site only estimated.
    """
    total_w = np.zeros((4, max(until_s - since_s, 0)))
    unsaid = chain(peaks_w, repeat(inf)), chain(estimates_w, repeat(dict[int, float]()))
    for runs, peak_w, estimated_w in zip(sites if since_s < until_s else (), *unsaid, strict=False):
        site_w = _by_second_w(runs, estimated_w, since_s, until_s)
        site_w[_HIGH] = np.where(site_w[_HIGH] == inf, peak_w, site_w[_HIGH])
        total_w += site_w
    offsets_s = np.arange(since_s, until_s) + SAMPLE_S / 2 - origin.timestamp()
    rows = np.vstack([offsets_s, total_w]).T.tolist()
    return [
        Point(offset_s, likely_w, estimated_w, 1.0, low_w, high_w)
        for offset_s, estimated_w, low_w, likely_w, high_w in rows
    ]


def _by_second_w(
    runs: Sequence[SecondsRun], estimated_w: Mapping[int, float], since_s: int, until_s: int
) -> Floats:
    """One site's estimated, low, likely and high as rows, with a column for each second."""
    margin = ceil(UNWATCHED_S)
    seconds = np.arange(since_s - margin, until_s + margin)
    site_w = np.zeros((4, len(seconds)))
    site_w[_HIGH] = inf
    if runs:  # The likeliest power in a gap is that of the runs on either side.
        site_w[_LIKELY] = np.interp(seconds, [x.first_s for x in runs], [x.likely_w for x in runs])
    for run in runs:
        first, end = np.searchsorted(seconds, (run.first_s, run.first_s + run.count))
        high_w = inf if run.high_w is None else run.high_w
        guessed_w = min(estimated_w.get(run.first_s, 0.0), run.likely_w)
        site_w[:, first:end] = [[guessed_w], [run.low_w], [run.likely_w], [high_w]]
    site_w[_ESTIMATED] = np.where(site_w[_HIGH] == inf, site_w[_LIKELY], site_w[_ESTIMATED])
    _bridge_short_gaps(site_w[_HIGH])
    return site_w[:, margin:-margin]


def _bridge_short_gaps(high_w: Floats) -> None:
    """A site raises nothing during a failover, so such a gap is as good as the worse of its ends.

    The judge has the same rule, but cannot apply it to a sum, in which sites' gaps run together.
    """
    bounded = np.flatnonzero(high_w < inf)
    steps = np.diff(bounded)
    for gap in np.flatnonzero((steps > 1) & (steps <= UNWATCHED_S)):
        before, after = bounded[gap], bounded[gap + 1]
        high_w[before + 1 : after] = max(high_w[before], high_w[after])
