"""Jobs that end before an event by their limits, but would not if another job suspended them.

A suspended job's clock stops, so a start that no event's hold reaches can still break a booking.
"""

import math
from bisect import bisect_left

from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.notes import allowed_end
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.view import SlurmView

LEAST_STEP_S = 64


class Suspensions:
    def __init__(self, view: SlurmView, spans: list[HoldSpan]) -> None:
        self._view = view
        begins = sorted(span.since for span in spans if span.since > view.now)
        self._spare_s = [
            (job, spare_s)
            for job in filter(view.policy.may_be_suspended, view.jobs if begins else ())
            if math.isfinite(spare_s := self._spare(job, begins))
        ]

    def holds(self) -> list[HoldSpan]:
        """A moment that every job reaches which could suspend one of them for too long.

        It moves on as they run, in steps, since each move is a new reservation.
        """
        if not self._spare_s:
            return []
        now, spare_s = self._view.now, min(spare_s for _, spare_s in self._spare_s)
        step_s = max(LEAST_STEP_S, 1 << int(spare_s / 4).bit_length())
        at = max((now + spare_s) // step_s * step_s, now)
        return [HoldSpan(at, at)]

    def pushed_by(self, job: QueueEntry) -> list[QueueEntry]:
        """Those that this start could take into an event."""
        policy = self._view.policy
        return [
            victim
            for victim, spare_s in self._spare_s
            if job.limit_s >= spare_s and policy.may_preempt(job, victim)
        ]

    def _spare(self, job: QueueEntry, begins: list[float]) -> float:
        """The longest limit of a job that may suspend it. Slurm shows no end for one that is so."""
        if job.suspended:
            return 0.0 if job.limit_min else math.inf
        overrun_s = self._view.policy.overrun_s
        end = allowed_end(job) + overrun_s
        following = bisect_left(begins, end)
        return max(begins[following] - end - overrun_s, 0) if following < len(begins) else math.inf
