"""Lending to one server's jobs, while it slows them and no leader could name a deputy.

Every server may be doing this at once, so it asks Slurm only about its own jobs, and waits its
turn. It finds nothing to do if the adapter has lent enough, and takes back only what it lent.
"""

import random
import select
import sys
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.loans import Loan, UpcomingEvents, loan_of
from wattlease.adapters.slurm.ports import LogPort, Policy, QueueEntry, Slurm, SlurmError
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
        self._began: dict[str, int] = {}
        """By job id: when the loan began, of each that had none until we lent."""

    def lend(self, ids: Collection[str], clock: Callable[[], float]) -> None:
        """A step is lifted only once its job has the loan's note, which takes a second pass."""
        for _ in range(2):
            view = self._look(ids, clock)
            jobs = view.on({self._server})
            for job in jobs:
                if loan_of(job) is None:
                    self._began[job.id] = int(max(self._since, job.started_at))
            slowed = dict.fromkeys((job.id for job in jobs), self._since)
            changed = self._update(view, jobs, slowed, watched_since=view.now)
            self._since = view.now
            if not (changed and view.steps):
                return

    def settle(self, clock: Callable[[], float]) -> None:
        """Take back what is left of our own loans, or they could run their jobs into a booking."""
        for _ in range(2):  # The steps, and then their jobs.
            view = self._look(self._began, clock)
            jobs = [job for job in view.jobs if self._is_ours(job, view.now)]
            self._update(view, jobs, {}, watched_since=0.0)

    def _is_ours(self, job: QueueEntry, now: float) -> bool:
        """Not if the adapter or a deputy has since lent more than we would."""
        loan = loan_of(job)
        if loan is None or loan.early or loan.began != self._began.get(job.id):
            return False
        return loan.minutes <= Loan(0, loan.began).covering(now, [], now).minutes

    def _look(self, ids: Collection[str], clock: Callable[[], float]) -> SlurmView:
        slurm = self._slurm
        jobs = {job.id: job for id in ids for job in slurm.whole_job(id)}
        steps = [step for job in jobs.values() for step in slurm.steps_of(job)]
        reserved = any(job.reservation for job in jobs.values())
        rules = (slurm.reservations(), slurm.policy()) if reserved else ([], Policy())
        return SlurmView(clock(), list(jobs.values()), steps, *rules)

    def _update(
        self,
        view: SlurmView,
        jobs: list[QueueEntry],
        slowed: dict[str, float],
        watched_since: float,
    ) -> bool:
        no_events = UpcomingEvents.of([], watched_since, view.now)
        return TimeLimits(self._slurm, self._log).update(view, jobs, slowed, no_events)


def _spread_s(site_file: Path) -> float:
    try:
        return min(len(sitefile.load(site_file).servers) / SERVERS_PER_S, LONGEST_SPREAD_S)
    except sitefile.SiteFileError:
        return LONGEST_SPREAD_S


def main() -> None:
    """Takes the site file, the server, and since when it slows. Ends with its standard input.

    Anything on that says that the slowing is over. If the agent just dies, the loans stay.
    """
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
    if sys.stdin.read():
        time.sleep(random.uniform(0, spread_s))
        with suppress(SlurmError):
            # Another of a job's servers may still slow it, and lends again only at its next turn.
            own.settle(lambda: time.time() + AGAIN_S + 2 * spread_s)


if __name__ == "__main__":
    main()
