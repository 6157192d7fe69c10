"""One pass of lending, which an agent makes for a silent adapter.

A deputy cannot see which jobs are slowed, so it lends to all. It takes nothing back, and each
change sets a limit together with its note, so deputies and the adapter may act at once.
"""

import sys
import time
from collections.abc import Set
from pathlib import Path

import msgspec

from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.loans import UpcomingEvents
from wattlease.adapters.slurm.ports import LogPort, Slurm, SlurmError
from wattlease.adapters.slurm.view import SlurmView
from wattlease.config import sitefile
from wattlease.system.logs import Log


def lend(
    slurm: Slurm, view: SlurmView, servers: Set[str], spans: list[HoldSpan], log: LogPort
) -> None:
    upcoming = UpcomingEvents.of(spans, view.now, view.now)
    if upcoming.in_force:
        jobs = view.on(servers)
        slowed = dict.fromkeys((job.id for job in jobs), upcoming.in_force.since)
        TimeLimits(slurm, log).update(view, jobs, slowed, upcoming)


def main() -> None:
    """Takes the site file as its argument, and the events' spans as JSON on standard input."""
    spans = msgspec.json.decode(sys.stdin.buffer.read(), type=list[HoldSpan])
    slurm, log = SlurmCommands(), Log("deputy")
    try:
        servers = sitefile.load(Path(sys.argv[1])).index_of.keys()
        found = slurm.placed(), slurm.steps(), slurm.reservations(), slurm.policy()
        # Timed after the reading: once the event is over, a job with no loan has been settled.
        lend(slurm, SlurmView(time.time(), *found), servers, spans, log)
    except (SlurmError, sitefile.SiteFileError) as error:
        log("step_failed", step="extend_limits", why=str(error))


if __name__ == "__main__":
    main()
