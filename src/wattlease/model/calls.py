"""A call is one change that a client asks for, however many copies of it are sent."""

from msgspec import Struct

LONGEST_CALL_S = 600.0
"""No expiry is further off. With the rate limits, this bounds what the ledger remembers."""
REMEMBERED_S = 60.0
"""Past a copy's expiry, since a client that corrects its clock gives the next a later one."""


class Call(Struct, frozen=True, array_like=True, gc=False):
    key: str
    """A digest of the token, the client's id for the call, and the request."""
    expires_s: float
    """On the cluster's calendar. A copy that reaches the leader later does nothing."""
