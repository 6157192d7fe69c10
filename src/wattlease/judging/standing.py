"""A standing limit's verdict, second by second, since it may never end.

The rule is an event's. A second is kept if the most that it can have drawn met the limit, missed
if the least broke it, and else unknown. The mean is that of the last `MEAN_S` seconds.
"""

from collections.abc import Mapping
from datetime import UTC, datetime
from math import ceil, inf
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.judging.judge import MISSES, MOST_FINDINGS, joined
from wattlease.ledger.limit_rows import LimitRow
from wattlease.ledger.limit_steps import OwedStep, owed_between, split
from wattlease.ledger.standing import StandingRecord, Watch
from wattlease.model.findings import Reason, Stretch
from wattlease.model.seconds import READING_AGE_S, SAMPLE_S, UNWATCHED_S
from wattlease.model.site import TARGET_SLACK
from wattlease.model.standing import MEAN_S

ALLOWED = 1 + TARGET_SLACK


class SampledSecond(NamedTuple):
    """The least, the likeliest and the most that a scope drew. `high_w` is infinite if unread."""

    low_w: float
    power_w: float
    high_w: float
    work_share: float


class StandingJudge:
    """Goes on from what the log holds of a standing limit, which it does not change."""

    def __init__(self, record: StandingRecord, at_s: float) -> None:
        self._floor_w, self._at_s, self._end_s = record.request.floor_mw * 1e6, at_s, record.end_s
        within, _ = split(record.steps_at(at_s), record.end_s)
        self._steps = [*within, OwedStep(record.end_s, inf, record.end_s, 0)]
        self.watch = record.watch or Watch(int(record.start.timestamp()))
        self.findings = list(record.findings)
        self.rows: list[LimitRow] = []
        if record.watch and at_s < self.watch.until_s - SAMPLE_S:
            self._start_again(int(at_s))

    @property
    def is_done(self) -> bool:
        """To close it lifts its limit, so that waits until the end is well past."""
        return self._is_all_judged and self._at_s > self._end_s + SAMPLE_S

    @property
    def _is_all_judged(self) -> bool:
        """A second in which it ends may hold the rise that follows, and is not judged."""
        return self.watch.until_s + SAMPLE_S > self._end_s

    def weigh(self, samples: Mapping[int, SampledSecond]) -> None:
        """`samples` are by the Unix time at which each begins. No earlier one can still come."""
        newest_s = max(samples, default=-inf)
        while not self._is_all_judged and (second := self.watch.until_s) <= newest_s:
            if (sample := samples.get(second)) and sample.high_w < inf:
                row = self._weigh_shown(second, sample)
            elif (bridged := self._is_bridged(second, samples)) is None:
                return
            else:
                until_s = second + 1 if sample else min(x for x in samples if x > second)
                row = self._row(second, ceil(min(until_s, self._end_s)), sample)
                row = row if bridged else self._find("unread", row)
            self.rows.append(row)
            self.watch = replace(self.watch, until_s=row.until_s)

    def _start_again(self, second: int) -> None:
        """The calendar has been put back, so the seconds just before now are lost."""
        self.rows.append(self._find("calendar_stepped", self._row(second - 1, second, None)))
        self.watch = replace(self.watch, until_s=second, shown_s=second - 1)

    def _easiest_w(self, since_s: float, until_s: float) -> float:
        return max(limit_w for limit_w, _ in owed_between(self._steps, since_s, until_s))

    def _row(self, since_s: int, until_s: int, sample: SampledSecond | None) -> LimitRow:
        """A single second owes the easiest limit that it had. No sample can show more than that."""
        owed = owed_between(self._steps, since_s, until_s)
        if until_s - since_s == 1:
            owed = [(max(owed)[0], 1.0)]
        owed = [(limit_w, int(for_s)) for limit_w, for_s in owed if limit_w < inf and for_s >= 1]
        row = LimitRow(
            since_s,
            until_s,
            limited_s=sum(int(for_s) for _, for_s in owed),
            limit_j=sum(limit_w * for_s for limit_w, for_s in owed),
            lowest_w=min((limit_w for limit_w, _ in owed), default=inf),
        )
        if sample is None:
            return row
        power_w, work_s, excess_w = sample.power_w, sample.work_share, sample.power_w - row.lowest_w
        return replace(row, sampled_s=1, energy_j=power_w, work_s=work_s, excess_w=excess_w)

    def _weigh_shown(self, second: int, sample: SampledSecond) -> LimitRow:
        row, (low_w, power_w, high_w, _) = self._row(second, second + 1, sample), sample
        earlier_w = self.watch.excesses_w
        self.watch = Watch(second, second, high_w)
        if not row.limited_s:
            return row
        sent_w, firm_w = row.lowest_w, max(row.lowest_w, self._floor_w)
        # A sample holds readings from either side of its second, when more may have been allowed.
        easiest_w = max(self._easiest_w(second - READING_AGE_S, second + 1.5 * SAMPLE_S), firm_w)
        recent_w = [*earlier_w, (low_w - easiest_w, power_w - firm_w, power_w - sent_w)][-MEAN_S:]
        self.watch = replace(self.watch, excesses_w=recent_w)
        surely_over, likely_over, over_sent = (
            len(column) == MEAN_S and sum(column) > 0 for column in zip(*recent_w, strict=True)
        )
        faults: tuple[tuple[Reason, bool], ...] = (
            ("over_limit", low_w > easiest_w * ALLOWED),
            ("mean_over", surely_over),
            ("limit_in_doubt", high_w > firm_w * ALLOWED),
            ("mean_in_doubt", likely_over),
        )
        if reason := next((reason for reason, found in faults if found), None):
            return self._find(reason, row, low_w, high_w)
        return replace(row, short_s=int(high_w > sent_w * ALLOWED or over_sent))

    def _is_bridged(self, second: int, samples: Mapping[int, SampledSecond]) -> bool | None:
        """Nothing is raised while nobody watches, so a short gap is as good as its two ends.

        None if the gap's other end may still come in time.
        """
        from_s, from_w = self.watch.shown_s, self.watch.shown_w
        if second >= from_s + UNWATCHED_S:
            return False
        for to_s in range(second, last_s := int(from_s + UNWATCHED_S) + 1):
            if (sample := samples.get(to_s)) and sample.high_w < inf:
                owed_w = min(self._easiest_w(x, x + 1) for x in range(second, to_s))
                leaves_w = max(self._easiest_w(to_s, to_s + 1), owed_w, self._floor_w) * ALLOWED
                return from_w <= max(owed_w, self._floor_w) * ALLOWED and sample.high_w <= leaves_w
        return None if max(samples) < last_s else False

    def _find(
        self, reason: Reason, row: LimitRow, low_w: float = 0.0, high_w: float | None = None
    ) -> LimitRow:
        """Keep the evidence, and give the row with its seconds counted as missed or unknown."""
        if not row.limited_s:
            return row
        since, until = (datetime.fromtimestamp(x, UTC) for x in (row.since_s, row.until_s))
        owed_mw = max(row.lowest_w, self._floor_w) / 1e6
        new = Stretch(reason, since, until, owed_mw, low_w / 1e6, high_w and high_w / 1e6)
        findings = self.findings
        if findings and (findings[-1].reason, findings[-1].until) == (reason, since):
            new = joined(findings.pop(), new)
        findings.append(new)
        if len(findings) > MOST_FINDINGS:  # Doubts go first, so that they cannot push out a miss.
            findings.remove(next((x for x in findings if x.reason not in MISSES), findings[0]))
        if reason in MISSES:
            return replace(row, missed_s=row.limited_s)
        return replace(row, unknown_s=row.limited_s)
