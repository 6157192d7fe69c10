"""How fast each job is going, and so how much of the site's work is being lost."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.load.keeper import LoadKeeper
from wattlease.control.metering.history import History
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.records import JobRecord
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Phase
from wattlease.model.lever import THROTTLE_SLOWDOWN


class JobProgress(NamedTuple):
    """One row for each job that has started and not finished, placed or not."""

    numbers: Ints
    """0 for load that belongs to no known job."""
    heads: Ints
    """Its first server, or the one that it last had."""
    values: Floats
    speeds: Floats
    """Without the stalls of routine checkpoints, which are no event's doing."""
    stalled_speeds: Floats

    def within(self, scope: int, allocations: Allocations) -> Mask:
        """The jobs that have a server in a scope, or that may have left it for its sake."""
        inventory = allocations.inventory
        inside = inventory.within(scope)
        if scope < inventory.halls:
            return inside[self.heads]
        there: Mask = np.isin(self.numbers, allocations.number[inside])
        return there | (inside[self.heads] & inventory.scopes.is_recorded(scope))

    @property
    def work_share(self) -> float:
        full = float(self.values.sum())
        return float((self.values * self.stalled_speeds).sum()) / full if full else 1.0


@dataclass(eq=False)
class Throughput:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    server_table: ServerTable
    history: History
    loads: LoadKeeper

    def __post_init__(self) -> None:
        self._placed = np.zeros(0, int)
        self._away = {job.number: job for job in self.allocations.waiting.values() if job.token}
        """Jobs that have run and are waiting to run again."""

    @property
    def waiting_work(self) -> float:
        """The rate of work of the jobs that have run and now wait, if they ran again."""
        return sum(self.allocations.weight_of(x) * x.spec.servers for x in self._away.values())

    def measure(self, snapshot: SiteSnapshot) -> JobProgress:
        allocations, inventory, units = self.allocations, self.inventory, snapshot.units
        heads, of_part = units.parts.heads, units.of_part
        numbers, values = allocations.number[heads], units.weight[of_part] * units.parts.size
        values[self._not_at_work(snapshot, numbers)] = 0
        away = self._waiting(numbers)
        last_on = [inventory.site.index_of.get(job.servers[0], 0) for job in away]
        speeds = charged = self.speeds(snapshot)
        if (snapshot.phase == Phase.SAVING).any():
            leaving = allocations.leaving[units.heads]
            charged = np.where(leaving, speeds, self.speeds(snapshot, saves_stall=False))
        return JobProgress(
            np.append(numbers, np.array([job.number for job in away], int)),
            np.append(heads, np.array(last_on, int)),
            np.append(values, [allocations.weight_of(job) * job.spec.servers for job in away]),
            *(np.append(each[of_part], np.zeros(len(away))) for each in (charged, speeds)),
        )

    def speeds(self, snapshot: SiteSnapshot, saves_stall: bool = True) -> Floats:
        """Each unit's speed, which is its slowest server's."""
        units = snapshot.units
        speeds = np.ones(units.count + 1)
        slowed, server_speeds = self._server_speeds(snapshot, saves_stall)
        np.minimum.at(speeds, units.row[slowed], server_speeds)
        return speeds[:-1]

    def _server_speeds(self, snapshot: SiteSnapshot, saves_stall: bool) -> tuple[Ints, Floats]:
        """The servers that are not at full speed, and the mean of theirs over a swing."""
        draws, phase, envelope = snapshot.likely, snapshot.phase, snapshot.envelope
        cap_w = envelope.changes.likely_cap_w(envelope.standing, draws)
        # A save ends by itself, so a silent server's last word of one is soon out of date.
        saving = (phase == Phase.SAVING) & ~snapshot.silent & saves_stall
        stalled = ~snapshot.running | saving | (phase == Phase.HELD)
        over = envelope.changes.over_cap(
            envelope.standing, envelope.server_table.readings["draw_w"]
        )
        uncapped = draws.blind | (draws.capless & over)
        # A limit that takes nothing still caps a job at its usual peak, as the meters put that.
        backstop = cap_w > draws.high_w * (1 - snapshot.ratings.meter_bias)
        uncapped |= backstop & ~self.history.held[self.inventory.hall]
        throttled = (envelope.standing.cap_w < draws.knee_w) & (draws.left < 1)
        slowed = np.flatnonzero(stalled | throttled | ((cap_w < draws.high_w) & ~uncapped))
        cap_w = np.where(uncapped, draws.high_w, cap_w)[slowed]
        speeds = self.capped_speeds(snapshot, slowed, cap_w) * ~stalled[slowed]
        share = draws[slowed].share(envelope.changes.sloping_w(slowed, snapshot.now))
        return slowed, speeds * np.where(throttled[slowed], share, 1) ** THROTTLE_SLOWDOWN

    def capped_speeds(self, snapshot: SiteSnapshot, servers: Ints, cap_w: Floats) -> Floats:
        """The mean speeds of these servers under these caps. Reports and previews both ask here.

        Unregistered load may want its server's peak, but is slowed only from what it has drawn.
        """
        idle_w, draws = self.inventory.idle_w[servers], snapshot.likely
        stray_w = snapshot.estimate_w[servers] - idle_w
        stray_w = np.maximum(stray_w, self.loads.beyond_idle_w(servers))
        stray = snapshot.allocations.unregistered[servers]
        curves = snapshot.profiles.speed_curves(snapshot.allocations, servers)
        spans_w = (
            np.where(stray, stray_w, x[servers] - idle_w) for x in (draws.low_w, draws.high_w)
        )
        low, high = (curves.speed(np.clip((cap_w - idle_w) / x.clip(1), 0, 1)) for x in spans_w)
        speeds: Floats = (low + high) / 2
        return speeds

    def _not_at_work(self, snapshot: SiteSnapshot, numbers: Ints) -> Mask:
        """The placed jobs that have finished, or have yet to run for the first time."""
        parts, jobs, phase = snapshot.units.parts, self.ledger.state.jobs, snapshot.phase
        idle = parts.tally(phase == Phase.DONE) > 0
        absent = parts.tally((phase < Phase.RUNNING) & ~snapshot.running) > 0
        for row in np.flatnonzero(absent & (numbers > 0)).tolist():
            if job := jobs.get(int(numbers[row])):
                idle[row] |= not _has_work(job)
        return idle

    def _waiting(self, placed: Ints) -> list[JobRecord]:
        waiting = self.allocations.waiting
        if not np.array_equal(placed, self._placed):
            left = np.setdiff1d(self._placed, placed).tolist()
            self._away |= {number: waiting[number] for number in left if number in waiting}
            self._placed = placed
        self._away = {number: job for number, job in self._away.items() if number in waiting}
        return list(self._away.values())


def _has_work(job: JobRecord) -> bool:
    if job.state == "stopping":
        return job.then in ("queued", "parked")
    return job.checkpoint is not None or job.restarts > 0
