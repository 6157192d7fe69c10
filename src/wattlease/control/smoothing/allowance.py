"""How large a step each job may take by itself, so that together they keep the ramp limit."""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.swing_sums import Swings
from wattlease.model.site import Site

LEAST_ALLOWED = 0.02
"""Of the ramp limit. Smaller swings are never smoothed, however many there are."""
BISECTIONS = 12
SLACK = 0.95
"""An allowance is set this far under the most that fits, so that one more job seldom moves it."""
WORTH_RAISING = 1.3
"""It is raised only once this many times as much would fit."""


def least_allowed_w(site: Site) -> float:
    return LEAST_ALLOWED * ramp_limit.largest_step_w(site)


def _bearable_w(site: Site) -> float:
    """Swings need no smoothing if they leave the ramp its least pace, and room for one server."""
    server_w = max(kind.peak_w - kind.idle_w for kind in site.server_types)
    return ramp_limit.step_beside_w(site, max(ramp_limit.least_step_w(site), server_w))


def next_allowed_w(view: SiteSnapshot, was_w: float, steps_w: Floats, fixed_w: Floats) -> float:
    """The largest step that any one job may keep. It is infinite if no job needs smoothing.

    The arrays are by job: its whole step, and the part of that which no cap takes.
    """
    site, period_s = view.inventory.site, view.job_period_s
    room_w = max(min(_bearable_w(site), ramp_limit.beside_swings_w(site)), least_allowed_w(site))
    low_w, high_w = least_allowed_w(site), room_w
    wide = steps_w > low_w
    rest = Swings.of(steps_w[~wide], period_s[~wide])
    steps_w, fixed_w, period_s = steps_w[wide], fixed_w[wide], period_s[wide]

    def fits(allowed_w: float, most_w: float = room_w) -> bool:
        own = Swings.of(np.minimum(steps_w, fixed_w + allowed_w), period_s)
        widest_w = np.maximum(own.widest_w, rest.widest_w)
        both = Swings(own.total_w + rest.total_w, widest_w, own.variance + rest.variance)
        return bool(both.wildest_w <= most_w)

    if not wide.any() or fits(NEVER, _bearable_w(site) * (1.0 if was_w == NEVER else SLACK)):
        return NEVER
    if not fits(low_w):  # No cap can keep the limit, so none is made deeper for those jobs' sake.
        fixed_w = np.zeros_like(fixed_w)
    if was_w <= room_w and fits(was_w) and not fits(WORTH_RAISING * was_w):
        return was_w
    for _ in range(BISECTIONS):
        middle_w = (low_w + high_w) / 2
        low_w, high_w = (middle_w, high_w) if fits(middle_w) else (low_w, middle_w)
    return max(SLACK * low_w, least_allowed_w(site))
