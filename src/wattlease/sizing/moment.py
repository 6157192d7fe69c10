"""What a leader would have offered at one past moment, and what an event would then have cost.

The figures are the leader's own: its estimator makes a view, its admission the offer, and its
planner the cost. This only supplies the reports, as from servers that draw what is declared.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats
from wattlease.control.bounds.allowances import meter_margin_w, swing_margin_w
from wattlease.control.forecasts import foreseen_plan
from wattlease.control.limits import BASELINE_S, Limit, lead_s, reread_s
from wattlease.control.power.admission import Admission
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.agendas import sure_gb_per_s
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.load import Arrival
from wattlease.control.power.parking import Rates
from wattlease.control.power.rehearsal import once_measured
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.swings import free_swings
from wattlease.control.ramp_limit import fall_pace_w_per_s
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.estimator import Estimator, Knowledge, Measurements, Sightings
from wattlease.control.servers.occupancy import SchedulerReport
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.offer_limits import ENDED, Hindrance
from wattlease.sizing.replay import JobReplay

NOW = 10_000.0
"""On the leader's clock: long after it took office, so that nothing is still settling."""
SHOWN_S = 5.0
"""A start or an end is in the leader's readings by then, if it did not wait for the ramp."""
QUEUE_S = 900.0
"""The jobs that have started in this time are taken to be ahead of a new one."""
AHEAD_S = 15.0
"""An offer leaves room for the jobs that are about to start, so the site is taken as it is then."""
KEPT_BACK = 0.012
"""Of an offer. A few caps and throttles are known to have failed, and simulated leaders offered up
to 1% less for that: see journal/what-to-sell.md."""


class DeclaredReports:
    """A site in which every server answers, and draws what its job's workload declares."""

    def __init__(
        self, allocations: Allocations, measured: Measurements | None = None, offset_s: float = 0.0
    ) -> None:
        """`offset_s` is the calendar, less the leader's clock."""
        self._allocations, inventory = allocations, allocations.inventory
        self._measured = measured or Measurements(inventory, 0.0, None, 0.0)
        self._offset_s = offset_s
        self._known = Knowledge.none(allocations, 0.0, offset_s)
        self._book = RampBook(inventory.site, 0.0)
        self._scheduler = SchedulerReport.of(inventory, NOW)
        self._table = table = ServerTable(inventory, term=1, now=0.0)
        table.owed_since[:] = NEVER
        always = {"heard": NOW, "term": 1, "sequence": 1, "watched_s": NOW}
        for name, value in (always | {"speed": -1, "throttle_s": -1}).items():
            table.readings[name][:] = value
        table.readings["cap_w"][:] = inventory.peak_w

    def agenda(self, returning: Callable[[], Sequence[Arrival]] = tuple) -> Agenda:
        """With nothing promised, and no throttle measured."""
        view, site = self._view(), self._allocations.inventory.site
        pace_w_per_s = self._book.sure_w_per_s(free_swings(view, 0.0))
        rates = Rates(sure_gb_per_s(site, len(site.stores)), pace_w_per_s)
        return Agenda(FloorCache(view, rates, lambda _: (), returning), (), (), 0.0)

    def _view(self) -> SiteSnapshot:
        allocations, table, profiles = self._allocations, self._table, self._known.profiles
        inventory, readings, busy = allocations.inventory, table.readings, allocations.head >= 0
        want_w = np.minimum(profiles.declared_w[allocations.workload], inventory.peak_w) * busy
        readings["want_w"][:], readings["draw_w"][:] = want_w, np.maximum(want_w, inventory.idle_w)
        readings["peak_w"][:] = want_w * (1 + profiles.swing[allocations.workload])
        readings["token"][:], readings["phase"][:] = allocations.token, busy * leases.Phase.RUNNING
        readings["flags"][:] = leases.LEASED | busy * leases.RUN
        heard = table.frozen(), table.rise_cap_w, np.full(inventory.count, LONG_AGO)
        sightings = Sightings(NOW, self._offset_s, *heard, self._scheduler, self._measured)
        return Estimator(self._known, sightings, allocations).look()[0]


class PastMoment:
    """Good until the replay goes on."""

    def __init__(self, replay: JobReplay, reports: DeclaredReports, moment_s: float) -> None:
        replay.go_to(moment_s + AHEAD_S)
        agenda, self._allocations = reports.agenda(), replay.allocations
        view, age_s = agenda.floor_cache.snapshot, moment_s - replay.started_s
        inventory, self._pace_w_per_s = view.inventory, agenda.floor_cache.climb_w_per_s
        busy_w = view.staying_w - inventory.idle_w
        ramp_s = float(busy_w[age_s < QUEUE_S].sum(dtype=float)) / self._pace_w_per_s
        self._agenda = once_measured(agenda)
        in_baseline = age_s > BASELINE_S + SHOWN_S + ramp_s
        self.power_w = float(view.staying_w.sum(dtype=float))
        self._baseline_w = _least_baseline_w(view, inventory.idle_w + busy_w * in_baseline)
        fading = ~view.has_job & (np.abs(replay.ended_s - moment_s) < SHOWN_S)
        self._fading_w = float((inventory.peak_w - inventory.idle_w)[fading].sum(dtype=float))
        self._reread_s = reread_s(inventory.site.timing, inventory.ratings)

    def firm_w(self, deadline_s: float, hold_s: float) -> float:
        drop_w = Admission(self._agenda, self._limit(deadline_s, hold_s)).offer().drop_w
        doubt_w = self._fading_w * (deadline_s <= self._reread_s)
        return max((1 - KEPT_BACK) * drop_w - doubt_w, 0.0)

    def why_nothing(self, deadline_s: float, hold_s: float) -> Hindrance:
        """For a moment whose `firm_w` is 0."""
        return Admission(self._agenda, self._limit(deadline_s, hold_s)).offer().chief_cause or ENDED

    def lost_server_s(self, drop_w: float, deadline_s: float, hold_s: float) -> dict[str, float]:
        """By team: what one event would cost, from its shedding to the end of the ramp back."""
        if drop_w <= 0:
            return {}
        limit = replace(self._limit(deadline_s, hold_s), target_w=self._baseline_w - drop_w)
        need, live = Admission(self._agenda, limit).need(), self._allocations
        plan, _, parked = foreseen_plan([limit], need, self._agenda, live)
        units = self._agenda.floor_cache.snapshot.units
        lost = np.where(parked, 1.0, 1 - plan.speed)[units.of_part] * units.parts.size
        lost_s = lost * (
            self._early_s(drop_w, deadline_s) + hold_s + drop_w / self._pace_w_per_s / 2
        )
        by_team: dict[str, float] = defaultdict(float)
        numbers = live.number[units.parts.heads]
        for number, each_s in zip(numbers.tolist(), lost_s.tolist(), strict=True):
            by_team[live.ledger.state.jobs[number].team] += each_s
        return by_team

    def _early_s(self, drop_w: float, deadline_s: float) -> float:
        """For how long before the deadline the drop is given. A glide gives half of it."""
        site = self._allocations.inventory.site
        glide_s = drop_w / fall_pace_w_per_s(site) if site.ramp_mw_per_min else 0.0
        return max(min(deadline_s - glide_s, lead_s(site.timing, site.ratings)), 0.0) + glide_s / 2

    def servers_by_team(self) -> dict[str, int]:
        servers: dict[str, int] = defaultdict(int)
        for job in self._allocations.ledger.state.jobs.values():
            servers[job.team] += len(job.servers)
        return servers

    def _limit(self, deadline_s: float, hold_s: float) -> Limit:
        due = NOW + deadline_s
        return Limit("", 0, WHOLE_SITE, 0.0, self._baseline_w, NOW, due, due + hold_s)


def _least_baseline_w(view: SiteSnapshot, level_w: Floats) -> float:
    """The least that a leader's meters may make of these levels, over a baseline's ten seconds."""
    swings_w = view.job_swing_w * np.minimum(view.job_period_s / (2 * BASELINE_S), 1)
    doubt_w = meter_margin_w(view, level_w, WHOLE_SITE) + swing_margin_w(swings_w)
    if view.inventory.site.smooth:  # Which may hold any job at the bottom of its swing.
        doubt_w += float(view.job_swing_w.sum())
    return float(level_w.sum(dtype=float)) - doubt_w
