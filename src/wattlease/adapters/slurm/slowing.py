"""Which of Slurm's jobs the cluster is slowing, since when, and for how long it may go on."""

from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.loans import UpcomingEvents
from wattlease.adapters.slurm.view import SlurmView
from wattlease.model.views import JobView, Status

SOON_S = 900.0
"""An event that starts within this of a slowed job is taken for part of the reason."""
EARLY_S = 3600.0
"""Time is lent this long before a booked event."""
PASSING_S = 30.0
"""Outside an event, a cap that lasts less is a job's ordinary ramp up, and earns no time."""


def upcoming_of(status: Status, watched_since: float, now: float) -> UpcomingEvents:
    begun, booked = [], []
    for event in status.events:
        span = HoldSpan(
            *(now + (at - status.at).total_seconds() for at in (event.start, event.end))
        )
        if event.state in ("shedding", "holding") or (
            event.state == "booked" and span.since <= now
        ):
            begun.append(span)
        elif event.state == "booked" and span.since < now + EARLY_S:
            booked.append(span)
    if not begun:
        return UpcomingEvents(now, None, booked, watched_since)
    ends = [span.until for span in begun + booked if span.since < now + SOON_S or span in begun]
    return UpcomingEvents(
        now, HoldSpan(min(min(begun).since, now), max(ends)), booked, watched_since
    )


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
