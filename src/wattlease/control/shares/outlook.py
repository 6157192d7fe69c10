"""What a site could give its fleet, and at what cost."""

from collections.abc import Callable
from datetime import timedelta
from itertools import cycle
from zlib import crc32

import msgspec

from wattlease.control.arrays import NEVER
from wattlease.control.bounds.bound import FaultBudget, bound
from wattlease.control.bounds.leaderless import NoLeases
from wattlease.control.leader import Leader
from wattlease.control.plan.planner import Planner
from wattlease.control.power.admission import Admission
from wattlease.control.power.firm_offers import least_offer
from wattlease.control.power.floor_cache import most_w
from wattlease.control.ramp_limit import fall_pace_w_per_s, has_minute_limit
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.programmes import OtherProgrammes, unpadded
from wattlease.ledger.records import EventRecord
from wattlease.ledger.share_views import share_state
from wattlease.model import api, views
from wattlease.model.shares import (
    HOLD_PREFIX,
    LIMIT_SUFFIX,
    PADDING_S,
    QUOTE_LIFE_S,
    LogPlace,
    ShareQuote,
    SiteFacts,
    SiteOutlook,
    SiteTerms,
)
from wattlease.model.spoken import spoken, watts
from wattlease.model.timing import LONG_AGO, LeaseTime

TYPICAL_DEADLINE_S = 10.0
TYPICAL_HOLD_S = 3600.0
PRICES = 48
HINTS_STAND_S_A_SERVER = 30e-6
"""Fifty times what it takes to renew them: 0.36 s at 12,000 servers, and 4.5 s at 150,000."""


class Outlooks:
    """Power, the baseline and the shares are fresh in every answer, since promises rest on them.

    The rest are hints, which cost far more to make. A poll renews the status and just one floor, or
    the prices. At a large site most polls renew nothing.
    """

    def __init__(self, leader: Leader, make_status: Callable[[LeaseTime], views.Status]) -> None:
        self._leader, self._state, self._make_status = leader, leader.ledger.state, make_status
        self._floors: dict[float, ShareQuote] = {}
        self._terms: SiteTerms | None = None
        self._turns = cycle([*views.OFFER_DEADLINES_S, None])
        self._hints: tuple[views.Status, SiteTerms] | None = None
        self._renewed_at = LONG_AGO

    def outlook(self, request: api.GetOutlook, place: LogPlace, now: LeaseTime) -> SiteOutlook:
        status, terms = self._fresher_hints(request.firm, now)
        leader, state, view = self._leader, self._state, self._leader.view()
        at = leader.clock.calendar(now)
        listed = ((name, share_state(state, name, place, at)) for name in state.fleet.shares)
        shares = {name: share for name, share in listed if share.held or share.withdrawn}
        digest = 1 + crc32(
            msgspec.json.encode([(name, it.held, it.withdrawn) for name, it in shares.items()])
        )
        baseline_w = leader.baselines.power_w(view, WHOLE_SITE)
        fallen_w = leader.baselines.fallen_w(view, WHOLE_SITE, at.timestamp())
        doubt = leader.baselines.doubt(view, WHOLE_SITE)
        sampled_w = (second.estimated_w[WHOLE_SITE] for second in leader.history.recent(1))
        return SiteOutlook(
            place=place,
            calendar_s=at.timestamp(),
            tied=state.fleet.names is not None and not state.awaits_shares,
            facts=SiteFacts(baseline_w, fallen_w, most_w(view, WHOLE_SITE), state.history),
            terms=terms,
            power_w=max(float(view.estimate_w.sum()) + view.overhead_w, 0.0),
            estimated_w=max(status.estimated_mw * 1e6, *sampled_w, 0.0),
            work_share=leader.power_recorder.work_share,
            steady=status.steady,
            servers=status.servers,
            jobs=status.jobs,
            risks=[risk.id for risk in status.risks if risk.id.startswith(HOLD_PREFIX)],
            own_limit=self._own_limit(now),
            digest=digest,
            shares=None if digest == request.digest else shares,
            sure=not doubt.objection(baseline_w),
            doubt=doubt,
        )

    def quote(self, window: api.EventRequest, now: LeaseTime) -> ShareQuote:
        self._leader.arrivals.quoted(now + QUOTE_LIFE_S)
        self._leader.events.hold_offer(WHOLE_SITE, self._leader.view(), now)
        return self._floor(window, now)

    def operators_floor(self, window_s: float) -> ShareQuote:
        """The lowest limit that the site's own bounds allow for a share of that length."""
        bounds = self._state.fleet.bounds
        if bounds.longest_s and window_s > bounds.longest_s + PADDING_S:
            return self.nothing(
                f"its operator allows no share longer than {spoken(bounds.longest_s)}"
            )
        lowest_w = (bounds.lowest_mw or 0.0) * 1e6
        return ShareQuote(lowest_w, f"its operator allows no limit under {watts(lowest_w)}")

    def nothing(self, why: str) -> ShareQuote:
        return ShareQuote(most_w(self._leader.view(), WHOLE_SITE), why)

    def _floor(self, window: api.EventRequest, now: LeaseTime) -> ShareQuote:
        """An offer is a drop. Counted from the peak, it gives a floor even above today's load."""
        leader, view, at = self._leader, self._leader.view(), self._leader.clock.calendar(now)
        peak_w = most_w(view, WHOLE_SITE)
        event = EventRecord(window, window.start or at, peak_w, "", target_w=0.0, asked_at=at)
        limits = leader.commitments.parts(event)
        if not limits or limits[0].due <= now:
            return self.nothing("the deadline has passed")
        admissions = [Admission(each, limits[0]) for each in leader.agendas.for_offer(view)]
        drop_w, limited_by, *_ = least_offer(each.offer() for each in admissions)
        slack_w = float(admissions[0].slack_w) if drop_w else 0.0
        # A hold goes on top of what the site's buyers are owed. An urgent one comes a little later.
        since, until = unpadded(event)
        until += timedelta(seconds=QUOTE_LIFE_S * (event.start <= at))
        sold_w = 0.0 if window.id.endswith(LIMIT_SUFFIX) else self._sold().most_w(since, until)
        drop_w = max(drop_w - sold_w, 0.0)
        limited_by += f"; other programmes are owed {watts(sold_w)}" * bool(sold_w)
        firm = ShareQuote(float(max(peak_w - drop_w, 0.0)), limited_by, slack_w)
        return max(firm, self.operators_floor(window.hold_s), key=lambda quote: quote.floor_w)

    def _fresher_hints(self, firm: bool, now: LeaseTime) -> tuple[views.Status, SiteTerms]:
        stand_s = HINTS_STAND_S_A_SERVER * self._leader.inventory.count
        if firm or self._hints is None or now >= self._renewed_at + stand_s:
            self._hints = self._make_status(now), self._fresher_terms(firm, now)
            self._renewed_at = now
        return self._hints

    def _fresher_terms(self, firm: bool, now: LeaseTime) -> SiteTerms:
        view, turn = self._leader.view(), next(self._turns) if self._terms else TYPICAL_DEADLINE_S
        site, longest_s = view.inventory.site, self._state.fleet.bounds.longest_s
        hold_s = min(longest_s or TYPICAL_HOLD_S, TYPICAL_HOLD_S)
        for deadline_s in views.OFFER_DEADLINES_S:
            if firm or deadline_s == turn:
                window = api.EventRequest("", deadline_s, hold_s, limit_mw=1.0)
                self._floors[deadline_s] = (self.quote if firm else self._floor)(window, now)
        if self._terms is None or turn is None:
            planner = Planner(view, view.now + TYPICAL_DEADLINE_S, [WHOLE_SITE])
            safe_s = site.timing.self_cap_s(view.ratings)
            lead_s, work = self._leader.commitments.lead_s, float(view.units.value.sum())
            work += self._leader.power_recorder.throughput.waiting_work
            self._terms = SiteTerms(
                [], planner.draw_by_price(PRICES), _safe_w(view), safe_s, lead_s, work
            )
        return msgspec.structs.replace(
            self._terms,
            floors=sorted(self._floors.items()),
            longest_s=longest_s,
            pace_w_per_s=fall_pace_w_per_s(site) if has_minute_limit(site) else None,
        )

    def _sold(self) -> OtherProgrammes:
        """The drops that the site has sold to others than its fleet."""
        hold = api.EventRequest(HOLD_PREFIX, TYPICAL_DEADLINE_S, TYPICAL_HOLD_S, limit_mw=1.0)
        return OtherProgrammes(hold, self._leader.commitments.events())

    def _own_limit(self, now: LeaseTime) -> tuple[float, float] | None:
        """What is sold to a reserve or as a drop saves the fleet nothing."""
        clock, begun = self._leader.clock, self._leader.commitments.begun(now)
        own = [it for it in begun if it.scope == WHOLE_SITE and not it.id.startswith(HOLD_PREFIX)]
        if not (own := [it for it in own if it.slack_w is None]):
            return None
        lowest = min(own, key=lambda it: (it.target_w, it.end))
        event = self._leader.ledger.open_events.get(lowest.id)
        sold_w = self._sold().most_w(event.due, event.end) if event else 0.0
        return max(lowest.target_w, 0.0) + sold_w, clock.seconds(lowest.end)


def _safe_w(view: SiteSnapshot) -> float:
    """With every lease lapsed. Any server may have been given a job before that happens."""
    return bound(view, NoLeases(), NEVER, FaultBudget.WHOLE)[WHOLE_SITE].mean_w
