"""Whether an event's older holds still carry it until its newest split applies.

That can be hours away, after an amendment whose deeper target is to apply later.
"""

from collections.abc import Iterator
from itertools import pairwise

from wattlease.fleet.negotiation import ShareTalks
from wattlease.fleet.sites import Sites
from wattlease.ledger.records import EventRecord
from wattlease.model.timing import NEVER


def short_until_s(
    event: EventRecord, talks: ShareTalks, sites: Sites, now_s: float
) -> float | None:
    """The end of the last stretch, before the window of `talks`, in which the holds fall short."""
    ends_s = (
        until_s
        for since_s, until_s, owed_w in _stretches(event, talks, now_s)
        if sum(_limits_w(talks, sites, since_s, until_s, now_s)) > owed_w
    )
    return max(ends_s, default=None)


def _stretches(
    event: EventRecord, talks: ShareTalks, now_s: float
) -> Iterator[tuple[float, float, float]]:
    """From when, until when, and what is owed. No hold begins or ends inside one."""
    holds = [hold for stake in talks.stakes.values() for hold in stake.holds]
    edges_s = sorted({at_s for it in holds for at_s in (it.due_s, it.end_s, it.until_s or NEVER)})
    for since, until, owed_w in event.spans():
        first_s = max(since.timestamp(), now_s)
        last_s = min(until.timestamp(), talks.window.due_s)
        if first_s < last_s:
            inside_s = (at_s for at_s in edges_s if first_s < at_s < last_s)
            for since_s, until_s in pairwise([first_s, *inside_s, last_s]):
                yield since_s, until_s, owed_w


def _limits_w(
    talks: ShareTalks, sites: Sites, since_s: float, until_s: float, now_s: float
) -> Iterator[float]:
    """The most that each site may draw in one stretch."""
    for site, stake in talks.stakes.items():
        contact = sites.contacts.get(site)
        limits_w = (
            hold.limit_w
            for hold in stake.holds
            if contact
            and hold.due_s <= since_s < min(hold.end_s, hold.until_s or NEVER)
            and contact.will_keep(hold, since_s, until_s)
            and not contact.has_lost(talks.event, hold, now_s)
        )
        yield min(limits_w, default=talks.peak_w(site))
