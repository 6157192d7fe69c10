"""Holding jobs' swings down while the rest of the site climbs back.

A job that steps from its light phase to its heavy one takes no order, so the ramp's book always
keeps room for that: two fifths of the ramp on the reference site. A cap at the light phase slows
the job by a few percent, and frees that room for the jobs that wait. See journal/returns.md.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask, excess, select
from wattlease.control.budgets import PlainLimit
from wattlease.control.plan.launches import unlaunched
from wattlease.control.plan.planner import Plan
from wattlease.control.plan.raises import light_phase_w, pioneers
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.swing_sums import Swings, chance_of_a_step

LEAD_S = 2.0
"""Before an event ends, this long is allowed for handing the held jobs' watts to other jobs."""
BEGIN_S, END_S = 4.0, 0.2
"""Jobs are held once the climb would take the whole ramp for the first of these, and until the
other jobs' part of it would take the second."""
IDLE_S = 3.0
"""If the ramp has refused nothing for this long, the rest of the climb waits for other things."""
LEAST_WAITING = 8
"""Of servers. Fewer come back in lumps, and more room would hardly change their pace."""
LEAST_GAIN_S = 0.3
"""Each further job that is held gains less than the last, and this much is not worth holding."""
LEAST_STEP = 0.001
"""Of the ramp limit. A job with a smaller swing is never held."""


def is_ending(limits: list[PlainLimit], view: SiteSnapshot) -> bool:
    """Whether these are all events whose windows are open, and about to end."""
    soon = view.now + view.ratings.cap_settle_s + LEAD_S
    timed = (not (x.moving or x.after_s) and x.slack_w is None for x in limits)
    return bool(limits) and all(timed) and all(x.due <= view.now and x.end < soon for x in limits)


def steadied_servers(view: SiteSnapshot, goal: Plan, before: Mask, may_fall: Mask) -> Mask:
    """The servers to hold at their light phases in this round, given those of the round before.

    A job that is above its light phase is brought down to it only if its servers `may_fall`.
    """
    draws, site, units = view.draws, view.inventory.site, view.units
    step_w = ramp_limit.largest_step_w(site)
    waits = view.controlled & ((view.cap_w < goal.cap_w - 1) | (goal.run & ~view.run))
    is_long = bool(np.count_nonzero(waits) >= LEAST_WAITING)
    # Where a limit for each minute sets the pace, room in each second is of no use.
    if not (is_long or before.any()) or ramp_limit.top_pace_w_per_s(site) < step_w:
        return np.zeros_like(before)
    goal_w = draws.level_w(goal.cap_w, goal.run)
    short_w = (goal_w - draws.level_w(view.cap_w, view.run)) * (view.controlled & ~unlaunched(view))
    climb_w = float(short_w.sum(dtype=float))
    if not ((is_long := is_long and climb_w >= BEGIN_S * step_w) or before.any()):
        return before
    light_w = light_phase_w(view)
    able, withheld_w = _can_be_held(view, light_w), excess(goal_w - light_w)
    held = before & able
    if is_long:
        able &= before | may_fall | (view.cap_w <= light_w)
        worth = np.zeros(units.count, bool)
        worth[_worth_holding(view, able, climb_w, withheld_w)] = True
        held |= able & units.servers(worth)
    last_w = float(np.minimum(withheld_w, short_w)[held].sum(dtype=float))
    return held & (climb_w - last_w > END_S * step_w)


def steadied_caps_w(view: SiteSnapshot, cap_w: Floats, steadied: Mask) -> Floats:
    """A server may have been given another job since it was chosen, which allows no such cap."""
    held_w = np.maximum(np.floor(light_phase_w(view)), view.least_cap_w)
    return select(steadied, np.minimum(cap_w, held_w), cap_w)


def _can_be_held(view: SiteSnapshot, light_w: Floats) -> Mask:
    able: Mask = view.has_job & (light_w >= view.least_cap_w + 1) & ~pioneers(view)
    able[view.smoothed.servers[~view.smoothed.found]] = False
    return able


def _worth_holding(view: SiteSnapshot, able: Mask, climb_w: float, withheld_w: Floats) -> Ints:
    """The fewest units that make the climb nearly as short as it can be, the wildest first.

    The others' swings set its pace. Then the held units return, as slowly as if none were held.
    """
    site, units, chance = view.inventory.site, view.units, chance_of_a_step(view.job_period_s)
    steps_w, limit_w = units.sum(view.step_w), ramp_limit.largest_step_w(site)
    can = (steps_w > LEAST_STEP * limit_w) & (units.tally(able) > 0)
    rows = np.flatnonzero(can)
    rows = rows[np.argsort(-(steps_w * chance)[rows], kind="stable")]
    rest = Swings.of(steps_w[~can], view.job_period_s[~can])
    # Element `n` of each of these is for the first `n` units being held.
    free_w, chance = np.append(0.0, steps_w[rows][::-1]), np.append(0.0, chance[rows][::-1])
    swings = Swings(
        rest.total_w + np.cumsum(free_w)[::-1],
        np.maximum(rest.widest_w, np.maximum.accumulate(free_w)[::-1]),
        rest.variance + np.cumsum(free_w * free_w * chance)[::-1],
    )
    paces_w = ramp_limit.step_beside_w(site, 0.0) - swings.wildest_w
    paces_w = np.maximum(paces_w, ramp_limit.least_step_w(site))
    last_w = np.append(0.0, np.cumsum(units.sum(withheld_w * able)[rows])).clip(max=climb_w)
    climbs_s = (climb_w - last_w) / paces_w + last_w / paces_w[0]
    return rows[: int(np.argmax(climbs_s <= climbs_s.min() + LEAST_GAIN_S))]
