"""The sum of the caps granted, which holds whatever the jobs want."""

import numpy as np

from wattlease.control.arrays import Floats, Mask, enough
from wattlease.control.limits import Levels
from wattlease.control.picture import Picture
from wattlease.control.planner import Plan
from wattlease.control.raising import Raises
from wattlease.control.shedding import Shed


def most_w(picture: Picture, levels: Levels) -> float:
    """What a scope's servers may be granted."""
    limit = levels.limit
    overhead_w = picture.overhead_w * (limit.scope < 0)
    return limit.target_w * picture.inventory.policy.sum_share - overhead_w


def rises_w(picture: Picture, raises: Raises, levels: Levels) -> Floats:
    """What each raise adds to a scope's sum."""
    cap_w, run = picture.cap_w.copy(), picture.run.copy()
    cap_w[raises.servers], run[raises.servers] = raises.cap_w, True
    rise_w = picture.charge_w(cap_w, run) - picture.charge_w(picture.cap_w, picture.run)
    return (rise_w * picture.inventory.within(levels.limit.scope))[raises.servers]


def spare_w(picture: Picture, levels: Levels) -> float:
    """Room under the bound by acknowledged orders alone."""
    granted_w = picture.inventory.total(picture.granted_w(levels.at), levels.limit.scope)
    return most_w(picture, levels) - granted_w


def lower(picture: Picture, shed: Shed, plan: Plan, levels: Levels, next_w: float) -> None:
    """Move jobs to the plan, those furthest above it first, until `next_w` more would fit."""
    gangs, scope = picture.gangs, levels.limit.scope
    charge_w = np.where(
        picture.controlled, picture.charge_w(shed.cap_w, shed.run), picture.granted_w(levels.at)
    )
    needed_w = picture.inventory.total(charge_w, scope) + next_w - most_w(picture, levels)
    if needed_w <= 0:
        return
    planned_w = picture.charge_w(gangs.spread(plan.cap_w), ~gangs.servers(plan.paused))
    saved_w = gangs.sum(np.maximum(charge_w - planned_w, 0) * picture.controlled)
    above = np.flatnonzero(saved_w * picture.jobs_within(scope) > 0)
    above = above[np.argsort(-(saved_w / (gangs.size * picture.job_want_w))[above], kind="stable")]
    jobs: Mask = np.zeros(gangs.count, bool)
    jobs[above[: enough(saved_w[above], needed_w)]] = True
    shed.take(plan, jobs)
