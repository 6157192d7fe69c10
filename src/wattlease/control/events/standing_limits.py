"""Booking standing limits through the gate."""

from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from functools import partial

from wattlease.control.arrays import NEVER
from wattlease.control.decisions import Decisions
from wattlease.control.events.adapter_watch import AdapterWatch
from wattlease.control.events.bookings import PendingBookings, check_deadlines, why_closed
from wattlease.control.metering.baselines import Baselines
from wattlease.control.power import gate
from wattlease.control.power.admission import drift_w, harm
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.power.bands import Band
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.floor_cache import harmless_w
from wattlease.control.power.remedies import Remedy
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.standing import StandingAnswered, StandingRecord
from wattlease.ledger.standing_views import standing_view
from wattlease.ledger.state import Ledger
from wattlease.model.api import MAX_NOTICE_S, ProblemError, Reply
from wattlease.model.spoken import spoken, watts
from wattlease.model.standing import MAX_AT_ONCE, MAX_BOOKED, StandingLimitRequest
from wattlease.model.standing_views import StandingLimitView
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

LONGEST = timedelta(days=100 * 365)
"""An end in the year 9999 could not be shown in every time zone."""
HALVINGS = 12
"""A search for the lowest floor that others can bear ends within 0.03% of the site's peak."""


@dataclass(eq=False)
class StandingLimits:
    ledger: Ledger
    baselines: Baselines
    commitments: Commitments
    agendas: AgendaSource
    decisions: Decisions
    clock: CalendarClock
    since: LeaseTime
    """When the leader took office."""

    def __post_init__(self) -> None:
        logged, changed = self.ledger.state.standing_limits, self.changed
        self.pending = PendingBookings("standing limit", logged, self.decisions, changed)
        self.adapters = AdapterWatch(self.ledger.standing, self.since)

    def changed(self) -> None:
        """One has been accepted, cancelled or given up."""
        self.commitments.moving.proposed = self.pending.accepted()
        self.commitments.moving.bookings_changed()

    def book(
        self, request: StandingLimitRequest, actor: str, reply: Reply, snapshot: SiteSnapshot
    ) -> None:
        name, at = request.id, self.clock.calendar(snapshot.now)
        view = partial(self.view, snapshot=snapshot, at=at)
        if self.pending.answer_again(name, request, reply, view):
            return
        record, now = self.judge(request, actor, snapshot), snapshot.now
        if not record.accepted:
            self.agendas.arrivals.offered(now)
        reach_w = self._reach_w(record, snapshot)
        answer = partial(standing_view, at=at, reach_w=reach_w)
        self.pending.log(
            name, record, StandingAnswered(name, record), reply, answer, snapshot.gate_open
        )
        self.commitments.follow_standing(now)

    def judge(
        self, request: StandingLimitRequest, actor: str, snapshot: SiteSnapshot, quote: bool = False
    ) -> StandingRecord:
        """The answer that a request would get. With `quote`, an acceptance has an offer too."""
        record = StandingRecord(request, actor, _start(request, self.clock.calendar(snapshot.now)))
        band = self.commitments.moving.band(record, snapshot.now)
        self.commitments.require_room_in(band.scope)
        record.load_w = self.baselines.load_w(snapshot, band.scope)
        self._check_count(band)
        if closed := why_closed(snapshot, band.scope):
            record.accepted, record.reason = False, closed
            return record
        present = self.agendas.current(snapshot)
        record.accepted = gate.objection(present, present.claiming(band)) is None
        if quote or not record.accepted:
            record.feasible_w, record.reason = self._offer(band, record.load_w, snapshot)
        return record

    def view(
        self, record: StandingRecord, snapshot: SiteSnapshot, at: datetime
    ) -> StandingLimitView:
        if not record.is_live(at):
            return standing_view(record, at)
        view = standing_view(record, at, self._reach_w(record, snapshot))
        view.adapter_silent = self.adapters.is_silent(record, snapshot.now)
        return view

    def live_views(self, snapshot: SiteSnapshot, at: datetime) -> list[StandingLimitView]:
        return [self.view(x, snapshot, at) for x in self.ledger.standing.live(at)]

    def _reach_w(self, record: StandingRecord, snapshot: SiteSnapshot) -> float:
        band = self.commitments.moving.band(record, snapshot.now)
        return band.reach(self.agendas.current(snapshot).floor_cache).power_w

    def _check_count(self, new: Band) -> None:
        limits = [band.limit for band in self.commitments.standby.bands]
        if len(limits) >= MAX_BOOKED:
            raise ProblemError("over_limit", f"{MAX_BOOKED} standing limits are already booked")
        check_deadlines("standing limits", new.deadline_s, self.commitments.standby.bands)
        since, until = new.limit.due, new.limit.end
        for at in {since, *(x.due for x in limits if since < x.due < until)}:
            if sum(x.due <= at < x.end for x in limits) >= MAX_AT_ONCE:
                raise ProblemError("over_limit", f"{MAX_AT_ONCE} limits already stand at that time")

    def _offer(self, band: Band, load_w: float, snapshot: SiteSnapshot) -> tuple[float | None, str]:
        """The lowest floor that would still be accepted a moment later, and what makes it up."""
        offers = (self._offer_under(x, band, snapshot) for x in self.agendas.for_offer(snapshot))
        floor_w, why = max(offers, key=lambda offer: NEVER if offer[0] is None else offer[0])
        return floor_w and floor_w + drift_w(snapshot, band.scope, load_w), why

    def _offer_under(
        self, agenda: Agenda, band: Band, snapshot: SiteSnapshot
    ) -> tuple[float | None, str]:
        reach = band.reach(agenda.floor_cache)
        failover = spoken(snapshot.inventory.site.timing.failover_s)
        why = f"within {spoken(band.deadline_s)}, less {failover} for a failover, power is firm "
        why += f"down to {watts(reach.power_w)}: {reach.limited_by(reach.power_w)}"
        lowest = replace(band, floor_w=reach.power_w)
        floor_w: float | None = reach.power_w
        remedy = reach.remedy(may_park=False)
        if other := gate.objection(agenda, agenda.claiming(lowest)):
            floor_w, why = _lowest_borne_w(lowest, agenda), f"{harm(other, by='')}; {why}"
            remedy = Remedy.EASE_BOOKING
        return floor_w, remedy.before(why)


def _start(request: StandingLimitRequest, at: datetime) -> datetime:
    """Nothing is owed for the time before it is booked."""
    start = max(request.start or at, at)
    if request.end and request.end <= at:
        raise ProblemError("invalid", "its end has already passed: check its times")
    if request.end and request.end - at > LONGEST:
        raise ProblemError("invalid", "its end is over 100 years away: leave it out for no end")
    if start - at > timedelta(seconds=MAX_NOTICE_S):
        raise ProblemError("invalid", "a standing limit must start within a year")
    return start.astimezone(UTC)


def _lowest_borne_w(band: Band, agenda: Agenda) -> float | None:
    """The lowest floor that the other commitments can bear, if they cannot bear the band's own."""

    def is_borne(floor_w: float) -> bool:
        return not gate.objection(agenda, agenda.claiming(replace(band, floor_w=floor_w)))

    low_w, high_w = band.floor_w, harmless_w(agenda.floor_cache.snapshot, band.scope)
    if high_w <= low_w or not is_borne(high_w):
        return None
    for _ in range(HALVINGS):
        middle_w = (low_w + high_w) / 2
        low_w, high_w = (low_w, middle_w) if is_borne(middle_w) else (middle_w, high_w)
    return high_w
