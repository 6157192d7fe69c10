"""The site's ramp limit, which the leader reads here and nowhere else.

The book in `control/ramp` grants every rise against these windows. The other functions say how
large a claim the book can ever grant, so that planning and admission lower only what it can bring
back: a gang that is frozen returns in one step, and slices leave a ripple for as long as they last.
"""

from typing import NamedTuple

from msgspec.structs import replace

from wattlease.model.job_terms import SliceTerms
from wattlease.model.minute_ramp import LARGEST_STEP, MINUTE_S, RISE_SHARE, USUAL_STEP, fall_w_per_s
from wattlease.model.site import Site
from wattlease.model.slices import LARGEST_PULSE
from wattlease.model.timing import NEVER

USABLE = 0.95
"""Of the ramp limit. The rest covers what estimates miss."""
TOLERATED_RIPPLE = 0.3
"""A ripple of this share of the ramp limit is left alone: one gang can make nearly as much."""
MOST_RIPPLE = 0.5
"""No promise counts on slices that would make more. The rest is for swings and cut-off servers."""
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
    """The limit on a minute's rise or fall. It is on 10 s means, so no ripple counts against it."""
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


def largest_pulse_w(site: Site) -> float:
    """The most that one job's slice may rise by."""
    return LARGEST_PULSE * largest_step_w(site)


def step_beside_w(site: Site, taken_w: float) -> float:
    """The step that is left room for, with slack, when other rises have taken this much."""
    return USABLE * largest_step_w(site) - taken_w


def tolerated_ripple_w(site: Site, room_w: float = NEVER) -> float:
    """From trough to peak. `room_w` is what other rises leave of the limit."""
    return min(TOLERATED_RIPPLE * largest_step_w(site), room_w)


def most_ripple_w(site: Site, room_w: float = NEVER) -> float:
    return min(MOST_RIPPLE * largest_step_w(site), room_w)


def as_it_was(site: Site, now: SliceTerms, then: SliceTerms) -> Site:
    """A site that would give a job of one workload the slices that it got under earlier terms."""
    if now == then:
        return site
    scale = max(now.step_w, 1.0) / max(then.step_w, 1.0)
    return replace(
        site,
        ratings=replace(site.ratings, clock_error_s=then.clock_error_s),
        ramp_mw_per_s=then.ramp_mw_per_s * scale,
        ramp_mw_per_min=then.ramp_mw_per_min and then.ramp_mw_per_min * scale,
    )
