"""Makes jobs take turns: of those that cost about the same, the ones that have lost least pause.

Only the order of pauses changes. No bound or floor reads a favour, so no promise rests on one.
"""

from datetime import datetime

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, sum_by
from wattlease.control.frozen import freeze
from wattlease.control.servers.favours import NO_FAVOURS, Favours
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import State
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

JOB_PULL, TEAM_PULL = 0.2, 0.1
"""The favour for a loss of twice the mean. Meters put equal jobs' prices a few percent apart, and
these outweigh that once a job has lost a fifth more than another. See journal/fairness.md."""
MOST_EXCESS = 0.5
"""A loss counts as at most this share over or under the mean, so that weights still decide."""
LEAST_MEAN_S = 10.0
"""Where less than this was lost, a share of the mean would only measure noise."""
RECOUNT_S = 60.0
"""How often jobs that have come and gone are taken in, while the site is free."""
TURN_S = 3600.0
"""Under a limit, jobs change places only this often, since each change is a fall and a rise."""


class FairShares:
    def __init__(self, ledger: Ledger, clock: CalendarClock, now: LeaseTime) -> None:
        self._ledger, self._clock = ledger, clock
        self.favours = NO_FAVOURS
        """A leader that takes over under a limit has none, and leaves paused jobs as they are."""
        self._losses_version = self._layout = -1
        self._counted_at, self.turn_at = LONG_AGO, now + TURN_S

    def tick(self, view: SiteSnapshot, shedding: bool) -> None:
        now, ledger = view.now, self._ledger
        if shedding and now < self.turn_at:
            return
        self.turn_at = now + TURN_S
        other_jobs = view.allocations.layout != self._layout and now >= self._counted_at + RECOUNT_S
        if ledger.state.teams and (other_jobs or ledger.losses_version != self._losses_version):
            self.favours = count_favours(view.allocations, ledger.state, self._clock.calendar(now))
            self._losses_version, self._layout = ledger.losses_version, view.allocations.layout
            self._counted_at = now


def count_favours(allocations: FrozenAllocations, state: State, at: datetime) -> Favours:
    """Each job is set against the others of its workload: by its own loss, and by its team's."""
    units = allocations.units
    jobs = [state.jobs.get(number) for number in allocations.number[units.heads].tolist()]
    known = np.array([job is not None for job in jobs], bool)
    lost_s = np.array([job.lost_s if job else 0.0 for job in jobs])
    # Row 0 stands for the teams that have lost nothing.
    row_of = {name: row for row, name in enumerate(state.teams, 1)}
    team = np.array([row_of.get(job.team, 0) if job else 0 for job in jobs], int)
    recent_s = np.array([0.0, *(record.recent_at(at) for record in state.teams.values())])
    servers = (units.size * known).astype(float)
    team_lost_s = (recent_s / np.maximum(sum_by(team, servers, len(recent_s)), 1))[team]
    workload = allocations.workload[units.heads]
    favour = JOB_PULL * _excess(lost_s, workload, servers)
    favour += TEAM_PULL * _excess(team_lost_s, workload, servers)
    return freeze(Favours(allocations.number, units.spread(favour * known)))


def _excess(lost_s: Floats, workload: Ints, servers: Floats) -> Floats:
    """How far each loss is over the mean of its workload's servers, as a share of that mean."""
    sums_s, counts = np.bincount(workload, lost_s * servers), np.bincount(workload, servers)
    mean_s = (sums_s / np.maximum(counts, 1))[workload]
    excess: Floats = (lost_s - mean_s) / np.maximum(mean_s, LEAST_MEAN_S)
    return excess.clip(-MOST_EXCESS, MOST_EXCESS)
