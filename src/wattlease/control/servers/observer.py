"""The only keeper of what is known about each server."""

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.frozen import alias, freeze
from wattlease.control.servers.allocations import Allocations, AllocationStamp
from wattlease.control.servers.estimator import Estimator, Knowledge, Measurements, Sightings
from wattlease.control.servers.foresight import LastLook
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.occupancy import SchedulerReport
from wattlease.control.servers.profiles import Profiles
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.records import JobRecord
from wattlease.model.api import ReportOccupancy
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock


class Observer:
    """Rounds and changes call `observe`. Reads call `view`, and so leave no trace."""

    def __init__(
        self,
        allocations: Allocations,
        server_table: ServerTable,
        grants: Grants,
        clock: CalendarClock,
        estimator_type: type[Estimator] = Estimator,
    ) -> None:
        self._allocations, self._server_table = allocations, server_table
        self._grants, self._clock, self._estimator_type = grants, clock, estimator_type
        since = server_table.since
        self._known = Knowledge.none(allocations, since, clock.seconds(since))
        self._scheduler = SchedulerReport.of(allocations.inventory)
        self._overcount_j: Floats = np.zeros(allocations.inventory.scopes.sections)
        self.latest: SiteSnapshot | None = None
        """What `observe` last gave."""
        self._inputs: tuple[Knowledge, Sightings] | None = None
        self._shown: tuple[AllocationStamp, SiteSnapshot] | None = None

    def hear_scheduler(self, report: ReportOccupancy, now: LeaseTime) -> None:
        self._scheduler = self._scheduler.after(report, now)

    def observe(self, now: LeaseTime, measured: Measurements) -> SiteSnapshot:
        """Take in all that has been heard, and keep what it teaches."""
        table = self._server_table
        raised_cap_w = table.rise_cap_w.copy()
        table.take_acknowledgements()
        table.withdraw_unclaimed_raises(now)
        table.saves.take_reports(table.readings, now)
        heard = table.frozen(), raised_cap_w, self._grants.quiet_since(now), self._scheduler
        sightings = Sightings(now, self._clock.seconds(0), *heard, measured)
        # Each server reports once a second, so to fit more often would count a report twice.
        if self.latest and int(now) != int(self.latest.now):
            self._known = self._known._replace(profiles=_with_slowdowns_seen(self.latest))
        self._inputs = self._known, sightings
        self.latest, self._known = self._estimator_type(*self._inputs, self._allocations).look()
        self._overcount_j = self._overcount_j + self.latest.overcount_j
        self._shown = self._allocations.stamp, self.latest
        return self.latest

    def view(self, of: JobRecord | None = None) -> SiteSnapshot:
        """The readings that were last observed, with every change that the ledger has had since.

        To bring it up to date takes half a round. So a view that is only `of` one placed job may
        lack the changes since that instance was placed.
        """
        if self._inputs is None or self._shown is None or self.latest is None:
            raise RuntimeError("the leader has not yet observed the site")
        if (
            of
            and self._shown[1].allocations.token[self._allocations.servers_of[of.number][0]]
            == of.token
        ):
            return self._shown[1]
        if (stamp := self._allocations.stamp) != self._shown[0]:
            known, sightings = self._inputs
            sightings = self._less_stopped_ranks(sightings, self.latest)
            self._shown = stamp, self._estimator_type(known, sightings, self._allocations).look()[0]
        return self._shown[1]

    def _less_stopped_ranks(self, sightings: Sightings, seen: SiteSnapshot) -> Sightings:
        """The ledger frees a server only once a newer report has proved that its rank is gone.

        The older report still has that rank running. Beside the newer ledger it would look like
        load of no known job, which can be neither paused nor parked.
        """
        live = self._allocations
        freed = seen.current & (live.number != seen.allocations.number) & ~live.dead
        if not freed.any():
            return sightings
        table = alias(sightings.server_table)
        table.readings = table.readings.with_no_rank(freed)
        return sightings._replace(server_table=table)

    def last_look(self) -> LastLook:
        if self._inputs is None or self.latest is None:
            raise RuntimeError("the leader has not yet observed the site")
        live = self._allocations, self._server_table, self._grants
        return LastLook(self.latest, self._known, self._inputs[1], self._estimator_type, live)

    def take_overcount_j(self) -> Floats:
        """By section: energy in earlier views that later news shows was not drawn."""
        overcount_j, self._overcount_j = self._overcount_j, np.zeros_like(self._overcount_j)
        return overcount_j


def _with_slowdowns_seen(snapshot: SiteSnapshot) -> Profiles:
    """Its profiles, corrected by the capped jobs that report their own speed."""
    units, draws, cap_w = snapshot.units, snapshot.likely, snapshot.envelope.standing.cap_w
    reported = snapshot.envelope.server_table.readings["speed"][units.heads]
    want_w = (snapshot.draws.low_w[units.heads] + snapshot.draws.high_w[units.heads]) / 2
    if not ((reported > 0) & (cap_w[units.heads] < want_w)).any():
        return snapshot.profiles
    steady = snapshot.verified & snapshot.responsive & snapshot.measured & snapshot.running
    steady &= cap_w >= snapshot.inventory.knee_w  # A throttle slows a job by another law.
    if units.parts is not units:  # One speed says nothing of which of several workloads set it.
        steady &= snapshot.allocations.workload == snapshot.allocations.workload[units.head]
    sure = units.tally(~steady | (snapshot.phase == Phase.HELD)) == 0
    # A job goes at the pace of the server that gets the least share of what it wants.
    wanted_w = (draws.low_w + draws.high_w) / 2 - draws.rest_w
    share = np.ones(units.count + 1, np.float32)
    np.minimum.at(share, units.row, (draws.running_w(cap_w) - draws.rest_w) / wanted_w)
    profiles = alias(snapshot.profiles)
    profiles.learn_slowdown(snapshot.allocations, share[:-1], reported, sure)
    return freeze(profiles)
