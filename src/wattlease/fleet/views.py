"""A fleet's events and their splits as clients see them, from the ledger alone."""

from datetime import datetime

from wattlease.fleet.state import Split
from wattlease.ledger.event_views import event_view_at, sample_of
from wattlease.ledger.figures import figures_of
from wattlease.ledger.points import points_of
from wattlease.ledger.records import EventRecord
from wattlease.model import views
from wattlease.model.fleet_views import ShareView


def fleet_event_view(event: EventRecord, at: datetime, listed: bool = False) -> views.EventView:
    return event_view_at(event, at, acting=event.start <= at, listed=listed)


def share_views(split: Split) -> list[ShareView]:
    shares = []
    for site, stake in split.items():
        hold = stake.lasting
        limit_mw = hold.limit_w / 1e6 if hold else None
        cover_mw = max(hold.safe_w - hold.limit_w, 0.0) / 1e6 if hold else 0.0
        shares.append(
            ShareView(site, stake.baseline_w / 1e6, limit_mw, stake.peak_w / 1e6, cover_mw)
        )
    return shares


def fleet_trace(fleet: str, event: EventRecord, split: Split, at: datetime) -> views.Trace:
    view = fleet_event_view(event, at)
    return views.Trace(
        view,
        [sample_of(event, point) for point in points_of(event)],
        costs=[],
        complete=event.closed,
        site_meter=False,
        site=fleet,
        figures=event.figures or figures_of(event, points_of(event), still_open=not event.judged),
        shares=share_views(split),
    )
