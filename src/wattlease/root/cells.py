"""The root's side of the protocol: reports in, budgets out, and one planner for each cell."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import count

from wattlease.model.api import Caller, ProblemError, Reply, Request
from wattlease.model.budgets import ERRAND_S, REPORT_S, CellBudget, CellReport, Errand, LogPart
from wattlease.model.cells import Cell, CellSize
from wattlease.model.site import Site
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.replication.calls import BUSY
from wattlease.replication.handler import Tenure
from wattlease.root.contact import CellContact, PlannerBoot
from wattlease.root.ledger import CellAppointed, CellLogged, RootChange, RootLedger
from wattlease.splitting.cover import Thresholds

TAKING_OFFICE_S = 0.5
"""How much longer a process that has just been appointed may be silent."""
SNAPSHOT_AGAIN_S = 2.0
FORGOTTEN_S = 5.0
STALE_S = 10.0
"""A supply that is older than a baseline's length says nothing of the next."""
MOST_ERRANDS = 100
"""For each cell."""


class Cells:
    def __init__(
        self,
        site: Site,
        cells: Sequence[tuple[Cell, CellSize]],
        ledger: RootLedger,
        tenure: Tenure[RootChange],
        seconds_from_s: int,
        now: LeaseTime,
    ) -> None:
        self.site, self.ledger, self.clock, self.since = site, ledger, tenure.clock, now
        self._node, self._term, self._append = tenure.node, tenure.node.term, tenure.append
        self._send: Callable[[str, CellBudget], None] = tenure.host.send
        self._log = tenure.host.log
        self.named: Mapping[str, CellContact] = {
            its[0].name: CellContact(*its, seconds_from_s) for its in cells
        }
        self.thresholds = Thresholds(site)
        self.threshold_w: float | None = None
        self.numbers = count(1)
        self._lost_s = site.timing.election_s + REPORT_S
        """By then, a planner that has lost only the root has stopped raising."""
        self._patient_until = dict.fromkeys(self.named, now + self._lost_s)
        self._appointing: set[str] = set()
        self._held: set[str] | None = None
        self._proposed = {name: record.logged for name, record in ledger.state.cells.items()}
        """By cell: how many of its entries are logged, or on their way into the log."""
        self._stepped_at, self._greeted_at = now, LONG_AGO

    def __iter__(self) -> Iterator[CellContact]:
        return iter(self.named.values())

    def of(self, hall: str | None) -> list[CellContact]:
        """Those that have the servers of a hall, or of the site."""
        if found := [cell for cell in self if hall is None or hall in cell.cell.halls]:
            return found
        known = ", ".join(self.site.halls)
        raise ProblemError("invalid", f"there is no hall {hall!r}; the halls are {known}")

    def is_live(self, cell: CellContact, now: LeaseTime) -> bool:
        return now < cell.heard_at + self._lost_s

    def pin_threshold(self, threshold_w: float | None) -> None:
        if threshold_w != self.threshold_w:
            self.threshold_w = threshold_w
            for cell in self:
                cell.touch()

    def give(
        self, cell: CellContact, request: Request, caller: Caller, reply: Reply, now: LeaseTime
    ) -> None:
        """Have a cell answer a request about its jobs or servers."""
        if len(cell.errands) >= MOST_ERRANDS:
            reply(BUSY)
            return
        errand = Errand(next(self.numbers), request, caller.name, caller.role, caller.call)
        cell.errands[errand.number], cell.is_owed_news = (errand, reply, now + ERRAND_S), True

    def hear(self, sender: str, report: CellReport, now: LeaseTime) -> bool:
        """Renew the sender's budget. True if a promise may be waiting for what it says."""
        cell = self.named.get(report.cell)
        if cell is None or sender not in cell.cell.planners:
            return False
        self._note_stalls(now)
        process = cell.processes.setdefault(report.boot, PlannerBoot(sender, report, now, now))
        if report.stamp < process.report.stamp:
            return False
        process.report, process.heard_at = report, now
        record, is_news = self.ledger.state.cells[cell.name], False
        if report.boot == record.boot:
            # If no standby reaches the relays either, another epoch would only cost time.
            if report.has_relays or not any(x.report.has_relays for x in self._able(cell, now)):
                self._be_patient(cell.name, now + self._lost_s)
            if report.epoch == record.epoch and cell.name not in self._appointing:
                is_news = cell.hear(report, self._term, now)
                self._log_entries(cell.name, report.epoch, report.log)
        self._send_budget(cell, process, now)
        return is_news

    def tick(self, now: LeaseTime) -> None:
        self._note_stalls(now)
        for cell in self:
            if now > self._patient_until[cell.name] and cell.name not in self._appointing:
                self._appoint(cell, now)
        if now >= self._greeted_at + REPORT_S:
            self._greeted_at = now
            for cell in self:
                self._greet(cell, now)
                cell.give_up_errands(now)
            self._find_held(now)

    def flush(self, now: LeaseTime) -> None:
        for cell in self:
            if cell.is_owed_news and (process := self._in_office(cell)):
                self._send_budget(cell, process, now)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        for cell in self:
            if (process := self._in_office(cell)) and process.name == peer:
                process.heard_at = cell.heard_at = self._patient_until[cell.name] = LONG_AGO

    def logged(self, name: str) -> None:
        self.named[name].is_owed_news = True

    def _in_office(self, cell: CellContact) -> PlannerBoot | None:
        return cell.processes.get(self.ledger.state.cells[cell.name].boot)

    def _be_patient(self, name: str, until: LeaseTime) -> None:
        self._patient_until[name] = max(self._patient_until[name], until)

    def _note_stalls(self, now: LeaseTime) -> None:
        """After a long step of its own, it reads what cells have sent before it blames them."""
        if now > self._stepped_at + 2 * REPORT_S:
            for name in self.named:
                self._be_patient(name, now + 2 * REPORT_S)
        self._stepped_at = now

    def _find_held(self, now: LeaseTime) -> None:
        """A site's baseline is of seconds in which no hall was held down, in whichever cell."""
        fresh = [cell for cell in self if now < cell.supplied_at + STALE_S]
        held = {cell.name for cell in fresh if cell.supply and cell.supply.held_down}
        if held or len(fresh) == len(self.named) or now > self.since + STALE_S:
            self._held = held

    def _greet(self, cell: CellContact, now: LeaseTime) -> None:
        known = cell.processes.items()
        cell.processes = {boot: x for boot, x in known if now < x.heard_at + FORGOTTEN_S}
        heard = {x.name for x in cell.processes.values() if now < x.heard_at + 2 * REPORT_S}
        for name in cell.cell.planners:
            if name not in heard:
                self._send(name, CellBudget(self._term))

    def _able(self, cell: CellContact, now: LeaseTime) -> list[PlannerBoot]:
        """The processes that stand by, and have a copy of the ledger."""
        return [
            process
            for boot, process in cell.processes.items()
            if boot != self.ledger.state.cells[cell.name].boot and not process.report.epoch
            if now < process.heard_at + 2 * REPORT_S and process.report.applied is not None
        ]

    def _appoint(self, cell: CellContact, now: LeaseTime) -> None:
        """The one that has stood by for longest has the most of the cell's recent power."""
        record, able = self.ledger.state.cells[cell.name], self._able(cell, now)
        if able:
            chosen = min(able, key=lambda x: (not x.report.has_relays, x.first_heard_at))
            appointed = CellAppointed(cell.name, record.epoch + 1, chosen.report.boot)
            if self._append(appointed, "", partial(self._appointed, cell, chosen.name)):
                self._appointing.add(cell.name)

    def _appointed(self, cell: CellContact, planner: str) -> None:
        record = self.ledger.state.cells[cell.name]
        self._appointing.discard(cell.name)
        self._proposed[cell.name] = record.logged
        self._be_patient(cell.name, self._stepped_at + self._lost_s + TAKING_OFFICE_S)
        self._log("planner appointed", cell=cell.name, planner=planner, epoch=record.epoch)
        cell.begin_epoch()
        cell.is_owed_news = True

    def _log_entries(self, name: str, epoch: int, part: LogPart | None) -> None:
        """A cell repeats its entries until it has applied them."""
        after = self._proposed[name]
        new = part.entries[after - part.after :] if part else []
        if new and self._append(CellLogged(name, epoch, LogPart(after, new)), "", lambda: None):
            self._proposed[name] += len(new)

    def _send_budget(self, cell: CellContact, process: PlannerBoot, now: LeaseTime) -> None:
        report, term = process.report, self._term
        record = self.ledger.state.cells[cell.name]
        budget = CellBudget(term, report.boot, next(self.numbers), report.stamp)
        budget.calendar_s = self.clock.seconds(process.heard_at)
        budget.epoch, budget.logged = record.epoch, record.logged
        if report.applied != record.logged:
            budget.log = self._log_for(cell.name, process, now)
        # The next leader assumes that no lease of this one's counts from after its appointment.
        if report.boot == record.boot and cell.name not in self._appointing:
            quorum_at = self._node.quorum_sent_at
            budget.quorum_age_s = max(process.heard_at - quorum_at, 0.0)
            budget.appointed, budget.version, budget.ramp = True, cell.version, cell.ramp
            if report.version != (term, cell.version):
                budget.shares = list(cell.shares.values())
            budget.threshold_w, budget.asks = self.threshold_w, list(cell.asks.values())
            budget.errands = [errand for errand, *_ in cell.errands.values()]
            if self._held is not None:
                budget.held_elsewhere = len(self._held) > (cell.name in self._held)
            budget.handovers = cell.handovers
            budget.supply_number, budget.seconds_from_s = cell.supply_number, cell.seconds_from_s
            cell.is_owed_news = False
        self._send(process.name, budget)

    def _log_for(self, name: str, process: PlannerBoot, now: LeaseTime) -> LogPart | None:
        ledger = self.ledger.cells[name]
        if part := ledger.after(process.report.applied):
            return part
        if now < process.snapshot_at + SNAPSHOT_AGAIN_S:
            return None
        process.snapshot_at = now
        return ledger.whole()
