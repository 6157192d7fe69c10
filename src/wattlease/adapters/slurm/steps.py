"""Keeps a step's own limit, from `srun --time`, from ending it while we slow it.

Slurm gives a step no overtime. So the limit is lifted out of reach before it comes near, and is
put back once the step has had its time. With no adapter, the step runs on until its job ends.
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

from wattlease.adapters.common.lost_time import LEAST_OVERTIME_S
from wattlease.adapters.slurm.ports import JobStep, QueueEntry, Slurm

LIFT_MIN = 300 * 24 * 60
"""Added to a limit to lift it. A step has no comment, so the sum is its own record."""
LIFTED = range(LIFT_MIN + 1, 360 * 24 * 60)
"""squeue prints no limit of over a year."""
STEP_OVERTIME_S = 60.0
"""A limit is put back this late, which covers the passing caps and pauses that earn no loan."""


def own_min(step: JobStep) -> int:
    """Its limit with what it has been lent."""
    return step.limit_min - LIFT_MIN * (step.limit_min in LIFTED)


def own_end(step: JobStep) -> float:
    return step.started_at + 60 * own_min(step)


def step_requests(
    slurm: Slurm,
    job: QueueEntry,
    steps: list[JobStep],
    paid_until: float,
    owed_min: Callable[[float], int],
    watching: bool,
    now: float,
) -> Iterator[Callable[[], None]]:
    """`owed_min` gives what is owed to one that has been paid up to a moment.

    Unless we are `watching` the leader, we cannot know that a step has had its time.
    """
    # scontrol can name only the first component of a heterogeneous step, or all of a job's steps.
    split = any(step.component for step in steps)
    if split:
        yield partial(slurm.unlimit_steps, job)
    for step in _whole(steps):
        lifted, over = step.limit_min in LIFTED, own_end(step) <= now
        minutes = owed_min(max(paid_until, step.started_at))
        if not (lifted or over):  # It began in time that its job had been lent in advance.
            minutes += math.ceil(max(paid_until - step.started_at, 0) / 60)
        near = own_end(step) < now + LEAST_OVERTIME_S
        if lifted and own_end(step) + STEP_OVERTIME_S <= now and watching and not minutes:
            yield partial(slurm.end_step, step, own_min(step))
        elif minutes or split or (near and not (lifted or over)):
            limit_min = own_min(step) + minutes
            limit_min += LIFT_MIN * (limit_min + LIFT_MIN in LIFTED and (lifted or not over))
            yield partial(slurm.limit_step, step, limit_min)


def _whole(steps: list[JobStep]) -> list[JobStep]:
    """Of each step's components, the one with the longest limit."""
    return list({step.number: step for step in sorted(steps, key=own_min)}.values())
