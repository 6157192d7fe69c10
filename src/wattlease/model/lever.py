"""The lever: how one number of watts, a server's *level*, becomes a cap and a throttle.

A level at or above the server's lowest cap is just a cap. A level below it is the lowest cap and a
throttle, whose *share* takes that cap down to the level. With an idle draw of 1,000 W and a lowest
cap of 5,000 W, a level of 2,000 W is that cap and a share of a quarter. So a level is a ceiling,
whatever the job wants, and the leader and the agent agree on it with no further message.

A throttle acts in about 0.2 s and a cap in about 2 s. journal/one-lever.md has the options.
"""

from math import ceil, sqrt
from typing import Any, NamedTuple

from wattlease.model.jobs import JobSpec
from wattlease.model.minute_ramp import MINUTE_S
from wattlease.model.site import ServerType, Site
from wattlease.model.timing import Ratings

LEAST_RUN = 0.25
"""The least share for a job that says nothing: limits on progress stretch, as heartbeats do not."""
STATED_MARGIN = 1.005
"""A job that states its own least share gets this much of it, since hardware rounds a share."""
LEAST_SHARE = 0.1
"""No throttle goes lower. A frozen job has this one too, since queued work can outlast a stop."""
THROTTLE_SLOWDOWN = 1.05
"""A throttled job's speed is its share to this power."""
LARGEST_PULSE = 0.3
"""Of the ramp limit. A larger gang is not slowed by a throttle that stops all its ranks at once."""

SLOPE_S, SLOPE_STEPS = 1.0, 5
"""A throttle is loosened evenly over this time, in steps that each take a throttle's own time."""

DIP_HOLD_S, DIP_RETURN_S = 0.5, 3.5
"""A server that is sent to its floor *dips*: its throttle goes under its job's least share, to give
at once what its cap has yet to give. It stays there for the first time, and returns in the second.
"""
DIPPING_CAP_S = 2.5
"""A slower cap would not have bitten by then, so its server would rise again past its floor."""
DIPS_RAMP_SHARE = 0.5
"""Of the ramp limit: the most that all servers may rise by together, as they return from dips."""

TIMED_SHARE = 0.6
"""A *shallow* throttle, which leaves more, is timed only on a job that the lowest cap already holds
down. Its job's own swings, or the cap's fall, would otherwise hide what it gives."""
TIMED_SPAN = 10
"""None is timed on a job that draws under this many of its meter's deviations above idle."""
MOST_SHALLOW_ERROR = 0.13
"""Nor is a shallow one with a larger `shallow_error`. On usual meters that is a share of 0.85."""


def is_worth_timing(draw_w: Any, idle_w: Any, ratings: Ratings) -> Any:
    """For one server, or for arrays."""
    return draw_w - idle_w > TIMED_SPAN * ratings.meter_noise * draw_w + 1


def shallow_error(share: Any, knee_w: Any, idle_w: Any, ratings: Ratings) -> Any:
    """The deviation of two readings' difference, as a part of what a shallow throttle takes."""
    return sqrt(2) * ratings.meter_noise * knee_w / ((1 - share) * (knee_w - idle_w) + 1e-6)


def least_share(spec: JobSpec) -> float:
    """The deepest throttle that a job allows, but for its `speed_floor`. 1 allows none."""
    if spec.pause == "never" or spec.full_speed:
        return 1.0
    if spec.least_run is None:
        return LEAST_RUN if spec.pause == "slice" else LEAST_SHARE
    return min(max(spec.least_run * STATED_MARGIN, LEAST_SHARE), 1.0)


class SpeedFloor(NamedTuple):
    """What keeps a job at its `least_speed`. Both are 0 for a job that has none."""

    level_w: float = 0.0
    """No order, lapse or guard takes its servers under this level."""
    share: float = 0.0
    """The throttle at that level, which is 1 if the level is a cap."""


def speed_floor(spec: JobSpec, site: Site) -> SpeedFloor:
    """At the top of its declared swing, where a cap costs it most. journal/least-speed.md."""
    if spec.least_speed is None:
        return SpeedFloor()
    workload = site.workload_named[spec.workload]
    kind, slowdown = site.type_named[workload.server_type], workload.slowdown
    span_w = max(min(workload.busy_w * (1 + workload.swing), kind.peak_w) - kind.idle_w, 1.0)
    capped_speed = min((kind.min_cap_w - kind.idle_w) / span_w, 1.0) ** slowdown
    if capped_speed < spec.least_speed:
        cap_w = ceil(kind.idle_w + span_w * spec.least_speed ** (1 / slowdown))
        return SpeedFloor(min(cap_w, kind.peak_w), 1.0)
    needed = (spec.least_speed / capped_speed) ** (1 / THROTTLE_SLOWDOWN)
    # The margin also keeps the share from being `LEAST_RUN`, which would let the job dip.
    share = min(ceil(max(needed, least_share(spec)) * 1000) / 1000 * STATED_MARGIN, 1.0)
    return SpeedFloor(floor_w(kind, share), share)


def may_dip(least_share: Any) -> Any:
    """Only a job that states no least share does. It still runs for a fifth of any 20 s."""
    return least_share == LEAST_RUN


def floor_w(kind: ServerType, share: float) -> float:
    """The level for a least share. It is a whole number, so that every machine gets the same."""
    return min(ceil(kind.idle_w + share * (kind.min_cap_w - kind.idle_w) - 0.01), kind.min_cap_w)


def dip_factors(site: Site) -> dict[str, float]:
    """By server type: a dip takes a throttle down to this much of its job's least share.

    A whole dip is the one that reaches the floor from the server's peak. A site whose ramp limit
    could not bear the return from that gets only a part of it.
    """
    whole, return_w = {}, 0.0
    for kind in site.server_types:
        span_w = kind.min_cap_w - kind.idle_w
        whole[kind.name] = depth = 1 - span_w / max(kind.peak_w - kind.idle_w, 1.0)
        return_w += site.count_of_type[kind.name] * span_w * LEAST_RUN * depth
    pace_mw = min(site.ramp_mw_per_s, (site.ramp_mw_per_min or float("inf")) / MINUTE_S)
    part = min(DIPS_RAMP_SHARE * pace_mw * 1e6 * DIP_RETURN_S / max(return_w, 1.0), 1.0)
    part *= site.ratings.cap_settle_s <= DIPPING_CAP_S
    return {name: round(1 - part * depth, 3) for name, depth in whole.items()}
