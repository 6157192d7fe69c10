"""The evidence for a verdict: stretches of a window, and what the bounds on power showed."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

Verdict = Literal["none", "pending", "kept", "missed", "unknown", "short"]
"""A firing or a mandatory order is `short` if all that the site could give was too little."""
Reason = Literal[
    "under_limit",
    "over_limit",
    "mean_over",
    "unread",
    "limit_in_doubt",
    "mean_in_doubt",
    "load_in_doubt",
    "calendar_stepped",
    "too_little_load",
    "order_unmet",
]
NO_DOUBTS: tuple[Reason, ...] = ("under_limit", "too_little_load", "order_unmet")
"""A window with no other findings was kept."""

MEANING: dict[Reason, str] = {
    "under_limit": "power was shown to be under the limit",
    "over_limit": "power was over the limit",
    "mean_over": "mean power was over the target",
    "unread": "too few meters were read, or the site's was not believed",
    "limit_in_doubt": "power may have been over the limit",
    "mean_in_doubt": "mean power may have been over the target",
    "load_in_doubt": "the load from which the drop is owed is not known",
    "calendar_stepped": "the controllers' calendar was stepped",
    "too_little_load": "the load was too low for the whole reserve to be firm",
    "order_unmet": "power was not shown to be at the level that was ordered",
}


class Stretch(Struct, frozen=True):
    """The powers are those of the stretch's worst second, or for a mean the window's."""

    reason: Reason
    since: datetime
    until: datetime
    owed_mw: float
    low_mw: float = 0.0
    high_mw: float | None = None
    """None where nothing bounds it."""
