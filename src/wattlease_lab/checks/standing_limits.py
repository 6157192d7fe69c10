"""Standing limits: answered in time, every limit taken, and power kept under what is owed."""

from collections.abc import Iterator
from math import inf

import numpy as np
from msgspec import Struct

from wattlease_lab.checks.findings import RESULT_OF, CheckTerms, Finding
from wattlease_lab.checks.limit_feeds import LimitFeed, feeds
from wattlease_lab.checks.means import means_before
from wattlease_lab.checks.misses import Owing, wait
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.promised import ALLOWED_FACTOR
from wattlease_lab.record import (
    DrillRecord,
    Floats,
    LimitAnswer,
    LimitSent,
    MeterTrace,
    RequestFailed,
)

MEAN_S = 30.0
"""In no span this long may the mean power be over the mean owed."""
_ROUNDING_MW = 1e-9


class StandingLimitFigures(Struct):
    """Shares are fractions of 1. A figure is None where there is no such thing."""

    id: str
    result: str
    answer_s: float
    floor_mw: float | None
    limits: int
    """How many were sent."""
    slowest_limit_s: float | None = None
    """The longest that a limit took to be accepted."""
    peak: float | None = None
    """The highest sample, as a share of what was then owed."""
    peak_at_s: float | None = None
    worst_mean_mw: float | None = None
    """The most by which a 30 s mean was over the mean owed. It is negative if all were under."""
    unused_share: float | None = None
    work_lost: float | None = None


def measure(record: DrillRecord) -> list[StandingLimitFigures]:
    return [_measure(record, feed) for feed in feeds(record)]


def _measure(record: DrillRecord, feed: LimitFeed) -> StandingLimitFigures:
    sent, answer = feed.sent, feed.answer
    figures = StandingLimitFigures(
        sent.id, answer.result, answer.t_s - sent.t_s, answer.floor_mw, len(feed.limits)
    )
    waits_s = [wait_s for _, _, wait_s in waits(record, feed) if wait_s < inf]
    figures.slowest_limit_s = max(waits_s, default=None)
    owing = _period(record, feed)
    if answer.result != "accepted" or not len(owing):
        return figures
    t_s, power_mw = owing.t_s, owing.power_w() / 1e6
    _, owed_mw = feed.recent_mw(t_s)
    worst = int((power_mw / owed_mw).argmax())
    figures.peak, figures.peak_at_s = float(power_mw[worst] / owed_mw[worst]), float(t_s[worst])
    over_mw = means_before(t_s, power_mw - owed_mw, t_s[t_s >= feed.due_s + MEAN_S], MEAN_S)
    figures.worst_mean_mw = float(over_mw.max()) if len(over_mw) else None
    if (band_mw := feed.before_mw - sent.floor_mw) > 0:
        unused_mw = (_usable_mw(record, feed, t_s) - power_mw).clip(0)
        figures.unused_share = float(unused_mw.mean()) / band_mw
    figures.work_lost = owing.work_lost
    return figures


def _usable_mw(record: DrillRecord, feed: LimitFeed, t_s: Floats) -> Floats:
    """What the site could fairly have drawn, given its load, its limits and its events."""
    usable_mw: Floats = np.minimum(feed.recent_mw(t_s)[0], feed.before_mw)
    for event in exchanges(record.history):
        if event.accepted and event.sent.part is None:
            binds = (event.sent.start_s <= t_s) & (t_s <= event.end_s + feed.sent.deadline_s)
            usable_mw[binds] = np.minimum(usable_mw[binds], event.target_mw)
    return usable_mw


def waits(record: DrillRecord, feed: LimitFeed) -> Iterator[tuple[LimitSent, float, float]]:
    """Each limit, for how long it was the latest, and how long its acceptance took."""
    answers = [
        x for x in record.lines(LimitAnswer) if (x.id, x.result) == (feed.sent.id, "accepted")
    ]
    for limit, until_s in feed.turns():
        times_s = (x.t_s for x in answers if x.limit_mw == limit.limit_mw and x.t_s >= limit.t_s)
        accepted_s = next(times_s, inf)
        latest_s = min(until_s, record.meter.t_s[-1]) - limit.t_s
        yield limit, latest_s, accepted_s - limit.t_s if accepted_s <= until_s else inf


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    found = {feed.sent.id: feed for feed in feeds(record)}
    failed = {x.id for x in record.lines(RequestFailed)} - found.keys()  # `completeness` has these.
    for expected in (x for x in terms.standing_limits if x.id not in failed):
        if (feed := found.get(expected.id)) is None:
            yield Finding("incomplete", f"{expected.id} was never sent, or never answered")
        elif RESULT_OF.get(expected.expect, result := feed.answer.result) != result:
            yield Finding("expect", f"{expected.id}: {result}, but {expected.expect} was expected")
    for feed in found.values():
        yield from _check_booking(feed, terms.limits_due.get(feed.sent.id, 0))
        yield from _check_answers(record, feed)
        yield from _check_power(record, feed)


def _check_booking(feed: LimitFeed, limits_due: int) -> Iterator[Finding]:
    sent, answer = feed.sent, feed.answer
    if sent.t_s < sent.from_s < answer.t_s:
        late = f"{answer.t_s - sent.from_s:.2f} s after its period began"
        yield Finding(
            "standing limit",
            f"{sent.id}: {answer.result} {late}",
            wait("answer", sent.t_s, answer.t_s),
        )
    if answer.result == "refused" and (answer.floor_mw or 0.0) <= sent.floor_mw:
        miss = wait("floor", sent.t_s, answer.t_s) if answer.floor_mw is None else None
        message = f"{sent.id}: refused with no higher floor that it could have"
        yield Finding("refusal", message, miss)
    if answer.result == "accepted" and len(feed.limits) < limits_due:
        sent_of = f"only {len(feed.limits)} of {limits_due} limits were sent"
        yield Finding("incomplete", f"{sent.id}: {sent_of}")


def _check_answers(record: DrillRecord, feed: LimitFeed) -> Iterator[Finding]:
    name, deadline_s = feed.sent.id, feed.sent.deadline_s
    for answer in record.lines(LimitAnswer):
        if (answer.id, answer.result) == (name, "refused"):
            refused = f"{answer.limit_mw:g} MW was refused at {answer.t_s:.2f} s"
            yield Finding("standing limit", f"{name}: {refused}")
    for limit, latest_s, wait_s in waits(record, feed):
        if min(latest_s, wait_s) > deadline_s:
            late = f"the limit sent at {limit.t_s:.2f} s was not accepted in {deadline_s:g} s"
            waited = wait("answer", limit.t_s, limit.t_s + deadline_s)
            yield Finding("standing limit", f"{name}: {late}", waited)


def _period(record: DrillRecord, feed: LimitFeed) -> MeterTrace:
    return record.meter.between(feed.due_s, np.nextafter(feed.sent.until_s, 0))


def _check_power(record: DrillRecord, feed: LimitFeed) -> Iterator[Finding]:
    figures, period = _measure(record, feed), _period(record, feed)
    _, owed_mw = feed.recent_mw(period.t_s)
    owing = Owing.of("limit", feed.sent.t_s, period.t_s, period.power_w() / 1e6, owed_mw)
    if figures.peak is not None and figures.peak > ALLOWED_FACTOR:
        peak = f"{figures.peak:.1%} of what was owed at {figures.peak_at_s:.2f} s"
        yield Finding("standing limit", f"{figures.id}: power was {peak}", owing.peak_miss())
    if figures.worst_mean_mw is not None and figures.worst_mean_mw > _ROUNDING_MW:
        over = f"{figures.worst_mean_mw:.4g} MW over the mean owed"
        message = f"{figures.id}: the mean of some {MEAN_S:g} s was {over}"
        yield Finding("standing limit", message, owing.mean_miss())
