"""The starts that every commitment is known to bear, so that few of many need the gate.

A start that is put to the gate takes the last seconds' starts along, as a forecast of the next. If
all of them pass together, each is a *permit*, which a start of its kind that is no larger or longer
may use up. A start that has no permit is put to the gate, by itself if need be, so the allowance
refuses nothing. No other change counts the permits, so any that passes the gate voids them.
"""

from bisect import bisect_left, insort
from collections import deque
from collections.abc import Callable, Hashable, Sequence

from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.limits import Limit
from wattlease.model.api import ReserveStart
from wattlease.model.timing import LeaseTime

PERMIT_S = 1.0
"""A permit takes no account of later readings. Nor does a grant, which lasts ten times as long."""
FORECAST_S = 3.0
"""It is longer than a permit's life, so that a rare kind of start too finds one."""
MOST_PERMITS = 400
STEP = 4
"""The forecast shrinks by this when it is to blame for an objection. It doubles when it passes."""

Gate = Callable[[Sequence[ReserveStart]], Limit | None]
"""Gives a commitment that could not bear these starts together."""


class StartAllowance:
    def __init__(self) -> None:
        self._basis: Hashable = None
        self._until = LONG_AGO
        self._permits: dict[ReserveStart, list[tuple[int, float]]] = {}
        """By kind of start: the sizes and time limits that are left, in order."""
        self._borne: deque[tuple[LeaseTime, ReserveStart]] = deque(maxlen=MOST_PERMITS)
        self._wanted = MOST_PERMITS

    def forget(self) -> None:
        """Something has changed that passed the gate with no thought of the permits."""
        self._until = LONG_AGO

    def draw(self, request: ReserveStart, basis: Hashable, now: LeaseTime) -> bool:
        """Use up a permit for it, if there is one. `basis` differs if the permits are outdated."""
        stands = basis == self._basis and now < self._until
        permits = self._permits.get(_kind(request), []) if stands else []
        for place in range(bisect_left(permits, (request.servers, 0)), len(permits)):
            if (request.time_limit_s or NEVER) <= permits[place][1]:
                del permits[place]
                self._borne.append((now, request))
                return True
        return False

    def judge(
        self,
        request: ReserveStart,
        gate: Gate,
        longest_s: Callable[[float], float],
        basis: Hashable,
        now: LeaseTime,
    ) -> Limit | None:
        """The objection to this start. If there is none, the permits are made anew.

        `longest_s` gives the longest time limit that meets no more commitments than a given one.
        """
        recent = [each for at, each in self._borne if now < at + FORECAST_S]
        forecast = [
            replace(each, time_limit_s=longest_s(each.time_limit_s or NEVER) + PERMIT_S)
            for each in recent[max(len(recent) - self._wanted, 0) :]
        ]
        if forecast and not gate([request, *forecast]):
            self._wanted = min(2 * self._wanted, MOST_PERMITS)
        elif objection := gate([request]):
            return objection
        else:
            self._wanted, forecast = len(forecast) // STEP if forecast else self._wanted + 1, []
        self._basis, self._until, self._permits = basis, now + PERMIT_S, {}
        for each in forecast:
            permit = each.servers, (each.time_limit_s or NEVER) - PERMIT_S
            insort(self._permits.setdefault(_kind(each), []), permit)
        if not request.names:
            self._borne.append((now, request))
        return None


def _kind(request: ReserveStart) -> ReserveStart:
    return replace(request, servers=1, time_limit_s=None)
