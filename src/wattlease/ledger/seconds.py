"""An event's seconds, packed into bytes.

Each second has a row of its own until there are too many. Neighbours that are alike are then
joined into one row, with the lower of their lows and the higher of their highs. So the bounds of
an event of any length take bounded room, and stay true of every second.
"""

import zlib
from math import floor, inf

import numpy as np
from numpy.typing import NDArray

from wattlease.ledger.records import EventRecord, Point
from wattlease.model.seconds import EventSeconds, SecondsRun

ROW = np.dtype(
    [("first_s", "<u4"), ("count", "<u4"), ("low_w", "<f4"), ("likely_w", "<f4"), ("high_w", "<f4")]
)
RUNS_A_PAGE = 3600
"""About 3 ms of the leader's time."""

Rows = NDArray[np.void]


def extended(packed: bytes, origin_s: float, points: list[Point]) -> bytes:
    """With these samples, whose offsets count from `origin_s`. A second is only written once."""
    rows, last = [], np.frombuffer(packed[-ROW.itemsize :], ROW)
    next_s = int(_ends_s(last).max(initial=0))
    for point in points:
        if next_s <= (second := floor(origin_s + point.offset_s)) < 2**32 - 1:
            high_w = inf if point.most_w is None else point.most_w
            rows.append((second, 1, point.least_w or 0.0, point.power_w, high_w))
            next_s = second + 1
    return packed + np.array(rows, ROW).tobytes()


def shortened(packed: bytes, most_rows: int) -> bytes:
    while len(packed) > max(most_rows, 1) * ROW.itemsize:
        packed = _join_alike(np.frombuffer(packed, ROW)).tobytes()
    return packed


def sealed(packed: bytes) -> bytes:
    """Compressed, as a closed event has them. Like bytes of all rows go together."""
    columns = np.frombuffer(packed, np.uint8).reshape(-1, ROW.itemsize).T
    return zlib.compress(columns.tobytes(), level=1) if packed else b""


def packed_seconds(event: EventRecord) -> bytes:
    if not (event.closed and event.seconds):
        return event.seconds
    columns = np.frombuffer(zlib.decompress(event.seconds), np.uint8).reshape(ROW.itemsize, -1)
    return columns.T.tobytes()


def page_of_seconds(event: EventRecord, since_s: int) -> EventSeconds:
    """The first run may begin before `since_s`, if it reaches past that."""
    rows = np.frombuffer(packed_seconds(event), ROW)
    rows = rows[_ends_s(rows) > since_s]
    runs = [
        SecondsRun(first_s, count, low_w, likely_w, None if high_w == inf else high_w)
        for first_s, count, low_w, likely_w, high_w in rows[:RUNS_A_PAGE].tolist()
    ]
    next_s = runs[-1].first_s + runs[-1].count if runs else since_s
    return EventSeconds(runs, next_s, complete=event.closed and len(runs) == len(rows))


def _ends_s(rows: Rows) -> NDArray[np.int64]:
    ends_s: NDArray[np.int64] = rows["first_s"].astype(np.int64) + rows["count"]
    return ends_s


def _join_alike(rows: Rows) -> Rows:
    """Pair the rows off, and join that half of the pairs whose bounds it widens least."""
    earlier, later = rows[:-1:2], rows[1::2]
    joined = _joined(earlier, later)
    # Nothing bounds an unread second. To count it as very wide keeps it from swallowing others.
    unbounded_w = 1e3 * float(rows["likely_w"].max()) + 1
    before_j = _doubt_j(earlier, unbounded_w) + _doubt_j(later, unbounded_w)
    order = np.argsort(_doubt_j(joined, unbounded_w) - before_j, kind="stable")
    chosen = order[: (len(order) + 1) // 2]
    rows = rows.copy()
    rows[2 * chosen] = joined[chosen]
    return np.delete(rows, 2 * chosen + 1)


def _joined(earlier: Rows, later: Rows) -> Rows:
    """A pair with a gap in it has no bounds, since nothing is known of the gap."""
    joined, touching = earlier.copy(), _ends_s(earlier) == later["first_s"]
    joined["count"] = _ends_s(later) - earlier["first_s"]
    joined["low_w"] = np.where(touching, np.minimum(earlier["low_w"], later["low_w"]), 0)
    joined["high_w"] = np.where(touching, np.maximum(earlier["high_w"], later["high_w"]), inf)
    energy_j = earlier["likely_w"] * earlier["count"] + later["likely_w"] * later["count"]
    joined["likely_w"] = energy_j / (earlier["count"] + later["count"])
    return joined


def _doubt_j(rows: Rows, unbounded_w: float) -> NDArray[np.float64]:
    """The area between each row's bounds."""
    high_w = np.minimum(rows["high_w"].astype(np.float64), unbounded_w)
    doubt_j: NDArray[np.float64] = (high_w - rows["low_w"]) * rows["count"]
    return doubt_j
