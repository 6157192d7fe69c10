"""A closed event's samples, packed into bytes. They take under half the room, and lose nothing."""

import zlib

import numpy as np

from wattlease.ledger.records import EventRecord, Point

_NUMBER = np.dtype("<f8")
_FIGURES = 5


def seal_points(event: EventRecord) -> None:
    """Like bytes of all samples go together, since those are what repeats."""
    if rows := [
        (x.offset_s, x.power_w, x.estimated_w, x.work_share, x.shared_w) for x in event.points
    ]:
        columns = np.array(rows, _NUMBER).view(np.uint8).T
        event.points, event.sealed_points = [], zlib.compress(columns.tobytes(), level=1)


def points_of(event: EventRecord) -> list[Point]:
    """Its samples, whether it is open or closed. An old event has none."""
    if not event.sealed_points:
        return event.points
    columns = np.frombuffer(zlib.decompress(event.sealed_points), np.uint8)
    rows = columns.reshape(_FIGURES * _NUMBER.itemsize, -1).T.copy().view(_NUMBER)
    return [
        Point(offset_s, power_w, estimated_w, work_share, shared_w=shared_w)
        for offset_s, power_w, estimated_w, work_share, shared_w in rows.tolist()
    ]
