"""Lending to one server's jobs, while it slows them and no leader could name a deputy.

Every server may be doing this at once, so it asks Slurm only about its own jobs, and waits its
turn. Like a deputy it takes nothing back, and finds nothing to do if the adapter has lent enough.
"""

import random
import select
import sys
import time
from collections.abc import Callable, Collection
from pathlib import Path

from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.loans import UpcomingEvents
from wattlease.adapters.slurm.ports import LogPort, Policy, Slurm, SlurmError
from wattlease.adapters.slurm.view import SlurmView
from wattlease.config import sitefile
from wattlease.runner import procfs
from wattlease.runner.slurm import step_daemons
from wattlease.system.logs import Log

SERVERS_PER_S = 100
"""How many may take their first turn in a second. Each turn is three requests or so."""
LONGEST_SPREAD_S = 100.0
AGAIN_S = 50.0
"""Under the shortest limit, a minute. With two spreads, under the 5 minutes that a loan spares."""


class OwnJobs:
    def __init__(self, slurm: Slurm, server: str, since: float, log: LogPort) -> None:
        self._slurm, self._server, self._log = slurm, server, log
        self._since = since
        """What a job lost before this is in its loan, or was given to it when that was settled."""

    def lend(self, ids: Collection[str], clock: Callable[[], float]) -> None:
        if self._pass(ids, clock):
            self._pass(ids, clock)

    def _pass(self, ids: Collection[str], clock: Callable[[], float]) -> bool:
        """True if a step may be left: none is lifted until its job has the loan's note."""
        slurm = self._slurm
        jobs = {job.id: job for id in ids for job in slurm.whole_job(id)}
        steps = [step for job in jobs.values() for step in slurm.steps_of(job)]
        reserved = any(job.reservation for job in jobs.values())
        rules = (slurm.reservations(), slurm.policy()) if reserved else ([], Policy())
        view = SlurmView(clock(), list(jobs.values()), steps, *rules)
        ours, unknown = view.on({self._server}), UpcomingEvents.of([], view.now, view.now)
        slowed = dict.fromkeys((job.id for job in ours), self._since)
        changed = TimeLimits(slurm, self._log).update(view, ours, slowed, unknown)
        self._since = view.now
        return changed and bool(steps)


def _spread_s(site_file: Path) -> float:
    try:
        return min(len(sitefile.load(site_file).servers) / SERVERS_PER_S, LONGEST_SPREAD_S)
    except sitefile.SiteFileError:
        return LONGEST_SPREAD_S


def main() -> None:
    """Takes the site file, the server, and since when it slows. Ends with its standard input."""
    server, log, spread_s = sys.argv[2], Log("deputy"), _spread_s(Path(sys.argv[1]))
    own, wait_s = OwnJobs(SlurmCommands(), server, float(sys.argv[3]), log), 0.0
    while not select.select([sys.stdin], [], [], wait_s + random.uniform(0, spread_s))[0]:
        wait_s = AGAIN_S + spread_s
        here = {it.job for it in step_daemons(procfs.everything()) if it.node == server}
        try:
            own.lend(here, time.time)
        except SlurmError as error:
            log("step_failed", step="extend_limits", why=str(error))
            wait_s /= 4


if __name__ == "__main__":
    main()
