"""What a site tells its fleet.

A site's *share* of a fleet's event is a set of *holds*. Each hold is an ordinary event in the
site's log: one limit, for one window, which never changes. The lowest of them rules. So the fleet
tightens a share by adding a hold, and loosens it by releasing one.
"""

from typing import Annotated

from msgspec import Meta, Struct

from wattlease.model.baselines import BaselineDoubt
from wattlease.model.seconds import EventSeconds
from wattlease.model.views import ServerCounts

HOLD_PREFIX = "fleet:"
"""The id of every hold begins with this."""
LIMIT_SUFFIX = ":limit"
"""The id of a hold ends with this if the fleet was asked for a limit, which adds to no drop."""
PADDING_S = 2.0
"""A fleet widens each window by up to this much, for the difference between calendars."""
MAX_LIVE_HOLDS = 1000
"""Half of a site's live events, so that a fleet always leaves room for the site's own."""
MOST_SKEW_S = 0.5
"""Sites' readings are added second by second, so their calendars must agree to within this."""

QUOTE_LIFE_S = 5.0
"""A site stands by a quote for this long. The quote may be 1.5 s old when a fleet makes an offer,
which stands for 2 s. The fleet may then wait 1.2 s for a lost site, before it asks the others."""

LogPlace = tuple[int, int]
"""A site's history, and an index in its log. Answers that arrive late are put in order by it."""
Watts = Annotated[float, Meta(ge=0, le=1e12)]


class ShareQuote(Struct, frozen=True):
    """The lowest limit that a site would hold."""

    floor_w: Watts
    limited_by: str
    slack_w: Watts = 0.0
    """It will most likely take this much less, for a baseline that has moved since an offer."""


class ShareState(Struct, frozen=True):
    """One share, as the site's log has it."""

    place: LogPlace
    held: dict[str, bool] = {}
    """The holds in force or booked, by id: whether servers confirmed their orders for each."""
    refused: dict[str, ShareQuote] = {}
    """Only in the answer to the request that asked for them."""
    withdrawn: bool = False
    """The site's operator has taken the site out of this event."""
    history: int | None = None
    """With `withdrawn`, from format 6: the fleet's log whose event that was."""


class ShareSeconds(EventSeconds, frozen=True):
    """One page of the seconds of a share."""

    start_load_w: Watts | None = None
    """The site's baseline as the share began, once it has logged that."""
    sold_w: list[tuple[float, Watts]] = []
    """From each Unix time on: the drop that the site has sold to its own other buyers."""
    estimated_w: list[Watts] = []
    """For each of `runs`: the part of its likely power that no meter showed."""


class SiteFacts(Struct, frozen=True):
    """What a fleet must know of a site even while it cannot reach it."""

    baseline_w: Watts
    fallen_w: Watts
    """Load that has ended since the baseline was read, as in `EventView.fallen_mw`."""
    peak_w: Watts
    """The most that the site can draw."""
    history: int


class SiteTerms(Struct, frozen=True):
    """What a site could give, and at what cost. These are hints: only a logged hold counts."""

    floors: list[tuple[float, ShareQuote]]
    """By deadline in seconds, the shortest first."""
    prices: list[tuple[float, Watts]]
    """The logarithm of a price in work for each watt, rising, and what the site then draws."""
    safe_w: Watts
    """The most that it draws with no controllers..."""
    safe_s: float
    """...from this long after it has lost them."""
    lead_s: float
    """It sheds at once for a hold that is due within this time, and confirms before it answers."""
    work: float
    """Its rate of work with nothing held back: the sum of its jobs' servers' weights."""
    longest_s: float | None = None
    """Its operator allows no longer share. The floors are for shares of at most this length."""
    pace_w_per_s: float | None = None
    """With `ramp_mw_per_min`: a fall that is quicker than this is steep."""


class SiteOutlook(Struct, frozen=True):
    """The answer to a fleet's poll."""

    place: LogPlace
    calendar_s: float
    tied: bool
    """False until the fleet has tied the site to itself, and again after the site is restored."""
    facts: SiteFacts
    terms: SiteTerms
    power_w: Watts
    estimated_w: Watts
    work_share: float
    steady: bool
    servers: ServerCounts
    jobs: dict[str, int]
    risks: list[str]
    """The ids of the holds that it cannot vouch for."""
    own_limit: tuple[Watts, float] | None
    """The lowest target of its own events that is in force, and the Unix time of its end."""
    digest: int
    shares: dict[str, ShareState] | None
    """By event, those with a live hold. None if they are as the poll's `digest` said."""
    sure: bool = True
    """False if the site itself would refuse a drop from its baseline."""
    era: str = ""
    """Its calendar has not stepped while this has been the same. Empty between two eras."""
    doubt: BaselineDoubt | None = None
    """Of its baseline."""
