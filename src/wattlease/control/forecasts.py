"""What an event would cost the jobs, for previews and for rehearsals in shadow mode."""

from collections import Counter, defaultdict
from dataclasses import dataclass, replace

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Ints, Mask
from wattlease.control.events.answers import Events
from wattlease.control.jobs.savings import foresee
from wattlease.control.limits import Limit, binding
from wattlease.control.metering.throughput import Throughput
from wattlease.control.plan.first_shot import first_shot
from wattlease.control.plan.levels import aims_w, levels
from wattlease.control.plan.planner import Plan, Planner
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.power.rehearsal import WouldBeFirm, has_shadow, once_measured, under_control
from wattlease.control.power.slots import Need
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import EventRecord
from wattlease.model import views
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import SLOPE_S, THROTTLE_SLOWDOWN
from wattlease.model.site import Site
from wattlease.model.teams import TeamLoss
from wattlease.model.timing import LeaseTime

MOST_NAMED, MOST_TEAMS = 20, 100
HOUR_S = 3600.0


@dataclass(eq=False)
class Forecaster:
    agendas: AgendaSource
    allocations: Allocations
    throughput: Throughput

    def rehearse(
        self, events: Events, event: EventRecord, limit: Limit, snapshot: SiteSnapshot
    ) -> views.Foresight | None:
        """What a refused request would get but for shadow mode. None if that is not why."""
        if not has_shadow(snapshot.inventory, limit.scope) or limit.due <= snapshot.now:
            return None
        controlled = under_control(self.agendas.current(snapshot))
        agenda = once_measured(controlled)
        admission = events.admission(event, limit, agenda)
        as_it_stands = events.admission(event, limit, controlled)
        firm = WouldBeFirm.of(as_it_stands, admission).firm
        feasible_w, reason = firm.drop_w, firm.explained
        accepted = not snapshot.unmetered(limit.scope)
        accepted = accepted and admission.accepts()
        megawatts = event.baseline_w / 1e6, limit.target_w / 1e6, feasible_w / 1e6
        view = views.Foresight(accepted, *megawatts, reason, 0, 0, 0, 0, 0.0)
        if accepted:
            self.add_cost(view, limit, admission.need(), agenda)
        return view

    def add_cost(
        self, view: views.Foresight, limit: Limit, need: Need | None, agenda: Agenda
    ) -> None:
        """Fill in the jobs that keeping the limit would slow, stop or move."""
        snapshot = agenda.floor_cache.snapshot
        others = [
            x for x in self.agendas.commitments.limits if x.due < limit.end and limit.due < x.end
        ]
        limits = [limit, *binding(others, NEVER)]
        plan, moved, parked = foreseen_plan(limits, need, agenda, self.allocations)
        throughput = self.throughput
        units, part_heads = snapshot.units, snapshot.units.parts.heads
        speed = units.least(throughput.capped_speeds(snapshot, part_heads, plan.cap_w[part_heads]))
        speed = np.where(plan.paused, plan.speed, speed)
        speed = np.where(moved, 1.0, np.where(parked, 0.0, speed))
        view.jobs_moved, view.jobs_parked = int(moved.sum()), int(parked.sum())
        if isinstance(view, views.Preview) and (moved.any() or parked.any()):
            since = self.agendas.commitments.clock.calendar(_leaving_at(limit, agenda))
            heads, live = snapshot.units.heads, self.allocations
            view.leaving = views.LeavingJobs(
                since, _ids(heads[parked], live), _ids(heads[moved], live)
            )
        view.jobs_paused = int(((speed == 0) & ~parked).sum())
        sliced = units.tally(plan.cap_w < snapshot.inventory.knee_w - 0.5) > 0
        sliced &= (speed > 0) & ~moved
        view.jobs_sliced = int(sliced.sum())
        view.jobs_capped = int(((speed > 0) & (speed < 1) & ~sliced).sum())
        speed = self._with_first_shot(speed, limit, snapshot)
        view.work_lost = float((units.value * (1 - speed)).sum() / max(units.value.sum(), 1e-9))
        if isinstance(view, views.Preview):
            view.teams = _by_team(1 - speed, limit.end - limit.due, snapshot, self.allocations)
        if away := self.allocations.interrupted.values():
            count, lost = _even_cut([job.spec for job in away], limit, snapshot)
            if lost > view.work_lost:
                view.jobs_capped, view.work_lost = count - view.jobs_sliced - view.jobs_paused, lost

    def _with_first_shot(self, speed: Floats, limit: Limit, view: SiteSnapshot) -> Floats:
        """Mean speeds over the window, if throttles must first stand in for caps.

        Those that the plan does not need stay on until the caps have bitten, and are then lifted
        in turn at the ramp's pace.
        """
        if (shot := first_shot(view, limit, np.zeros_like(view.run))) is None:
            return speed
        draws, units, each = view.draws[shot.servers], view.units, np.ones(view.inventory.count)
        capped = self.throughput.capped_speeds(view, shot.servers, draws.knee_w)
        throttled = capped * draws.share(shot.cap_w) ** THROTTLE_SLOWDOWN * shot.run
        each[shot.servers] = np.where((shot.cap_w < draws.knee_w) | ~shot.run, throttled, 1)
        slower = np.maximum(speed - units.least(each[units.parts.heads]), 0)
        back_s = slower @ view.busy_w / ramp_limit.top_pace_w_per_s(view.inventory.site)
        lasts_s = view.ratings.cap_check_s + SLOPE_S + back_s / 2
        mean: Floats = speed - slower * min(lasts_s / max(limit.end - limit.due, 1e-3), 1)
        return mean


def foreseen_plan(
    limits: list[Limit], need: Need | None, agenda: Agenda, allocations: Allocations
) -> tuple[Plan, Mask, Mask]:
    """The plan under these limits, and the units that are moved and parked for the first."""
    snapshot = agenda.floor_cache.snapshot
    wanted = [levels(_half_over(each, snapshot.now), snapshot) for each in limits]
    moved, parked, freed_w = foresee(wanted[0], agenda, need, allocations)
    planner = Planner(snapshot, wanted[0].at, aims_w(wanted), gone=moved | parked)
    wanted[0].aim_w += freed_w
    # A job that is held down swings less, which leaves room for a higher aim.
    plan = planner.solve(aims_w(wanted))
    swings_w = snapshot.units.sum(snapshot.draws.swing_w(plan.cap_w, plan.run))
    wanted = [each.under(snapshot, swings_w) for each in wanted]
    wanted[0].aim_w += freed_w
    return planner.solve(aims_w(wanted)), moved, parked


def _half_over(limit: Limit, now: LeaseTime) -> Limit:
    """As it is governed in the middle of its window. At the opening, the aim is lower."""
    return replace(limit, before_s=limit.due - now + min(limit.end - limit.due, HOUR_S) / 2)


def _leaving_at(limit: Limit, agenda: Agenda) -> LeaseTime:
    """Jobs leave in its slot if it needs them to, and otherwise once shedding has begun."""
    slots = agenda.of([*agenda.limits, limit]).slots
    since = next((slot.since for slot in slots if slot.need.limit is limit), limit.start)
    return max(since, agenda.now)


def _ids(heads: Ints, allocations: Allocations) -> list[str]:
    jobs = map(allocations.job_on, heads[:MOST_NAMED].tolist())
    return [job.id for job in jobs if job]


def _by_team(
    lost: Floats, window_s: float, view: SiteSnapshot, live: Allocations
) -> list[TeamLoss]:
    """`lost` is by unit. Load of no known job is no team's."""
    parts = view.units.parts
    servers, lost_servers = Counter[str](), defaultdict[str, float](float)
    rows = parts.heads.tolist(), parts.size.tolist(), lost[view.units.of_part].tolist()
    for head, size, share in zip(*rows, strict=True):
        if job := live.job_on(head):
            servers[job.team] += int(size)
            lost_servers[job.team] += share * size
    ranked = sorted(lost_servers.items(), key=lambda each: (-each[1], each[0]))[:MOST_TEAMS]
    return [TeamLoss(x, servers[x], n / servers[x], n * window_s) for x, n in ranked if n > 0]


def _even_cut(away: list[JobSpec], limit: Limit, snapshot: SiteSnapshot) -> tuple[int, float]:
    """The jobs slowed and the throughput lost, if those `away` come back and all give alike.

    The planner sees only placed jobs, so it takes what the others would draw for a gift.
    """
    inventory, allocations, heads = snapshot.inventory, snapshot.allocations, snapshot.units.heads
    site = inventory.site
    placed = zip(
        snapshot.units.value,
        snapshot.busy_w,
        snapshot.profiles.speed_curves(allocations, heads).slowdown,
        snapshot.units.share_within(limit.scope),
        strict=True,
    )
    returning = (
        (spec.weight * spec.servers, _span_w(spec, site), its.slowdown, True)
        for spec in away
        if (its := site.workload_named.get(spec.workload))
    )
    value, span_w, slowdown, inside = np.array([*placed, *returning], float).reshape(-1, 4).T
    cut = np.clip((limit.baseline_w - limit.target_w) / max(span_w @ inside, 1.0), 0, 1)
    lost = value @ (1 - (1 - cut * (inside > 0)) ** slowdown)
    return int(np.count_nonzero(inside)), float(lost / max(value.sum(), 1e-9))


def _span_w(spec: JobSpec, site: Site) -> float:
    workload = site.workload_named[spec.workload]
    return spec.servers * (workload.busy_w - site.type_named[workload.server_type].idle_w)
