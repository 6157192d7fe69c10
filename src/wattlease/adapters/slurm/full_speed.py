"""Where a start would make more servers run at full speed than the job alone accounts for.

A job that can be lent no time is never slowed. Nor is any job that shares a node with it, on any
of that job's nodes.
"""

from collections.abc import Collection, Iterable

from wattlease.adapters.slurm.limits import TimeLimits, why_unlendable
from wattlease.adapters.slurm.ports import QueueEntry, nodes_of
from wattlease.adapters.slurm.view import SlurmView


class FullSpeed:
    def __init__(self, limits: TimeLimits) -> None:
        self._limits = limits

    def spreads_on(self, job: QueueEntry, view: SlurmView) -> set[str]:
        """The nodes on which this job and one of the other kind would meet."""
        fixed = self._limits.fixed_nodes(view)
        return view.free_at.keys() - fixed if why_unlendable(job, view) else fixed

    def spread_to(self, job: QueueEntry, nodes: Collection[str], view: SlurmView) -> set[str]:
        """All that would be at full speed for its start on these nodes. Empty if none spreads."""
        if self.spreads_on(job, view).isdisjoint(nodes):
            return set()
        own = set(nodes)
        joined = (x for x in view.jobs if not own.isdisjoint(x.nodes))
        return own | nodes_of(joined) if why_unlendable(job, view) else own


def could_meet(job: QueueEntry, starting: Iterable[QueueEntry], view: SlurmView) -> bool:
    """Whether it could share a node with one of the other kind, whose nodes are not yet known."""
    kinds = {not why_unlendable(x, view) for x in (job, *starting) if not x.exclusive}
    return not job.exclusive and len(kinds) > 1
