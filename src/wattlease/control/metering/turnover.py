"""What each server has in the load, which a held scope must follow without free readings."""

from dataclasses import dataclass
from math import floor
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, sum_by
from wattlease.control.limits import BASELINE_S
from wattlease.control.metering.history import History, Waiting
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase

SECONDS = round(BASELINE_S)
MEAN_AGE_S = BASELINE_S / 2
"""Of the readings in a baseline. Load of no known job is averaged with the same lag."""
QUIET = 0.25
"""Load of no known job is gone under this share of what it drew, which no cap would bring it to."""
LOADED = 0.95
"""A job that has come back is at work once it draws this share of what it did."""
NOISE = 0.05
"""One reading can be off by this share, or hold a checkpoint's writes."""


class LoadChange(NamedTuple):
    """By hall, since the last look."""

    ended_w: Floats
    """How much more has ended, less started, than is declared."""
    lighter_w: Floats
    """How much less is drawn by load that goes on, and that nothing holds back."""


@dataclass
class _Away:
    hall: int
    beyond_w: float = 0.0
    """What it has in the load, less what it declares."""
    counted_s: float = BASELINE_S
    """For how many more free seconds a baseline has some of it."""


class Turnover:
    def __init__(self, servers: int, history: History) -> None:
        """It goes on from the last leader's figures, if that left a scope held."""
        inherited_w, held = history.counted_w, history.held.any()
        if not held or inherited_w is None or inherited_w.shape[1] != servers:
            inherited_w = np.zeros((3, servers))
        jobs_w, strays_w, rated_w = inherited_w
        self._left_w = (jobs_w - rated_w) * (jobs_w > 0) * (abs(jobs_w - rated_w) > NOISE * rated_w)
        """`_beyond_w` as inherited, for the jobs that have left by the first look."""
        self._inherited_w = jobs_w
        self._number = np.zeros(servers, int)
        self._seconds_w = np.zeros((SECONDS, servers), np.float32)
        """What its job drew in each of its last free seconds, less what it declares."""
        self._guessed = np.zeros((SECONDS, servers), bool)
        """The load has some other figure for that second, so a reading shows no change."""
        self._beyond_w = np.zeros(servers)
        """Their mean."""
        self._unheld_w = np.zeros(servers)
        """The same before the hold."""
        self._home = np.zeros(servers, int)
        """The hall whose load its job counts in. One that is moved in a hold keeps its first."""
        self._loading = np.zeros(servers, bool)
        """Its job was sent away in a hold. Until it is back at work, its low draw is our doing."""
        self._usual_w: dict[int, float] = {}
        """The same for each workload: the mean of its jobs, when it last had any."""
        self._away: dict[int, _Away] = (
            {job: _Away(hall, w, s) for job, hall, w, s in history.waiting} if held else {}
        )
        """By number: the jobs that have left their servers, and wait."""
        self._stray_w = strays_w
        """What load of no known job has in its hall's free readings."""
        self._gone = np.zeros(servers, bool)
        self._noted_at = LONG_AGO
        self.counted_w = inherited_w
        """By server: its job's draw, or 0 if that is a guess; its stray load; its job's rating."""
        self.waiting: list[Waiting] = []
        """Of `_away`, those that are far from their ratings."""

    def note(
        self, snapshot: SiteSnapshot, busy: Mask, declared_w: Floats, history: History
    ) -> LoadChange:
        inventory, first, held = snapshot.inventory, self._noted_at == LONG_AGO, history.held
        number, free = snapshot.allocations.number * busy, not held.any()
        changed = number != self._number
        ended_w = self._ended_w(snapshot, changed & (self._number > 0))
        self._beyond_w[changed] = 0.0
        self._home = np.where(changed | free, inventory.hall, self._home)
        back, crossed_w = self._take_back(snapshot, number * changed, history.left)
        self._loading = np.where(changed, back, self._loading)
        # While any hall is held the site has no free readings, and each job must take away what it
        # brought. One that starts then counts like the others of its kind.
        new = changed & busy & ~back & (first or not free)
        if new.any():
            self._beyond_w[new] = self._expected_w(snapshot, declared_w)[new]
        if first:
            known = new & (self._inherited_w > 0)
            self._beyond_w[known] = (self._inherited_w - declared_w)[known]
            self._guessed[:, new & ~known] = True
        else:
            ended_w -= inventory.by_hall(self._beyond_w * new)
            self._guessed[:, changed] = False
        self._seconds_w[:, changed] = self._unheld_w[changed] = self._beyond_w[changed]
        if first:
            self._unheld_w = np.maximum(self._unheld_w, self._expected_w(snapshot, declared_w))
        strays = self._note_strays(snapshot, ~held[inventory.hall])
        self._left_w = self._left_w * ~busy * first
        waiting = self._note_waiting(snapshot, held)
        ended_w += inventory.by_hall(self._left_w)
        lighter_w: Floats = np.zeros(inventory.halls)
        if not first:
            followed = busy if free else busy & _unrestrained(snapshot)
            at_work = snapshot.estimate_w >= LOADED * (declared_w + self._beyond_w)
            self._loading &= ~(followed & (at_work | free))
            followed = followed & ~self._loading
            lighter_w = self._read(snapshot, followed, declared_w)
            lighter_w += strays.lighter_w + waiting.lighter_w
            lighter_w -= self._regained_w(snapshot, busy & ~followed, declared_w)
        if free and not first:
            self._learn(snapshot, busy)
            self._unheld_w = self._beyond_w.copy()
        self._number, self._noted_at = number, snapshot.now
        sure = busy & (self._home == inventory.hall) & ~self._loading & ~self._guessed.any(axis=0)
        jobs_w = (declared_w + self._beyond_w) * sure
        self.counted_w = np.array([jobs_w, self._stray_w * ~self._gone, declared_w])
        return LoadChange(ended_w + crossed_w + strays.ended_w + waiting.ended_w, lighter_w)

    def _take_back(
        self, snapshot: SiteSnapshot, placed: Ints, sent_away: set[tuple[int, int]]
    ) -> tuple[Mask, Floats]:
        """The new servers of jobs that were away, and what each hall has lost to the others."""
        back, crossed_w = np.zeros(len(placed), bool), np.zeros(snapshot.inventory.halls)
        for job in self._away.keys() & set(placed[placed > 0].tolist()):
            servers, away = snapshot.allocations.servers_of[job], self._away.pop(job)
            hall, beyond_w = away.hall, away.beyond_w
            home = hall if (job, hall) in sent_away else int(snapshot.inventory.hall[servers[0]])
            crossed_w[hall] += beyond_w
            crossed_w[home] -= beyond_w
            back[servers], self._home[servers] = True, home
            self._beyond_w[servers] = beyond_w / len(servers)
        return back, crossed_w

    def _read(self, snapshot: SiteSnapshot, followed: Mask, declared_w: Floats) -> Floats:
        """By hall: how far the means of these servers fall with their newest readings."""
        beyond_w, lighter_w = snapshot.estimate_w - declared_w, np.zeros(len(followed))
        for second in range(floor(self._noted_at) + 1, floor(snapshot.now) + 1)[-SECONDS:]:
            was_w, guessed = self._seconds_w[second % SECONDS], self._guessed[second % SECONDS]
            less_w = (was_w - beyond_w) * followed / SECONDS
            self._beyond_w -= less_w
            lighter_w += less_w * ~guessed
            was_w[followed], guessed[followed] = beyond_w[followed], False
        return sum_by(self._home, lighter_w, snapshot.inventory.halls)

    def _regained_w(self, snapshot: SiteSnapshot, restrained: Mask, declared_w: Floats) -> Floats:
        """By hall: falls that are over. A capped job wants at least what its meter shows."""
        swing = snapshot.profiles.swing[snapshot.allocations.workload]
        least_w = snapshot.estimate_w / (1 + swing) - declared_w
        read = restrained & snapshot.controlled & snapshot.verified & snapshot.running
        over = read & (least_w > self._beyond_w + NOISE * snapshot.estimate_w)
        at_cap = snapshot.estimate_w > (1 - NOISE) * snapshot.cap_w
        wanted_w = np.where(at_cap, self._unheld_w, np.minimum(least_w, self._unheld_w))
        more_w = np.maximum(wanted_w - self._beyond_w, 0) * over
        self._beyond_w += more_w
        self._seconds_w[:, over] += more_w[over]
        counted_w = more_w * ~self._guessed.any(axis=0)
        return sum_by(self._home, counted_w, snapshot.inventory.halls)

    def _learn(self, snapshot: SiteSnapshot, busy: Mask) -> None:
        workload, kinds = snapshot.allocations.workload, len(snapshot.profiles.declared_w)
        sums_w, counts = (sum_by(workload, x, kinds) for x in (self._beyond_w * busy, busy))
        self._usual_w |= {
            kind: sums_w[kind] / counts[kind] for kind in counts.nonzero()[0].tolist()
        }

    def _expected_w(self, snapshot: SiteSnapshot, declared_w: Floats) -> Floats:
        expected_w = snapshot.likely.running_w(snapshot.inventory.peak_w) - declared_w
        for kind, usual_w in self._usual_w.items():
            expected_w[snapshot.allocations.workload == kind] = usual_w
        return expected_w

    def _note_strays(self, snapshot: SiteSnapshot, free: Mask) -> LoadChange:
        """No log tells of them, and a held hall has no free readings. One may also come back."""
        inventory, stray = snapshot.inventory, snapshot.allocations.unregistered
        above_w, was_w = snapshot.estimate_w - inventory.idle_w, self._stray_w
        share = min((snapshot.now - self._noted_at) / MEAN_AGE_S, 1.0)
        mean_w = (was_w + (above_w - was_w) * share) * (stray & snapshot.responsive)
        mean_w = np.where(snapshot.silent, was_w, mean_w)
        self._stray_w = np.where(free, mean_w * ~self._gone, was_w)
        lighter_w = (was_w - self._stray_w) * ~self._gone
        large = self._stray_w > QUIET * (inventory.min_cap_w - inventory.idle_w)
        quiet = np.where(snapshot.silent, self._gone, ~stray | (above_w < QUIET * self._stray_w))
        was_gone, self._gone = self._gone, large & ~free & quiet
        ended_w = self._stray_w * (self._gone.astype(int) - was_gone)
        return LoadChange(inventory.by_hall(ended_w), inventory.by_hall(lighter_w))

    def _ended_w(self, snapshot: SiteSnapshot, left: Mask) -> Floats:
        inventory, allocations = snapshot.inventory, snapshot.allocations
        done = left & (allocations.number == self._number)
        ended_w = sum_by(self._home, self._beyond_w * done, inventory.halls)
        for server in np.flatnonzero(left & ~done).tolist():
            away = self._away.setdefault(int(self._number[server]), _Away(int(self._home[server])))
            away.beyond_w += float(self._beyond_w[server])
        for job in (
            self._away.keys() - allocations.servers_of.keys() - allocations.interrupted.keys()
        ):
            away = self._away.pop(job)
            ended_w[away.hall] += away.beyond_w
        return ended_w

    def _note_waiting(self, snapshot: SiteSnapshot, held: Mask) -> LoadChange:
        """A job that waits is declared where it last was, and drops out of free readings."""
        inventory, first = snapshot.inventory, self._noted_at == LONG_AGO
        ended_w, lighter_w = np.zeros((2, inventory.halls))
        self.waiting = []
        for number, job in snapshot.allocations.interrupted.items():
            if (server := inventory.site.index_of.get(job.servers[0])) is None:
                continue
            hall, declared_w = int(inventory.hall[server]), snapshot.demand_w(job.spec, server)
            if (away := self._away.get(number)) is None:
                counted = bool(held[hall]) and (first or job.why in ("moved", "parked"))
                away = _Away(hall) if counted else _Away(hall, -declared_w, 0.0)
                self._away[number], index_of = away, inventory.site.index_of
                at = [index_of[name] for name in job.servers if name in index_of]
                away.beyond_w += float(self._left_w[at].sum()) * counted
                self._left_w[at] *= not counted
                ended_w[hall] += 0.0 if first or counted else declared_w
            elif away.counted_s and not (held[hall] or held[away.hall]):
                free_s = min(snapshot.now - self._noted_at, away.counted_s)
                less_w = (declared_w + away.beyond_w) * free_s / away.counted_s
                away.beyond_w, away.counted_s = away.beyond_w - less_w, away.counted_s - free_s
                lighter_w[away.hall] += less_w
            if abs(away.beyond_w) > NOISE * declared_w:
                self.waiting.append((number, away.hall, float(away.beyond_w), away.counted_s))
        return LoadChange(ended_w, lighter_w)


def _unrestrained(snapshot: SiteSnapshot) -> Mask:
    """The servers whose readings show what their jobs want. A gang goes at its slowest's pace."""
    free = snapshot.controlled & snapshot.current & snapshot.verified & snapshot.staying
    free &= snapshot.running & snapshot.run & (snapshot.phase == Phase.RUNNING)
    cap_w = np.minimum(snapshot.cap_w, snapshot.envelope.standing.cap_w)
    free &= cap_w >= np.floor(snapshot.draws.high_w)
    return snapshot.units.servers(snapshot.units.tally(~free) == 0)
