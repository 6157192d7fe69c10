"""How far the true load fell between a drop's booking and its start, from the plant's own state.

A meter cannot show it: shedding begins before the start, and servers that cap themselves look
like jobs that end. The log says only which seconds were free, and where it has put jobs.
"""

from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wattlease.ledger.records import AT_ONCE_S, EventRecord, State
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Site
from wattlease.model.views import Period
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.checks.baseline import BASELINE_S
from wattlease_lab.record import DrillRecord, Floats, InstanceStart, InstanceStop

REPORTED_S = 2.5
"""A job that starts or ends this near the start may count either way: meters and reports lag."""
READ_LAG_S = 1.0
"""The readings of some seconds are of the power this much earlier, at the most."""


class Free(NamedTuple):
    """Some free seconds of a scope."""

    power_w: float
    lacking_w: float
    rows: NDArray[np.intp]


class Loads:
    def __init__(self, cluster: SimCluster, record: DrillRecord, state: State) -> None:
        number: dict[str | int, int] = {job.id: job.number for job in state.jobs.values()}
        self._started_s = {number.get(x.job, 0): x.t_s for x in record.lines(InstanceStart)}
        stops = record.lines(InstanceStop)
        self._done_s = {number.get(x.job, 0): x.t_s for x in stops if x.why == "done"}
        times, loads = zip(*cluster.loads or (), strict=True)
        self._t_s, self._meter = np.array(times) - cluster.world.zero, record.meter
        self._jobs, self._demand_w, self._lacking_w = map(np.array, zip(*loads, strict=True))
        self._placed = [(at - cluster.world.zero, numbers) for at, numbers in cluster.placed]
        true_site = cluster.genesis.hardware().site
        self._whole_w = {job.number: _whole_w(true_site, job.spec) for job in state.jobs.values()}
        self._halls = np.array([int(server.hall) for server in cluster.site.servers])

    def fall_w(self, commitment: Commitment, event: EventRecord) -> tuple[float, float]:
        """The least and the most."""
        hall, start_s = commitment.sent.hall, commitment.start_s
        first_start = event.terms[0].start if event.terms else event.start
        asked = _spans(event.baseline_periods, first_start, commitment.sent.start_s)
        began = _spans(event.start_load.periods if event.start_load else [], event.start, start_s)
        booked = self._free(hall, asked, commitment.sent.t_s)
        start = self._free(hall, began, start_s)
        load_w = start.power_w + max(start.lacking_w - booked.lacking_w, 0.0)
        times_s = np.linspace(start_s - REPORTED_S, start_s, 6)
        least_w = min(self._net_ended_w(hall, start.rows, at_s) for at_s in times_s)
        most_w = self._gone_w(hall, start.rows, start_s)
        lower_w, higher_w = sorted((booked.power_w, event.baseline_w))
        shown = self._free(hall, [(a - READ_LAG_S, b - READ_LAG_S) for a, b in began], start_s)
        least_w -= max(shown.power_w + shown.lacking_w - start.power_w - start.lacking_w, 0.0)
        return max(lower_w - load_w + least_w, 0), max(higher_w - load_w + most_w, 0)

    def _within(self, hall: int | None) -> NDArray[np.bool_]:
        return np.full(len(self._halls), True) if hall is None else np.equal(self._halls, hall)

    def _free(self, hall: int | None, spans: list[tuple[float, float]], until_s: float) -> Free:
        rows = np.flatnonzero(_inside(self._t_s, spans))
        if not len(rows):
            spans = [(until_s - BASELINE_S, until_s)]
            rows = np.flatnonzero(_inside(self._t_s, spans))
        power_w = self._meter.power_w(hall)[_inside(self._meter.t_s, spans)].mean()
        lacking_w = self._lacking_w[rows][:, self._within(hall)].sum(axis=1).mean()
        return Free(float(power_w), float(lacking_w), rows)

    def _net_ended_w(self, hall: int | None, rows: NDArray[np.intp], at_s: float) -> float:
        """The jobs that have finished since those rows, less those that have come."""
        within, row = self._within(hall), self._row(at_s)
        jobs, demand_w = self._jobs[rows][:, within], self._demand_w[rows][:, within]
        counted = np.isin(jobs, [*self._finished(at_s), *self._jobs[row, within]]) | (jobs < 0)
        now_w = self._demand_w[row, within].sum() + self._kept_out_w(within, rows, at_s)
        return max((demand_w * counted).sum(axis=1).mean() - now_w, 0)

    def _kept_out_w(self, within: NDArray[np.bool_], rows: NDArray[np.intp], at_s: float) -> float:
        """Jobs that have come too, but are yet to be launched or have been sent away again."""
        since_s, row = self._t_s[rows[0]], self._row(at_s)
        placed = [x[within] for t_s, x in self._placed if since_s <= t_s <= at_s + REPORTED_S]
        kept_out_w = 0.0
        for job in set(np.ravel(placed).tolist()) - {0, *self._finished(at_s)}:
            seen = [row] if job in self._jobs[row, within] else rows.tolist()
            seen_w = (self._demand_w[seen] * (self._jobs[seen] == job))[:, within].sum(axis=1)
            kept_out_w += max(self._whole_w.get(job, 0.0) - seen_w.mean(), 0)
        return kept_out_w

    def _gone_w(self, hall: int | None, rows: NDArray[np.intp], at_s: float) -> float:
        """All that have left, but for those that left a held hall and go on later."""
        within, row = self._within(hall), self._row(at_s)
        jobs, demand_w = self._jobs[rows][:, within], self._demand_w[rows][:, within]
        later = [job for job, started_s in self._started_s.items() if started_s > at_s]
        away = np.intersect1d([*later, *self._jobs[row]], jobs[-1])
        gone = ~np.isin(jobs, [*away, *self._jobs[row, within]])
        return float((demand_w * gone).sum(axis=1).mean())

    def _row(self, at_s: float) -> int:
        return int(np.searchsorted(self._t_s, at_s)) - 1

    def _finished(self, by_s: float) -> list[int]:
        """A job that finishes as it is being parked runs again, from its checkpoint."""
        done = self._done_s.items()
        return [job for job, done_s in done if self._started_s.get(job, 0) < done_s <= by_s]


def note(cluster: SimCluster, record: DrillRecord, commitments: Iterable[Commitment]) -> None:
    """Only a drop from the controller's own baseline follows the load."""
    if (leader := cluster.leader()) is None:
        return
    state = leader.core.ledger.state
    logged = state.events
    drops = [x for x in commitments if x.sent.id in logged and _is_booked(logged[x.sent.id])]
    if drops := [each for each in drops if each.start_s < record.meter.t_s[-1]]:
        loads = Loads(cluster, record, state)
        for each in drops:
            least_w, most_w = loads.fall_w(each, logged[each.sent.id])
            each.fallen_mw, each.most_fallen_mw = least_w / 1e6, most_w / 1e6


def _whole_w(site: Site, spec: JobSpec) -> float:
    """What a job truly adds to the load."""
    workload = site.workload_named[spec.workload]
    kind = site.type_named[workload.server_type]
    return spec.servers * (min(workload.busy_w, kind.peak_w) - kind.idle_w)


def _is_booked(event: EventRecord) -> bool:
    """A request that waited for a leader until its start is owed from its stated baseline."""
    notice_s = (event.start - (event.asked_at or event.start)).total_seconds()
    return notice_s > AT_ONCE_S and bool(event.request.drop_mw) and not event.request.baseline_mw


def _spans(periods: list[Period], start: datetime, start_s: float) -> list[tuple[float, float]]:
    return [
        (start_s + (x.since - start).total_seconds(), start_s + (x.until - start).total_seconds())
        for x in periods
    ]


def _inside(t_s: Floats, spans: list[tuple[float, float]]) -> NDArray[np.bool_]:
    inside = np.zeros(len(t_s), bool)
    for from_s, to_s in spans:
        inside |= (from_s <= t_s) & (t_s < to_s)
    return inside
