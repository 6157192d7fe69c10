"""Adds a site's feeds and batteries to the record of its servers."""

import numpy as np
from msgspec import Struct

from wattlease_lab.plant.campus import CampusPlan, FeedLoads
from wattlease_lab.record import (
    BatteryRevert,
    CampusLayout,
    DrillRecord,
    Feed,
    Floats,
    Line,
    MeterTrace,
    OtherLoadStep,
    battery_column,
    merge,
)


class BatteryLog(Struct):
    """What the blocks did. Each one's output is straight between the rows."""

    rows: list[list[float]] = []
    """A time, and then each block's watts."""
    reverts: list[BatteryRevert] = []

    def add(self, t_s: float, blocks_w: list[float]) -> None:
        """Of the rows in which nothing changes, only the first and the last are kept."""
        if [row[1:] for row in self.rows[-2:]] == [blocks_w, blocks_w]:
            self.rows.pop()
        self.rows.append([t_s, *blocks_w])


def with_campus(servers: DrillRecord, plan: CampusPlan, log: BatteryLog) -> DrillRecord:
    """The last line of the history stays the last."""
    meter, logged = servers.meter, np.array(log.rows).T
    columns = [np.interp(meter.t_s, logged[0], block_w) for block_w in logged[1:]]
    blocks_w = np.reshape(columns, (len(plan.blocks), len(meter))).T
    feeds_w = _feeds_w(meter, plan, blocks_w)
    rows = np.column_stack([meter.rows, feeds_w, blocks_w])
    whole = MeterTrace(rows, meter.parts, (*meter.extras, *campus_columns(plan)))
    whole.power_w()[:] = feeds_w.sum(1)
    lines = [line for line in _lines(plan, log) if line.t_s <= meter.t_s[-1]]
    return DrillRecord(whole, merge(lines, servers.history[:-1]) + servers.history[-1:])


def campus_columns(plan: CampusPlan) -> list[str]:
    feeds = (Feed(number).column for number in range(plan.feeds))
    return [*feeds, *map(battery_column, range(len(plan.blocks)))]


def _feeds_w(meter: MeterTrace, plan: CampusPlan, blocks_w: Floats) -> Floats:
    halls_w = np.column_stack([meter.power_w(hall) for hall in range(meter.halls)])
    loads, zero = FeedLoads(plan), int(meter.t_s[:-1].searchsorted(0))
    # Samples from before time 0 get the cooling of time 0, so that it makes no step there.
    loads.follow(-np.inf, halls_w[zero], blocks_w[zero])
    return np.array(list(map(loads.follow, meter.t_s.tolist(), halls_w, blocks_w)))


def _lines(plan: CampusPlan, log: BatteryLog) -> list[Line]:
    return [
        CampusLayout(0.0, list(plan.feed_of_hall), [block.feed for block in plan.blocks]),
        *(OtherLoadStep(step.at_s, step.feed, step.rise_w / 1e6) for step in plan.steps),
        *log.reverts,
    ]
