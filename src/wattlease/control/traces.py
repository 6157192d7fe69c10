"""Recent power and events' traces, as clients see them."""

from datetime import UTC, datetime, timedelta

from wattlease.control.event_views import event_view
from wattlease.control.office import Office
from wattlease.control.watch import Watch
from wattlease.ledger.records import Event
from wattlease.model import api, views
from wattlease.model.timing import LeaseTime


class Traces:
    def __init__(self, office: Office, watch: Watch) -> None:
        self._office = office
        self._watch = watch

    def power(self, request: api.GetPower) -> list[views.Sample]:
        scope = self._office.inventory.scope(request.hall)
        return [
            views.Sample(
                datetime.fromtimestamp(second.calendar_s, UTC),
                second.power_w[scope] / 1e6,
                second.estimated_w[scope] / 1e6,
                second.work_share,
            )
            for second in self._office.history.recent(request.seconds)
        ]

    def trace(self, event: Event, now: LeaseTime) -> views.Trace:
        office, points = self._office, event.points
        if not event.closed:
            scope = office.inventory.scope(event.request.hall)
            points = [*points, *self._watch.points(event, scope)]
        samples = [
            views.Sample(
                event.start + timedelta(seconds=point.offset_s),
                point.power_w / 1e6,
                point.estimated_w / 1e6,
                point.work_share,
            )
            for point in points
        ]
        costs = [
            views.JobCost(job.id, job.spec.servers, job.spec.weight, lost_s)
            for number, lost_s in event.lost_s.items()
            if (job := office.ledger.state.jobs.get(number))
        ]
        view = event_view(event, office, now)
        return views.Trace(view, samples, costs, event.closed, event.site_meter)
