"""The paths that go out with leases: each server's hold, and its booked falls."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints
from wattlease.control.servers.graces import Graces
from wattlease.model.leases import PATH_FIELDS
from wattlease.model.timing import LeaseTime

PATH = np.dtype(PATH_FIELDS)


class FallTimes(NamedTuple):
    """By server, on the leader's clock. `Path` explains them."""

    cap_at: Floats
    floor_at: Floats

    @classmethod
    def never(cls, count: int) -> "FallTimes":
        return cls(np.full(count, NEVER), np.full(count, NEVER))


def packed(
    graces: Graces | None, falls: FallTimes | None, servers: Ints, since: LeaseTime
) -> bytes:
    """`Grant.paths` for the relay that serves these."""
    holds = graces is not None and graces.chosen
    if not (holds or falls):
        return b""
    rows = np.empty(len(servers), PATH)
    rows[:] = -1, 0, NEVER, NEVER
    if graces and holds:
        rows["hold_s"], rows["slope_s"] = graces.extra_s[servers], graces.taper_s[servers]
    if falls:
        rows["cap_s"], rows["floor_s"] = (each[servers] - since for each in falls)
    return rows.tobytes()
