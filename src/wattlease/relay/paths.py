"""The paths of a relay's servers, as its last table had them."""

from collections import deque

import numpy as np
from numpy.typing import NDArray

from wattlease.model.leases import PATH_FIELDS, Grant, Path, row_layout
from wattlease.model.timing import NEVER, LeaseTime

PATH = np.dtype(PATH_FIELDS)
_UNPACK = row_layout(PATH_FIELDS).unpack_from
WORTH_TELLING_S = 2.0


class RelayPaths:
    def __init__(self, own: NDArray[np.bool_], drift: float) -> None:
        """`own` has the slots whose first relay this is."""
        self._own, self._slow = own, 1 - drift
        self._rows, self._stamp = b"", 0.0
        self._plain = Path()
        """For every lease, while there are no rows."""
        self.untold: deque[int] = deque()
        """The slots whose booked falls have changed. They do not wait for their next renewals."""

    def take(self, grant: Grant, now: LeaseTime) -> None:
        had_rows, was_at = bool(self._rows), self._falls_at()
        knew, self._plain = self._plain.number, Path(grant.path_number)
        self._rows, self._stamp = grant.paths, grant.stamp
        if knew and grant.path_number and (had_rows or self._rows):
            moved = ~np.isclose(was_at, self._falls_at(), rtol=0, atol=WORTH_TELLING_S)
            slots = np.flatnonzero((moved & (was_at > now)).any(axis=0) & self._own).tolist()
            self.untold = deque(dict.fromkeys([*self.untold, *slots]))

    def for_lease(self, slot: int, heard: LeaseTime) -> Path:
        """Its times count from when its server's request was heard."""
        if not self._rows:
            return self._plain
        hold_s, slope_s, cap_s, floor_s = _UNPACK(self._rows, slot * PATH.itemsize)
        since_s, slow = heard - self._stamp, self._slow
        return Path(
            self._plain.number, hold_s, slope_s, cap_s * slow - since_s, floor_s * slow - since_s
        )

    def _falls_at(self) -> NDArray[np.float64]:
        if not self._rows:
            return np.full((2, len(self._own)), NEVER)
        rows = np.frombuffer(self._rows, PATH)
        return np.add([rows["cap_s"], rows["floor_s"]], self._stamp, dtype=float)
