"""What a cell tells the root of itself: its load, its floors, its prices and its seconds."""

from itertools import cycle, islice
from math import floor

import numpy as np

from wattlease.cell.commitments import ShareCommitments
from wattlease.control.leader import Leader
from wattlease.control.plan.planner import Planner
from wattlease.control.power.admission import OFFER_SLACK, Admission
from wattlease.control.power.firm_offers import least_offer
from wattlease.control.power.floor_cache import most_w
from wattlease.control.power.floors import Floor
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.views import ServerViews
from wattlease.control.shares.outlook import PRICES, TYPICAL_DEADLINE_S, TYPICAL_HOLD_S
from wattlease.model.budgets import (
    ERRAND_S,
    CellQuote,
    CellSecond,
    FloorTerms,
    HallSupply,
    Hints,
    RampNeeds,
    ScopeLoad,
    ShareSpan,
    Supply,
)
from wattlease.model.lever import SLOPE_S
from wattlease.model.seconds import SAMPLE_S
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.splitting.cover import Thresholds

HINTED_DEADLINES_S = 1.0, 2.0, 10.0, 60.0
HINT_EVERY_S = 0.5
"""One floor, or the prices, is renewed this often. Each takes about as long as a look."""
SUPPLY_EVERY_S = 0.3
MOST_SECONDS = 60
"""In one report."""
MOST_STRANDED = 20


class Supplier:
    def __init__(self, leader: Leader, commitments: ShareCommitments) -> None:
        self._leader, self._commitments = leader, commitments
        self._thresholds = Thresholds(leader.inventory.site)
        self._floors: dict[float, FloorTerms] = {}
        self._prices: list[tuple[float, float]] = []
        self._turns = cycle([*HINTED_DEADLINES_S, None])
        self._hinted_at = self._supplied_at = LONG_AGO
        self._supply: Supply | None = None
        self._queued_at: dict[int, LeaseTime] = {}
        self._hints_number = 0
        """That of the first supply since the hints last changed."""

    def renew(self, now: LeaseTime) -> None:
        """Between rounds, and never while an answer waits."""
        if now < self._supplied_at + SUPPLY_EVERY_S:
            return
        view, number = self._leader.view(), self._supply.number + 1 if self._supply else 1
        if now >= self._hinted_at + HINT_EVERY_S:
            for _ in range(1 if self._floors else len(HINTED_DEADLINES_S) + 1):
                self._renew_hint(next(self._turns), view)
            self._hinted_at, self._hints_number = now, number
        self._supply, self._supplied_at = self._supply_of(view, number), now

    def supply(self, known: int) -> Supply | None:
        """What a root lacks that has the supply with this number."""
        if (supply := self._supply) is None or supply.number == known:
            return None
        if known >= self._hints_number:
            return supply
        return supply.with_hints(Hints(sorted(self._floors.items()), self._prices))

    def quote(self, window: ShareSpan, now: LeaseTime) -> CellQuote:
        leader, view = self._leader, self._leader.view()
        load = self._load(view, scope := leader.inventory.scopes.named(window.hall), window.start_s)
        leader.events.hold_offer(scope, view, now)
        offered, admission = self._offered(window, load, view)
        if admission is None:
            return CellQuote(load, offered, offered)
        lowest = admission.lowest_floor()
        return CellQuote(load, offered, self.terms(lowest, lowest.power_w, view))

    def seconds(self, from_s: int) -> list[CellSecond]:
        history = self._leader.history
        settled = (
            x for x in history.since(from_s) if x.calendar_s + SAMPLE_S / 2 <= history.settled_s
        )
        return [
            CellSecond(
                floor(x.calendar_s),
                x.least_w or [0.0] * len(x.power_w),
                x.power_w,
                x.most_w or [NEVER] * len(x.power_w),
                x.estimated_w,
                x.work_share,
            )
            for x, _ in zip(settled, range(MOST_SECONDS), strict=False)
        ]

    def _renew_hint(self, deadline_s: float | None, view: SiteSnapshot) -> None:
        if deadline_s is None:
            planner = Planner(view, view.now + TYPICAL_DEADLINE_S, [WHOLE_SITE])
            self._prices = planner.draw_by_price(PRICES)
            return
        at_s, due_s = view.calendar_s, view.calendar_s + deadline_s
        window = ShareSpan(None, at_s, due_s, due_s + TYPICAL_HOLD_S, at_s, due_s)
        self._floors[deadline_s] = self._offered(window, self._load(view, WHOLE_SITE), view)[0]

    def _load(self, view: SiteSnapshot, scope: int, before_s: float = NEVER) -> ScopeLoad:
        baselines = self._leader.baselines
        return ScopeLoad(
            float(baselines.power_w(view, scope, before_s)),
            float(baselines.fallen_w(view, scope, min(before_s, view.calendar_s))),
            baselines.doubt(view, scope, before_s),
            most_w(view, scope),
            self._leader.history.named_periods(scope, before_s),
        )

    def _offered(
        self, window: ShareSpan, load: ScopeLoad, view: SiteSnapshot
    ) -> tuple[FloorTerms, Admission | None]:
        """An offer is a drop. Counted from the peak, it gives a floor even above today's load."""
        limit = self._commitments.limit_of("", window, 0.0, load.peak_w)
        if limit.due <= view.now:
            return FloorTerms(load.peak_w, limited_by="the deadline has passed"), None
        admissions = [Admission(each, limit) for each in self._leader.agendas.for_offer(view)]
        offer = least_offer(each.offer() for each in admissions)
        if offer.floor is None or not offer.drop_w:
            able = None if offer.floor is None else admissions[-1]
            return FloorTerms(load.peak_w, limited_by=offer.limited_by), able
        slack_w = float(admissions[0].slack_w)
        floor_w = load.peak_w - offer.drop_w - slack_w
        slack_w -= OFFER_SLACK * (load.peak_w - load.baseline_w)
        return self.terms(offer.floor, floor_w, view, slack_w, offer.limited_by), admissions[-1]

    def terms(
        self, its: Floor, floor_w: float, view: SiteSnapshot, slack_w: float = 0.0, why: str = ""
    ) -> FloorTerms:
        losses_w = its.losses_w.astype(float)
        silent_w, excess = float(losses_w[view.silent].sum()), self._thresholds.excess(losses_w)
        return FloorTerms(
            float(floor_w - its.cover_w), silent_w, float(its.cover_w), excess, slack_w, why
        )

    def _supply_of(self, view: SiteSnapshot, number: int) -> Supply:
        leader, inventory = self._leader, view.inventory
        counts = ServerViews(leader.allocations, view).counts(inventory.hall, inventory.halls)
        unread_w = view.estimate_w * (view.silent | view.draws.blind)
        powers_w = (inventory.by_scope(each_w).tolist() for each_w in (view.estimate_w, unread_w))
        halls = zip(inventory.site.halls, *powers_w, counts, strict=False)
        return Supply(
            number,
            self._load(view, WHOLE_SITE),
            [HallSupply(*hall) for hall in halls],
            float(view.units.value.sum()),
            float(leader.power_recorder.work_share),
            leader.is_steady(view, view.now),
            bool(leader.history.held.any()),
            int(leader.server_table.readings["lapses"].sum()),
            free := _free_servers(view),
            self._ramp_needs(view),
            self._stranded(free, view.now),
        )

    def _stranded(self, free: dict[str, int], now: LeaseTime) -> list[tuple[str, str, int]]:
        """Only once no copy of the request that submitted one can still be on its way."""
        site, waiting = self._leader.inventory.site, self._leader.allocations.waiting
        first = list(islice((job for job in waiting.values() if not job.token), MOST_STRANDED))
        self._queued_at = {job.number: self._queued_at.get(job.number, now) for job in first}
        old = (job for job in first if now > self._queued_at[job.number] + ERRAND_S)
        needs = (
            (x.id, site.workload_named[x.spec.workload].server_type, x.spec.servers) for x in old
        )
        return [(name, kind, count) for name, kind, count in needs if free[kind] < count]

    def _ramp_needs(self, view: SiteSnapshot) -> RampNeeds:
        desk, book = self._leader.ramp, self._leader.ramp.book
        waits = book.has_waits(view.now)
        busy = waits or desk.waiting or self._leader.history.held.any()
        lag_s = max(view.inventory.lags_s, default=0.0)
        return RampNeeds(
            NEVER if busy else book.standing_limit_w,
            book.standing_limit_w * bool(book.standing.overdue_w),
            float(desk.waiting_w.sum()) * waits,
            max(view.ratings.cap_settle_s, view.ratings.pause_settle_s + lag_s + SLOPE_S),
        )


def _free_servers(view: SiteSnapshot) -> dict[str, int]:
    inventory, free = view.inventory, view.responsive & ~view.taken
    kinds = len(inventory.type_index)
    places = (inventory.hall * kinds + inventory.type)[free]
    counts = np.bincount(places, minlength=inventory.halls * kinds).reshape(-1, kinds)
    return dict(zip(inventory.type_index, counts.max(axis=0).tolist(), strict=True))
