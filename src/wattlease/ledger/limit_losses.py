"""What standing limits have cost each team, kept finely enough for a month in any time zone."""

from collections import Counter
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

from wattlease.ledger.traces import costliest
from wattlease.model.chronicle import month_span

LIMIT_LOSSES_FROM_FORMAT = 7
EDGE = timedelta(days=1)
"""A statement's month begins and ends within this of the month in UTC."""
KEPT = timedelta(days=430)
"""A little over the 14 months that can be stated."""

LimitLosses = dict[int, dict[str, float]]
"""By the Unix time at which a span begins: each team's server-seconds.

A span is an hour near a month's edge. The rest of the month is one span.
"""


def add_losses(losses: LimitLosses, by_team_s: Mapping[str, float], at: datetime) -> None:
    if not by_team_s:
        return
    first, last = month_span(f"{at.astimezone(UTC):%Y-%m}")
    hour_s = int(at.timestamp()) // 3600 * 3600
    since_s = int((first + EDGE).timestamp()) if first + EDGE <= at < last - EDGE else hour_s
    if since_s not in losses:
        if latest_s := max(losses, default=0):
            losses[latest_s] = costliest(losses[latest_s])
        for old_s in [each for each in losses if each < (at - KEPT).timestamp()]:
            del losses[old_s]
    span = losses.setdefault(since_s, {})
    for team, more_s in by_team_s.items():
        span[team] = span.get(team, 0.0) + more_s


def lost_between(losses: LimitLosses, since: datetime, until: datetime) -> dict[str, float]:
    """Each span counts for the month in which it begins. The costliest team comes first."""
    lost_s: Counter[str] = Counter()
    for since_s, by_team_s in losses.items():
        if since.timestamp() <= since_s < until.timestamp():
            lost_s.update(by_team_s)
    return dict(lost_s.most_common())
