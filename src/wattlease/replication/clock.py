"""The cluster's calendar, which one controller's stepped clock cannot move."""

from collections import deque
from collections.abc import Collection
from datetime import UTC, datetime

from wattlease.model.timing import NEVER, LeaseTime

CLOCK_SAMPLE_S = 0.5
TOLERANCE_S = 0.1
KEPT_LEAPS = 16
PATIENCE_S = 4 * CLOCK_SAMPLE_S
"""With no majority that agrees, it waits this long from the first peer's sample for the rest."""


class CalendarClock:
    def __init__(self, calendar: datetime, now: LeaseTime) -> None:
        self._offset_s = calendar.timestamp() - now
        self._peers: dict[str, deque[float]] = {}
        self.leaps: deque[tuple[LeaseTime, float]] = deque(maxlen=KEPT_LEAPS)
        """When it stepped ahead, and `seconds(0)` until then."""
        self.compared = False
        """It has been held against the other members' calendars, so a leader may go by it."""
        self._first_heard_at = NEVER

    def hear(self, peer: str, calendar_s: float, now: LeaseTime) -> None:
        self._first_heard_at = min(self._first_heard_at, now)
        self._peers.setdefault(peer, deque(maxlen=4)).append(calendar_s - now)

    def adjust(self, calendar: datetime, members: Collection[str], now: LeaseTime) -> None:
        """Follow this machine's calendar while it agrees with the members' median."""
        own_s = calendar.timestamp() - now
        # A clock sample can only be late, so the largest recent offset is the best.
        votes = sorted([own_s, *(max(s) for name, s in self._peers.items() if name in members)])
        middle = votes[(len(votes) - 1) // 2], votes[len(votes) // 2]
        median_s = min(middle, key=lambda offset_s: abs(offset_s - self._offset_s))
        offset_s = own_s if abs(own_s - median_s) < TOLERANCE_S else median_s
        if self.compared and offset_s > self._offset_s + 2 * TOLERANCE_S:
            self.leaps.append((now, self._offset_s))
        self._offset_s = offset_s
        agreeing = sum(abs(vote - offset_s) < CLOCK_SAMPLE_S for vote in votes)
        self.compared |= bool(members) and (
            2 * agreeing > len(members) or now > self._first_heard_at + PATIENCE_S
        )

    def seconds(self, at: LeaseTime) -> float:
        return at + self._offset_s

    def calendar(self, at: LeaseTime) -> datetime:
        return datetime.fromtimestamp(self.seconds(at), UTC)

    def lease_time(self, at: datetime) -> LeaseTime:
        return at.timestamp() - self._offset_s

    def when_it_read(self, at: datetime) -> LeaseTime:
        """The same for a moment in the past, from which no later step ahead counts as time."""
        at_s = at.timestamp()
        before = (offset_s for leapt_at, offset_s in self.leaps if at_s <= leapt_at + offset_s)
        return at_s - min(next(before, self._offset_s), self._offset_s)
