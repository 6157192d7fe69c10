"""The site's ramp limit, which the leader reads here and nowhere else.

The book in `control/ramp` grants every rise against these windows. The other functions say how
large a claim the book can ever grant, so that planning and admission lower only what it can bring
back: a gang that is frozen returns in one step.
"""

from typing import NamedTuple

from wattlease.model.lever import LARGEST_PULSE
from wattlease.model.minute_ramp import LARGEST_STEP, MINUTE_S, RISE_SHARE, USUAL_STEP, fall_w_per_s
from wattlease.model.site import Site
from wattlease.model.timing import NEVER

USABLE = 0.95
"""Of the ramp limit. The rest covers what estimates miss."""
LEAST = 0.2
"""Jobs come back at this share of the limit even if their own swings could fill it."""
LARGE_SWING = 0.3
"""Of the ramp limit. A job that moves by more at once is worth treating by itself."""
SWINGS_SHARE = 0.5
"""Of the ramp limit: what jobs' own swings are expected to leave for other rises."""
MOST_OVERHEAD_PER_W = 0.5
"""For each watt by which servers rise, a site meter shows at most this much in losses and fans."""


class RampWindow(NamedTuple):
    """Power may rise by at most `limit_w` within any stretch of `span_s`."""

    span_s: float
    limit_w: float


def windows(site: Site) -> tuple[RampWindow, ...]:
    """The site's limits, each of which gets a page of the book. The first is for one second."""
    return (RampWindow(1.0, site.ramp_mw_per_s * 1e6),)


def top_pace_w_per_s(site: Site) -> float:
    """No run of rises keeps up more than this."""
    return min(minute_w(site) / MINUTE_S, *(limit_w / span_s for span_s, limit_w in windows(site)))


def has_minute_limit(site: Site) -> bool:
    return site.ramp_mw_per_min is not None


def minute_w(site: Site) -> float:
    """The limit on a minute's rise or fall. It is on 10 s means."""
    return NEVER if site.ramp_mw_per_min is None else site.ramp_mw_per_min * 1e6


def sure_minute_pace_w_per_s(site: Site) -> float:
    """What that limit lets rises keep up, however large their steps."""
    at_meter = 1 + MOST_OVERHEAD_PER_W * site.is_metered
    return (RISE_SHARE / at_meter - LARGEST_STEP) * minute_w(site) / MINUTE_S


def fall_pace_w_per_s(site: Site) -> float:
    """Of glides, and of leases that end in turn."""
    return fall_w_per_s(minute_w(site) / 1e6)


def usual_move_w(site: Site) -> float:
    """The most that the leader lowers ahead of the raises that will make up for it."""
    return USUAL_STEP * minute_w(site)


def largest_dip_w(site: Site) -> float:
    """The most that may be stopped for some seconds, and then come back, with no event."""
    return LARGEST_STEP * minute_w(site)


def largest_step_w(site: Site) -> float:
    """The most that can come back at once, if nothing else rises."""
    return min(window.limit_w for window in windows(site))


def least_step_w(site: Site) -> float:
    """What may come back in a second, even if jobs' own swings could fill the limit."""
    return LEAST * largest_step_w(site)


def largest_pulse_w(site: Site) -> float:
    """The most that one job may pulse by, where its throttle stops all its ranks at once."""
    return LARGEST_PULSE * largest_step_w(site)


def step_beside_w(site: Site, taken_w: float) -> float:
    """The step that is left room for, with slack, when other rises have taken this much."""
    return USABLE * largest_step_w(site) - taken_w


def large_swing_w(site: Site) -> float:
    return LARGE_SWING * largest_step_w(site)


def beside_swings_w(site: Site) -> float:
    return SWINGS_SHARE * largest_step_w(site)
