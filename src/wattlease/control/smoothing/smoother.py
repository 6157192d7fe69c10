"""Watches the jobs that are large enough to matter, and sets the highest cap that each may have.

With `smooth` off it only watches, so that status can name a job whose swing breaks the ramp limit.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, between, excess
from wattlease.control.frozen import freeze
from wattlease.control.servers.smoothed import NONE_SMOOTHED, SmoothedServers
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.smoothing.allowance import next_allowed_w
from wattlease.control.smoothing.gang_meter import FAST_RENEWALS, GangMeter, noise_w
from wattlease.control.smoothing.sinking import SinkingCaps
from wattlease.control.smoothing.troughs import JobSwing
from wattlease.control.units import Units
from wattlease.ledger.memory import SeenSwing
from wattlease.model.leases import STUCK
from wattlease.model.timing import LeaseTime

READ_EVERY_S = 0.15
"""Just under a round. The quick looks of an acceptance would show nothing new."""
ALLOW_EVERY_S = 1.0
"""The allowance is worked out this often, and whenever a job comes or goes."""
MOST_WATCHED = 200
"""The largest jobs. This bounds a round's work, and more jobs than this average out."""
FIRST_SCOUTING_S = 240.0
"""The site is not steady while a trough is first looked for, but for this long at most."""


class WatchedJob(NamedTuple):
    """The servers of one unit that run one workload. Most units have only one."""

    number: int
    row: int
    servers: Ints
    swing: JobSwing
    is_large: bool
    """The site smooths, and this job's caps alone span more than half of the ramp limit."""


class Smoother:
    def __init__(self, logged: dict[int, SeenSwing], fall_room_w: Callable[[], float]) -> None:
        """`logged` has what earlier leaders found, by job number."""
        self._logged, self._sinking = logged, SinkingCaps(fall_room_w)
        self._allowed_w = NEVER
        """The largest step that any one unit may keep."""
        self._read_at = self._allowed_at = LONG_AGO
        self._units: Units | None = None
        self._meter: GangMeter | None = None
        self.watched: list[WatchedJob] = []
        self.smoothed: dict[int, WatchedJob] = {}
        self.caps = NONE_SMOOTHED
        """For the next view."""

    def is_scouting(self, now: LeaseTime) -> bool:
        swings = (job.swing for job in self.smoothed.values())
        return any(not x.found and now < x.watched_since + FIRST_SCOUTING_S for x in swings)

    def seen(self) -> dict[int, SeenSwing]:
        """What a successor must know: an event's caps may hide every trough when it takes over."""
        jobs = (job for job in self.watched if job.is_large or job.number in self.smoothed)
        swings = {job.number: job.swing for job in jobs if job.swing.found}
        return {n: SeenSwing(round(x.trough_w), round(x.step_w)) for n, x in swings.items()}

    def watch(self, snapshot: SiteSnapshot, in_a_sag: bool) -> None:
        now, smooths = snapshot.now, snapshot.inventory.site.smooth
        regrouped, self._units = snapshot.units is not self._units, snapshot.units
        if not regrouped and now < self._read_at + READ_EVERY_S:
            return
        self._read_at, was_w = now, self._allowed_w
        if regrouped:
            self._choose(snapshot)
        found = not in_a_sag and self._read(snapshot)
        if smooths and (regrouped or found or now >= self._allowed_at + ALLOW_EVERY_S):
            self._allowed_w, self._allowed_at = self._allowance_w(snapshot), now
            if self._allowed_w != was_w:
                self._choose(snapshot)
        if smooths:
            self._cap(snapshot)

    def _read(self, snapshot: SiteSnapshot) -> bool:
        """Take in each job's reading. True if scouts have just found a trough."""
        scouted = [job.swing for job in self.watched if job.swing.scouting]
        readings = self._meter.read(snapshot) if self._meter else ()
        for job, reading in zip(self.watched, readings, strict=True):
            if reading is not None:
                job.swing.note(reading, self._each_allowed_w(job, snapshot), snapshot.now)
        return not all(swing.scouting for swing in scouted)

    def _choose(self, snapshot: SiteSnapshot) -> None:
        """Watch each unit that could swing by more than is allowed, whatever it has declared."""
        units, inventory, numbers = snapshot.units, snapshot.inventory, snapshot.allocations.number
        least_w = min(self._allowed_w, ramp_limit.beside_swings_w(inventory.site))
        widest_w = max(kind.peak_w - kind.idle_w for kind in inventory.site.server_types)
        rows = np.flatnonzero(units.size * widest_w > least_w)
        rows = rows[numbers[units.heads[rows]] > 0]
        rows = rows[np.argsort(-units.size[rows], kind="stable")][:MOST_WATCHED]
        known, self.watched = {job.number: job.swing for job in self.watched}, []
        self._meter = GangMeter(snapshot, rows) if len(rows) else None
        for servers in self._meter.gangs if self._meter else ():
            number = int(numbers[servers].min())
            swing = known.get(number) or self._first_swing(number, servers, snapshot)
            row = int(units.row[first := servers[0]])
            span_w = (inventory.peak_w[first] - inventory.min_cap_w[first]) * units.size[row]
            is_large = inventory.site.smooth and span_w > ramp_limit.beside_swings_w(inventory.site)
            is_large &= units.size[row] > 1  # A lone server would be its own scout.
            self.watched.append(WatchedJob(number, row, servers, swing, bool(is_large)))

    def _first_swing(self, number: int, servers: Ints, snapshot: SiteSnapshot) -> JobSwing:
        """With nothing logged, no cap is raised before the scouts have found the trough."""
        workload = snapshot.allocations.workload[servers[0]]
        period_s = float(snapshot.profiles.swing_period_s[workload])
        renew_s = snapshot.inventory.site.timing.renew_s
        period_s = max(period_s, FAST_RENEWALS * renew_s) + renew_s
        if seen := self._logged.get(number):
            return JobSwing(period_s, seen.trough_w, seen.step_w, snapshot.now)
        cap_w = np.median(snapshot.cap_w[servers])
        guess_w = min(snapshot.likely.low_w[servers[0]], cap_w)
        swing = JobSwing(period_s, float(guess_w), None, snapshot.now)
        capped = cap_w < snapshot.inventory.peak_w[servers[0]] - 1
        swing.began_capped = snapshot.inventory.site.smooth and bool(capped)
        return swing

    def _allowance_w(self, snapshot: SiteSnapshot) -> float:
        units = snapshot.units
        steps_w, fixed_w = units.sum(snapshot.step_w), np.zeros(units.count)
        steps_w[[job.row for job in self.watched]] = 0
        for job in self.watched:
            at, step_w = job.servers, whole_step_w(job, snapshot)
            lowest_w = np.where(snapshot.flags[at] & STUCK, NEVER, snapshot.least_cap_w[at])
            steps_w[job.row] += step_w * len(at)
            fixed_w[job.row] += np.minimum(excess(lowest_w - job.swing.trough_w), step_w).sum()
        return next_allowed_w(snapshot, self._allowed_w, steps_w, fixed_w)

    def _each_allowed_w(self, job: WatchedJob, snapshot: SiteSnapshot) -> float:
        """The step that each of its servers may keep."""
        allowed_w = self._allowed_w
        if allowed_w == NEVER:  # A large job is scouted before anything is known to need smoothing.
            allowed_w = ramp_limit.large_swing_w(snapshot.inventory.site)
        return allowed_w / float(snapshot.units.size[job.row])

    def _cap(self, snapshot: SiteSnapshot) -> None:
        self.smoothed = {job.number: job for job in self.watched if self._needs_cap(job, snapshot)}
        # The ramp's book must also hear of a swing that needs no cap, if it was not declared.
        told = (
            x for x in self.watched if x.number in self.smoothed or _is_understated(x, snapshot)
        )
        each = [self._caps_of(job, snapshot) for job in told]
        columns = map(np.concatenate, zip(NONE_SMOOTHED, *each, strict=True))
        self.caps = freeze(self._sinking.paced(SmoothedServers._make(columns), snapshot))

    def _needs_cap(self, job: WatchedJob, snapshot: SiteSnapshot) -> bool:
        """Declarations can be wrong, so a large job is held down until it has been scouted."""
        if snapshot.units.full_speed[job.row]:
            return False
        if job.is_large and not job.swing.found and job.swing.began_capped:
            return True
        too_wide = whole_step_w(job, snapshot) > self._each_allowed_w(job, snapshot)
        return too_wide and self._allowed_w < NEVER

    def _caps_of(self, job: WatchedJob, snapshot: SiteSnapshot) -> SmoothedServers:
        at, swing, inventory = job.servers, job.swing, snapshot.inventory
        # A step is measured net of noise, so that noise alone is never taken for one.
        step_w = swing.step_w and swing.step_w + noise_w(snapshot.ratings, swing.trough_w, len(at))
        trough_w, top_w = (
            between(
                np.full(len(at), each_w, np.float32), inventory.idle_w[at] + 1, inventory.peak_w[at]
            )
            for each_w in (swing.trough_w, swing.trough_w + step_w)
        )
        cap_w = np.floor(trough_w + self._over_trough_w(job, snapshot))
        cap_w = between(cap_w, snapshot.least_cap_w[at], inventory.peak_w[at])
        found = np.full(len(at), swing.found)
        return SmoothedServers(at, snapshot.allocations.token[at], cap_w, trough_w, top_w, found)

    def _over_trough_w(self, job: WatchedJob, snapshot: SiteSnapshot) -> Floats:
        """By server: its share of the allowance. While there are scouts, they have all of it."""
        at, each_w = job.servers, self._each_allowed_w(job, snapshot)
        if job.number not in self.smoothed:
            return np.full(len(at), NEVER, np.float32)
        if not job.swing.scouting:
            return np.full(len(at), each_w, np.float32)
        peak_w, all_w = float(snapshot.inventory.peak_w[at[0]]), each_w * len(at)
        count = max(int(all_w / max(peak_w - job.swing.trough_w, 1.0)), 1)
        scouts = np.flatnonzero(snapshot.controlled[at] & ~snapshot.draws.capless[at])[:count]
        over_w = np.zeros(len(at), np.float32)
        # With less room than this, a lone scout could not tell the trough from its meter's noise.
        over_w[scouts] = max(all_w / count, 2 * noise_w(snapshot.ratings, peak_w, 1))
        return over_w


def whole_step_w(job: WatchedJob, snapshot: SiteSnapshot) -> float:
    """Each server's step with no cap: as declared, or as seen if that is more."""
    return max(_declared_step_w(job, snapshot), job.swing.step_w)


def _is_understated(job: WatchedJob, snapshot: SiteSnapshot) -> bool:
    return job.swing.found and job.swing.step_w > _declared_step_w(job, snapshot)


def _declared_step_w(job: WatchedJob, snapshot: SiteSnapshot) -> float:
    profiles, workload = snapshot.profiles, snapshot.allocations.workload[job.servers[0]]
    return float(2 * profiles.swing[workload] * profiles.declared_w[workload])
