"""Ending the calendar's era in the log, as soon as it may have ended. See `ledger/eras.py`."""

from collections.abc import Callable
from functools import partial

from wattlease.ledger.eras import EraBegun
from wattlease.ledger.shares import FleetTie
from wattlease.model.shares import MOST_SKEW_S
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

SETTLE_S = 3.0
"""By this long after a follower has seen a step, its leader has seen it too and logged it."""

AppendEra = Callable[[EraBegun, str, Callable[[], None]], bool]


class EraWatch:
    """Every controller keeps one for as long as it runs, so that an era outlasts a failover."""

    def __init__(self, clock: CalendarClock, now: LeaseTime) -> None:
        self._clock = clock
        self._known: tuple[str, float] | None = None
        """An era's name, and how far its calendar was from this machine's lease clock."""
        self._calm_since, self._calm_offset_s = now, clock.seconds(0)
        self._proposed_in = self._count = 0

    def present(self, tie: FleetTie) -> str:
        """The logged era, or nothing if this controller cannot say that it still lasts."""
        name, offset_s = self._known or ("", 0.0)
        return name if name == tie.era.name and not self._has_left(offset_s) else ""

    def unlogged_step_s(self, tie: FleetTie) -> float:
        """How far ahead this controller has seen the calendar step since the logged era began."""
        if self._known is None or self._known[0] != tie.era.name or self.present(tie):
            return 0.0
        return self._clock.seconds(0) - self._known[1]

    def follow(self, tie: FleetTie, has_a_leader: bool, now: LeaseTime) -> None:
        """A follower takes its leader's word for the era, once both have had time to see a step."""
        if not has_a_leader or self._has_left(self._calm_offset_s):
            self._calm_since, self._calm_offset_s = now, self._clock.seconds(0)
        elif now > self._calm_since + SETTLE_S and not self.present(tie):
            self._known = tie.era.name, self._clock.seconds(0)

    def lead(self, tie: FleetTie, term: int, append: AppendEra) -> None:
        """Call it on taking office and after each look at the calendar, before logging seconds."""
        if not (tie.tie or tie.shares) or self.present(tie) or self._proposed_in == term:
            return
        self._count += 1
        stepped_s = self.unlogged_step_s(tie)
        begun = EraBegun(f"{term}.{self._count}", bool(stepped_s), stepped_s)
        if append(begun, "", partial(self._begun, begun.name, self._clock.seconds(0))):
            self._proposed_in = term

    def _begun(self, name: str, offset_s: float) -> None:
        self._known, self._proposed_in = (name, offset_s), 0

    def _has_left(self, offset_s: float) -> bool:
        return abs(self._clock.seconds(0) - offset_s) > MOST_SKEW_S
