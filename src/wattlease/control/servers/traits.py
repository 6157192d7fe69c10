"""What a job's description lets the leader do to it, and how soon."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.model.jobs import JobSpec, PauseMode
from wattlease.model.site import Site
from wattlease.model.slice_gaps import unsliced_types
from wattlease.model.slices import pattern_of

LARGE_UNIT = 65
"""A job with this many servers is worth treating apart from the others of its workload."""


class Means(NamedTuple):
    """What a mode allows beside caps."""

    pause: bool
    """A lease may say pause. What that leaves of its draw is `Draws.stopped_w`."""
    waits_for_step: bool
    """The pause begins only at the job's next safe point."""
    leave: bool
    """It may be held at a checkpoint, and then moved or parked."""


MEANS: dict[PauseMode, Means] = {
    "never": Means(pause=False, waits_for_step=False, leave=False),
    "slice": Means(pause=True, waits_for_step=False, leave=True),
    "freeze": Means(pause=True, waits_for_step=False, leave=True),
    "step": Means(pause=True, waits_for_step=True, leave=True),
}


class Traits(NamedTuple):
    """`Units` has an array of each, under the same name."""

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
    saves_fail: bool = False
    """Its last tries at a checkpoint have failed, so parking it backs no promise."""
    saves: bool = False
    """It takes checkpoints."""


TRAITS = np.dtype(
    [
        (name, np.float32 if name in ("pause_s", "duty") else kind)
        for name, kind in Traits.__annotations__.items()
    ]
)
"""The same as a row of an array. Those that meet readings have the readings' precision."""


def _least_step_w(spec: JobSpec, site: Site) -> float:
    """Its rise from a stop, even under the lowest cap."""
    workload = site.workload_named[spec.workload]
    return spec.servers * workload.least_step_w(site.type_named[workload.server_type])


def is_too_large_to_slice(spec: JobSpec, site: Site) -> bool:
    return _least_step_w(spec, site) > ramp_limit.largest_pulse_w(site)


def leaves_too_deep_a_gap(spec: JobSpec, site: Site) -> bool:
    kind = site.type_named[site.workload_named[spec.workload].server_type]
    return spec.pause == "slice" and kind in unsliced_types(site)


def is_too_large_to_stop(spec: JobSpec, site: Site) -> bool:
    """Ranks wait for each other, so a gang comes back in one step however it is resumed."""
    most_w = min(ramp_limit.largest_step_w(site), ramp_limit.largest_dip_w(site))
    return _least_step_w(spec, site) > most_w


def can_pause_together(parts: Sequence[JobSpec], site: Site) -> bool:
    return _fit_together(parts, site) and not any(leaves_too_deep_a_gap(x, site) for x in parts)


def _fit_together(parts: Sequence[JobSpec], site: Site) -> bool:
    """The parts of a job stop and resume together, so it is their sum that must fit the ramp."""
    sliced = any(part.pause == "slice" for part in parts)
    most_w = ramp_limit.largest_pulse_w(site) if sliced else ramp_limit.largest_step_w(site)
    most_w = min(most_w, ramp_limit.largest_dip_w(site))
    return sum(_least_step_w(part, site) for part in parts) <= most_w


def has_slices(parts: Iterable[JobSpec], site: Site) -> bool:
    """Whether the servers of a job that allows slices are ever to slice it.

    A server that has no lease and cannot cap slices its job by itself, which stalls all its ranks.
    That must not happen to a job whose return from a stall would break the ramp limit, nor to a
    large one that is too tall for the leader to slice.
    """
    whole = [part for part in parts if not part.tenants]  # A shared server has other jobs too.
    if sum(part.servers for part in whole) >= LARGE_UNIT:
        return _fit_together(whole, site)
    return sum(_least_step_w(part, site) for part in whole) <= ramp_limit.largest_step_w(site)


def traits_of(
    spec: JobSpec, site: Site, rehearsed: bool = False, began_under: Site | None = None
) -> Traits:
    workload, means = site.workload_named[spec.workload], MEANS[spec.pause]
    pattern = pattern_of(spec, ratings=(began_under or site).ratings)
    kind = site.type_named[workload.server_type]
    capped_w, busy_w = kind.min_cap_w - kind.idle_w, max(workload.busy_w - kind.idle_w, 1.0)
    save_s = spec.pause_s / min(max(capped_w / busy_w, 0.01), 1.0) ** workload.slowdown
    stoppable = not (spec.full_speed or is_too_large_to_stop(spec, site))
    gentle = not (
        pattern and (is_too_large_to_slice(spec, site) or leaves_too_deep_a_gap(spec, site))
    )
    if pattern and began_under and began_under is not site:
        gentle &= has_slices([spec], began_under)
    movable = stoppable and means.leave and spec.checkpoint != "none" and not spec.external
    movable &= rehearsed or spec.on_exit is None
    return Traits(
        weight=spec.weight,
        full_speed=spec.full_speed,
        pausable=stoppable and means.pause and gentle,
        movable=movable,
        parkable=movable and (spec.pause_s > 0 or not spec.command),
        pause_s=save_s if means.waits_for_step else 0.0,
        save_s=save_s,
        checkpoint_gb=spec.checkpoint_gb,
        duty=pattern.duty if pattern else 0.0,
        saves=spec.can_save,
    )
