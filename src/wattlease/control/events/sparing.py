"""What a reserve holds back if it fires again too soon, so that the others stay whole.

Admission keeps room for one firing of each reserve. A second firing counts from the low that the
first has left, so in full it would take the others' load. It still goes as low as the first did.
"""

from collections import deque
from dataclasses import dataclass, field

from wattlease.control.events.reserves import Reserves
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.reserves import ReserveRecord
from wattlease.model.timing import LeaseTime

STANDS_S = 2.5
"""A reserve that has read `armed` is given in full if it is called within this time."""


@dataclass
class _Figures:
    firing: int
    since: LeaseTime
    """When this leader first armed the reserve."""
    lately_w: deque[tuple[LeaseTime, float]] = field(default_factory=deque)


class Sparing:
    def __init__(self, reserves: Reserves) -> None:
        self._reserves = reserves
        self._figures: dict[int, _Figures] = {}

    def lacking_w(
        self, reserve: ReserveRecord, left_w: dict[str, float], snapshot: SiteSnapshot
    ) -> float:
        """The most that another would lack after its next firing. `left_w` is by the ladder."""
        if not reserve.firings:
            return 0.0
        claims = self._reserves.commitments.standby.claims
        firing = {each.request.id for each in self._reserves.live if each.firing}
        ready = {x.id: x for x in claims if x.id in left_w and x.id not in firing}
        if (own := ready.get(reserve.request.id)) is None or len(ready) == 1:
            return 0.0
        footprints = self._reserves.agendas.current(snapshot).footprints
        cover_w = footprints.depths.unreturned_w + footprints.depths.lumps_w
        back_at = max(snapshot.now, own.periods[0][0]) + own.firing_s + footprints.return_s
        sheds_w = {x.id: x.shed_w(cover_w) for x in ready.values() if x.periods[0][0] < back_at}
        all_w, others = sum(sheds_w.values()), sheds_w.keys() - {own.id}
        return max([0.0, *(ready[x].drop_w + all_w - sheds_w[x] - left_w[x] for x in others)])

    def keep_only(self, reserves: list[ReserveRecord]) -> None:
        numbers = {reserve.number for reserve in reserves}
        self._figures = {number: x for number, x in self._figures.items() if number in numbers}

    def note(
        self,
        reserve: ReserveRecord,
        baseline_w: float,
        left_w: dict[str, float],
        snapshot: SiteSnapshot,
    ) -> float:
        """For a new ladder: what a trigger is to hold back from now on."""
        now, known = snapshot.now, self._figures.get(reserve.number)
        if known is None or known.firing != reserve.armed_firing:
            known = _Figures(reserve.armed_firing, known.since if known else now)
            self._figures[reserve.number] = known
        if spared_w := self.lacking_w(reserve, left_w, snapshot):
            spared_w = min(spared_w, self._unreturned_w(reserve, baseline_w, snapshot))
        known.lately_w.append((now, spared_w))
        while len(known.lately_w) > 1 and known.lately_w[1][0] < now - STANDS_S:
            known.lately_w.popleft()
        return self.spared_w(reserve, now)

    def spared_w(self, reserve: ReserveRecord, fired_at: LeaseTime) -> float:
        """Nothing if it fired under an earlier leader, to whom it may have been whole."""
        known = self._figures.get(reserve.number)
        if reserve.firing or not known or known.firing != reserve.armed_firing:
            return 0.0
        return min(each_w for _, each_w in known.lately_w) if known.since <= fired_at else 0.0

    def _unreturned_w(
        self, reserve: ReserveRecord, baseline_w: float, snapshot: SiteSnapshot
    ) -> float:
        """How far its baseline is under the level from which its last firing counted.

        A reserve that follows the frequency holds nothing back, since its share is not known.
        """
        reserves, last = self._reserves, reserve.firings[-1]
        state = reserves.ledger.state
        if reserve.request.full_hz or not reserves.may_be_recovering(reserve, snapshot):
            return 0.0
        return max(state.events[last.event].baseline_w + last.spared_w - baseline_w, 0.0)
