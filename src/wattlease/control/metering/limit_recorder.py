"""Logging the verdict on each second of every standing limit."""

from dataclasses import dataclass

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.decisions import Decisions
from wattlease.control.metering.baselines import Baselines
from wattlease.control.metering.history import Second
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.judging.standing import SampledSecond, StandingJudge
from wattlease.ledger.standing import StandingRecord, StandingWatched
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime

LOG_EVERY_S = 4.0
"""A failover loses nothing by this wait, since followers have the seconds too."""


@dataclass(eq=False)
class LimitRecorder:
    ledger: Ledger
    baselines: Baselines
    decisions: Decisions
    _logged_at: LeaseTime = LONG_AGO

    def tick(self, snapshot: SiteSnapshot) -> None:
        if snapshot.now < self._logged_at + LOG_EVERY_S:
            return
        self._logged_at = snapshot.now
        for name, record in self.ledger.standing.open.items():
            begun = record.watch or record.start.timestamp() <= snapshot.calendar_s
            if (begun or record.cancelled_at) and (self, name) not in self.decisions:
                self.decisions.decide((self, name), self._watched(record, snapshot))

    def _watched(self, record: StandingRecord, snapshot: SiteSnapshot) -> StandingWatched:
        at_s, scope = snapshot.calendar_s, snapshot.inventory.scope(record.request.hall)
        judge = StandingJudge(record, at_s)
        seconds = self.baselines.history.since(judge.watch.until_s - 1)
        judge.weigh({int(x.calendar_s): _sample(x, scope) for x in seconds if x.calendar_s < at_s})
        findings = None if judge.findings == record.findings else judge.findings
        load_w = self.baselines.load_w(snapshot, scope)
        return StandingWatched(
            record.request.id, at_s, load_w, judge.rows, judge.watch, findings, judge.is_done
        )


def _sample(second: Second, scope: int) -> SampledSecond:
    low_w = second.least_w[scope] if second.least_w else 0.0
    high_w = second.most_w[scope] if second.most_w else NEVER
    return SampledSecond(low_w, second.power_w[scope], high_w, second.work_share)
