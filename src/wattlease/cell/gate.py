"""Taking shares through the cell's gate, and saying how low each is confirmed to be."""

from dataclasses import replace

from wattlease.cell.commitments import ShareCommitments
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.events.answers import ceiling_w
from wattlease.control.limits import Limit
from wattlease.control.power import gate
from wattlease.control.power.admission import Admission, harm
from wattlease.control.power.agenda import Asked
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.budgets import Share, ShareHeld
from wattlease.model.timing import LeaseTime

WORTH_TELLING = 0.002
"""Of a share's level. A smaller change in what is confirmed waits for the next report."""


class ShareGate:
    """It never accepts or refuses a promise. Only the root knows whether the sum is enough."""

    def __init__(
        self, inventory: Inventory, commitments: ShareCommitments, agendas: AgendaSource
    ) -> None:
        self.inventory, self._commitments, self._agendas = inventory, commitments, agendas
        self._told = dict(commitments.shares)
        """The shares as the root last gave them, those that were refused included."""
        self.held = dict.fromkeys(self._told, ShareHeld())
        """For exactly those. An answer is void once its share has changed."""
        self.has_news = False
        self.accepting: set[str] = set()
        """The shares that are being shed for, and that the root has yet to log."""

    @property
    def awaiting_servers(self) -> bool:
        return bool(self.accepting)

    def is_news(self, shares: list[Share]) -> bool:
        return {share.id: share for share in shares} != self._told

    def take(self, shares: list[Share], snapshot: SiteSnapshot) -> None:
        now, commitments = snapshot.now, self._commitments
        was, self._told = self._told, {share.id: share for share in shares}
        for name in sorted(was.keys() - self._told.keys()):
            commitments.drop(name, now)
            del self.held[name]
        changed = [share for share in shares if share != was.get(share.id)]
        for share in sorted(changed, key=lambda each: each.stage == "asked"):
            refusal = self._refusal(share, was.get(share.id), snapshot)
            self.held[share.id] = ShareHeld(refusal=refusal)
            if not refusal:
                commitments.put(share, now)
        self.has_news = True
        self._find_accepting(now)

    def is_out_of_time(self, now: LeaseTime) -> bool:
        return False

    def unconfirmed(self, snapshot: SiteSnapshot, now: LeaseTime) -> list[Limit]:
        begun = self._commitments.begun(now)
        return [limit for limit in begun if limit.id in self.accepting and now < limit.due]

    def summed(self, limit: Limit, over_w: float, now: LeaseTime) -> None:
        """Nothing is raised while a share is only asked for. Later, power may rise to its level."""
        level_w = limit.target_w + (over_w if limit.id in self.accepting else max(over_w, 0.0))
        was_w, self.held[limit.id] = self.held[limit.id].level_w, ShareHeld(float(level_w))
        crossed = (was_w <= limit.target_w) != (level_w <= limit.target_w)
        self.has_news |= crossed or abs(level_w - was_w) > WORTH_TELLING * limit.target_w

    def settle(self, snapshot: SiteSnapshot) -> None:
        """Measure every share that has begun, by a look."""
        now = snapshot.now
        self._find_accepting(now)
        for limit in self._commitments.begun(now):
            reached = replace(limit, target_w=limit.lowest_w) if now >= limit.lowest_due else limit
            mean_w = confirmed(snapshot, max(limit.due, now))[limit.scope].mean_w
            self.summed(reached, mean_w - ceiling_w(reached, snapshot), now)

    def _find_accepting(self, now: LeaseTime) -> None:
        shares, begun = self._commitments.shares, self._commitments.begun(now)
        self.accepting = {limit.id for limit in begun if shares[limit.id].stage == "asked"}

    def _refusal(self, share: Share, was: Share | None, snapshot: SiteSnapshot) -> str:
        """What has been promised is taken as it is."""
        if share.stage != "asked":
            return ""
        if was and (was.window, was.firm_w) == (share.window, share.firm_w):
            return self.held[share.id].refusal
        self._commitments.drop(share.id, snapshot.now)
        limit = self._commitments.limit_of(share.id, share.window, share.firm_w, share.baseline_w)
        if fault := snapshot.unpromisable(limit.scope, limit.start):
            return fault
        agenda = self._agendas.current(snapshot)
        if share.gated:
            return "" if Admission(agenda, limit).accepts() else "its gate refuses the share"
        other = gate.objection(agenda, agenda.asking(Asked(limit, None, lambda: True)))
        return harm(other, share.id) if other else ""
