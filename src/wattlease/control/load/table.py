"""The table of loads, and how it follows jobs as they start, end and are sent away."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import JobRecord
from wattlease.model.leases import Phase

WARM_UP_S = 600.0
"""A job that we have moved or parked may read its input again for this long, and draw little."""

Jobs = Mapping[int, JobRecord]


class Home(NamedTuple):
    """A job, and a hall that it was moved out of or parked from while that hall was held down."""

    job: int
    hall: int


@dataclass(frozen=True)
class LoadTable:
    """Each array has one element for each server."""

    number: Ints
    token: Ints
    """With `number`: the job and its instance that the figures are of. 0 for any other load."""
    load_w: Floats
    """The mean that it would draw beyond idle, with no cap and no pause. 0 until that is seen."""
    read: Mask
    """Its figure rests on a reading that was taken while nothing held it back."""
    warming_until: Floats
    """Until then, a low reading is taken to be the result of our own move, and is ignored."""
    away_w: Mapping[Home, float]
    """These jobs would still be there but for the event, and so are still that hall's load."""
    last_seen_w: Mapping[str, float]
    """By workload: the figure of the last of its servers to be emptied."""
    restrained_w: Floats
    """Its last reading at work, if something may then have been holding it back. Otherwise 0."""
    last_stray_w: Floats
    """The last figure of any stray load there that was large enough for a cap to hold it back."""

    def by_scope_w(self, snapshot: SiteSnapshot) -> Floats:
        """For each recorded scope. Servers that we have switched off count as on."""
        inventory, allocations = snapshot.inventory, snapshot.allocations
        each_w = inventory.idle_w + self.load_w
        done = have_finished(snapshot)
        crashed = snapshot.off & ~allocations.asleep
        each_w[done], each_w[crashed] = inventory.idle_w[done], inventory.off_w[crashed]
        totals_w, scopes = inventory.by_scope(each_w), inventory.scopes
        for (_, hall), away_w in self.away_w.items():
            totals_w[hall] += away_w
        for scope in scopes.recorded[scopes.halls :] if self.away_w else ():
            counted = self._placed_again(scopes.within(scope))
            for (job, hall), away_w in self.away_w.items():
                # A feed that has only part of that hall may never have had the job.
                if job not in counted and scopes.sections_of(hall) <= scopes.sections_of(scope):
                    totals_w[scope] += away_w
                    counted.add(job)
        return totals_w

    def following(self, snapshot: SiteSnapshot, jobs: Jobs, held: Mask) -> "LoadTable":
        """With the jobs where this snapshot has them. `held` says which halls are held down."""
        allocations = snapshot.allocations
        away_w = {
            home: watts
            for home, watts in self.away_w.items()
            if held[home.hall] and home.job in jobs and not jobs[home.job].finished
        }
        changed = np.flatnonzero(allocations.token != self.token)
        if not len(changed):
            return replace(self, away_w=away_w)
        halls = snapshot.inventory.hall
        for server in changed[held[halls[changed]]].tolist():
            home = Home(int(self.number[server]), int(halls[server]))
            if was_sent_away(jobs.get(home.job)):
                away_w[home] = away_w.get(home, 0.0) + float(self.load_w[server])
        load_w, read, until = self.load_w.copy(), self.read.copy(), self.warming_until.copy()
        # Another scheduler's job is seen as stray load first, and keeps that figure.
        load_w[changed] *= self.number[changed] == 0
        read[changed], until[changed] = False, LONG_AGO
        brought_w = {home.job: watts for home, watts in away_w.items()}
        for server in changed.tolist() if brought_w else ():
            if (job := int(allocations.number[server])) in brought_w:
                load_w[server] = brought_w[job] / jobs[job].spec.servers
                until[server] = snapshot.now + WARM_UP_S
                away_w.pop(Home(job, int(halls[server])), None)
        last_seen_w = dict(self.last_seen_w)
        for server in changed[self.read[changed]].tolist():
            if ended := jobs.get(int(self.number[server])):
                last_seen_w[ended.spec.workload] = float(self.load_w[server])
        number, token = allocations.number.copy(), allocations.token.copy()
        kept = self.restrained_w, self.last_stray_w
        return LoadTable(number, token, load_w, read, until, away_w, last_seen_w, *kept)

    def _placed_again(self, servers: Mask) -> set[int]:
        away = np.array([home.job for home in self.away_w], int)
        return set(away[np.isin(away, self.number[servers])].tolist())


def have_finished(snapshot: SiteSnapshot) -> Mask:
    """The servers whose jobs are done, though the ledger does not yet say so."""
    done: Mask = (snapshot.phase == Phase.DONE.value) & snapshot.current
    return done & ~snapshot.allocations.leaving


def was_sent_away(job: JobRecord | None) -> bool:
    return job is not None and not job.finished and job.why in ("moved", "parked")
