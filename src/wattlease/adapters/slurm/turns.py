"""What earlier passes learned about waiting jobs. Forgetting it in a restart costs only time."""

from collections.abc import Container, Hashable
from typing import NamedTuple

from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.model.api import GRANT_LIFE_S

TURN_S = GRANT_LIFE_S
"""A job that has not started this long after it was given nodes loses them."""
SLOW_TRIES = 9
"""Only backfill starts a heterogeneous job, by default every 30 s. One that preempts gets as many
tries, since its victims have `KillWait` to end in."""
RETRY_S = 60.0
PATIENCE_S = 30.0
"""How long free nodes wait for a job that the cluster refuses."""
PLACELESS_S = 1800.0
"""No nodes are emptied for a refused job again until then."""


class Turn(NamedTuple):
    job: QueueEntry
    """As it was before we changed it."""
    nodes: list[str]
    at: float
    granted: bool
    preempts: bool = False
    opened: bool = False
    """Its nodes are out of the holds, since the job could not be put into one."""


class Turns:
    def __init__(self) -> None:
        self.open: dict[str, Turn] = {}
        self._unused: dict[Hashable, tuple[int, float]] = {}
        self._preempting: set[Hashable] = set()
        self._refused_since: dict[Hashable, float] = {}
        self.immovable: set[str] = set()
        """The handles of the waiting jobs that Slurm would not put into a hold."""

    def review(self, pending: list[QueueEntry], now: float) -> int:
        """Close the turns that are over. Gives the number of nodes of the jobs that started."""
        waiting = {job.handle for job in pending}
        self.immovable &= waiting
        started = [self.open.pop(handle) for handle in self.open.keys() - waiting]
        late = [turn for turn in self.open.values() if not 0 <= now - turn.at < TURN_S]
        # Slurm tries no other job of a reservation after one that cannot start.
        culprits = [turn for turn in late if turn.granted and not turn.opened][:1]
        for turn in late:
            del self.open[turn.job.handle]
            if turn in culprits or turn.opened or not turn.granted:
                tries, _ = self._unused.get(turn.job.shape, (0, 0.0))
                self._unused[turn.job.shape] = tries + 1, now
        self._unused = {key: it for key, it in self._unused.items() if now - it[1] < RETRY_S}
        self._preempting &= self._unused.keys() | {it.job.shape for it in self.open.values()}
        self._refused_since = {
            shape: at for shape, at in self._refused_since.items() if now - at < PLACELESS_S
        }
        return sum(len(turn.nodes) for turn in started)

    def opened_nodes(self, started: Container[str], now: float) -> set[str]:
        turns = (turn for handle, turn in self.open.items() if handle not in started)
        return {x for it in turns if it.opened and 0 <= now - it.at < TURN_S for x in it.nodes}

    def give(self, turn: Turn) -> None:
        self.open[turn.job.handle] = turn
        if turn.preempts:
            self._preempting.add(turn.job.shape)
        self._refused_since.pop(turn.job.shape, None)

    def sits_out(self, job: QueueEntry) -> bool:
        """A job like it was just given nodes that it could not use."""
        tries, _ = self._unused.get(job.shape, (0, 0.0))
        return tries >= (SLOW_TRIES if job.het_id or job.shape in self._preempting else 1)

    def pass_over(self, job: QueueEntry, now: float) -> None:
        self._unused[job.shape] = SLOW_TRIES, now

    def refuse(self, job: QueueEntry, now: float) -> None:
        self._refused_since.setdefault(job.shape, now)

    def forget_refusals(self) -> None:
        self._refused_since.clear()

    def deserves_place(self, job: QueueEntry, now: float) -> bool:
        return now - self._refused_since.get(job.shape, now) < PATIENCE_S
