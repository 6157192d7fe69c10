"""Time limits, which count only the time in which a job is known to have run freely.

The leader keeps the exact figures. The log's are never less, so a successor can only give a job
more time. Leaders advance one count as they watch, and a job is logged only as its limit starts
or stops running down with that count.

Each job's first server keeps a copy of the figure, from which a restored log learns it again.
"""

from dataclasses import InitVar, dataclass

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.jobs.checkpoints import transfer_s
from wattlease.control.power.load import SLIP_S
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import JobStopping, TimeCounted, TimeLeft
from wattlease.ledger.records import JobRecord
from wattlease.model.leases import Phase
from wattlease.model.tasks import LimitLeft
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

LOG_EVERY_S = 2.0
"""A failover gives jobs this much, at most, beside its own length."""
MOST_IN_AN_ENTRY = 250
"""Applying more would hold up every controller's heartbeats."""
MOST_ENDED_A_ROUND = 300
"""Each is an entry, and a whole array of jobs can reach its limit at once."""
FREE_CAP = 0.99
"""A cap at this share of a job's peak holds nothing back: the peak is no better known."""
CLEAR_OF_CAP = 0.95
"""A server at its cap reads above this share of it, whatever its meter's error."""
STEEPEST_SLOWDOWN = 2.0
"""Speed is taken to fall no faster than this power of a job's share of its draw above idle."""
UNLOGGED_S = 30.0
"""Format 2 logged the time that events cost a job up to this late."""
SAME_S = 1e-3
TELL_EVERY_S, MOST_TOLD_A_ROUND = 4.0, 100
"""A restore gives a job the time since its server was last told, beside the outage's own length."""


@dataclass(eq=False)
class TimeKeeper:
    """Each array has a job's figure at its first server."""

    allocations: Allocations
    grants: Grants
    decisions: Decisions
    clock: CalendarClock
    now: InitVar[LeaseTime]

    def __post_init__(self, now: LeaseTime) -> None:
        count = self.allocations.inventory.count
        self._token = np.zeros(count, np.uint32)
        self._left_s, self._logged_s, self._unheld_end_s = np.zeros((3, count))
        self._logged_at_s = np.full(count, NEVER)
        self._held_at, self._slowed_at = np.full((2, count), now)
        """When it was last held back at all, and when by anything but smoothing."""
        self._told_at = np.full(count, LONG_AGO)
        self._counted_s = self.allocations.ledger.state.counted_s
        self._watched_at, self._log_at = LONG_AGO, now
        for head in self._heads().tolist():
            if job := self.allocations.job_on(head):
                self._note(job, head, now)
        self._forecast(self._heads(), now)

    def changed(self, job: JobRecord, now: LeaseTime) -> None:
        servers = self.allocations.servers_of.get(job.number)
        if servers and self.allocations.ends_s[servers[0]] < NEVER:
            self._note(job, servers[0], now)
            self.allocations.ends_s[servers] = self._end_s(servers[0], now)

    def tick(self, snapshot: SiteSnapshot, holding: Mask) -> None:
        """The ranks on the servers in `holding` stand still while their checkpoints are stored."""
        now, site = snapshot.now, snapshot.inventory.site
        since, self._watched_at = self._watched_at, now
        if not len(heads := self._heads()):
            return
        rows, settled_at = snapshot.units.row[heads], since - site.ratings.cap_settle_s
        self._held_at[heads[_held(snapshot, holding, snapshot.inventory.peak_w)[rows]]] = now
        pace = (free := self._held_at[heads] < settled_at).astype(float)
        if len(snapshot.smoothed.servers):  # That may last for ever, so the limit cannot wait.
            self._slowed_at[heads[_held(snapshot, holding, snapshot.most_cap_w)[rows]]] = now
            only_smoothed = ~free & (self._slowed_at[heads] < settled_at)
            pace[only_smoothed] = _least_smoothed_speed(snapshot)[rows[only_smoothed]]
        else:
            self._slowed_at[heads] = self._held_at[heads]
        if snapshot.inventory.rated:  # So may a rating's hold.
            pace = np.maximum(pace, _least_rated_speed(snapshot, holding)[rows])
        # After a longer gap, a lease may have lapsed and been renewed unseen.
        if now - since <= site.timing.silent_s:
            self._counted_s += now - since
            self._left_s[heads] -= pace * (now - since)
        self._forecast(heads, now)
        self._end(heads[(self._left_s[heads] <= 0) & ~self.allocations.stopping[heads]])
        if now >= self._log_at:
            self._log(heads, free, now)
        self._tell(heads[(snapshot.responsive & snapshot.current)[heads]], now)

    def hear(self, head: int, kept: LimitLeft) -> None:
        """An earlier leader had counted more of the job's time than the log shows."""
        if self._token[head] == kept.token:
            self._left_s[head] = min(self._left_s[head], kept.left_s)

    def _tell(self, heads: Ints, now: LeaseTime) -> None:
        due = heads[self._told_at[heads] < now - TELL_EVERY_S]
        if len(due) > MOST_TOLD_A_ROUND:
            due = due[np.argpartition(self._told_at[due], MOST_TOLD_A_ROUND)[:MOST_TOLD_A_ROUND]]
        self._told_at[due] = now
        for head in due.tolist():
            self.grants.give(head, LimitLeft(int(self._token[head]), float(self._left_s[head])))

    def _heads(self) -> Ints:
        limited = np.flatnonzero(self.allocations.ends_s < NEVER)
        return limited[self.allocations.head[limited] == limited]

    def _note(self, job: JobRecord, head: int, now: LeaseTime) -> None:
        """Take in what the ledger says. Its figure stands only for an instance that is new here."""
        limit_s, calendar_s = job.spec.time_limit_s or NEVER, self.clock.seconds(now)
        unheld_end_s = (job.started_at.timestamp() if job.started_at else calendar_s) + limit_s
        if job.checkpoint and job.checkpoint.token != job.token:
            unheld_end_s += transfer_s(job.spec.checkpoint_gb, self.allocations.inventory.site)
        at_s = NEVER if job.left_at_s is None else job.left_at_s
        self._logged_s[head] = NEVER if job.left_s is None else job.left_s
        self._logged_at_s[head] = at_s
        if self._token[head] == job.token:
            return
        if job.left_s is None:
            left_s = min(unheld_end_s + job.lent_s + UNLOGGED_S - calendar_s, limit_s)
            left_s = max(left_s, SAME_S)
        else:
            left_s = job.left_s - max(self._counted_s - at_s, 0.0)
        self._token[head], self._left_s[head], self._held_at[head] = job.token, left_s, now
        self._unheld_end_s[head], self._told_at[head] = unheld_end_s, LONG_AGO
        self._slowed_at[head] = now

    def _end_s(self, heads: Ints | int, now: LeaseTime) -> Floats:
        soonest_s = self.clock.seconds(now) + self._left_s[heads]
        end_s: Floats = np.maximum(soonest_s - SLIP_S, self._unheld_end_s[heads])
        return end_s

    def _forecast(self, heads: Ints, now: LeaseTime) -> None:
        """The agenda counts a job as there for all the time that it has been given."""
        ends_s, limited = self.allocations.ends_s, np.flatnonzero(self.allocations.ends_s < NEVER)
        ends_s[heads] = self._end_s(heads, now)
        ends_s[limited] = ends_s[self.allocations.head[limited]]

    def _end(self, heads: Ints) -> None:
        for head in heads[:MOST_ENDED_A_ROUND].tolist():
            if job := self.allocations.job_on(head):
                note = "it ran past its time limit"
                change = JobStopping(job.number, job.token, "done", "failed", note)
                self.decisions.decide(job.number, change)

    def _log(self, heads: Ints, free: Mask, now: LeaseTime) -> None:
        """The count advances only with every job that it would otherwise overcharge."""
        if "time limits" in self.decisions:
            return
        run_down_s = np.maximum(self._counted_s - self._logged_at_s[heads], 0)
        given_s = self._logged_s[heads] - run_down_s - self._left_s[heads]
        overcharged = np.flatnonzero(given_s < -SAME_S)
        stopped = self._logged_at_s[heads] == NEVER
        behind = np.flatnonzero((given_s > LOG_EVERY_S) | (stopped & (given_s > SAME_S)))
        rows = np.append(overcharged, behind)
        counted_s = self._counted_s
        if len(overcharged) > MOST_IN_AN_ENTRY:
            counted_s = self.allocations.ledger.state.counted_s
        jobs = [self._left(int(heads[row]), bool(free[row])) for row in rows[:MOST_IN_AN_ENTRY]]
        self._log_at = now + LOG_EVERY_S * (len(rows) <= MOST_IN_AN_ENTRY)
        if jobs or free.any():
            self.decisions.decide("time limits", TimeCounted(counted_s, jobs))

    def _left(self, head: int, free: bool) -> TimeLeft:
        number, token = int(self.allocations.number[head]), int(self._token[head])
        return TimeLeft(number, token, float(self._left_s[head]), self._counted_s if free else None)


def _least_smoothed_speed(snapshot: SiteSnapshot) -> Floats:
    """By job: its speed under smoothing's lowest cap, if it wanted its servers' whole peak."""
    inventory, units = snapshot.inventory, snapshot.units
    share = (snapshot.most_cap_w - inventory.idle_w) / (inventory.peak_w - inventory.idle_w)
    least = np.ones(units.count)
    at = snapshot.smoothed.servers[snapshot.has_job[snapshot.smoothed.servers]]
    np.minimum.at(least, units.row[at], share[at].clip(0))
    return least**STEEPEST_SLOWDOWN


def _least_rated_speed(snapshot: SiteSnapshot, holding: Mask) -> Floats:
    """The same under its orders, for a job that a rating may hold back. 0 for any other."""
    inventory, units = snapshot.inventory, snapshot.units
    cap_w = np.minimum(snapshot.cap_w, snapshot.envelope.standing.cap_w)
    share = (cap_w - inventory.idle_w) / (inventory.peak_w - inventory.idle_w)
    least, at = np.ones(units.count), np.flatnonzero(units.row < units.count)
    np.minimum.at(least, units.row[at], share[at].clip(0))
    counts = (units.tally(inventory.rated.servers) > 0) & ~_held(snapshot, holding, cap_w)
    return least**STEEPEST_SLOWDOWN * counts


def _held(snapshot: SiteSnapshot, holding: Mask, most_w: Floats) -> Mask:
    """By job: whether any server of its may be capped, throttled, paused, held or not yet going.

    A cap of `most_w` does not count.
    """
    phase, draws = snapshot.phase, snapshot.draws
    going = snapshot.run & ((phase == Phase.RUNNING) | ((phase == Phase.SAVING) & ~holding))
    # A job may want more than it ever has, so a cap at its peak is harmless only while it is under.
    clear = snapshot.estimate_w < CLEAR_OF_CAP * snapshot.cap_w
    wanted_w = np.where(clear, draws.high_w, snapshot.inventory.peak_w).clip(max=most_w)
    going &= (snapshot.cap_w >= FREE_CAP * wanted_w) | draws.capless
    free = (going | (phase == Phase.DONE)) & snapshot.responsive & snapshot.current
    return snapshot.units.tally(~free) > 0
