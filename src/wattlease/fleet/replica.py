"""A fleet's controller: its ledger and its leader, joined to the replicated log."""

from datetime import datetime
from itertools import count
from random import Random
from typing import Never

from wattlease import raft
from wattlease.fleet.entries import FleetChange, FleetRecord
from wattlease.fleet.handler import FleetHandler, FleetLedgerHandler
from wattlease.fleet.leader import FleetLeader
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.sites import FleetHost
from wattlease.fleet.state import FleetState
from wattlease.model.api import Outcome
from wattlease.model.formats import Build
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime
from wattlease.replication.entries import EntryRules
from wattlease.replication.handler import Tenure
from wattlease.replication.replica import LogReplica
from wattlease.replication.wire import ClockSample


class FleetReplica(LogReplica[FleetChange, FleetLeader, Never]):
    leader_type = FleetLeader
    rules: EntryRules[FleetChange] = EntryRules(FleetRecord)
    patience_s = 4.5
    """An answer may wait for a silent site, and then for a second split."""
    _host: FleetHost

    def __init__(
        self,
        cluster: Site,
        name: str,
        stored: raft.Stored,
        host: FleetHost,
        rng: Random,
        now: LeaseTime,
    ) -> None:
        peers = tuple(raft.Member(each.name, each.address) for each in cluster.controllers)
        super().__init__(name, peers, cluster.timing, stored, host, rng, now)
        self.site = cluster
        self.ledger = FleetLedger(FleetState())
        # From a random start, so that an answer to an earlier boot is not taken for one to this.
        self._numbers = count(rng.getrandbits(62))
        self._newest_formats: dict[str, int] = {name: self.release.newest}
        self._advance(now)

    @property
    def state(self) -> FleetState:
        return self.ledger.state

    def _start_and_deadline(self, event: str) -> tuple[datetime, float] | None:
        return self.ledger.events.start_and_deadline(event)

    def site_answered(self, number: int, outcome: Outcome, now: LeaseTime) -> None:
        self._now = now
        if self.leader:
            self._contain(self.leader.site_answered, number, outcome, now)
        self._advance(now)

    def _restore(self, snapshot: bytes) -> None:
        self.ledger = FleetLedger(self.release.decode(snapshot, FleetState))

    def _apply_entry(self, data: bytes, now: LeaseTime) -> FleetChange:
        change = self.ledger.apply(self.release.decode(data, FleetRecord))
        if self.leader:
            self._contain(self.leader.applied, change, now)
        return change

    def _govern(self, tenure: Tenure[FleetChange], now: LeaseTime) -> None:
        self.leader = self.leader_type(
            self.site.name, self.ledger, tenure, self._host, self._numbers, now
        )
        self._handler = FleetHandler(self.leader, tenure)

    def _stand_in_for(self, tenure: Tenure[FleetChange]) -> FleetLedgerHandler:
        return FleetLedgerHandler(self.site.name, self.ledger, tenure)

    def _hear(self, sender: str, message: ClockSample, now: LeaseTime) -> None:
        self._newest_formats[sender] = Build.unpack(message.build).newest

    def _review(self, leader: FleetLeader, now: LeaseTime) -> None:
        formats = (self._newest_formats.get(member.name, 0) for member in self.node.members)
        self._proposals.raise_format(min(formats, default=0), now)
