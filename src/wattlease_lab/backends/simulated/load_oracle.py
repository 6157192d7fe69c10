"""Holds the load from which a drop would count to what the plant's jobs truly want.

While an event holds a scope down its baseline stands still, and a new drop counts from that
baseline less the load that has gone since. Both ways of getting that wrong are checked, each
second, whether or not anybody asks for a drop.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from heapq import nlargest
from math import nan
from statistics import fmean
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.leader import Leader
from wattlease.control.metering.baselines import FRESH_S
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.site import Site
from wattlease_lab.checks.findings import Finding
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.record import MeterSample

EVERY_S = 1.0
NEWS_S = 6.0
"""The leader hears that a job has ended within this time, a failover included."""
METER_SHARE = 0.025
"""Of the baseline. A few servers' meters keep most of their bias and some of their noise."""


class _Rank(NamedTuple):
    """One job on one server. Its watts are beyond idle, at the top and the bottom of its swing."""

    job: int
    server: int
    high_w: float
    low_w: float
    first_s: float
    last_s: float
    earlier_s: tuple[tuple[float, float], ...] = ()
    """The same two times, for each earlier run of that job on that server."""

    def mean_w(self, edges_s: list[float]) -> float:
        """Its part of a baseline that it began before. The edges are each period's two ends."""
        since_s, runs_s = edges_s[0], (*self.earlier_s, (self.first_s, self.last_s))
        until_s = max((last_s for first_s, last_s in runs_s if first_s <= since_s), default=since_s)
        periods_s = list(zip(edges_s[::2], edges_s[1::2], strict=True))
        ran_s = sum(min(to_s, until_s) - min(from_s, until_s) for from_s, to_s in periods_s)
        whole_s = sum(to_s - from_s for from_s, to_s in periods_s)
        return (self.high_w + self.low_w) / 2 * (ran_s / whole_s if whole_s else nan)


class LoadOracle:
    def __init__(self, site: Site, plant: Plant, fans_share: float) -> None:
        self._fans_share = fans_share
        self._plant, self._names = plant, [server.name for server in site.servers]
        self._ranks: dict[tuple[int, int], _Rank] = {}
        self._placed: dict[tuple[int, int], float] = {}
        """By server and job: when a leader last had it there."""
        self._seen_s = self._checked_s = -np.inf
        self._zeros_s: dict[int, float] = {}
        """By scope: the calendar's offset while it was last free. It may have stepped since."""
        self._times_s: list[float] = []
        self._samples: list[MeterSample] = []
        self._idle_w: Floats | None = None
        self._terms_s: dict[int, tuple[float, float]] = {}
        """When each leader took office, and when it was last seen."""
        self.findings: list[Finding] = []
        """The first breach."""

    def looked(self, leader: Leader, snapshot: SiteSnapshot, now_s: float, beyond_w: float) -> None:
        """`beyond_w` is what the site truly draws beside its servers."""
        if snapshot.inventory.names != self._names:
            return
        self._placed |= dict.fromkeys(enumerate(snapshot.allocations.number.tolist()), now_s)
        if now_s < self._checked_s + EVERY_S:
            return
        self._checked_s, self._idle_w = now_s, snapshot.inventory.idle_w
        self._terms_s[leader.term] = now_s - (snapshot.now - leader.server_table.since), now_s
        self._follow_plant(now_s, snapshot.inventory.idle_w)
        for scope in (*range(snapshot.inventory.halls), WHOLE_SITE):
            for problem in self._check(leader, snapshot, scope, beyond_w * (scope == WHOLE_SITE)):
                self.findings = self.findings or [Finding("load", f"scope {scope}: {problem}")]

    def step(self, now_s: float, sample: MeterSample) -> None:
        """Follow the plant while no leader looks, or a job's end would be dated too early."""
        self._times_s.append(now_s)
        self._samples.append(sample)
        if self._idle_w is not None and now_s > self._seen_s + 1.5 * EVERY_S:
            self._follow_plant(now_s, self._idle_w)

    def _follow_plant(self, now_s: float, idle_w: Floats) -> None:
        before_s = self._seen_s
        self._seen_s, load, top_w = now_s, self._plant.load(), self._plant.wanted_w() - idle_w
        for server in np.flatnonzero(load.jobs).tolist():
            job, mean_w, high_w = int(load.jobs[server]), load.demand_w[server], top_w[server]
            first_s, earlier_s = now_s, tuple[tuple[float, float], ...]()
            if (known := self._ranks.get((job, server))) and known.last_s == before_s:
                first_s, earlier_s = known.first_s, known.earlier_s
            elif known:
                earlier_s = (*known.earlier_s, (known.first_s, known.last_s))
            watts = high_w, 2 * mean_w - high_w
            self._ranks[job, server] = _Rank(job, server, *watts, first_s, now_s, earlier_s)

    def _check(
        self, leader: Leader, snapshot: SiteSnapshot, scope: int, beyond_w: float
    ) -> Iterator[str]:
        history, inventory, at_s = leader.history, snapshot.inventory, snapshot.calendar_s
        periods, baseline_w = history.baseline_periods(scope), history.baseline_w(scope)
        if history.is_free[scope] or scope not in self._zeros_s:
            self._zeros_s[scope] = at_s - self._seen_s
        age_s = at_s - periods[0].since.timestamp() if periods else 0.0
        if baseline_w is None or age_s <= FRESH_S:
            return
        edges = [edge for period in periods for edge in (period.since, period.until)]
        edges_s = [edge.timestamp() - self._zeros_s[scope] for edge in edges]
        inside, since_s = inventory.within(scope), edges_s[0]
        ranks = [
            x for x in self._ranks.values() if inside[x.server] and x.last_s > since_s - NEWS_S
        ]
        # A baseline is what the meter read, so its checkpoints and its swings stay in it.
        jobs_w = sum(x.mean_w(edges_s) for x in ranks)
        rest_w = inventory.total(inventory.idle_w, scope) + beyond_w
        rest_w = max(rest_w, baseline_w - jobs_w)
        left_w = rest_w + self._most_left_w(leader, snapshot, scope, ranks, since_s)
        fallen_w = leader.baselines.fallen_w(snapshot, scope, at_s)
        if baseline_w - fallen_w > left_w + METER_SHARE * baseline_w:
            yield f"a drop counts from {baseline_w - fallen_w:.0f} W, and {left_w:.0f} W are left"
        gone_w = self._most_gone_w(leader, snapshot, scope, ranks, baseline_w)
        if fallen_w <= gone_w + METER_SHARE * baseline_w:
            return
        # A job may have ended on a silent server before the baseline, which then had it as a guess.
        gone_w += max(baseline_w - beyond_w - self._true_mean_w(scope, edges_s), 0.0)
        if fallen_w > gone_w + METER_SHARE * baseline_w and self._was_logged(edges_s[1:]):
            yield f"{fallen_w:.0f} W are said to have gone, and at most {gone_w:.0f} W have"

    def _most_gone_w(
        self,
        leader: Leader,
        snapshot: SiteSnapshot,
        scope: int,
        ranks: list[_Rank],
        baseline_w: float,
    ) -> float:
        inventory = snapshot.inventory
        # A server that the leader has switched off comes back, so its idle draw has not gone.
        crashed = snapshot.off & ~snapshot.envelope.standing.kept_off
        gone_w = inventory.total(inventory.idle_w * crashed, scope)
        gone_w += sum(x.high_w - x.low_w * self._must_count(x, leader) for x in ranks)
        # Fans truly draw less for a while after a job has stood still.
        return gone_w + self._fans_share * baseline_w

    def _true_mean_w(self, scope: int, edges_s: list[float]) -> float:
        places = [bisect_left(self._times_s, edge_s) for edge_s in edges_s]
        periods = (self._samples[a : b + 1] for a, b in zip(places[::2], places[1::2], strict=True))
        samples = [sample for period in periods for sample in period] or self._samples[-1:]
        return fmean(x.site_w if scope == WHOLE_SITE else x.halls_w[scope] for x in samples)

    def _was_logged(self, edges_s: list[float]) -> bool:
        """A leader that falls as a hold begins or ends may leave no figures in the log.

        Its successor must then count too little, since it cannot tell what has ended meanwhile.
        """
        changes_s = [each_s for term_s in self._terms_s.values() for each_s in term_s]
        return not any(abs(each_s - edge_s) < NEWS_S for each_s in changes_s for edge_s in edges_s)

    def _most_left_w(
        self, leader: Leader, snapshot: SiteSnapshot, scope: int, ranks: list[_Rank], since_s: float
    ) -> float:
        """Of ranks that may still run, and of live jobs that may have been sent away.

        Such a job counts once, however many of the scope's servers it has been on.
        """
        draws_w = self._unlaunched_w(snapshot, scope, ranks, since_s)
        for rank in ranks:
            draws_w[rank.job].append(rank.high_w)
        may_run = [rank for rank in ranks if self._may_run(rank, snapshot)]
        counts = Counter(rank.job for rank in may_run)
        # A rank that the ledger gave up is other load to a leader that has only its meter.
        strays = Counter(x.job for x in may_run if snapshot.allocations.unregistered[x.server])
        for number in draws_w:
            if (job := leader.ledger.state.jobs.get(number)) and not job.finished:
                counts[number] = max(counts[number], job.spec.servers + strays[number])
        return sum(sum(nlargest(count, draws_w[number])) for number, count in counts.items())

    def _unlaunched_w(
        self, snapshot: SiteSnapshot, scope: int, ranks: list[_Rank], since_s: float
    ) -> defaultdict[int, list[float]]:
        """By job, for each rank that was placed there and never launched: its draw elsewhere.

        So does one that has waited there since the baseline, if it last ran there before that.
        """
        inventory, draws_w = snapshot.inventory, defaultdict(list)
        inside, most_w = inventory.within(scope), inventory.peak_w - inventory.idle_w
        ran_w = {rank.job: rank.high_w for rank in self._ranks.values()}
        lately = {(rank.job, rank.server) for rank in ranks}
        for (server, job), placed_s in self._placed.items():
            waits_again = placed_s > since_s and (job, server) not in lately
            if inside[server] and (waits_again or (job, server) not in self._ranks):
                draws_w[job].append(ran_w.get(job, float(most_w[server])))
        return draws_w

    def _may_run(self, rank: _Rank, snapshot: SiteSnapshot) -> bool:
        """For all that the leader can know. A server that is known to be off runs nothing."""
        known = snapshot.responsive[rank.server] or snapshot.off[rank.server]
        return rank.last_s > self._seen_s - NEWS_S or not known

    def _must_count(self, rank: _Rank, leader: Leader) -> bool:
        """It runs or is parked there. A rank that the ledger has given up is no lasting load."""
        runs, job = rank.last_s == self._seen_s, leader.ledger.state.jobs.get(rank.job)
        runs &= rank.first_s < self._seen_s - NEWS_S  # No meter may have read it yet.
        if job is None or self._names[rank.server] not in job.servers:
            return runs and rank.job < 0
        return job.state == "parked" or (runs and job.placed)
