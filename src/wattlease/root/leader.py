"""The root's leader, which is made anew for each term. It changes no order and calls no roll."""

from collections.abc import Sequence

from wattlease.ledger import entries
from wattlease.model.budgets import CellReport
from wattlease.model.cells import Cell, CellSize
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime
from wattlease.replication.handler import Tenure
from wattlease.root.answers import RootAnswers
from wattlease.root.cells import Cells
from wattlease.root.job_homes import JobHomes
from wattlease.root.ledger import CellLogged, RootChange, RootLedger, SplitSet
from wattlease.root.offers import RootOffers
from wattlease.root.promises import Promises
from wattlease.root.ramp import RampLeases
from wattlease.root.recorder import Recorder, first_wanted_s

TICK_S = 0.05
HURRIED_S = 0.002
"""Reports come in bursts, so one tick acts on all that have come within this."""
SUPPLIES_S = 0.5
"""A new leader waits this long for every cell's supply, before it serves without some."""


class RootLeader:
    def __init__(
        self,
        site: Site,
        cells: Sequence[tuple[Cell, CellSize]],
        ledger: RootLedger,
        tenure: Tenure[RootChange],
        now: LeaseTime,
    ) -> None:
        from_s = first_wanted_s(ledger.open_events.values(), tenure.clock.seconds(now))
        self.cells = Cells(site, cells, ledger, tenure, from_s, now)
        self.promises = Promises(self.cells, tenure.append, now)
        self.answers = RootAnswers(self.cells, self.promises, tenure.append)
        self.offers = RootOffers(self.cells, self.answers)
        self._recorder = Recorder(self.cells, self.answers, tenure.append)
        self.homes = JobHomes(self.cells, now)
        self._ramp = RampLeases(self.cells, now)
        self.wake_at = self._tended_at = now
        self.ready = False

    def tick(self, now: LeaseTime) -> None:
        cells = self.cells
        self.ready |= all(cell.supply for cell in cells) or now >= cells.since + SUPPLIES_S
        self.answers.advance(now)
        self.offers.advance(now)
        if now >= self._tended_at:
            self._tended_at = now + TICK_S
            cells.tick(now)
            self._ramp.tick(now)
            self.homes.tick(now)
            self.promises.tick(self.answers.is_deciding, now)
            if not self.answers.busy:
                self._recorder.tick(now)
        cells.flush(now)
        self.wake_at = self._tended_at

    def hear(self, sender: str, report: CellReport, now: LeaseTime) -> None:
        is_news = self.cells.hear(sender, report, now)
        if not self.ready or (is_news and (self.answers.busy or self.offers.busy)):
            self.hurry(now)

    def hurry(self, now: LeaseTime) -> None:
        self.wake_at = min(self.wake_at, now + HURRIED_S)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        self.cells.link_closed(peer, now)
        self.wake_at = self._tended_at = now

    def applied(self, change: RootChange, now: LeaseTime) -> None:
        match change:
            case CellLogged():
                self.cells.logged(change.cell)
            case SplitSet():
                self.promises.changed(change.event, now)
            case entries.EventCancelled():
                self.promises.changed(change.id, now)
        self.hurry(now)
