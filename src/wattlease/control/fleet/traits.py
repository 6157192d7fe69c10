"""What a job's description lets the leader do to it, and how soon."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from wattlease.model.jobs import JobSpec, PauseMode
from wattlease.model.site import SILENT_SHARE, Site
from wattlease.model.slices import largest_pulse_w, pattern_of

BARED = 0.9
"""Of the ramp limit: the gap that a cut of whole large gangs may leave, if all share one phase."""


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
    """`Allocations` and `Load` keep an array of each, under the same name."""

    weight: float = 1.0
    full_speed: bool = False
    pausable: bool = False
    """All of it is. `Allocations` also marks the part of a large gang that is sliced."""
    movable: bool = False
    parkable: bool = False
    """It is movable, and it is known how soon it can checkpoint."""
    pause_s: float = 0.0
    save_s: float = 0.0
    """The longest that it takes to pause, and to begin a checkpoint, even at its lowest cap."""
    checkpoint_gb: float = 0.0
    duty: float = 0.0
    """The share of the time for which it still runs while paused. 0 unless it is sliced."""


LEFT_ALONE = {"full_speed": True, "pausable": False, "movable": False, "parkable": False}
"""The traits of a job that has a server in shadow."""


def sliced_servers(parts: Collection[JobSpec], site: Site) -> Iterator[int]:
    """For parts that share a phase: how many of each one's servers are sliced.

    The rest wait for those at their lowest caps, as a rank that is cut off does.
    """
    room_w, pulses_w = largest_pulse_w(site), [_pulse_w(spec, site) for spec in parts]
    large = sum(spec.servers * w for spec, w in zip(parts, pulses_w, strict=True)) > room_w
    cut_off = max(SILENT_SHARE * len(site.servers), 1.0)
    for spec, pulse_w in zip(parts, pulses_w, strict=True):
        share = BARED * site.ramp_mw_per_s * 1e6 / (cut_off * pulse_w) if large else 1.0
        count = int(min(spec.servers * min(share, 1.0), room_w / pulse_w)) * is_sliced(spec)
        room_w -= count * pulse_w
        yield count


def _pulse_w(spec: JobSpec, site: Site) -> float:
    workload = site.workload_named[spec.workload]
    kind = site.type_named[workload.server_type]
    return max(min(kind.min_cap_w, workload.busy_w) - kind.idle_w, 1.0)


def is_sliced(spec: JobSpec) -> bool:
    return spec.pause == "slice" and not spec.full_speed


def traits_of(spec: JobSpec, site: Site) -> Traits:
    workload, means = site.workload_named[spec.workload], MEANS[spec.pause]
    pattern = pattern_of(spec, ratings=site.ratings)
    kind = site.type_named[workload.server_type]
    capped_w, busy_w = kind.min_cap_w - kind.idle_w, max(workload.busy_w - kind.idle_w, 1.0)
    save_s = spec.pause_s / min(max(capped_w / busy_w, 0.01), 1.0) ** workload.slowdown
    gentle = not pattern or [*sliced_servers([spec], site)] == [spec.servers]
    movable = means.leave and spec.checkpoint != "none" and not (spec.external or spec.full_speed)
    return Traits(
        weight=spec.weight,
        full_speed=spec.full_speed,
        pausable=means.pause and gentle and not spec.full_speed,
        movable=movable,
        parkable=movable and (spec.pause_s > 0 or not spec.command),
        pause_s=save_s if means.waits_for_step else 0.0,
        save_s=save_s,
        checkpoint_gb=spec.checkpoint_gb,
        duty=pattern.duty if pattern else 0.0,
    )
