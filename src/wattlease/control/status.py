"""Reports on the whole site: status, the standing offer, previews and traces."""

from itertools import islice

import numpy as np
from msgspec.structs import astuple

from wattlease.control.admission import PARK_HORIZON_S
from wattlease.control.arrays import NEVER
from wattlease.control.event_views import event_view
from wattlease.control.inventory import WHOLE_SITE
from wattlease.control.leader import Leader
from wattlease.control.limits import lead_s, levels
from wattlease.control.picture import Picture
from wattlease.control.planner import Market
from wattlease.control.views import ServerViews
from wattlease.model import api, views
from wattlease.model.timing import LeaseTime

RECENT_IDS = 1000
RECENT_EVENTS = 10
FRESH_S = 1.0
"""Offers and risks are worked out at most this often, however many clients ask."""


class Reports:
    def __init__(self, leader: Leader) -> None:
        self._leader = leader
        self._office = leader.office
        self._servers: ServerViews | None = None
        self._offers: dict[str | None, tuple[LeaseTime, views.Offer]] = {}
        self._headroom = -NEVER, NEVER

    def servers(self, now: LeaseTime) -> ServerViews:
        picture = self._leader.recent(now)
        if self._servers is None or self._servers.picture is not picture:
            self._servers = ServerViews(self._office, picture)
        return self._servers

    def offer(self, hall: str | None, now: LeaseTime) -> views.Offer:
        office = self._office
        scope = office.inventory.scope(hall)
        if hall not in self._offers or now - self._offers[hall][0] > FRESH_S:
            picture = self._leader.recent(now)
            admission, baseline_w = office.admission(picture), office.baseline_w(picture, scope)
            firm = []
            for deadline_s in views.OFFER_DEADLINES_S:
                firm_w, limited_by = admission.offer(scope, deadline_s, baseline_w)
                firm.append(views.Firm(deadline_s, firm_w / 1e6, limited_by))
            self._offers[hall] = now, views.Offer(hall, baseline_w / 1e6, firm)
        return self._offers[hall][1]

    def status(self, controllers: list[views.ControllerView], now: LeaseTime) -> views.Status:
        office, leader = self._office, self._leader
        inventory, governor, ledger = office.inventory, office.governor, office.ledger
        servers = self.servers(now)
        picture, site = servers.picture, inventory.site
        hall_w = inventory.by_hall(picture.estimate_w).tolist()
        counts = servers.counts(inventory.hall, inventory.halls)
        single, lost = office.keeper.counts()
        closed = (event for event in reversed(ledger.state.events.values()) if event.closed)
        recent = list(islice(closed, RECENT_EVENTS))
        kept = (
            x for x in reversed(ledger.state.events.values()) if x.closed and x.target_w is not None
        )
        calm_at = governor.raised_at + site.ratings.cap_settle_s + site.timing.raise_s
        return views.Status(
            site=site.name,
            at=office.clock.calendar(now),
            leader=next(each.name for each in controllers if each.role == "leader"),
            term=leader.term,
            power_mw=(sum(hall_w) + picture.overhead_w) / 1e6,
            estimated_mw=float(picture.estimate_w[picture.silent | picture.draws.blind].sum())
            / 1e6,
            baseline_mw=office.baseline_w(picture, WHOLE_SITE) / 1e6,
            target_mw=self._target_mw(WHOLE_SITE, now),
            steady=leader.settled and not governor.waiting and now > calm_at,
            at_risk=governor.over_limit or self._least_headroom_w(picture) < 0,
            holding_starts=self._holding_starts(picture),
            doing=governor.doing,
            work_share=leader.watch.work_share,
            servers=views.ServerCounts(*map(sum, zip(*map(astuple, counts), strict=True))),
            lapses=int(office.fleet.readings["lapses"].sum()),
            halls=[
                views.HallView(name, hall_w[hall] / 1e6, self._target_mw(hall, now), counts[hall])
                for hall, name in enumerate(site.halls)
            ],
            jobs={state: count for state, count in ledger.job_counts.items() if count},
            stranded_jobs=sum(
                bool(leader.jobs.stranded_on(x)) for x in office.roster.departing.values()
            ),
            single_copies=single,
            lost_copies=lost,
            controllers=controllers,
            relays=[views.PeerView(x.name, office.grants.up(x, now)) for x in office.grants.links],
            stores=[views.PeerView(*pair) for pair in office.keeper.up(now).items()],
            accepted_ids=[*ledger.open_events, *(x.request.id for x in islice(kept, RECENT_IDS))],
            events=[event_view(x, office, now) for x in (*ledger.open_events.values(), *recent)],
            site_meter_fault=picture.meter_fault,
        )

    def preview(self, request: api.EventRequest, now: LeaseTime) -> views.Preview:
        office, picture = self._office, self._leader.look(now)
        event, limit = self._leader.events.judge(request, "", picture)
        feasible_w, reason = event.feasible_w or 0.0, event.reason or ""
        view = views.Preview(
            False,
            event.baseline_w / 1e6,
            limit.target_w / 1e6,
            feasible_w / 1e6,
            reason,
            0,
            0,
            0,
            0,
            0.0,
        )
        if event.target_w is None:
            return view
        admission = office.admission(picture)
        feasible_w, view.reason = admission.offer(limit.scope, limit.due - now, event.baseline_w)
        view.accepted = True
        view.feasible_mw = max(feasible_w, event.baseline_w - limit.target_w) / 1e6
        others = [x for x in office.limits.values() if x.due < limit.end and limit.due < x.end]
        wanted = [levels(each, picture) for each in (limit, *others)]
        moved, parked, freed_w = self._leader.evacuation.foresee(wanted[0], picture)
        wanted[0].aim_w += freed_w
        market = Market(picture, wanted[0].at, gone=moved | parked)
        plan = market.solve(*office.governor.aims_w(wanted))
        speed = np.where(moved, 1.0, np.where(parked, 0.0, plan.speed))
        view.jobs_moved, view.jobs_parked = int(moved.sum()), int(parked.sum())
        view.jobs_paused = int(((speed == 0) & ~parked).sum())
        view.jobs_capped = int(((speed > 0) & (speed < 1)).sum())
        view.work_lost = float((market.value * (1 - speed)).sum() / max(market.value.sum(), 1e-9))
        return view

    def _holding_starts(self, picture: Picture) -> bool:
        office, inventory = self._office, picture.inventory
        near = any(limit.due - picture.now < PARK_HORIZON_S for limit in office.limits.values())
        # A far booking holds starts only if filling every empty server could break it.
        could_start_w = inventory.total(
            (inventory.safe_cap_w - inventory.off_w) * ~picture.has_job, WHOLE_SITE
        )
        tight = self._least_headroom_w(picture) < could_start_w
        return near or tight or bool(office.history.held.any())

    def _target_mw(self, scope: int, now: LeaseTime) -> float | None:
        limits = self._office.limits.values()
        return min(
            (x.target_w / 1e6 for x in limits if x.scope == scope and x.due <= now), default=None
        )

    def _least_headroom_w(self, picture: Picture) -> float:
        if picture.now - self._headroom[0] > FRESH_S:
            site, admission = picture.inventory.site, self._office.admission(picture)
            begins_s = lead_s(site.timing, site.ratings)
            booked = [x for x in self._office.limits.values() if x.due - picture.now > begins_s]
            self._headroom = picture.now, min(map(admission.headroom_w, booked), default=NEVER)
        return self._headroom[1]
