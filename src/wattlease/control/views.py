"""Events and servers as clients see them."""

from functools import cached_property
from typing import get_args

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.limits import lead_s
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.ledger.records import Event
from wattlease.model import leases, views
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

STATES: tuple[views.ServerState, ...] = get_args(views.ServerState)


def event_view(event: Event, office: Office, now: LeaseTime) -> views.EventView:
    accepted = event.target_w is not None
    return views.EventView(
        id=event.request.id,
        request=event.request,
        result="accepted" if accepted else "refused",
        state=_event_state(event, office, now),
        baseline_mw=event.baseline_w / 1e6,
        target_mw=None if event.target_w is None else event.target_w / 1e6,
        feasible_mw=None if event.feasible_w is None else event.feasible_w / 1e6,
        reason=event.reason,
        start=event.start,
        due=event.due,
        end=event.end,
        submitted_by=event.submitted_by,
        cancelled_by=event.cancelled_by,
        verdict=_verdict(event),
    )


def _event_state(event: Event, office: Office, now: LeaseTime) -> views.EventState:
    if event.target_w is None:
        return "refused"
    if event.cancelled_at is not None:
        return "cancelled"
    if event.closed or now >= office.clock.lease_time(event.end):
        return "ended"
    site, left_s = office.inventory.site, office.clock.lease_time(event.due) - now
    if left_s <= 0:
        return "holding"
    limit = office.limits.get(event.request.id)
    waits = left_s > lead_s(site.timing, site.ratings) or (limit is not None and limit.early)
    return "booked" if waits else "shedding"


def _verdict(event: Event) -> views.Verdict:
    if event.target_w is None or event.end <= event.due:
        return "none"
    if event.missed:
        return "missed"
    seen_s = event.points[-1].offset_s if event.points else 0.0
    if not event.closed and seen_s < (event.end - event.start).total_seconds():
        return "pending"
    return "unknown" if event.unwatched else "kept"


class ServerViews:
    def __init__(self, office: Office, picture: Picture) -> None:
        self._office = office
        self._inventory = office.inventory
        self.picture = picture

    @cached_property
    def states(self) -> Ints:
        """Each server's index into `STATES`."""
        picture = self.picture
        cap_w = self._office.fleet.readings["cap_w"]
        tests = {
            "off": picture.off | (self._office.roster.asleep & ~picture.responsive),
            "silent": picture.silent,
            "stuck": picture.flags & (leases.STUCK | leases.BLIND) != 0,
            "paused": picture.current
            & ~picture.running
            & (picture.phase > Phase.READY)
            & (picture.phase < Phase.DONE),
            "capped": (picture.flags & leases.LEASED == 0)
            | (picture.running & (cap_w < 0.99 * picture.draws.high_w)),
        }
        codes = [STATES.index(name) for name in tests]
        return np.select(list(tests.values()), codes, STATES.index("leased"))

    def counts(self, group: Ints, groups: int) -> list[views.ServerCounts]:
        flat = np.bincount(group * len(STATES) + self.states, minlength=groups * len(STATES))
        return [views.ServerCounts(*row) for row in flat.reshape(groups, len(STATES)).tolist()]

    def racks(self, hall: str | None) -> list[views.RackView]:
        inventory = self._inventory
        inventory.scope(hall)
        counts = self.counts(inventory.rack, len(inventory.racks))
        power_w: Floats = np.bincount(inventory.rack, self.picture.estimate_w).astype(float)
        return [
            views.RackView(rack, its_hall, rack_w / 1e3, servers)
            for (its_hall, rack), rack_w, servers in zip(
                inventory.racks, power_w.tolist(), counts, strict=True
            )
            if hall in (None, its_hall)
        ]

    def node(self, index: int) -> views.NodeView:
        office = self._office
        server, reading = self._inventory.site.servers[index], office.fleet.readings[index]
        job, known = office.roster.job_on(index), reading["heard"] > LONG_AGO
        return views.NodeView(
            name=server.name,
            type=server.type,
            hall=server.hall,
            rack=server.rack,
            state=STATES[self.states[index]],
            service=office.ledger.state.service.get(server.name) or "in service",
            job=job.id if job else None,
            cap_w=float(reading["cap_w"]) if known else None,
            draw_w=float(reading["draw_w"]) if known else None,
            heard_s=max(self.picture.now - float(reading["heard"]), 0.0) if known else None,
        )
