"""How far the site's 10 s mean moves within a minute, up or down."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from math import ceil, floor
from typing import NamedTuple

import numpy as np

from wattlease_lab.checks.findings import AskedFall, CheckTerms, Finding, MinuteRampTerms
from wattlease_lab.checks.means import means_before
from wattlease_lab.checks.outages import controllers_lost
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.record import DrillRecord, MeterTrace

MINUTE_S = 60
MEAN_S = 10.0
SUDDEN_S = 15
"""A change within this time counts double, so that a minute's allowance is not spent at once."""
STEEP_SHARE = 0.7
"""An event is steep if it needs more than this share of what the limit allows by its deadline."""
LEADERLESS_WAIT_S = 10.0
LEADERLESS_PACE = 0.5
"""Of the limit. A site with no controllers falls at least this fast, after that wait."""

Amended = Mapping[str, list[AskedFall]]


class MinuteChange(NamedTuple):
    counted_mw: float
    """After the allowance for steep events, or the doubling."""
    from_s: float
    to_s: float

    def finding(self, mw_per_min: float) -> Finding:
        return Finding(
            "minute ramp",
            f"the change in power from {self.from_s:g} to {self.to_s:g} s counts as "
            f"{self.counted_mw:.4g} MW, and the limit is {mw_per_min:g} MW a minute",
        )


def largest_change(
    record: DrillRecord,
    mw_per_min: float,
    amended: Amended | None = None,
    unrecorded: Iterable[AskedFall] = (),
) -> MinuteChange:
    """Between the 10 s means that end at two whole seconds, at most a minute apart."""
    t_s = record.meter.t_s
    ends_s = np.arange(floor(max(t_s[0], -MEAN_S)) + MEAN_S, floor(t_s[-1]) + 1)
    means_mw = means_before(t_s, record.meter.power_w() / 1e6, ends_s, MEAN_S)
    steep = list(_steep(chain(_asked_falls(record, amended or {}), unrecorded), mw_per_min))
    largest = MinuteChange(0.0, 0.0, 0.0)
    for apart_s in range(1, min(MINUTE_S + 1, len(ends_s))):
        from_s, to_s = ends_s[:-apart_s], ends_s[apart_s:]
        rise_mw = np.nan_to_num(means_mw[apart_s:] - means_mw[:-apart_s])
        allowed_fall_mw = np.zeros_like(rise_mw)
        for sent_s, settled_s, drop_mw in steep:
            allowed_fall_mw += drop_mw * ((from_s <= settled_s) & (sent_s <= to_s))
        counted_mw = np.maximum(rise_mw, -rise_mw - allowed_fall_mw)
        if apart_s <= SUDDEN_S:
            counted_mw[allowed_fall_mw == 0] *= 2
        top = int(counted_mw.argmax())
        change = MinuteChange(float(counted_mw[top]), float(from_s[top]), float(to_s[top]))
        largest = max(largest, change)
    return largest


def asked_fall(event: Exchange) -> AskedFall:
    return AskedFall(event.sent.t_s, event.due_s, event.answer.baseline_mw - event.target_mw)


def is_steep(fall: AskedFall, mw_per_min: float) -> bool:
    return fall.drop_mw > STEEP_SHARE * (mw_per_min * (fall.due_s - fall.sent_s) / MINUTE_S)


def _asked_falls(record: DrillRecord, amended: Amended) -> Iterator[AskedFall]:
    for event in exchanges(record.history):
        if event.sent.id in amended:
            yield from amended[event.sent.id]
        elif event.accepted:
            yield asked_fall(event)


def _steep(falls: Iterator[AskedFall], mw_per_min: float) -> Iterator[tuple[float, float, float]]:
    """Each one's request, the time at which its whole drop shows in a mean, and that drop."""
    for fall in falls:
        if is_steep(fall, mw_per_min):
            yield fall.sent_s, fall.due_s + MEAN_S, fall.drop_mw


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    if (ramp := terms.minute_ramp) is None:
        return
    change = largest_change(record, ramp.mw_per_min, ramp.amended)
    if change.counted_mw > ramp.mw_per_min:
        yield change.finding(ramp.mw_per_min)
    for lost_s, back_s in controllers_lost(record, ramp.controllers):
        yield from _check_fall(record.meter, ramp, lost_s, back_s)


def _check_fall(
    meter: MeterTrace, ramp: MinuteRampTerms, lost_s: float, back_s: float
) -> Iterator[Finding]:
    """Standing still would keep the limit too, but servers with no leader owe their lowest caps."""
    before = meter.between(lost_s - MEAN_S, lost_s)
    from_s = lost_s + ramp.ride_through_s + LEADERLESS_WAIT_S
    falling = meter.between(from_s, back_s)
    if not len(before) or not len(falling):
        return
    t_s, before_mw = falling.t_s, before.power_w().mean() / 1e6
    pace_mw_per_s = LEADERLESS_PACE * ramp.mw_per_min / MINUTE_S
    capped_s = from_s + max(before_mw - ramp.lowest_caps_mw, 0) / pace_mw_per_s
    fans_mw = ramp.fans_mw * np.exp(-(t_s - capped_s).clip(0) / ramp.fans_s)
    most_mw = np.maximum(before_mw - pace_mw_per_s * (t_s - from_s), ramp.lowest_caps_mw + fans_mw)
    ends_s = np.arange(ceil(t_s[0] + MEAN_S), t_s[-1], dtype=float)
    over_mw = means_before(t_s, falling.power_w() / 1e6 - most_mw, ends_s, MEAN_S)
    if len(late_s := ends_s[over_mw > 0]):
        yield Finding(
            "minute ramp",
            f"every controller was lost at {lost_s:.2f} s, and by {late_s[0]:g} s power had "
            f"fallen at under half of {ramp.mw_per_min:g} MW a minute",
        )
