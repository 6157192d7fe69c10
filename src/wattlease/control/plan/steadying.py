"""Holding large gangs' swings down while the site climbs to a limit that has leapt up.

A gang that steps from its light phase to its heavy one takes no order, so the ramp's book always
keeps room for that: over a third of the ramp on the reference site. A cap at the light phase slows
the gang by about 2%, and frees that room for the jobs that wait. See journal/standing-limits.md.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask, select
from wattlease.control.plan.planner import Plan
from wattlease.control.plan.raises import light_phase_w
from wattlease.control.servers.snapshot import SiteSnapshot

BEGIN_S, END_S = 4.0, 0.5
"""Gangs are held once the climb would take the whole ramp for the first of these, and until it
would take the second. A shorter climb is half over before their caps have settled."""
LEAST_GAIN = 3.0
"""The climb must also be this many times their swings, and they are let go once it is less than
those. So a small gap that lasts holds nobody, however tight the ramp limit is."""
LEAST_WAITING = 100
"""Of servers. Fewer come back in lumps, and more room would hardly change their pace."""


def steadied_servers(view: SiteSnapshot, goal: Plan, before: Mask) -> Mask:
    """The servers to hold at their light phases in this round, given those of the round before."""
    draws, site = view.draws, view.inventory.site
    short_w = draws.level_w(goal.cap_w, goal.run) - draws.level_w(view.cap_w, view.run)
    short_w *= view.controlled & ~before
    climb_w, step_w = float(short_w.sum(dtype=float)), ramp_limit.largest_step_w(site)
    # Where a limit for each minute sets the pace, room in each second is of no use.
    if climb_w < END_S * step_w or ramp_limit.top_pace_w_per_s(site) < step_w:
        return np.zeros_like(before)
    if climb_w >= BEGIN_S * step_w and np.count_nonzero(short_w > 0) >= LEAST_WAITING:
        more = before | view.units.servers(_worth_holding(view, climb_w / step_w))
        if climb_w > LEAST_GAIN * view.step_w[more].sum():
            return more & _can_be_held(view)
    return before & _can_be_held(view) & bool(climb_w > view.step_w[before].sum())


def steadied_caps_w(view: SiteSnapshot, goal: Plan, steadied: Mask) -> Floats:
    return select(steadied, np.minimum(goal.cap_w, np.floor(light_phase_w(view))), goal.cap_w)


def _can_be_held(view: SiteSnapshot) -> Mask:
    able: Mask = view.has_job & view.measured & (light_phase_w(view) >= view.least_cap_w + 1)
    able[view.smoothed.servers] = False
    return able


def _worth_holding(view: SiteSnapshot, climb_s: float) -> Mask:
    """The units that free more of the ramp during the climb than their own return then takes.

    The book keeps four deviations of all swings together. A unit with a share `x` of their variance
    frees `2 x` deviations in each second, and its return claims its step once.
    """
    step_w = view.units.sum(view.step_w)
    variances = step_w * step_w * np.minimum(2 / view.job_period_s, 1)
    freed_w = 2 * variances / max(float(np.sqrt(variances.sum())), 1.0)
    return np.greater(freed_w * climb_s, step_w)
