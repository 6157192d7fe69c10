"""Holds what the log says of each standing limit against the truth, past the fault budget too."""

from collections.abc import Iterator
from math import inf, isclose

import numpy as np

from wattlease.ledger.limit_rows import oldest_first
from wattlease.ledger.standing import StandingRecord
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.windows import VISIBLE_S, longest_s
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.limit_feeds import LimitFeed, feeds
from wattlease_lab.checks.standing_limits import MEAN_S, waits
from wattlease_lab.promised import ALLOWED_FACTOR
from wattlease_lab.record import DrillRecord, Floats, LimitAnswer


def is_unjudged(cluster: SimCluster) -> bool:
    leader = cluster.leader()
    return bool(leader and leader.core.ledger.standing.open)


def check(record: DrillRecord, cluster: SimCluster) -> Iterator[Finding]:
    for answer in record.lines(LimitAnswer):
        if answer.result == "refused":
            yield Finding("refusal", f"{answer.id}: a limit was refused at {answer.t_s:.2f} s")
        if answer.result == "accepted" and not isclose(answer.firm_mw or 0.0, answer.limit_mw):
            yield Finding("reads", f"{answer.id}: a wrong firm part at {answer.t_s:.2f} s")
    if (leader := cluster.leader()) is None:
        return
    world, error = cluster.world, cluster.site.ratings.meter_bias
    for feed in feeds(record):
        logged = leader.core.ledger.state.standing_limits.get(feed.sent.id)
        zero_s = world.calendar().timestamp() - world.t_s
        if logged is None:
            wrong: str | None = "it was answered, and the log lacks it"
        else:
            wrong = _lost_limit(record, feed, logged)
            wrong = wrong or _wrong_verdict(record, feed, logged, zero_s, error)
        if wrong:
            yield Finding("reads", f"{feed.sent.id}: {wrong}")


def _lost_limit(record: DrillRecord, feed: LimitFeed, logged: StandingRecord) -> str | None:
    """The log ends with the last limit that was accepted, or with a later one."""
    accepted_s = [limit.t_s for limit, _, wait_s in waits(record, feed) if wait_s < inf]
    later_w = [x.sent_mw * 1e6 for x in feed.limits if x.t_s >= max(accepted_s, default=inf)]
    if later_w and not (logged.latest and logged.latest.limit_w in later_w):
        return f"the limit sent at {accepted_s[-1]:.2f} s was accepted, and the log lacks it"
    return None


def _wrong_verdict(
    record: DrillRecord, feed: LimitFeed, logged: StandingRecord, zero_s: float, error: float
) -> str | None:
    """A verdict rests on meters, so it is wrong only where the truth is beyond their error."""
    meter = record.meter.between(feed.sent.from_s, feed.sent.until_s)
    t_s, power_mw = meter.t_s, meter.power_w() / 1e6
    maybe_over_s = t_s[power_mw * (1 + error) > feed.recent_mw(t_s)[0]]
    kept = np.zeros(len(t_s), bool)
    for row in oldest_first(logged.rows):
        since_s, until_s = row.since_s - zero_s, row.until_s - zero_s
        if row.missed_s and not any((since_s - MEAN_S < maybe_over_s) & (maybe_over_s < until_s)):
            return f'the verdict at {since_s:.0f} s is "missed", and the limit was kept'
        if row.limited_s and not (row.missed_s or row.unknown_s):
            kept[slice(*t_s.searchsorted([since_s, until_s]))] = True
    over = power_mw > _surely_owed_mw(record, feed, t_s) * ALLOWED_FACTOR * (1 + error)
    if (over_s := longest_s(t_s, over & kept)) >= VISIBLE_S:
        return f'the verdict is "kept" for {over_s:.1f} s in which power was over the limit'
    return None


def _surely_owed_mw(record: DrillRecord, feed: LimitFeed, t_s: Floats) -> Floats:
    """The site cannot judge itself by a limit that never reached it. So here each limit may apply
    from when it was sent, until a deadline after a later one was accepted."""
    owed_mw, replaced_s = np.zeros_like(t_s), inf
    for limit, _, wait_s in reversed(list(waits(record, feed))):
        during = slice(*t_s.searchsorted([limit.t_s, replaced_s]))
        owed_mw[during] = np.maximum(owed_mw[during], limit.limit_mw)
        replaced_s = min(replaced_s, limit.t_s + wait_s + feed.sent.deadline_s)
    owed_mw[t_s < replaced_s] = inf
    return owed_mw
