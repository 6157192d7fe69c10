"""The steps of jobs that have a step manager, which keeps them in place of slurmctld.

squeue never shows those. Each manager must be asked by its job's id, and answers from the job's
first node, which may be dead. So they are asked in turn, in threads, and a pass uses the last
answers. See journal/newer-slurm.md.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from wattlease.adapters.slurm.ports import JobStep, QueueEntry, SlurmError

EVERY_S = 10.0
"""The shortest limit that a step can have is a minute."""
MOST_AT_ONCE = 100
"""Each question is a request to slurmctld too, and a pass comes every second."""
THREADS = 16
WAIT_S = 0.5
FORWARDED_S = 2.0
"""slurmctld takes a change at once, and passes it on to the manager afterwards."""
FORGOTTEN_S = 60.0
"""After this long with no pass, another adapter may have changed the steps."""

Answer = list[JobStep] | None
"""None for a job that has no manager."""


@dataclass
class _Manager:
    steps: Answer = field(default_factory=list)
    asked_at: float = -math.inf
    changed_at: float = -math.inf
    question: Future[Answer] | None = None
    heard: bool = False
    """Its first question is over, if only by failing."""
    confirmed: bool = False
    """The job is known to have a manager."""


class ManagedSteps:
    def __init__(
        self,
        has_manager: Callable[[QueueEntry], bool],
        steps_of: Callable[[QueueEntry], list[JobStep]],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._has_manager, self._steps_of, self._clock = has_manager, steps_of, clock
        self._pool = ThreadPoolExecutor(THREADS, thread_name_prefix="steps")
        self._managers: dict[str, _Manager] = {}
        self._read_at = -math.inf

    @property
    def unread(self) -> set[str]:
        """The ids of the jobs whose steps are not known yet."""
        return {id for id, manager in self._managers.items() if not manager.heard}

    def read(self, running: list[QueueEntry]) -> list[JobStep]:
        now = self._clock()
        known = self._managers if now - self._read_at < FORGOTTEN_S else {}
        self._managers = {job.id: known.get(job.id) or _Manager() for job in running}
        self._read_at = now
        wait(self._ask(running, now), WAIT_S)
        for manager in self._managers.values():
            _hear(manager)
        return [step for manager in self._managers.values() for step in manager.steps or ()]

    def note_limit(self, step: JobStep, limit_min: int) -> None:
        """The next loan is added to this limit, so it must not wait for the next answer."""
        if (manager := self._managers.get(step.job)) and manager.steps is not None:
            first = step.name if step.name == step.number else f"{step.number}+0"
            others = [each for each in manager.steps if each.name != first]
            manager.steps = [*others, replace(step, name=first, limit_min=limit_min)]
            manager.changed_at = self._clock()

    def note_no_limits(self, job: QueueEntry) -> None:
        if (manager := self._managers.get(job.id)) and manager.steps is not None:
            manager.steps, manager.changed_at = [], self._clock()

    def _ask(self, running: list[QueueEntry], now: float) -> list[Future[Answer]]:
        pairs = [(self._managers[job.id], job) for job in running]
        room = MOST_AT_ONCE - sum(manager.question is not None for manager, _ in pairs)
        due = sorted((x for x in pairs if _is_due(x[0], now)), key=lambda x: x[0].asked_at)
        questions = []
        for manager, job in due[:room]:
            manager.asked_at = now
            manager.question = self._pool.submit(self._answer, job, manager.confirmed)
            questions.append(manager.question)
        return questions

    def _answer(self, job: QueueEntry, confirmed: bool) -> Answer:
        return self._steps_of(job) if confirmed or self._has_manager(job) else None


def _is_due(manager: _Manager, now: float) -> bool:
    idle = manager.steps is not None and manager.question is None
    return idle and now >= max(manager.asked_at + EVERY_S, manager.changed_at + FORWARDED_S)


def _hear(manager: _Manager) -> None:
    if (question := manager.question) is None or not question.done():
        return
    manager.question, manager.heard = None, True
    with suppress(SlurmError):  # The job may have just ended. The last answer stands.
        steps = question.result()
        if manager.changed_at < manager.asked_at:
            manager.steps, manager.confirmed = steps, True
