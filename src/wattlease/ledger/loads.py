"""What the log keeps while events hold halls down: their baselines, and what each job would draw.

No meter shows either during a hold, so a new leader could not work them out again.
"""

from typing import TypeVar

from msgspec import Struct, field

Key = TypeVar("Key")


class FreeSpan(Struct, frozen=True, array_like=True, gc=False):
    """The time between two readings of a scope, in which no event held it down."""

    end_s: float
    """On the calendar."""
    length_s: float
    power_w: float
    load_w: float
    """What the scope's servers then had in the table of loads. Infinite if that is unknown."""
    under_w: float = 0.0
    over_w: float = 0.0
    """With `under_w`: how far from `power_w` the truth may have been, with servers unread."""
    unused: float = 0.0
    """Format 6 stored another doubt here."""


class LoggedHolds(Struct, frozen=True):
    halls: dict[str, list[FreeSpan]] = {}
    """Each hall that is held down, and each of its feeds, with its last free spans."""
    site: list[FreeSpan] = []


class LoadRows(Struct):
    """Watts beyond idle. In an entry, 0 deletes a row."""

    jobs_w: dict[str, dict[int, int]] = {}
    """By hall, and then by job number. A job that an event has sent away keeps its row."""
    strays_w: dict[str, int] = {}
    """By server: load that belongs to no known job."""


class LoggedOverhead(Struct, frozen=True):
    """What the site meter shows beyond the servers, for a leader that cannot read it."""

    most_w: float
    likely_w: float
    load_w: float
    """The servers' power while it was measured."""
    settings: str
    """How the meter's readings were scaled."""


class LoggedLoads(Struct):
    holds: LoggedHolds = field(default_factory=LoggedHolds)
    rows: LoadRows = field(default_factory=LoadRows)
    overhead: LoggedOverhead | None = None

    def note(self, holds: LoggedHolds | None, changed: LoadRows) -> None:
        self.holds = holds or self.holds
        if not self.holds.halls:
            self.rows = LoadRows()
            return
        for hall, jobs_w in changed.jobs_w.items():
            _update(self.rows.jobs_w.setdefault(hall, {}), jobs_w)
        _update(self.rows.strays_w, changed.strays_w)


def _update(rows_w: dict[Key, int], changed_w: dict[Key, int]) -> None:
    rows_w.update(changed_w)
    for key in [key for key, watts in changed_w.items() if not watts]:
        del rows_w[key]
