"""What feeds and batteries change in the checks: baselines, and when a rise is excused."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from wattlease_lab.record import (
    BatteryRevert,
    CampusLayout,
    DrillRecord,
    FaultLine,
    Feed,
    Floats,
    MeterTrace,
    OtherLoadStep,
    battery_column,
)

STEP_EXCUSE_S = 3.0
BLOCK_EXCUSE_S = 2.0
TOGETHER_S = 1.0
"""Blocks that let go within the span of the ramp limit add their rises, which is not excused."""


def without_charging(record: DrillRecord) -> MeterTrace:
    """The meter that baselines go by."""
    feeds = [feed for layout in record.lines(CampusLayout) for feed in layout.feed_of_battery]
    if not feeds:
        return record.meter
    meter = replace(record.meter, rows=record.meter.rows.copy())
    for number, feed in enumerate(feeds):
        block_w = meter.column(battery_column(number))
        charging_w = -block_w.clip(max=0)
        block_w += charging_w
        meter.power_w()[:] -= charging_w
        meter.power_w(Feed(feed))[:] -= charging_w
    return meter


def after_any(t_s: Floats, times_s: Sequence[float], span_s: float) -> NDArray[np.bool_]:
    since_s = t_s[:, np.newaxis] - np.array(times_s)
    after: NDArray[np.bool_] = np.asarray(((since_s >= 0) & (since_s <= span_s)).any(1))
    return after


def ramp_is_excused(record: DrillRecord) -> NDArray[np.bool_]:
    """By sample: after a step of other load, or after one block alone has tripped or reverted."""
    t_s, steps_s = record.meter.t_s, [step.t_s for step in record.lines(OtherLoadStep)]
    let_go = [(revert.t_s, revert.name) for revert in record.lines(BatteryRevert)]
    for fault in record.lines(FaultLine):
        if (fault.kind, fault.target, fault.phase) == ("crash", "battery", "begin"):
            let_go += [(fault.t_s, name) for name in fault.names]
    alone_s = [
        at_s
        for at_s, name in let_go
        if all(other == name or abs(other_s - at_s) > TOGETHER_S for other_s, other in let_go)
    ]
    return after_any(t_s, steps_s, STEP_EXCUSE_S) | after_any(t_s, alone_s, BLOCK_EXCUSE_S)
