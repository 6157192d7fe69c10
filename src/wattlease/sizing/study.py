"""Samples a history's moments, and sums them up as what could have been sold."""

import multiprocessing
import signal
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs

from wattlease.config.contract_events import DAYS, ContractEvents
from wattlease.config.contract_file import Contract
from wattlease.control.arrays import Floats, Mask
from wattlease.control.plan.planner import GOLDEN
from wattlease.control.servers.inventory import Inventory
from wattlease.model.offer_limits import Hindrance
from wattlease.model.site import Site
from wattlease.model.views import OFFER_DEADLINES_S
from wattlease.sizing.job_history import JobHistory
from wattlease.sizing.moment import DeclaredReports, PastMoment
from wattlease.sizing.replay import JobReplay

MOMENTS_A_TASK = 144
"""Each task begins with an empty site. Its size is fixed, so no figure depends on the cores."""
MOST_MOMENTS = 200_000
MOST_COSTED = 200
"""Events are planned at this many moments, which gives their mean cost to a few percent."""
HOUR_S = 3600


class FirmDrop(Struct):
    """The drops that were on offer at 95% of the moments, and at 99%."""

    deadline_s: float
    at_95_mw: float
    at_99_mw: float
    median_mw: float


class WeekHour(Struct):
    day: str
    hour: int
    in_contract: bool
    moments: int
    power_mw: float
    firm: list[FirmDrop]


class TeamOutlook(Struct):
    team: str
    servers: float
    """How many it had busy, on average, in the contract's hours."""
    server_hours_an_event: float
    server_hours_a_month: float
    cost_a_month: float


class SalesPlan(Struct):
    site: str
    contract: str
    time_zone: str
    currency: str
    events: ContractEvents
    since: datetime
    until: datetime
    jobs: int
    moments: int
    moments_in_contract: int
    firm: list[FirmDrop]
    """Over all of the contract's hours."""
    met_share: float | None
    """Of the moments in those hours: those at which the contract's drop was on offer."""
    hours: list[WeekHour]
    """Those of the week that the history reaches."""
    teams: list[TeamOutlook]
    notes: list[str]


class MomentFigures(NamedTuple):
    power_w: float
    firm_w: list[float]
    """For each of the study's deadlines."""
    why_nothing: dict[float, Hindrance]
    """By deadline, for those within which nothing was firm."""
    lost_server_s: dict[str, float]
    """By team, as is `servers`. Both are empty unless an event was planned at this moment."""
    servers: dict[str, int]


def sampled_moments_s(since_s: float, until_s: float, every_s: float) -> Floats:
    """One in each step, at a different place in each, since many jobs start on the hour."""
    if not until_s - since_s >= every_s:
        raise ValueError(
            "the history is too short: it counts from its first end to its last submission, "
            "unless --from and --to say otherwise"
        )
    if (count := int((until_s - since_s) / every_s)) > MOST_MOMENTS:
        raise ValueError(
            f"that is {count:,} moments, and {MOST_MOMENTS:,} is the most: "
            "give a longer --every, or --from and --to"
        )
    steps = np.arange(count)
    moments_s: Floats = since_s + (steps + (steps + 1) * GOLDEN % 1) * every_s
    return moments_s


@dataclass(frozen=True)
class Study:
    site: Site
    has_switches: bool
    contract: Contract

    @property
    def events(self) -> ContractEvents:
        events, capacity_w = self.contract.events, self.contract.prices.capacity_mw * 1e6
        return structs.replace(events, drop_w=events.drop_w or capacity_w or None)

    @property
    def deadlines_s(self) -> list[float]:
        return sorted({*OFFER_DEADLINES_S, self.events.deadline_s})

    def figures(self, history: JobHistory, moments_s: Floats, costed: Mask) -> list[MomentFigures]:
        """At each of these moments, which are in order. An event is planned at the `costed`."""
        inventory = Inventory(structs.replace(self.site, control=None), self.has_switches)
        replay = JobReplay(inventory, history)
        reports, figures = DeclaredReports(replay.allocations), []
        for moment_s, with_cost in zip(moments_s.tolist(), costed.tolist(), strict=True):
            try:
                figures.append(self._figures(PastMoment(replay, reports, moment_s), with_cost))
            except ValueError as error:
                raise ValueError(f"at {self._local(moment_s):%Y-%m-%d %H:%M}, {error}") from error
        return figures

    def _figures(self, moment: PastMoment, with_cost: bool) -> MomentFigures:
        events = self.events
        firm_w = {each_s: moment.firm_w(each_s, events.hold_s) for each_s in self.deadlines_s}
        why = {x: moment.why_nothing(x, events.hold_s) for x, w in firm_w.items() if not w}
        figures = MomentFigures(moment.power_w, [*firm_w.values()], why, {}, {})
        if not with_cost:
            return figures
        drop_w = min(firm_w[events.deadline_s], events.drop_w or np.inf)
        lost_s = moment.lost_server_s(drop_w, events.deadline_s, events.hold_s)
        return figures._replace(lost_server_s=lost_s, servers=moment.servers_by_team())

    def plan(
        self,
        history: JobHistory,
        every_s: float,
        workers: int = 1,
        progress: Callable[[int, int], None] = lambda done, total: None,
    ) -> SalesPlan:
        """Over the history's span. `progress` is told how many of the moments are done."""
        moments_s = sampled_moments_s(*history.span_s, every_s)
        local = list(map(self._local, moments_s.tolist()))
        hours = np.array([24 * at.weekday() + at.hour for at in local])
        sold = np.isin(hours, list(self.events.hours_of_week()))
        sold &= np.array([at.date() not in self.contract.holidays for at in local])
        if not sold.any():
            raise ValueError("none of the history falls in the contract's days and hours")
        costed = _spread_over(sold, MOST_COSTED)
        figures: list[MomentFigures] = []
        progress(0, len(moments_s))
        for some in self._in_tasks(history, moments_s, costed, workers):
            figures += some
            progress(len(figures), len(moments_s))
        return self._summed_up(history, figures, hours, sold, int(costed.sum()))

    def _in_tasks(
        self, history: JobHistory, moments_s: Floats, costed: Mask, workers: int
    ) -> Iterator[list[MomentFigures]]:
        cuts = range(MOMENTS_A_TASK, len(moments_s), MOMENTS_A_TASK)
        stretches = np.split(moments_s, cuts)
        tasks = map(history.running_at_any, stretches), stretches, np.split(costed, cuts)
        if (workers := min(workers, len(stretches))) == 1:
            yield from map(self.figures, *tasks)
            return
        # A fork would copy the whole history. Ctrl-C is left to this process.
        context, deaf = multiprocessing.get_context("spawn"), (signal.SIGINT, signal.SIG_IGN)
        pool = ProcessPoolExecutor(workers, context, signal.signal, deaf)
        try:
            yield from pool.map(self.figures, *tasks)
        finally:
            pool.shutdown(cancel_futures=True)

    def _summed_up(
        self,
        history: JobHistory,
        figures: list[MomentFigures],
        hours: Floats,
        sold: Mask,
        costed: int,
    ) -> SalesPlan:
        contract, events = self.contract, self.events
        firm_w = np.array([each.firm_w for each in figures])
        owed_w = firm_w[sold, self.deadlines_s.index(events.deadline_s)]
        firm = self._firm(firm_w[sold])
        return SalesPlan(
            site=self.site.name,
            contract=contract.name,
            time_zone=contract.time_zone,
            currency=contract.currency,
            events=events,
            since=self._local(history.span_s[0]),
            until=self._local(history.span_s[1]),
            jobs=len(history.start_s),
            moments=len(figures),
            moments_in_contract=int(sold.sum()),
            firm=firm,
            met_share=float((owed_w >= events.drop_w).mean()) if events.drop_w else None,
            hours=list(self._week(hours, np.array([x.power_w for x in figures]), firm_w)),
            teams=self._teams(figures, costed),
            notes=[
                *self._notes(history, len(set(hours.tolist()))),
                *self._zeros(list(compress(figures, sold)), firm),
            ],
        )

    def _week(self, hours: Floats, power_w: Floats, firm_w: Floats) -> Iterator[WeekHour]:
        sold = self.events.hours_of_week()
        for hour in np.unique(hours).tolist():
            its = hours == hour
            figures = int(its.sum()), float(power_w[its].mean()) / 1e6, self._firm(firm_w[its])
            yield WeekHour(DAYS[hour // 24], hour % 24, hour in sold, *figures)

    def _firm(self, firm_w: Floats) -> list[FirmDrop]:
        """Each figure is one that was on offer, and never one between two moments'."""
        ranked_mw = np.quantile(firm_w, (0.05, 0.01, 0.5), axis=0, method="lower").T / 1e6
        return [
            FirmDrop(x, *mw) for x, mw in zip(self.deadlines_s, ranked_mw.tolist(), strict=True)
        ]

    def _teams(self, figures: list[MomentFigures], costed: int) -> list[TeamOutlook]:
        lost_s = _added(each.lost_server_s for each in figures)
        teams = []
        for team, servers in _added(dict(each.servers) for each in figures).items():
            once_h = lost_s[team] / costed / HOUR_S
            monthly_h = once_h * self.events.per_month
            cost = monthly_h * self.contract.server_hour_cost
            teams.append(TeamOutlook(team, servers / costed, once_h, monthly_h, cost))
        return sorted(teams, key=lambda each: (-each.server_hours_an_event, each.team))

    def _notes(self, history: JobHistory, hours_reached: int) -> Iterator[str]:
        yield from history.notes
        if unknown := history.unknown_servers:
            named = ", ".join(name[:80] for name in unknown[:3])
            yield f"Left out {len(unknown):,} servers that the site file lacks, such as {named}."
        described = {workload.server_type for workload in self.site.workloads}
        for kind in sorted(set(self.site.column("type")) - described):
            yield f"No workload is declared for {kind!r} servers, so they count as idle."
        if hours_reached < 24 * 7:
            yield f"The history reaches only {hours_reached} of the week's 168 hours."

    def _zeros(self, sold: list[MomentFigures], firm: list[FirmDrop]) -> Iterator[str]:
        """The commonest cause of each figure that is 0."""
        for deadline_s in (each.deadline_s for each in firm if not each.at_99_mw):
            causes = Counter(filter(None, (each.why_nothing.get(deadline_s) for each in sold)))
            [(chief, _)] = causes.most_common(1)
            yield (
                f"Nothing was firm within {deadline_s:g} s at {causes.total():,} of the "
                f"{len(sold):,} moments. The chief cause was {chief.what}. "
                f"For more, {chief.remedy}."
            )

    def _local(self, moment_s: float) -> datetime:
        return datetime.fromtimestamp(moment_s, self.contract.zone)


def _spread_over(among: Mask, most: int) -> Mask:
    """Up to so many of these, from all days and all times of day."""
    rows, chosen = np.flatnonzero(among), np.zeros(len(among), bool)
    chosen[rows[np.argsort(np.arange(len(rows)) * GOLDEN % 1)[:most]]] = True
    return chosen


def _added(figures: Iterable[dict[str, float]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for each in figures:
        total.update(each)
    return total
