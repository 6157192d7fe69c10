"""Turning a plan into the orders that lower power. Only as much falls as the limits need."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.plan.levels import Levels, aims_w
from wattlease.control.plan.planner import Plan, Planner
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot

COVER_ASKED = 1.1, 1.65
"""At each try, this many times an excess is taken, since the new caps may fail or be lost too."""
LOOSE = 1.02
"""A running job's cap is brought down to its backstop only from this far above."""


class Falls(NamedTuple):
    """Orders that lower what servers draw, and so go out at once."""

    servers: Ints
    cap_w: Floats
    run: Mask


class Backstops(NamedTuple):
    """Caps that change no draw now, but bound what may come. They wait for the next renewal."""

    servers: Ints
    cap_w: Floats
    vacated: Mask
    """Its job has gone. A pause or a throttle must not outlast that, or the next would get it."""


def lower_for(
    levels: Levels,
    wanted: list[Levels],
    next_w: float,
    shed: Shed,
    plan: Plan,
    planner: Callable[[], Planner],
    spared: Mask,
) -> None:
    """Add to `shed` what one of the `wanted` limits needs, with room for `next_w` of raises."""
    needed_w = shed.settled_w(levels) + next_w - levels.aim_w
    if needed_w > levels.band_w:
        shed.toward(plan, levels, needed_w, urgent=False)
    if not shed.caps_can_land(levels):
        return
    deeper_w = aims_w(wanted)
    # Cover comes from caps: a silent server caps itself, so more throttles would need more cover.
    for times in COVER_ASKED:
        if (excess_w := shed.excess_w(levels)) <= 0:
            return
        needed_w = excess_w * times + levels.band_w
        deeper_w[levels.limit.scope] = shed.settled_w(levels) - needed_w
        shed.toward(planner().solve_caps(deeper_w, plan.paused), levels, needed_w, urgent=True)
    shed.bridge(levels, spared)


def falls_of(view: SiteSnapshot, shed: Shed) -> Falls:
    servers = np.flatnonzero((view.run & ~shed.run) | (shed.cap_w < view.cap_w))
    return Falls(servers, shed.cap_w[servers], shed.run[servers])


def backstops_of(view: SiteSnapshot, shed: Shed, plan: Plan) -> Backstops:
    """Under a limit a job is capped at its usual peak. The lowest cap is set where none runs."""
    idle, table = ~view.has_job | ~shed.run, view.envelope.server_table
    backstop_w, min_cap_w = np.maximum(plan.cap_w, view.draws.high_w), view.inventory.min_cap_w
    loose = (idle & (min_cap_w < shed.cap_w)) | (~idle & (backstop_w * LOOSE < shed.cap_w))
    vacated = (view.allocations.number == 0) & (~table.run | table.throttled)
    at = np.flatnonzero(loose | vacated)
    cap_w = np.minimum(np.where(idle[at], min_cap_w[at], backstop_w[at]), shed.cap_w[at])
    return Backstops(at, np.maximum(cap_w, view.inventory.knee_w[at] * vacated[at]), vacated[at])
