"""Turning the raises that a plan wants into claims: which may go now, and in what order."""

from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask, first_of_run
from wattlease.control.plan.raises import Raises
from wattlease.control.plan.rooms import WantedRises
from wattlease.control.ramp.claims import TIMED_SHARES, Cause, Course, Priority, RiseClaims
from wattlease.control.ramp.releases import Releases, allowed_ripple_w
from wattlease.control.ramp.ripple import SiteRipple
from wattlease.control.ramp.swings import HeldSwings
from wattlease.control.servers.snapshot import SiteSnapshot


class RaiseQueue(NamedTuple):
    releases: Releases
    """The raises, with the slices that they end."""
    fills_gap: bool
    """They end slices that make the ripple too large, each during its own slice."""
    needed: bool
    """The first goes even if the ripple has no room for it, since waiting would not help."""


def line_up(
    raises: Raises, snapshot: SiteSnapshot, ripple: SiteRipple, wanted: WantedRises, free_w: float
) -> RaiseQueue:
    """The first of these raises, in an order that keeps the slices even."""
    # Slices must end somehow, unless a limit keeps others that they would leave uneven.
    first = bool(wanted.first[raises.servers].any())
    needed = first or not wanted.slices_stay
    releases = Releases(raises, snapshot)
    if is_outgrown(ripple, snapshot) and len((mends := releases.mending(ripple.likely_w)).servers):
        return RaiseQueue(Releases(mends, snapshot), fills_gap=True, needed=needed)
    past_room = first or (needed and not _silent_slices_need_others(ripple, snapshot))
    balanced = releases.in_balance(ripple.hedged_w, free_w, past_room)
    return RaiseQueue(Releases(balanced, snapshot), fills_gap=False, needed=needed)


def _silent_slices_need_others(ripple: SiteRipple, snapshot: SiteSnapshot) -> bool:
    """No order ends the slices of silent servers, and by themselves these would pass the limit."""
    inventory = snapshot.inventory
    resume_w = float((inventory.min_cap_w - inventory.idle_w).max(initial=0))
    return ripple.unanswering_w > snapshot.slices_room_w + resume_w + inventory.gap_w


def is_outgrown(ripple: SiteRipple, snapshot: SiteSnapshot) -> bool:
    size_w = float(np.ptp(ripple.likely_w))
    return size_w > 0 and size_w > allowed_ripple_w(snapshot)


def as_claims(
    releases: Releases,
    snapshot: SiteSnapshot,
    priority: Priority,
    swings: HeldSwings,
    ripple: SiteRipple,
) -> RiseClaims:
    """Each begins as its agent takes the raise, which expires if that is too late.

    The claims end with the first job that could not fit even in an empty book.
    """
    if priority != Priority.FILLS_GAP:
        releases = releases.only(_within_reach(releases.raises, snapshot))
    raises = releases.raises
    at, inventory = raises.servers, snapshot.inventory
    watts = np.zeros((len(Course), len(at)))
    watts[Course.STEP] = raises.quick_w
    watts[cap_courses(at, snapshot), np.arange(len(at))] = raises.slow_w
    return RiseClaims(
        Cause.RAISE,
        watts,
        snapshot.now,
        snapshot.now + inventory.site.timing.raise_s,
        priority,
        snapshot.units.row[at],
        swings.after_each(raises),
        _growth_w(releases, ripple),
    )


def _growth_w(releases: Releases, ripple: SiteRipple) -> Floats | float:
    """Under a hedge the ripple may have either of two shapes, which are about as large."""
    growth_w = releases.growth_w(ripple.likely_w)
    if not ripple.unsure_w.any():
        return growth_w
    return np.maximum(growth_w, releases.growth_w(ripple.likely_w + 2 * ripple.unsure_w))


def cap_courses(servers: Ints, snapshot: SiteSnapshot) -> Ints:
    """For each of these servers: the `Course` of a raise of its cap."""
    inventory = snapshot.inventory
    by_type = np.full(len(inventory.timed_share), Course.CAP)
    for course, share in TIMED_SHARES.items():
        by_type[inventory.timed_share == share] = course
    return by_type[inventory.type[servers]]


def _within_reach(raises: Raises, snapshot: SiteSnapshot) -> Mask:
    rise_w = raises.quick_w + raises.slow_w
    before_w = np.maximum.accumulate(np.cumsum(rise_w, dtype=float) - rise_w)
    job_begins = first_of_run(snapshot.units.row[raises.servers])
    return before_w[job_begins] <= ramp_limit.largest_step_w(snapshot.inventory.site)


def waits_for_slices_to_end(
    raises: Raises, snapshot: SiteSnapshot, ripple: SiteRipple, first: Mask
) -> Mask:
    """The raises that have no room beside the ripple, or that free a swing which has none.

    One that ends slices cannot wait for that, and nor can one that comes `first`.
    """
    draws, units, site, at = snapshot.draws, snapshot.units, snapshot.inventory.site, raises.servers
    row, running = units.row[at], snapshot.run[at]
    # The ripple can grow to its most as jobs are released, and a freed swing is not taken back.
    widest_w = ramp_limit.largest_step_w(site) - ramp_limit.most_ripple_w(site)
    waits: Mask = running & (raises.cap_w > draws.low_w[at])
    if waits.any():
        waits &= units.sum(snapshot.free_high_w - draws.low_w)[row] > widest_w
    if (first[at] & draws.sliced[at] & ~running).any():
        waits |= running  # Other slices may have to end before that job's can.
    if (wakes := ~(running | draws.sliced[at] | first[at])).any():
        too_large = np.zeros(units.count, bool)
        too_large[row[wakes][ripple.fit_at_no_moment(raises.quick_w[wakes])]] = True
        if np.ptp(ripple.known_w) > snapshot.slices_room_w:
            steps_w = units.sum(2 * draws.swing_w(snapshot.cap_w, snapshot.has_job))
            still = units.tally(snapshot.run | draws.sliced | first) == 0
            too_large |= still & (steps_w > widest_w)
        waits |= wakes & too_large[row]
    return waits
