"""Pausing jobs for an urgent event before it has been judged.

To look at the site, admit an event and choose its pauses takes as long as a trip to the servers.
So while the site is at rest, the leader keeps its one-second offer and a ladder ready: the same
ladder that reserves use. A request within that offer is then a look-up, and its pauses leave at
once. It is judged in the usual way while they travel, so no answer rests on what was kept.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.events.answers import Events
from wattlease.control.events.roll_call import needs_roll_call
from wattlease.control.limits import quick_s
from wattlease.control.plan.launches import half_launched
from wattlease.control.power.admission import OFFER_SLACK
from wattlease.control.power.answer_pace import beyond_reach
from wattlease.control.power.arrivals import OFFER_LIFE_S
from wattlease.control.power.ladder import RUNGS, Ladder
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.api import EventRequest, ProblemError
from wattlease.model.timing import LeaseTime
from wattlease.replication.pieces import Pieces

RENEW_S = 0.7 * OFFER_LIFE_S
"""A ladder stands for as long as an offer, counted from its view, which may be a round old."""
JUST_SENT_S = 0.1
"""A start that lies this far back still means "now"."""
_ANY_DROP = EventRequest("", deadline_s=1.0, hold_s=3600.0, drop_mw=1e-6)


class _Kept(NamedTuple):
    at: LeaseTime
    grounds: tuple[object, ...]
    baseline_w: float
    floor_w: float
    """The lowest target that is on offer."""
    rungs: Ints
    """By server: the rung at which it is paused. 0 is never."""
    reached_w: Floats
    """By rung: the power that is sure in one second."""


@dataclass(eq=False)
class HeadStart:
    events: Events
    allocations: Allocations
    _kept: _Kept | None = None
    _tried_at: LeaseTime = LONG_AGO

    def is_due(self, now: LeaseTime) -> bool:
        return now >= self._tried_at + RENEW_S and self._is_at_rest(now)

    def prepare(self, view: SiteSnapshot, now: LeaseTime) -> Pieces[None]:
        self._kept, self._tried_at = None, now
        try:
            event, limit = self.events.judge(_ANY_DROP, "", view)
        except ProblemError:
            return  # A new leader has yet to hear from the site meter, or from a scheduler.
        if event.target_w is None or event.fallen_w or event.stacked_w or view.gate_open:
            return
        pace = self.events.agendas.answers_per_s()
        if beyond_reach(view, limit.scope, limit.due - view.now, pace).any():
            return  # A ladder goes by what jobs are worth, however many orders that takes.
        yield
        # Offers wander from view to view, by less than the slack that each keeps back.
        floor_w = (
            event.baseline_w * (1 - OFFER_SLACK) - self.events.offer(event, limit, view).drop_w
        )
        yield
        ladder = Ladder(view, view.slices_room_w)
        yield
        curve = ladder.from_now(limit.due - view.now)
        rungs = ladder.rungs[:, 0] * ~(half_launched(view) | view.allocations.leaving)
        reached_w = curve.from_w - curve.instant_w[: RUNGS + 1]
        offer = self._grounds(), event.baseline_w, floor_w
        self._kept = _Kept(view.now, *offer, rungs, reached_w)

    def fire(self, request: EventRequest, now: LeaseTime) -> bool:
        """Order the pauses for a new request, if the ladder covers it. It serves only once."""
        kept, table = self._standing(now), self.events.server_table
        if kept is None or not self._is_plain_and_urgent(request, now):
            return False
        if not kept.floor_w <= (target_w := request.target_w(kept.baseline_w)) < kept.baseline_w:
            return False
        self._kept, enough = None, np.flatnonzero(kept.reached_w <= target_w)
        climbed = (kept.rungs > 0) & (kept.rungs <= (enough[0] if len(enough) else RUNGS))
        servers = np.flatnonzero(climbed)
        cap_w = self.events.inventory.min_cap_w[servers]
        table.order(servers, cap_w, np.zeros(len(servers), bool), now)
        return True

    def _standing(self, now: LeaseTime) -> _Kept | None:
        """Any promise voids it, and so does any job that starts, ends or changes."""
        kept = self._kept
        fresh = kept and now < kept.at + OFFER_LIFE_S and kept.grounds == self._grounds()
        return kept if fresh and self._is_at_rest(now) else None

    def _grounds(self) -> tuple[object, ...]:
        versions = self.events.commitments.version, self.events.agendas.arrivals.version
        return *versions, self.allocations.stamp.layout

    def _is_at_rest(self, now: LeaseTime) -> bool:
        """No promise is near, so no job has to be spared for parking."""
        commitments = self.events.commitments
        held = self.events.baselines.history.held.any()
        return not (held or commitments.near or commitments.acting or commitments.any_begun(now))

    def _is_plain_and_urgent(self, request: EventRequest, now: LeaseTime) -> bool:
        site, events = self.events.inventory.site, self.events
        if request.hall or request.baseline_mw or request.programme:
            return False
        if needs_roll_call(site, request):
            return False
        late_s = now - events.clock.lease_time(request.start) if request.start else 0.0
        urgent = _ANY_DROP.deadline_s <= request.deadline_s < quick_s(site.timing, site.ratings)
        usual = abs(late_s) < JUST_SENT_S and 1.0 <= request.hold_s <= _ANY_DROP.hold_s
        return urgent and usual and events.may_take(request)
