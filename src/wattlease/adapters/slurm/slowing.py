"""Which of Slurm's jobs the cluster is slowing, since when, and for how long it may go on."""

from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.loans import UpcomingEvents
from wattlease.adapters.slurm.view import SlurmView
from wattlease.model.api import LOAN_LEAD_S, lent_from
from wattlease.model.views import LIVE_STATES, JobView, Status

PASSING_S = 30.0
"""Outside an event, a cap that lasts less is a job's ordinary ramp up, and earns no time."""


def upcoming_of(status: Status, watched_since: float, now: float) -> UpcomingEvents:
    spans = []
    for event in status.events:
        due = min((target.since for target in event.targets), default=event.due)
        times = lent_from(event.start, due), event.end
        since, until = (now + (at - status.at).total_seconds() for at in times)
        if event.state == "shedding" and since - LOAN_LEAD_S <= now:
            since = min(since, now)
        if event.state in LIVE_STATES or (event.targets and until <= now):
            spans.append(HoldSpan(since, until))
    return UpcomingEvents.of(spans, watched_since, now)


class Slowing:
    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def slowed(
        self, view: SlurmView, affected: list[JobView], capped: set[str], in_event: bool
    ) -> dict[str, float]:
        """By job id. A job waits for its slowest node, and so do its other components."""
        now = view.now
        nodes = capped.union(*(job.servers for job in affected))
        self._since = {node: self._since.get(node, now) for node in nodes}
        paused = {node for job in affected if job.action == "paused" for node in job.servers}
        since = {
            node: at
            for node, at in self._since.items()
            if in_event or node in paused or now - at >= PASSING_S
        }
        began: dict[str, float] = {}
        for job in view.jobs:
            for node in since.keys() & job.nodes:
                began[job.whole] = min(began.get(job.whole, now), since[node])
        return {job.id: began[job.whole] for job in view.jobs if job.whole in began}
