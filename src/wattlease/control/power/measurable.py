"""Which jobs can be paused once, to measure their stops. The others are only ever capped."""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import CLOCK_DOUBT
from wattlease.model.site import TARGET_SLACK

LEAST_SPAN = 10
"""A job that draws under this many of its meter's deviations above idle would show only noise."""


def resume_steps_w(snapshot: SiteSnapshot) -> Floats:
    """By unit: its rise from a stop, with no cap."""
    return snapshot.units.sum(snapshot.draws.high_w - snapshot.draws.rest_w)


def measurable(snapshot: SiteSnapshot, steps_w: Floats, room_w: float) -> Mask:
    """By unit. `room_w` is the rise that the ramp surely has room for in a second."""
    able = _within_ramp(snapshot, steps_w, room_w) & ~_lone(snapshot, steps_w)
    return able & readable(snapshot) & ~_lacks_a_clock(snapshot)


def _lacks_a_clock(snapshot: SiteSnapshot) -> Mask:
    """A server whose clock is in doubt does not slice a gang."""
    units = snapshot.units
    in_doubt = units.tally(snapshot.flags & CLOCK_DOUBT != 0) > 0
    return in_doubt & (units.size > 1) & (units.duty > 0)


def _within_ramp(snapshot: SiteSnapshot, steps_w: Floats, room_w: float) -> Mask:
    """A slice rises all at once. A frozen job comes back a server at a time, at its lowest cap."""
    inventory, heads = snapshot.inventory, snapshot.units.heads
    resume_w = inventory.min_cap_w[heads] - inventory.idle_w[heads]
    sliced = snapshot.units.duty > 0
    return np.where(sliced, steps_w < room_w, resume_w <= ramp_limit.largest_step_w(inventory.site))


def _lone(snapshot: SiteSnapshot, steps_w: Floats) -> Mask:
    """A large job with no other to fill the gaps between its slices. They could meet no target."""
    sliced = snapshot.units.duty > 0
    return sliced & (sliced.sum() == 1) & (steps_w > TARGET_SLACK * snapshot.top_w.sum())


def readable(snapshot: SiteSnapshot) -> Mask:
    """The jobs that draw enough for their meters to show a stop."""
    draws, noise = snapshot.likely, snapshot.ratings.meter_noise
    return snapshot.units.tally(draws.low_w - draws.rest_w <= LEAST_SPAN * noise * draws.low_w) == 0
