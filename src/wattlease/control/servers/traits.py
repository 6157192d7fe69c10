"""What a job's description lets the leader do to it, and how soon."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import THROTTLE_SLOWDOWN, least_share, speed_floor
from wattlease.model.site import Site

LARGE_UNIT = 65
"""A job with this many servers is worth treating apart from the others of its workload."""


class Traits(NamedTuple):
    """`Units` has an array of each, under the same name."""

    weight: float = 1.0
    full_speed: bool = False
    least_share: float = 1.0
    """The deepest throttle that it allows. 1 allows none."""
    may_pulse: bool = True
    """It is small enough for a throttle that stops all its ranks at once."""
    pausable: bool = False
    """It may be frozen too."""
    movable: bool = False
    parkable: bool = False
    """It is movable, and it is known how soon it can checkpoint."""
    save_s: float = 0.0
    """The longest that it takes to begin a checkpoint, however it is slowed."""
    checkpoint_gb: float = 0.0
    saves_fail: bool = False
    """Its last tries at a checkpoint have failed, so parking it backs no promise."""
    saves: bool = False
    """It takes checkpoints."""


TRAITS = np.dtype(
    [
        (name, np.float32 if name == "least_share" else kind)
        for name, kind in Traits.__annotations__.items()
    ]
)
"""The same as a row of an array. One that meets readings has the readings' precision."""


def _least_step_w(parts: Iterable[JobSpec], site: Site) -> float:
    """A job's rise from a stop, even under the lowest cap. Its parts rise together."""
    workloads = ((part.servers, site.workload_named[part.workload]) for part in parts)
    return sum(n * each.least_step_w(site.type_named[each.server_type]) for n, each in workloads)


def is_too_large_to_pulse(parts: Iterable[JobSpec], site: Site) -> bool:
    """One that may be frozen pulses only on its way down and back, so that size is enough."""
    parts = list(parts)
    if all(x.pause in ("freeze", "step") for x in parts) and may_freeze(parts, site):
        return False
    whole = [part for part in parts if not part.tenants or part.tenants.in_gang]
    alone = sum(part.servers for part in whole) <= 1
    return not alone and _least_step_w(whole, site) > ramp_limit.largest_pulse_w(site)


def is_too_large_to_stop(parts: Iterable[JobSpec], site: Site) -> bool:
    """Ranks wait for each other, so a gang comes back in one step however it is resumed."""
    most_w = min(ramp_limit.largest_step_w(site), ramp_limit.largest_dip_w(site))
    return _least_step_w(parts, site) > most_w


def may_stop(parts: Collection[JobSpec], site: Site) -> bool:
    return not (any(part.least_speed for part in parts) or is_too_large_to_stop(parts, site))


def may_freeze(parts: Collection[JobSpec], site: Site) -> bool:
    """Promises count only a freeze's throttle. Under a minute's limit the rest is too much."""
    return may_stop(parts, site) and not ramp_limit.has_minute_limit(site)


def traits_of(spec: JobSpec, site: Site, rehearsed: bool = False) -> Traits:
    workload = site.workload_named[spec.workload]
    kind = site.type_named[workload.server_type]
    stoppable = not (spec.full_speed or spec.pause == "never") and may_stop([spec], site)
    share = max(least_share(spec), speed_floor(spec, site).share)
    pausable = stoppable and spec.pause != "slice" and may_freeze([spec], site)
    capped_w, busy_w = kind.min_cap_w - kind.idle_w, max(workload.busy_w - kind.idle_w, 1.0)
    speed = min(max(capped_w / busy_w, 0.01), 1.0) ** workload.slowdown
    # A frozen job is brought back to its lowest cap in order to save. Others save as they are.
    speed *= 1.0 if pausable else share**THROTTLE_SLOWDOWN
    movable = stoppable and spec.checkpoint != "none" and not spec.external
    movable &= rehearsed or spec.on_exit is None
    return Traits(
        weight=spec.weight,
        full_speed=spec.full_speed,
        least_share=share,
        may_pulse=not is_too_large_to_pulse([spec], site),
        pausable=pausable,
        movable=movable,
        parkable=movable and (spec.pause_s > 0 or not spec.command),
        save_s=spec.pause_s / speed,
        checkpoint_gb=spec.checkpoint_gb,
        saves=spec.can_save,
    )
