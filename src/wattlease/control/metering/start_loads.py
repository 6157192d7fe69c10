"""The load at each event's start, from which a limit's delivery and energy count."""

from dataclasses import dataclass
from datetime import datetime
from functools import cache, partial
from math import isclose

from wattlease.control.metering.baselines import FRESH_S, Baselines
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.figures import mean_mw
from wattlease.ledger.records import EventRecord, StartLoad
from wattlease.ledger.state import Ledger
from wattlease.model.baselines import EXACT


@dataclass(eq=False)
class StartLoads:
    """It is the mean of the scope's last free seconds, if those came just before the start.

    A scope that is held down has only old ones, even if just one of its racks is held. A row or a
    rack has none at all. For those, the table of loads says what there is now.
    """

    ledger: Ledger
    baselines: Baselines

    def __post_init__(self) -> None:
        self._noted_w: dict[tuple[str, datetime], float] = {}

    def note(self, snapshot: SiteSnapshot) -> None:
        """Each second, since jobs may end between a limit's start and its turn to be logged."""
        was_w, self._noted_w = self._noted_w, {}
        load_w = cache(partial(self._load_w, snapshot))
        for name, event in self.ledger.open_events.items():
            if not event.request.drop_mw and _lacks_its_load(event, snapshot.calendar_s):
                key, scope = (name, event.start), snapshot.inventory.scope_of(event.request)
                self._noted_w[key] = was_w[key] if key in was_w else load_w(scope)

    def unlogged(self, event: EventRecord, scope: int, calendar: datetime) -> StartLoad | None:
        if not _lacks_its_load(event, calendar.timestamp()):
            return None
        history, start_s = self.baselines.history, event.start.timestamp()
        read, periods = (
            history.baseline_periods(scope, start_s),
            history.named_periods(scope, start_s),
        )
        stale = bool(read) and (event.start - read[0].since).total_seconds() >= FRESH_S
        if event.request.drop_mw or not (stale or not event.is_sold):
            return StartLoad(event.start, periods, counts_a_rise=True)
        if (left_w := self._noted_w.get((event.request.id, event.start))) is None:
            return None
        is_news = not periods or not isclose(left_w, mean_mw(periods) * 1e6, rel_tol=EXACT)
        return StartLoad(event.start, periods, left_w if is_news else None, counts_a_rise=True)

    def _load_w(self, snapshot: SiteSnapshot, scope: int) -> float:
        return float(self.baselines.start_load_w(snapshot, scope))


def _lacks_its_load(event: EventRecord, calendar_s: float) -> bool:
    logged = event.start_load is not None and event.start_load.start == event.start
    return not logged and event.start.timestamp() <= calendar_s
