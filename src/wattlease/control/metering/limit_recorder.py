"""Logging the verdict on each second of every standing limit."""

from dataclasses import dataclass

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.decisions import Decisions
from wattlease.control.limits import title_of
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
        at_s, scope = snapshot.calendar_s, snapshot.inventory.scope_of(record.request)
        judge = StandingJudge(record, at_s)
        seconds = self.baselines.history.since(judge.watch.until_s - 1)
        title = title_of("standing limit", record.request.id)
        seconds = [x for x in seconds if x.has(scope, title) and x.calendar_s < at_s]
        judge.weigh({int(x.calendar_s): _sample(x, scope, title) for x in seconds})
        findings = None if judge.findings == record.findings else judge.findings
        load_w = self.baselines.load_w(snapshot, scope)
        return StandingWatched(
            record.request.id, at_s, load_w, judge.rows, judge.watch, findings, judge.is_done
        )


def _sample(second: Second, scope: int, title: str) -> SampledSecond:
    power_w, _, low_w, high_w = second.of(scope, title)
    high_w = NEVER if high_w is None else high_w
    return SampledSecond(low_w or 0.0, power_w, high_w, second.work_share)
