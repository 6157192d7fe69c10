"""What a job's description lets the leader do to it, and how soon."""

from typing import NamedTuple

from wattlease.model.jobs import JobSpec
from wattlease.model.site import Site
from wattlease.model.slices import pattern_of


class Traits(NamedTuple):
    """`Allocations` and `Load` keep an array of each, under the same name."""

    weight: float = 1.0
    full_speed: bool = False
    pausable: bool = False
    movable: bool = False
    parkable: bool = False
    """It is movable, and it is known how soon it can checkpoint."""
    pause_s: float = 0.0
    save_s: float = 0.0
    """The longest that it takes to pause, and to begin a checkpoint, even at its lowest cap."""
    checkpoint_gb: float = 0.0
    duty: float = 0.0
    """The share of the time for which it still runs while paused. 0 unless it is sliced."""


def traits_of(spec: JobSpec, site: Site) -> Traits:
    workload = site.workload_named[spec.workload]
    kind = site.type_named[workload.server_type]
    share = (kind.min_cap_w - kind.idle_w) / max(workload.busy_w - kind.idle_w, 1.0)
    save_s = spec.pause_s / min(max(share, 0.01), 1.0) ** workload.slowdown
    pausable = spec.pause != "never" and not spec.full_speed
    movable = pausable and spec.checkpoint != "none" and not spec.external
    pattern = pattern_of(spec)
    return Traits(
        weight=spec.weight,
        full_speed=spec.full_speed,
        pausable=pausable,
        movable=movable,
        parkable=movable and (spec.pause_s > 0 or not spec.command),
        pause_s=save_s if spec.pause == "step" else 0.0,
        save_s=save_s,
        checkpoint_gb=spec.checkpoint_gb,
        duty=pattern.duty if pattern else 0.0,
    )
