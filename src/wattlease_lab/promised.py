"""The figures that the docs promise, worked out afresh from a site's settings.

The product has its own. A check that borrowed them would move with a mistake in them.
"""

from math import ceil, inf

from wattlease.model.site import ServerType, Site
from wattlease.model.timing import Ratings, Timing

ALLOWED_FACTOR = 1.03
"""Power may be this many times an event's target."""
SILENT_SHARE = 0.05
"""The fault budget: this share of all servers may be cut off."""
LEAD_S = 14.1
"""The leader begins to shed at most this long before a deadline, by default."""
LEAST_RETURN_S = 60.0


SHARE_PREFIX = "fleet:"
"""At a site, the ids of the events that make up its shares of a fleet's events begin so."""


def safe_cap_w(kind: ServerType) -> float:
    return kind.min_cap_w if kind.safe_cap_w is None else kind.safe_cap_w


def cap_check_s(ratings: Ratings) -> float:
    """From a cap command until the meter has shown whether it worked."""
    return ratings.cap_settle_s + ratings.meter_lag_s


def self_cap_s(timing: Timing, ratings: Ratings) -> float:
    """A lease, the guard's wait, one cap command that is ignored, and one that works."""
    return timing.lease_s + timing.guard_s + cap_check_s(ratings) + ratings.cap_settle_s


def stuck_pause_s(timing: Timing, ratings: Ratings) -> float:
    """From a lease's end: the guard's wait, and three cap commands that are seen to fail."""
    return timing.guard_s + 3 * cap_check_s(ratings)


def lead_s(timing: Timing, ratings: Ratings) -> float:
    """Four failovers, the orders' trip, and the time for servers that get none to cap."""
    return 4 * failover_s(timing) + timing.reach_s + self_cap_s(timing, ratings)


def longest_grace_s(site: Site) -> float:
    """The ride-through, and the whole minutes that the site then takes from its peak to safe caps.

    It falls at 70% of `ramp_mw_per_min`, and after a ride-through at half of `ramp_mw_per_s`.
    """
    mw_per_min = 0.7 * (site.ramp_mw_per_min or inf)
    mw_per_min = min(mw_per_min, 30 * site.ramp_mw_per_s if site.ride_through_s else inf)
    kinds = (site.type_named[server.type] for server in site.servers)
    fall_mw = sum(kind.peak_w - safe_cap_w(kind) for kind in kinds) / 1e6
    return site.ride_through_s + 60.0 * ceil(fall_mw / mw_per_min)


def shortest_lease_s(site: Site) -> float:
    return site.timing.lease_s - site.timing.renew_s


def return_s(site: Site) -> float:
    """From a release until every job can be back at full power, with a whole baseline of that."""
    kinds = (site.type_named[server.type] for server in site.servers)
    all_mw = sum(kind.peak_w - kind.idle_w for kind in kinds) / 1e6
    return max(all_mw / site.ramp_mw_per_s + 10, LEAST_RETURN_S)


def failover_s(timing: Timing) -> float:
    """The slowest election, and two turns of the relays."""
    return 2 * timing.election_s + 2 * timing.relay_s
