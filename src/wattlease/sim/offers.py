"""An offer that is taken at once must be accepted, unless its terms no longer stand."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from wattlease.drill.checks.findings import Finding
from wattlease.drill.record import EventAnswer, EventSent, Fault
from wattlease.model.site import Site

QUICKEST_ORDER_S = 0.1
"""Orders cannot be sent, obeyed and confirmed in less."""
_CONTROLLERS = ("leader", "follower", "controller")


class Quote(NamedTuple):
    source: str
    asked_s: float
    offer_mw: float


class RefusedOffer(NamedTuple):
    quote: Quote
    sent: EventSent
    answer: EventAnswer


def check(
    refused: Iterable[RefusedOffer],
    acceptances_s: list[tuple[float, float]],
    faults: list[Fault],
    site: Site,
) -> Iterator[Finding]:
    for quote, sent, answer in refused:
        overtaken = any(
            sent_s <= answer.t_s and answered_s >= quote.asked_s
            for sent_s, answered_s in acceptances_s
        )
        if not (overtaken or _lost_to_failover(sent, answer, faults, site)):
            yield Finding(
                "offer",
                f"{sent.id}: {quote.offer_mw:.6g} MW was offered ({quote.source}) at "
                f"{quote.asked_s:.2f} s and refused at {answer.t_s:.2f} s, with "
                f"{answer.feasible_mw} MW on offer ({answer.reason})",
            )


def _lost_to_failover(
    sent: EventSent, answer: EventAnswer, faults: list[Fault], site: Site
) -> bool:
    """An offer allows for one failover, unless that leaves too little time even for a pause."""
    struck = any(
        (fault.target in _CONTROLLERS and fault.phase == "begin")
        and sent.t_s - site.timing.failover_s <= fault.t_s <= answer.t_s
        for fault in faults
    )
    left_s = sent.start_s + sent.deadline_s - answer.t_s
    return struck and left_s < site.ratings.pause_settle_s + QUICKEST_ORDER_S
