"""How fast each job is going, and so how much of the site's work is being lost."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.ledger.records import JobRecord
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Phase


class JobProgress(NamedTuple):
    """One row for each job that has started and not finished, placed or not."""

    numbers: Ints
    """0 for load that belongs to no known job."""
    halls: Ints
    values: Floats
    speeds: Floats
    """Without the stalls of routine checkpoints, which are no event's doing."""
    stalled_speeds: Floats

    @property
    def work_share(self) -> float:
        full = float(self.values.sum())
        return float((self.values * self.stalled_speeds).sum()) / full if full else 1.0


@dataclass(eq=False)
class Throughput:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    fleet: Fleet

    def __post_init__(self) -> None:
        inventory = self.inventory
        self._cap_w = np.zeros(inventory.count, np.float32)
        self._from_w = np.zeros(inventory.count, np.float32)
        self._capped_at = np.full(inventory.count, LONG_AGO)
        self._placed = np.zeros(0, int)
        self._away = {job.number: job for job in self.allocations.waiting.values() if job.token}
        """Jobs that have run and are waiting to run again."""

    def measure(self, snapshot: FleetSnapshot) -> JobProgress:
        allocations, inventory, gangs = (
            self.allocations,
            self.inventory,
            snapshot.gangs,
        )
        numbers = allocations.number[gangs.heads]
        values = np.where(numbers > 0, allocations.weight[gangs.heads], 1.0) * gangs.size
        values[self._not_at_work(snapshot, numbers)] = 0
        away = self._waiting(numbers)
        last_on = [inventory.site.index_of.get(job.servers[0], 0) for job in away]
        speeds = charged = self.speeds(snapshot)
        if (snapshot.phase == Phase.SAVING).any():
            leaving = allocations.leaving[gangs.heads]
            charged = np.where(leaving, speeds, self.speeds(snapshot, saves_stall=False))
        return JobProgress(
            np.append(numbers, np.array([job.number for job in away], int)),
            inventory.hall[np.append(gangs.heads, np.array(last_on, int))],
            np.append(values, [job.spec.weight * job.spec.servers for job in away]),
            *(np.append(each, np.zeros(len(away))) for each in (charged, speeds)),
        )

    def speeds(self, snapshot: FleetSnapshot, saves_stall: bool = True) -> Floats:
        """Each placed job's speed, which is its slowest server's."""
        gangs = snapshot.gangs
        speeds = np.ones(gangs.count + 1)
        slowed, server_speeds = self._server_speeds(snapshot, saves_stall)
        np.minimum.at(speeds, gangs.row[slowed], server_speeds)
        if (slicing := snapshot.draws.sliced & ~snapshot.running).any():
            duty = snapshot.draws.duty[gangs.heads]
            speeds[:-1] *= np.where(gangs.tally(slicing) > 0, duty, 1)
        return self.allocations.ties(gangs).least(speeds[:-1])

    def _server_speeds(self, snapshot: FleetSnapshot, saves_stall: bool) -> tuple[Ints, Floats]:
        """The servers that are not at full speed, and the mean of theirs over a swing."""
        draws, phase, cap_w = snapshot.draws, snapshot.phase, self._effective_cap_w(snapshot)
        # A save ends by itself, so a silent server's last word of one is soon out of date.
        saving = (phase == Phase.SAVING) & ~snapshot.silent & saves_stall
        stalled = ~(snapshot.running | draws.sliced) | saving | (phase == Phase.HELD)
        slowed = np.flatnonzero(stalled | ((cap_w < draws.high_w) & ~draws.capless))
        idle_w, cap_w = self.inventory.idle_w[slowed], cap_w[slowed]
        slowdown = snapshot.profiles.slowdown[self.allocations.workload[slowed]]
        low, high = (
            np.clip((cap_w - idle_w) / np.maximum(want_w[slowed] - idle_w, 1), 0, 1) ** slowdown
            for want_w in (draws.low_w, draws.high_w)
        )
        return slowed, np.where(stalled[slowed], 0.0, (low + high) / 2)

    def _effective_cap_w(self, snapshot: FleetSnapshot) -> Floats:
        """A cap moves to its new value in a straight line. A lapse sets the safe cap."""
        inventory, standing, now = self.inventory, snapshot.envelope.standing, snapshot.now
        cap_w, since = standing.cap_w.copy(), standing.heard.copy()
        silent = np.flatnonzero(snapshot.silent)
        lapse_at = standing.likely_lapse_at(silent, inventory.site.timing)
        lapsed = silent[lapse_at < now]
        cap_w[lapsed] = np.minimum(cap_w[lapsed], inventory.safe_cap_w[lapsed])
        since[lapsed] = lapse_at[lapse_at < now]
        changed = np.flatnonzero(cap_w != self._cap_w)
        at = since[changed]
        from_w = np.where(self._cap_w[changed] > 0, self._course_w(changed, at), cap_w[changed])
        # A lower cap has no effect until it is under what the job wants.
        most_w = np.maximum(snapshot.draws.high_w, cap_w)[changed]
        self._from_w[changed], self._capped_at[changed] = np.minimum(from_w, most_w), at
        self._cap_w = cap_w.copy()
        moving = np.flatnonzero(self._capped_at > now - inventory.site.ratings.cap_settle_s)
        cap_w[moving] = self._course_w(moving, now)
        return cap_w

    def _course_w(self, servers: Ints, at: Floats | float) -> Floats:
        settle_s = max(self.inventory.site.ratings.cap_settle_s, 1e-3)
        done = np.clip((at - self._capped_at[servers]) / settle_s, 0, 1)
        return self._from_w[servers] * (1 - done) + self._cap_w[servers] * done

    def _not_at_work(self, snapshot: FleetSnapshot, numbers: Ints) -> Mask:
        """The placed jobs that have finished, or have yet to run for the first time."""
        gangs, jobs, phase = snapshot.gangs, self.ledger.state.jobs, snapshot.phase
        idle = gangs.tally(phase == Phase.DONE) > 0
        absent = gangs.tally((phase < Phase.RUNNING) & ~snapshot.running) > 0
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
