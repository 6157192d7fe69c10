"""Until when the frequency may have been low, for each firing that it has caused or prolonged.

Readers repeat their trigger while it is low, but their silence does not prove that it is back.
"""

from collections.abc import Iterable

from wattlease.control.arrays import LONG_AGO
from wattlease.ledger.reserves import ReserveRecord
from wattlease.model.frequency import SensorView
from wattlease.model.timing import LeaseTime

LOW_S = 1.0
"""Readers repeat a trigger four times in this, and tell of their sensors as often."""
UNREAD_S = 900.0
"""A fall that no sensor shows any more is taken to last this long, so that dead sensors do not
hold the site down for ever."""

FiringKey = tuple[int, int]


class LowFrequency:
    def __init__(self) -> None:
        self._heard_at: dict[FiringKey, LeaseTime] = {}
        self._unproven: dict[FiringKey, tuple[LeaseTime, LeaseTime]] = {}
        """The first and the last look of this leader's at which it had not been read as back."""
        self._back_at: dict[FiringKey, LeaseTime] = {}

    def hear(self, key: FiringKey, low_at: LeaseTime) -> None:
        self._heard_at[key] = max(low_at, self._heard_at.get(key, LONG_AGO))

    def look(self, reserve: ReserveRecord, sensors: Iterable[SensorView], now: LeaseTime) -> None:
        """Call it in every round, for a reserve that is firing."""
        if (firing := reserve.firing) is None or (trigger_hz := reserve.request.trigger_hz) is None:
            return
        key = reserve.number, firing.number
        if any(each.hz is not None and each.hz > trigger_hz for each in sensors):
            self._back_at[key] = now
            return
        has_fallen = key in self._heard_at or not firing.by_call
        # A reading that is seen just after a trigger may have been taken before it.
        is_back = self._back_at.get(key, LONG_AGO) > self._heard_at.get(key, LONG_AGO) + LOW_S
        if has_fallen and not is_back:
            self._unproven[key] = self._unproven.get(key, (now, now))[0], now

    def last_at(self, key: FiringKey) -> LeaseTime | None:
        """None if nothing shows it to have been low."""
        heard_at = self._heard_at.get(key)
        since, until = self._unproven.get(key, (LONG_AGO, LONG_AGO))
        since = since if heard_at is None else max(since, heard_at)
        return min(until, since + UNREAD_S) if until > since + LOW_S / 2 else heard_at

    def forget(self, key: FiringKey) -> None:
        for each in (self._heard_at, self._unproven, self._back_at):
            each.pop(key, None)
