"""Rises for which the slices' ripple leaves no room.

The budget takes the ripple at its worst, but never falls to nothing, since slices end only by
rises. So a wide swing waits for them to end, and any other rise for a good moment of their period.
"""

from dataclasses import replace

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.plan.raises import Raises, rippling
from wattlease.control.ramp_limit import USABLE
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.ripple import SLOTS
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.stops import StopCurve
from wattlease.model.slices import PERIOD_S, SLOT_S

BLUR_SIGMAS = 2.0
SECOND = round(1 / SLOT_S)
A_ROUND = round(0.25 / SLOT_S)
"""In slots. The best stretch of a period is this long, so that a round falls within it."""


def _unmeasured_ripple_w(snapshot: SiteSnapshot, paused: Mask) -> Floats | float:
    """Slices that count as giving nothing may yet give all that is rated, and rise by as much."""
    draws = snapshot.draws
    unknown = paused & (draws.duty > 0)
    if not (unknown.any() and (unknown := unknown & ~rippling(draws)).any()):
        return 0.0
    rated = replace(draws, stop=StopCurve(*np.zeros_like(draws.stop)))
    return rated.pulses(snapshot.units, snapshot.loosest_cap_w, unknown).ripple_w()


def possible_ripples_w(snapshot: SiteSnapshot, run: Mask, ripple_w: Floats) -> Floats:
    """A row for each shape that this ripple may truly have, beside slices that it leaves out."""
    paused = ~np.where(snapshot.silent, snapshot.top_run, run)
    all_w = _with_unheard_w(ripple_w + _unmeasured_ripple_w(snapshot, paused), snapshot)
    if not all_w.any():
        return all_w[None]
    lasting_w = all_w - ripple_w + snapshot.lasting_pulses(run).ripple_w()
    former_w = snapshot.former_slices_w(WHOLE_SITE)
    return np.array([all_w, lasting_w, all_w + former_w, lasting_w + former_w])


def blur_w(snapshot: SiteSnapshot) -> float:
    """What the errors of servers' clocks may add to a rise, by moving the edges of their slices."""
    pulses, error_s = snapshot.pulses, snapshot.ratings.clock_error_s
    edge_s = np.maximum(pulses.edge_s, error_s + 1e-9)
    # Each of a rise's two ends can lie on either edge of each server's pulse.
    squares = (pulses.height_w * error_s / edge_s) ** 2 / 3 / snapshot.units.size
    return BLUR_SIGMAS * float(np.sqrt((squares * 4 * edge_s / PERIOD_S).sum()))


def _with_unheard_w(ripple_w: Floats, snapshot: SiteSnapshot) -> Floats:
    """The ripple, or what it is if the last leader sliced the servers that this one has not heard.

    That counts where it would outgrow its room: their bounds take them to be running.
    """
    unheard = snapshot.envelope.standing.doubted & snapshot.silent & snapshot.draws.sliced
    if not (ripple_w.any() and unheard.any()):
        return ripple_w
    pulses = snapshot.draws.pulses(snapshot.units, snapshot.inventory.min_cap_w, unheard)
    wider_w = ripple_w + pulses.ripple_w()
    outgrown = np.ptp(wider_w) > max(float(np.ptp(ripple_w)), snapshot.slices_room_w)
    return wider_w if outgrown else ripple_w


def crowding(
    raises: Raises, snapshot: SiteSnapshot, run: Mask, ripple_w: Floats, first: Mask
) -> Mask:
    """The raises that would free a swing which has no room in the ramp until the slices end.

    A launch or a resume frees one that the lowest cap does not hold down, unless it comes `first`.
    While one that does is sliced, only releases go: other slices may have to end before its can.
    """
    draws, units, site, at = snapshot.draws, snapshot.units, snapshot.inventory.site, raises.servers
    if not (len(at) and (draws.sliced & ~run & snapshot.responsive).any()):
        return np.zeros(len(at), bool)
    widest_w = site.ramp_mw_per_s * 1e6 - ramp_limit.most_ripple_w(site)
    wide = units.servers(units.sum(draws.high_w - draws.low_w) > widest_w)
    crowds: Mask = wide[at] & snapshot.run[at] & (raises.cap_w > draws.low_w[at])
    if (first & draws.sliced & ~snapshot.run)[at].any():
        crowds |= snapshot.run[at]
    if np.ptp(ripple_w) > snapshot.slices_room_w:
        steps_w = units.sum(2 * draws.swing_w(snapshot.cap_w, snapshot.has_job))
        still = units.tally(snapshot.run | draws.sliced | first) == 0
        crowds |= units.servers(still & (steps_w > widest_w))[at]
    return crowds


def is_well_timed(one: Raises, snapshot: SiteSnapshot, ripples_w: Floats, needed: bool) -> bool:
    """Whether this raise, given now, fits beside each of the possible ripples.

    One that is `needed` goes at the best moment of the period, though it fits at none.
    """
    ripples_w = np.vstack([ripples_w, ripples_w + _unconfirmed_ripple_w(snapshot)])
    if not ripples_w.any():
        return True
    resumed = np.zeros(snapshot.inventory.count, bool)
    resumed[one.servers] = ~snapshot.run[one.servers]
    ended_w = snapshot.draws.pulses(snapshot.units, snapshot.cap_w, resumed).ripple_w()
    ended_w += _unmeasured_ripple_w(snapshot, resumed)
    added_w = float(one.quick_w[0] + one.slow_w[0]) - ended_w
    rises_w = np.max([_steepest_w(x, x + added_w, snapshot) for x in ripples_w], axis=0)
    slot = int(snapshot.calendar_s / SLOT_S) % SLOTS
    return bool(rises_w[slot] <= max(_room_w(snapshot), needed * _best_w(rises_w)))


def never_well_timed(
    raises: Raises, snapshot: SiteSnapshot, run: Mask, ripples_w: Floats, first: Mask
) -> Mask:
    """The launches and resumes that fit at no moment of the period, and so wait for slices to end.

    One that itself ends slices cannot wait for that, and nor can one that comes `first`.
    """
    at, sliced = raises.servers, snapshot.draws.sliced
    waits = ~(snapshot.run | sliced | first)[at]
    if not (waits.any() and (sliced & ~run & snapshot.responsive).any()):
        return np.zeros(len(at), bool)
    rises_w = np.max([_steepest_w(x, x, snapshot) for x in ripples_w], axis=0)
    room_w = _room_w(snapshot) - _best_w(rises_w)
    too_large = np.zeros(snapshot.inventory.count, bool)
    too_large[at] = waits & (raises.quick_w > room_w)
    return snapshot.units.servers(snapshot.units.tally(too_large) > 0)[at] & waits


def _unconfirmed_ripple_w(snapshot: SiteSnapshot) -> Floats | float:
    """Of silent servers that count as running, and yet may have been told to slice."""
    told = ~snapshot.run | snapshot.envelope.standing.doubted
    unsure = snapshot.silent & snapshot.top_run & told & snapshot.allocations.pausable
    if not unsure.any():
        return 0.0
    return snapshot.draws.pulses(snapshot.units, snapshot.inventory.min_cap_w, unsure).ripple_w()


def _room_w(snapshot: SiteSnapshot) -> float:
    steps_w, stray_w = (
        snapshot.units.sum(snapshot.step_w),
        snapshot.envelope.server_table.stray_step_w,
    )
    usable_w = USABLE * snapshot.inventory.site.ramp_mw_per_s * 1e6
    return usable_w - float(steps_w.max(initial=stray_w)) - blur_w(snapshot)


def _best_w(rises_w: Floats) -> float:
    return float(_ahead(rises_w, np.arange(A_ROUND)).max(axis=1).min())


def _steepest_w(before_w: Floats, after_w: Floats, snapshot: SiteSnapshot) -> Floats:
    """By the slot in which a change is ordered: the largest rise in a second that spans it."""
    late_s = snapshot.inventory.site.timing.raise_s + snapshot.ratings.pause_settle_s
    landing = round(late_s / SLOT_S)
    tops_w = _ahead(after_w, np.arange(landing + SECOND + 1))
    rises_w = [
        top_w - _ahead(before_w, np.arange(end - SECOND, min(end, landing) + 1)).min(axis=1)
        for end, top_w in enumerate(tops_w.T)
    ]
    steepest_w: Floats = np.max(rises_w, axis=0)
    return steepest_w


def _ahead(by_slot_w: Floats, offsets: Ints) -> Floats:
    """A row for each slot, with the values at these offsets from it."""
    return by_slot_w[np.add.outer(np.arange(SLOTS), offsets) % SLOTS]
