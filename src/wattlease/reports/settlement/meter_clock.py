"""Checking a meter file's clock against the cluster's own history.

A file in UTC or in winter time looks like one in local time. But the load rises and falls at the
same moments in both records, so only the true shift makes the two agree. What recurs each day or
week proves nothing, since cooling and offices have rhythms of their own, and is taken out first.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime, tzinfo
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from wattlease.config.contract_file import Contract
from wattlease.config.meterfile.clock import ZONE_SETTING
from wattlease.config.meterfile.readings import MeterFileError, MeterSeries
from wattlease.config.sitefile.document import SiteFileError
from wattlease.ledger.arithmetic import Floats
from wattlease.model.chronicle import HourView

HOUR_S = 3600
MOST_SHIFT_S = 26 * HOUR_S
"""Any two zones are this close, and so is a file that is a day late."""
DAY_H, WEEK_H, ONE_WATT_MW = 24, 168, 1e-6
LEAST_CHANGES = 3 * DAY_H
"""From one hour to the next. Fewer can agree by chance."""
WATCHED_SHARE = 0.8
"""A failover costs an hour up to ten of its minutes."""
MOST_UNEXPLAINED, CLEARLY_BETTER = 0.5, 2.0
"""A shift is believed if it explains half of the variance of the meter's changes, and leaves under
half as much unexplained as the file's own times do."""
ROUNDING = 0.01
"""Of that variance. Of two shifts that fit this nearly alike, the smaller is taken."""


def check_clock(meter: MeterSeries, hours: Sequence[HourView], contract: Contract) -> Iterator[str]:
    """Gives notes. Raises `ValueError` for a file that is shifted, unless its zone was set."""
    own_mw = {
        round(hour.since.timestamp()): hour.mean_mw
        for hour in hours
        if hour.watched_s >= WATCHED_SHARE * HOUR_S
    }
    files = defaultdict[Path, dict[int, float]](dict)
    for reading in meter.by_start_s.values():
        if reading.mean_mw is not None:
            files[reading.path][reading.start_s] = reading.mean_mw
    for path, read_mw in files.items():
        if not (late_s := _late_s(read_mw, meter.step_s, own_mw, contract.zone)):
            continue
        cause = (
            f"its load rises and falls {abs(late_s) / HOUR_S:g} h "
            f"{'later' if late_s > 0 else 'earlier'} than in the cluster's own history"
        )
        if not contract.meter.time_zone:
            raise SiteFileError(path, None, str(MeterFileError(cause, setting=ZONE_SETTING)))
        yield f"Check time_zone under [meter]. As it reads {path.name}, {cause}."


def _late_s(read_mw: dict[int, float], step_s: int, own_mw: dict[int, float], zone: tzinfo) -> int:
    """How much later the file shows each change. 0 unless the history clearly says otherwise."""
    starts_s = range(min(read_mw), max(read_mw) + 1, step_s)
    count = HOUR_S // step_s
    padded_mw = [read_mw.get(at_s, np.nan) for at_s in starts_s] + [np.nan] * count
    hourly_mw = np.convolve(padded_mw, np.full(count, 1 / count), "valid")
    pairs = [
        (at_s, own_mw[at_s + HOUR_S] - mw) for at_s, mw in own_mw.items() if at_s + HOUR_S in own_mw
    ]
    if len(pairs) < LEAST_CHANGES:
        return 0
    hours_s, own_changes_mw = np.transpose(pairs)
    local = (datetime.fromtimestamp(at_s, zone) for at_s in hours_s)
    hours_of_week = np.array([24 * at.weekday() + at.hour for at in local])

    def unexplained(late_s: int) -> float | None:
        first = np.round((hours_s + late_s - starts_s.start) / step_s).astype(int)
        both = np.clip([first, first + count], -1, len(hourly_mw) - 1)  # Either end is a NaN.
        changes_mw = np.diff(hourly_mw[both], axis=0)[0]
        if (count_read := int((read := ~np.isnan(changes_mw)).sum())) < LEAST_CHANGES:
            return None
        turns = hours_of_week[read] % (WEEK_H if count_read >= 2 * WEEK_H else DAY_H)
        pair_mw = np.array([_irregular_mw(x[read], turns) for x in (own_changes_mw, changes_mw)])
        if pair_mw.std(axis=1).min() < ONE_WATT_MW:
            return 1.0
        return 1 - max(float(np.corrcoef(pair_mw)[0, 1]), 0.0) ** 2

    stride_s = HOUR_S if HOUR_S // 2 % step_s else HOUR_S // 2
    shifts_s = sorted(range(-MOST_SHIFT_S, MOST_SHIFT_S + 1, stride_s), key=abs)
    fits = {late_s: fit for late_s in shifts_s if (fit := unexplained(late_s)) is not None}
    best = min(fits.values(), default=1.0)
    if best > MOST_UNEXPLAINED or fits.get(0, 0.0) <= CLEARLY_BETTER * best + ROUNDING:
        return 0
    return next(late_s for late_s, fit in fits.items() if fit <= best + ROUNDING)


def _irregular_mw(changes_mw: Floats, turns: NDArray[np.int_]) -> Floats:
    """Each change, less the mean of those at the same turn of the day or the week."""
    irregular_mw: Floats = (
        changes_mw - np.bincount(turns, changes_mw)[turns] / np.bincount(turns)[turns]
    )
    return irregular_mw
