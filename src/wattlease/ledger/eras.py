"""Which of a site's seconds bear times that its fleet can believe.

A site keeps a hold, and times its readings, by its own calendar. If that is wrong, it sheds at the
wrong time, and yet its seconds look perfect. An *era* is a stretch in which the calendar is known
to have run evenly. It ends at a step, and whenever no controller can say that there was none, as
after all have restarted. So one look at the calendar by the fleet checks a whole era.
"""

from collections.abc import Iterable

from msgspec import Struct

from wattlease.model.shares import HOLD_PREFIX


class EraBegun(Struct, frozen=True, tag=True):
    name: str
    after_a_step: bool
    stepped_s: float = 0.0
    """From format 6: how far ahead that step took the calendar."""


class EraChecked(Struct, frozen=True, tag=True):
    """The fleet has found the calendar right."""

    name: str


EraChange = EraBegun | EraChecked


class CalendarEra(Struct):
    name: str = ""
    checked: bool = False
    mistimed: list[str] = []
    """The holds that were traced in an earlier era whose calendar may have been wrong."""
    stepped_s: dict[str, float] = {}
    """By open hold: how far ahead the calendar has stepped since it was taken."""

    def stepped_by(self, more_s: float, open_events: Iterable[str]) -> dict[str, float]:
        """What `stepped_s` becomes after one more step."""
        holds = (name for name in open_events if name.startswith(HOLD_PREFIX))
        return {name: by_s for name in holds if (by_s := self.stepped_s.get(name, 0.0) + more_s)}

    def apply(
        self, change: EraChange, traced_holds: Iterable[str], open_events: Iterable[str]
    ) -> None:
        if isinstance(change, EraChecked):
            self.checked |= change.name == self.name
            return
        # A step undoes a check, since it may be putting right a drift that came after the check.
        if change.after_a_step or not self.checked:
            self.mistimed = list(traced_holds)
        self.name, self.checked = change.name, False
        self.stepped_s = self.stepped_by(change.stepped_s, open_events)
