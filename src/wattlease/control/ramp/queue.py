"""Turning the raises that a plan wants into claims on the book."""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Ints, Mask, first_of_run
from wattlease.control.plan.raises import Raises, swing_lifted_w
from wattlease.control.ramp.claims import TIMED_SHARES, Cause, Course, Priority, RiseClaims
from wattlease.control.ramp.swings import HeldSwings
from wattlease.control.servers.snapshot import SiteSnapshot


def within_reach(raises: Raises, snapshot: SiteSnapshot) -> Mask:
    """Up to the first job that could not fit even in an empty book."""
    rise_w = raises.quick_w + raises.slow_w + raises.slope_w
    before_w = np.maximum.accumulate(np.cumsum(rise_w, dtype=float) - rise_w)
    job_begins = first_of_run(snapshot.units.row[raises.servers])
    return before_w[job_begins] <= ramp_limit.largest_step_w(snapshot.inventory.site)


def as_claims(
    raises: Raises, snapshot: SiteSnapshot, priority: Priority, swings: HeldSwings
) -> RiseClaims:
    """Each begins as its agent takes the raise, which expires if that is too late."""
    at, now = raises.servers, snapshot.now
    watts = np.zeros((len(Course), len(at)))
    watts[Course.STEP], watts[Course.SLOPE] = raises.quick_w, raises.slope_w
    after, site = swings.after_each(raises), snapshot.inventory.site
    # The swings' claim has the rest of a swing, unless they are too wild to be left their room.
    has_room = after.wildest_w < ramp_limit.step_beside_w(site, ramp_limit.least_step_w(site))
    slow_w = raises.slow_w - swing_lifted_w(snapshot, raises) * has_room
    watts[cap_courses(at, snapshot), np.arange(len(at))] = slow_w
    latest, unit = now + site.timing.raise_s, snapshot.units.row[at]
    return RiseClaims(Cause.RAISE, watts, now, latest, priority, unit, after)


def cap_courses(servers: Ints, snapshot: SiteSnapshot) -> Ints:
    """For each of these servers: the `Course` of a raise of its cap."""
    inventory = snapshot.inventory
    by_type = np.full(len(inventory.timed_share), Course.CAP)
    for course, share in TIMED_SHARES.items():
        by_type[inventory.timed_share == share] = course
    return by_type[inventory.type[servers]]
