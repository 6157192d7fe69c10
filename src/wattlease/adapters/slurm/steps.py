"""Keeps a step's own limit, from `srun --time`, from ending it while we slow it.

Slurm gives a step no overtime. So the limit is lifted out of reach before it comes near, or as
soon as an accepted event could slow the step. It is put back once the step has had its time. With
no adapter, the step runs on until its job ends.
"""

import math
from collections.abc import Callable, Collection, Iterator
from functools import partial

from wattlease.adapters.common.lost_time import LEAST_OVERTIME_S
from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.parsing import LIMIT_CHECK_S
from wattlease.adapters.slurm.ports import JobStep, QueueEntry, Slurm

LIFT_MIN = 300 * 24 * 60
"""Added to a limit to lift it. A step has no comment, so the sum is its own record."""
LIFTED = range(LIFT_MIN + 1, 360 * 24 * 60)
"""squeue prints no limit of over a year."""
STEP_OVERTIME_S = 60.0
"""A limit is put back late by the passing caps and pauses that earn no loan, up to this."""
EARLY_S = 2.0
"""With none of those it is put back by a pass that comes this near its end. Slurm looks at limits
only twice a minute, and in a series of steps each ends just before a look."""


def own_min(step: JobStep) -> int:
    """Its limit with what it has been lent."""
    return step.limit_min - LIFT_MIN * (step.limit_min in LIFTED)


def own_end(step: JobStep) -> float:
    return step.started_at + 60 * own_min(step)


class Overruns:
    """The time for which we have kept each job's steps running past their limits."""

    def __init__(self) -> None:
        self._ending: dict[tuple[str, str], tuple[float, float]] = {}
        """By job and step: its own end, and the moment by which Slurm will have looked at it."""
        self._owed_s: dict[str, float] = {}
        self._counted_until: dict[str, float] = {}

    def put_back(self, step: JobStep, now: float) -> None:
        self._ending[step.job, step.number] = own_end(step), now + EARLY_S + LIMIT_CHECK_S

    def count(self, steps: list[JobStep], jobs: Collection[str], now: float) -> None:
        """A step that has gone cost its job the looks that it missed. Overlaps count once."""
        for key in sorted(self._ending.keys() - {(step.job, step.number) for step in steps}):
            id, (since, latest) = key[0], self._ending.pop(key)
            over_s = max(min(now, latest) - max(since, self._counted_until.get(id, 0)), 0)
            self._owed_s[id] = self._owed_s.get(id, 0) + over_s // LIMIT_CHECK_S * LIMIT_CHECK_S
            self._counted_until[id] = min(now, latest)
        for id in self._owed_s.keys() - jobs:
            del self._owed_s[id], self._counted_until[id]

    def minutes(self, id: str) -> int:
        """The job's overtime covers the rest of a minute."""
        return int(self._owed_s.get(id, 0) // 60)

    def pay(self, id: str, minutes: int) -> None:
        if minutes:
            self._owed_s[id] -= 60 * minutes


def step_requests(
    slurm: Slurm,
    job: QueueEntry,
    steps: list[JobStep],
    paid_until: float,
    owed_min: Callable[[float], int],
    unlent_s: Callable[[float], float] | None,
    overruns: Overruns,
    promises: list[HoldSpan],
    now: float,
) -> Iterator[Callable[[], None]]:
    """`owed_min` gives what is owed to one that has been paid up to a moment.

    `unlent_s` gives what else has been lost since a moment. It is None while the leader is not
    heard, as we cannot then know that a step has had its time.
    """

    def end(step: JobStep) -> None:
        slurm.end_step(step, own_min(step))
        overruns.put_back(step, now)

    # scontrol can name only the first component of a heterogeneous step, or all of a job's steps.
    split = any(step.component for step in steps)
    if split:
        yield partial(slurm.unlimit_steps, job)
    for step in _whole(steps):
        lifted, over = step.limit_min in LIFTED, own_end(step) <= now
        unlifted = not lifted and now < own_end(step) - _early_s(step)
        minutes = owed_min(max(paid_until, step.started_at))
        if unlifted:  # It began in time that its job had been lent in advance.
            minutes += math.ceil(max(paid_until - step.started_at, 0) / 60)
        near = own_end(step) < now + LEAST_OVERTIME_S
        near = near or any(span.since < own_end(step) for span in promises)
        if lifted and not minutes and unlent_s and _due(step, unlent_s(step.started_at)) <= now:
            yield partial(end, step)
        elif minutes or split or (near and unlifted):
            limit_min = own_min(step) + minutes
            limit_min += LIFT_MIN * (limit_min + LIFT_MIN in LIFTED and (lifted or not over))
            yield partial(slurm.limit_step, step, limit_min)


def _due(step: JobStep, lost_s: float) -> float:
    """When its limit is to be put back."""
    return own_end(step) + (min(lost_s, STEP_OVERTIME_S) or -_early_s(step))


def _early_s(step: JobStep) -> float:
    """A heterogeneous step is ended by our signal, and not by Slurm's next look."""
    return EARLY_S * (step.name == step.number)


def _whole(steps: list[JobStep]) -> list[JobStep]:
    """Of each step's components, the one with the longest limit."""
    return list({step.number: step for step in sorted(steps, key=own_min)}.values())
