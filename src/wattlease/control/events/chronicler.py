"""Samples power, the offer and reserves for the history. It changes no decision."""

from itertools import cycle

from wattlease.control.events.standing import ReserveDesk
from wattlease.control.limits import Limit
from wattlease.control.power.admission import Admission
from wattlease.control.power.rehearsal import has_shadow, under_control
from wattlease.control.power.standby import NO_RESERVES
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.chronicle import HOUR_S, Hour
from wattlease.ledger.entries import HourNoted
from wattlease.model.timing import LeaseTime
from wattlease.model.views import OFFER_DEADLINES_S

SAMPLE_S = 5
OFFER_S = 60.0
"""One deadline is looked at in this time, since each costs about as much as a round."""
LOG_S, RESERVE_LOG_S = 600.0, 30.0
"""A failover loses what is not yet logged, and a reserve's time is paid for."""


class Chronicler:
    def __init__(self, desk: ReserveDesk, now: LeaseTime) -> None:
        self._desk, parts = desk, desk.reserves
        self._ledger, self._clock, self._decisions = parts.ledger, parts.clock, parts.decisions
        self._agendas, self._baselines = parts.agendas, parts.baselines
        self._sampled_at = self._offered_at = self._logged_at = now
        self._deadlines = cycle(OFFER_DEADLINES_S)
        self._part: Hour | None = None

    def tick(self, snapshot: SiteSnapshot, routine_waits: bool) -> None:
        """While `routine_waits` for an event, the leader's time is the grid's."""
        now = snapshot.now
        if now < self._sampled_at + SAMPLE_S:
            return
        elapsed_s = int(now - self._sampled_at)
        self._sampled_at += elapsed_s
        sample = self._sample(snapshot, min(elapsed_s, 2 * SAMPLE_S), routine_waits)
        if self._part and self._part.number != sample.number:
            self._log(self._part, now)
        self._part = self._part or Hour(sample.number)
        self._part.add(sample)
        if now >= self._logged_at + (RESERVE_LOG_S if self._part.available_s else LOG_S):
            self._log(self._part, now)

    def _log(self, part: Hour, now: LeaseTime) -> None:
        self._decisions.append(HourNoted(part))
        self._part, self._logged_at = None, now

    def _sample(self, snapshot: SiteSnapshot, span_s: int, routine_waits: bool) -> Hour:
        now = snapshot.now
        power_w = round(float(snapshot.estimate_w.sum(dtype=float)) + snapshot.overhead_w)
        number = int(self._clock.seconds(now - span_s / 2) // HOUR_S)
        sample = Hour(number, span_s, power_w * span_s, power_w, power_w)
        if self._desk.reserves.live:
            at, (seen, risks) = self._clock.calendar(now), self._desk.status(snapshot)
            short = {risk.id for risk in risks}
            standing = (x.id for x in seen if x.period and x.period[0] <= at < x.period[1])
            sample.available_s = {name: span_s for name in standing if name not in short}
        busy = self._ledger.state.maintenance or routine_waits
        if now >= self._offered_at + OFFER_S and not busy:
            self._offered_at, deadline_s = now, next(self._deadlines)
            sample.firm_w = {round(deadline_s): int(self._firm_w(snapshot, deadline_s))}
        return sample

    def _firm_w(self, snapshot: SiteSnapshot, deadline_s: float) -> float:
        """Not through the standing offer, for which starts are held back."""
        now = snapshot.now
        agenda = self._agendas.current(snapshot).of([]).standing(NO_RESERVES)
        if has_shadow(snapshot.inventory, WHOLE_SITE):
            agenda = under_control(agenda)
        baseline_w = self._baselines.power_w(snapshot, WHOLE_SITE)
        due = now + deadline_s
        limit = Limit("", 0, WHOLE_SITE, 0.0, baseline_w, now, due, due + HOUR_S)
        return Admission(agenda, limit).offer().drop_w
