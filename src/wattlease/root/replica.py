"""A controller of a site of several cells: the root's ledger and leader, joined to the log."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from random import Random

from wattlease import raft
from wattlease.model.budgets import CellReport
from wattlease.model.cells import Cell, CellSize
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime
from wattlease.replication.entries import EntryRules
from wattlease.replication.handler import Tenure
from wattlease.replication.host import LogHost
from wattlease.replication.replica import LogReplica
from wattlease.replication.wire import BetweenReplicas, ClockSample
from wattlease.root.handler import RootHandler, RootLedgerHandler
from wattlease.root.leader import RootLeader
from wattlease.root.ledger import RootChange, RootLedger, RootRecord, RootState

ToRoot = BetweenReplicas | CellReport


class RootReplica(LogReplica[RootChange, RootLeader, CellReport]):
    leader_type = RootLeader
    rules: EntryRules[RootChange] = EntryRules(RootRecord)
    patience_s = 4.5
    """An answer may wait for a cell's failover, and then for a second split."""

    def __init__(
        self,
        site: Site,
        cells: Sequence[Cell],
        parts: Mapping[str, Site],
        name: str,
        stored: raft.Stored,
        host: LogHost,
        rng: Random,
        now: LeaseTime,
    ) -> None:
        """Of each cell's part of the site, it keeps only the size."""
        peers = tuple(raft.Member(each.name, each.address) for each in site.controllers)
        super().__init__(name, peers, site.timing, stored, host, rng, now)
        self.site = site
        self._cells = [(x, CellSize.of(parts[x.name])) for x in cells]
        self.ledger = RootLedger(RootState())
        self._advance(now)

    @property
    def state(self) -> RootState:
        return self.ledger.state

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        super().link_closed(peer, now)
        if self.leader:
            self._contain(self.leader.link_closed, peer, now)

    def _start_and_deadline(self, event: str) -> tuple[datetime, float] | None:
        return self.ledger.events.start_and_deadline(event)

    def _restore(self, snapshot: bytes) -> None:
        self.ledger = RootLedger(self.release.decode(snapshot, RootState))

    def _apply_entry(self, data: bytes, now: LeaseTime) -> RootChange:
        self.ledger.apply_record(record := self.release.decode(data, RootRecord))
        if self.leader:
            self._contain(self.leader.applied, record.change, now)
        return record.change

    def _govern(self, tenure: Tenure[RootChange], now: LeaseTime) -> None:
        self.leader = self.leader_type(self.site, self._cells, self.ledger, tenure, now)
        self._handler = RootHandler(self.leader, tenure)

    def _stand_in_for(self, tenure: Tenure[RootChange]) -> RootLedgerHandler:
        return RootLedgerHandler(self.site.name, self.ledger, tenure)

    def _hear(self, sender: str, message: CellReport | ClockSample, now: LeaseTime) -> None:
        if self.leader and isinstance(message, CellReport):
            self._contain(self.leader.hear, sender, message, now)

    def _review(self, leader: RootLeader, now: LeaseTime) -> None:
        """The format in use is not yet raised on a site of several cells."""
