"""A call is one change that a client asks for, however many copies of it are sent."""

from datetime import UTC, datetime
from typing import NamedTuple

from msgspec import Struct

from wattlease.model.timing import LeaseTime

LONGEST_CALL_S = 600.0
"""No expiry is further off. With the rate limits, this bounds what the ledger remembers."""
REMEMBERED_S = 60.0
"""Past a copy's expiry, since a client that corrects its clock gives the next a later one."""
PROMPT_S = 0.1
"""A request that reaches the leader within this has lost no time. Calendars differ by a little."""


class Call(Struct, frozen=True, array_like=True, gc=False):
    key: str
    """A digest of the token, the client's id for the call, and the request."""
    expires_s: float
    """On the cluster's calendar. A copy that reaches the leader later does nothing."""
    sent_s: float | None = None
    """When its first copy was sent, on the same calendar."""


class RequestArrival(NamedTuple):
    """How a request got to its turn, on the leader's clock."""

    at: LeaseTime
    serving_since: LeaseTime
    """When this leader became ready for requests."""
    quorum_at: LeaseTime


def held_up_since(call: Call | None, now_s: float) -> datetime | None:
    """When a call was first sent, if it has lost time since. Its deadline runs from then."""
    if call is None or call.sent_s is None or call.sent_s > now_s - PROMPT_S:
        return None
    return datetime.fromtimestamp(call.sent_s, UTC)
