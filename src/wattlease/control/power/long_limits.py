"""When a limit has become the site's ordinary state, so that nothing may wait for its end.

Routine checkpoints and measurements stand aside for a short event. But a standing limit may last
for years, and a run of events for days, so under those they go on.
"""

from wattlease.control.arrays import NEVER
from wattlease.control.limits import Limit
from wattlease.model.timing import LeaseTime

LONG_S = 300.0
"""Routine work waits for events for no longer than this."""
SETTLED_S = 15.0
"""After that it waits only while a new target is being reached, and for this long afterwards."""


class LongLimits:
    def __init__(self) -> None:
        self._events_since = NEVER
        self.lasting: list[Limit] = []
        """The limits under which routine work now goes on."""
        self.routine_waits = False
        """An event has the site to itself for the present."""

    def follow(self, begun: list[Limit], held: bool, now: LeaseTime) -> None:
        """A gap between two events does not count as one if some hall is `held` throughout it."""
        dues = [limit.due for limit in begun if not limit.moving]
        self._events_since = min([self._events_since, *dues]) if dues or held else NEVER
        self.routine_waits = any(
            now < max(self._events_since + LONG_S, due + SETTLED_S) for due in dues
        )
        self.lasting = [] if self.routine_waits else begun
