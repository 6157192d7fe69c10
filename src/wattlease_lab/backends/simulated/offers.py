"""An offer that is taken at once must be accepted, unless its terms no longer stand."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from wattlease.model.site import Site
from wattlease_lab import promised
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.firings import booked
from wattlease_lab.checks.limit_feeds import feeds
from wattlease_lab.checks.misses import wait
from wattlease_lab.record import DrillRecord, EventAnswer, EventSent, MeterTrace

BASELINE_SLACK = 0.003
"""The share by which the manual says that a baseline may fall under an offer."""


class Quote(NamedTuple):
    source: str
    asked_s: float
    offer_mw: float
    baseline_mw: float
    for_a_limit: bool = False


class RefusedOffer(NamedTuple):
    quote: Quote
    sent: EventSent
    answer: EventAnswer


def check(
    refused: Iterable[RefusedOffer],
    acceptances_s: list[tuple[float, float]],
    elected_s: list[float],
    meter: MeterTrace,
    site: Site,
) -> Iterator[Finding]:
    """`acceptances_s`: when each accepted request was sent, and when it was answered."""
    for each in refused:
        quote, sent, answer = each
        overtaken = any(
            sent_s <= answer.t_s and answered_s >= quote.asked_s
            for sent_s, answered_s in acceptances_s
        )
        excuses = {
            "another commitment came between": overtaken,
            # An offer promises a level, and only a drop goes on top of other programmes.
            "a limit's offer was taken as a drop": quote.for_a_limit and answer.stacked_mw > 0,
            "the baseline fell": _baseline_fell(each),
            "the deadline had no room for a failover": _lost_to_failover(
                each, elected_s, meter, site
            ),
        }
        yield Finding(
            "offer",
            f"{sent.id}: {quote.offer_mw:.6g} MW was offered ({quote.source}) at "
            f"{quote.asked_s:.2f} s and refused at {answer.t_s:.2f} s, with "
            f"{answer.feasible_mw} MW on offer ({answer.reason})",
            wait("offer", quote.asked_s, answer.t_s),
            next((excuse for excuse, holds in excuses.items() if holds), ""),
        )


def bookings_s(record: DrillRecord) -> Iterator[tuple[float, float]]:
    """When each accepted reserve or standing limit was sent, and when it was answered."""
    for reserve, answer in booked(record):
        yield from [(reserve.t_s, answer.t_s)] * (answer.result == "accepted")
    for feed in feeds(record):
        yield from [(feed.sent.t_s, feed.answer.t_s)] * (feed.answer.result == "accepted")


def _baseline_fell(refused: RefusedOffer) -> bool:
    """An offer is a floor. From a baseline that has fallen past its slack, the drop is deeper."""
    return refused.answer.baseline_mw < refused.quote.baseline_mw * (1 - BASELINE_SLACK)


def _lost_to_failover(
    refused: RefusedOffer, elected_s: list[float], meter: MeterTrace, site: Site
) -> bool:
    """A new leader had no time to reach every server, and to pause jobs if none had been."""
    quote, sent, answer = refused
    room_s = promised.failover_s(site.timing) + site.timing.reach_s + site.ratings.pause_settle_s
    if sent.start_s + sent.deadline_s - sent.t_s >= room_s:
        return False
    since_s = max(sent.t_s, answer.t_s - promised.failover_s(site.timing))
    took_over_s = max((at_s for at_s in elected_s if since_s <= at_s <= answer.t_s), default=None)
    if took_over_s is None:
        return False
    power_w = meter.between(sent.t_s, answer.t_s).power_w(sent.scope)
    shed = len(power_w) > 0 and power_w[-1] <= (answer.baseline_mw - quote.offer_mw) * 1e6
    needed_s = site.timing.reach_s + (0.0 if shed else site.ratings.pause_settle_s)
    return sent.start_s + sent.deadline_s - took_over_s < needed_s
