"""Ways to make a drawn plan harder. A run takes a few at random, so that they meet each other."""

from collections.abc import Callable, Iterable, Iterator
from random import Random
from typing import get_args

from msgspec.structs import replace

from wattlease.model.views import OFFER_DEADLINES_S
from wattlease_lab.backends.simulated.plan import (
    Amend,
    EventOptions,
    Flood,
    FloodRequest,
    MeterFault,
    Order,
    Resubmit,
    SimPlan,
    SiteMeterPlan,
)
from wattlease_lab.backends.simulated.sites import FIRST_FRESH_SEED, draw_ramp_mw_per_s
from wattlease_lab.scenario import troubles
from wattlease_lab.scenario.budgets import any_servers, first_hall
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ScenarioEvent,
)

SLOW_SWING = "phased"
"""The workload that `slow_swing` adds."""
DAY_S = 86_400
TOO_MUCH = 0.99
"""A share of the load that no site can drop, so that the request is answered with an offer."""
FIRST_EVENT_SHARE = 0.75
"""Most variations pick the first event, so that several of them pile up on one."""


def end_s(event: ScenarioEvent) -> float:
    asked_s = event.at_s + event.notice_s + event.deadline_s + event.hold_s
    return asked_s if event.cancel_s is None else min(asked_s, event.cancel_s)


def scope_mw(plan: SimPlan, hall: int | None) -> float:
    return busy_mw(plan.scenario) / (1 if hall is None else plan.scenario.site.halls)


def _pick(rng: Random, plan: SimPlan) -> ScenarioEvent:
    events = plan.scenario.events
    return events[0] if rng.random() < FIRST_EVENT_SHARE else rng.choice(events)


def _swap(plan: SimPlan, old: ScenarioEvent, *new: ScenarioEvent) -> SimPlan:
    events = (x for event in plan.scenario.events for x in (new if event is old else (event,)))
    return replace(plan, scenario=replace(plan.scenario, events=tuple(events)))


def _with_jobs(plan: SimPlan, jobs: Iterable[JobGroup]) -> SimPlan:
    return replace(plan, scenario=replace(plan.scenario, jobs=tuple(jobs)))


def _with_options(plan: SimPlan, event: ScenarioEvent, **changes: object) -> SimPlan:
    options = replace(plan.options.get(event.id, EventOptions()), **changes)
    return replace(plan, options=plan.options | {event.id: options})


def _dropping(plan: SimPlan, event: ScenarioEvent, share: float) -> ScenarioEvent:
    return replace(event, drop_mw=share * scope_mw(plan, event.hall), limit_mw=None, cancel_s=None)


def _delayed(event: ScenarioEvent, by_s: float) -> ScenarioEvent:
    cancel_s = None if event.cancel_s is None else event.cancel_s + by_s
    return replace(event, at_s=event.at_s + by_s, cancel_s=cancel_s)


def _scaled(event: ScenarioEvent, by: float) -> ScenarioEvent:
    drop_mw, limit_mw = (mw and mw * by for mw in (event.drop_mw, event.limit_mw))
    return replace(event, drop_mw=drop_mw, limit_mw=limit_mw)


def _some_running(
    rng: Random, plan: SimPlan, share: float, change: Callable[[JobGroup], JobGroup]
) -> SimPlan:
    jobs = plan.scenario.jobs
    return _with_jobs(
        plan, (change(x) if x.arrive_s is None and rng.random() < share else x for x in jobs)
    )


def _measurable(plan: SimPlan, scenario: Scenario) -> SimPlan:
    """With this scenario, and its events late enough. A far booking can come a second sooner."""
    by_s = max(0.0, troubles.FIRST_REQUEST_S + 1 - min(event.at_s for event in scenario.events))
    events = tuple(_delayed(event, by_s) for event in scenario.events)
    return replace(plan, scenario=replace(scenario, events=events))


def queues(rng: Random, plan: SimPlan) -> SimPlan:
    """Some programs keep drawing after a stop, and nobody says which."""
    return _measurable(plan, troubles.with_queues(rng, plan.scenario))


def worse_hardware(rng: Random, plan: SimPlan) -> SimPlan:
    """Pauses, caps and meters are slower than rated, fans lag, and a paused server draws more."""
    return _measurable(plan, troubles.with_worse_hardware(rng, plan.scenario))


def quick_caps(rng: Random, plan: SimPlan) -> SimPlan:
    """Caps are much quicker than rated, as a GPU's are, unless they have been drawn as slower."""
    physics = plan.scenario.physics
    settle_s = physics.true_cap_settle_s or physics.cap_settle_s * rng.choice((0.01, rng.random()))
    physics = replace(physics, true_cap_settle_s=settle_s)
    return replace(plan, scenario=replace(plan.scenario, physics=physics))


def quick_meters(rng: Random, plan: SimPlan) -> SimPlan:
    """Meters lag by less than their rating, unless they have been drawn as slower."""
    physics = plan.scenario.physics
    lag_s = physics.true_meter_lag_s or physics.meter_lag_s * rng.choice((0.0, rng.random()))
    physics = replace(physics, true_meter_lag_s=lag_s)
    return replace(plan, scenario=replace(plan.scenario, physics=physics))


def unmodified(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs on default settings, which time out if frozen. Some sites get a higher ramp limit."""
    scenario = troubles.with_default_jobs(rng, plan.scenario)
    gang = 0 if "tight_ramp" in plan.kinds else rng.choice((0, 1, 2, 4))
    return replace(plan, scenario=troubles.with_room_for_gangs(scenario, gang))


def uniform(rng: Random, plan: SimPlan) -> SimPlan:
    """Every server runs a pausable job of its own, which leaves an offer the least cover."""
    scenario, gb = plan.scenario, rng.choice((5, 20))
    kind = replace(scenario.server_types[0], count=scenario.servers)
    workloads = tuple(each for each in scenario.workloads if each.server_type == kind.name)
    jobs = (JobGroup(rng.choice(workloads).name, 1, checkpoint_gb=gb) for _ in range(kind.count))
    scenario = replace(scenario, server_types=(kind,), workloads=workloads, jobs=tuple(jobs))
    halls = rng.randint(scenario.site.halls, 3)
    site = replace(scenario.site, halls=halls, ramp_mw_per_s=draw_ramp_mw_per_s(rng, scenario))
    physics = replace(scenario.physics, cap_stuck_share=PhysicsSettings().cap_stuck_share)
    resized = busy_mw(scenario) / busy_mw(plan.scenario)
    events = tuple(_scaled(event, resized) for event in scenario.events)
    return replace(plan, scenario=replace(scenario, site=site, physics=physics, events=events))


def parking(rng: Random, plan: SimPlan) -> SimPlan:
    """A deadline long enough to park jobs, and storage that may not save them all in time."""
    jobs = [replace(job, checkpoint_every_s=rng.choice((300, 1800))) for job in plan.scenario.jobs]
    deadline_s = rng.choice((rng.uniform(30, 50), rng.uniform(50, 130)))
    saving_s = rng.choice((rng.uniform(0.5, 3), deadline_s * rng.uniform(0.3, 1.5)))
    total_gb = sum(job.checkpoint_gb for job in jobs)
    site = replace(plan.scenario.site, storage_gb_per_s=total_gb / saving_s)
    plan = replace(plan, scenario=replace(plan.scenario, site=site, jobs=tuple(jobs)))
    event = _pick(rng, plan)
    long = replace(event, deadline_s=deadline_s)
    return _swap(plan, event, _dropping(plan, long, rng.choice((0.8, TOO_MUCH, TOO_MUCH))))


def tight_ramp(rng: Random, plan: SimPlan) -> SimPlan:
    """About one server may come back in a second. Where no cap fails, that is less power."""
    scenario, physics, share = plan.scenario, plan.scenario.physics, rng.uniform(1.1, 1.5)
    if rng.random() < 0.5:
        physics, share = replace(physics, cap_fail_rate=0, cap_stuck_share=0), rng.uniform(0.6, 0.8)
    peak_mw = max(kind.peak_w for kind in scenario.server_types) / 1e6
    site = replace(scenario.site, ramp_mw_per_s=peak_mw * share)
    steady = tuple(replace(each, swing=0.0) for each in scenario.workloads)
    return replace(plan, scenario=replace(scenario, site=site, physics=physics, workloads=steady))


def steps(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs that checkpoint, and mostly also pause, only at safe points."""
    share, longest_s = rng.choice((0.2, 0.5, 1.0)), rng.choice((1, 5, 30, 120, 120))

    def stepping(job: JobGroup) -> JobGroup:
        pause = rng.choice(("step", "step", "step", "freeze")) if job.pausable else None
        return replace(job, pause=pause, pause_s=longest_s * rng.choice((0.25, 1, 1)))

    return _with_jobs(
        plan, (stepping(x) if rng.random() < share else x for x in plan.scenario.jobs)
    )


def slow_swing(rng: Random, plan: SimPlan) -> SimPlan:
    """A large gang with a deep swing, truly declared, that is slower than any baseline."""
    scenario, kind = plan.scenario, plan.scenario.server_types[0]
    swing, period_s = rng.uniform(0.15, 0.4), rng.uniform(40, 150)
    busy_w = rng.uniform(1.2 * kind.idle_w / (1 - swing), kind.peak_w / (1 + swing))
    phased = JobProfile(SLOW_SWING, kind.name, busy_w, 0.5, swing, period_s)
    nodes = max(1, kind.count // scenario.site.halls // 2)
    weight, pausable = rng.choice((1, 50)), rng.random() < 0.5
    gang = JobGroup(phased.name, 1, nodes, weight, pausable, checkpoint_gb=5 * nodes)
    site = scenario.site
    site = replace(site, ramp_mw_per_s=site.ramp_mw_per_s + 2 * swing * busy_w * nodes / 1e6)
    jobs = gang, *_without_servers(scenario, kind.name, nodes)
    scenario = replace(scenario, site=site, workloads=(*scenario.workloads, phased), jobs=jobs)
    plan = replace(plan, scenario=scenario)
    event = _pick(rng, plan)
    longer = replace(event, hold_s=period_s * rng.uniform(0.2, 0.5))
    return _swap(plan, event, _delayed(longer, rng.uniform(0, period_s / 2)))


def _without_servers(scenario: Scenario, server_type: str, servers: int) -> Iterator[JobGroup]:
    """The jobs, less enough of the largest that run on this type to free that many servers."""
    own = scenario.jobs_on(server_type)
    for job in sorted(scenario.jobs, key=lambda job: -job.nodes):
        if servers > 0 and job.arrive_s is None and job in own:
            servers -= job.nodes
        else:
            yield job


def after_event(rng: Random, plan: SimPlan) -> SimPlan:
    """An event comes just after a deep one is cancelled or ends, while jobs are still paused."""
    event, deadline_s, hold_s = _pick(rng, plan), rng.choice((2, 10)), rng.uniform(1, 5)
    deep = ScenarioEvent("before", event.at_s, deadline_s, hold_s, drop_mw=1.0, take_offer=True)
    deep = _dropping(plan, deep, TOO_MUCH)
    if rng.random() < 0.7:
        deep = replace(deep, hold_s=600, cancel_s=end_s(deep))
    gap_s = rng.choice((rng.uniform(0.02, 0.5), rng.uniform(0.5, 5)))
    return _swap(plan, event, _delayed(event, deadline_s + hold_s + gap_s), deep)


def falling_load(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs finish between a drop's booking and its start."""
    event = _pick(rng, plan)
    booked = _dropping(plan, replace(event, notice_s=rng.uniform(35, 50)), rng.uniform(0.05, 0.4))
    return _some_running(
        rng,
        _swap(plan, event, booked),
        rng.choice((0.15, 0.3, 0.7)),
        lambda job: replace(job, work_s=event.at_s + rng.uniform(0.5, 5)),
    )


def resubmission(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs arrive behind a tight booking, which is cancelled and made again while they wait."""
    event, pausable_share = _pick(rng, plan), rng.choice((0.0, 0.5))

    def late(job: JobGroup) -> JobGroup:
        if rng.random() >= pausable_share:
            job = replace(job, pausable=False, pause=None)
        return replace(job, arrive_s=event.at_s + rng.uniform(0.5, 2))

    plan = _some_running(rng, plan, rng.uniform(0.2, 0.5), late)
    booked = replace(event, notice_s=max(event.notice_s, rng.uniform(10, 25)))
    plan = _swap(plan, event, _dropping(plan, booked, TOO_MUCH))
    gap_s = rng.choice((0.0, 0.0, 0.0, rng.uniform(0, 0.05), rng.uniform(0, 1)))
    again = Resubmit(event.at_s + rng.uniform(2, 4), rng.choice((3, 40, 40)), gap_s)
    return _with_options(plan, event, resubmit=again)


def unregistered(rng: Random, plan: SimPlan) -> SimPlan:
    """Busy servers that have no job in the ledger, as when a scheduler's adapter is down."""
    share = rng.choice((0.1, 0.4, 1.0))
    return _some_running(rng, plan, share, lambda job: replace(job, registered=False))


def quotes(rng: Random, plan: SimPlan) -> SimPlan:
    """A preview's offer, or the standing one, is taken."""
    event = _pick(rng, plan)
    if event.notice_s or rng.random() < 0.5:
        return _with_options(plan, event, quote="preview")
    nearest_s = min(OFFER_DEADLINES_S, key=lambda each_s: abs(each_s - event.deadline_s))
    plan = _swap(plan, event, replace(event, deadline_s=nearest_s))
    return _with_options(plan, event, quote="standing")


def grid_baseline(rng: Random, plan: SimPlan) -> SimPlan:
    """The grid gives its own baseline, which is above or below the load."""
    event = _pick(rng, plan)
    if plan.options.get(event.id, EventOptions()).quote == "standing":
        return plan
    baseline_mw = scope_mw(plan, event.hall) * rng.uniform(0.8, 1.2)
    drop_mw = baseline_mw * rng.choice((0.1, 0.3, TOO_MUCH))
    plan = _swap(plan, event, replace(event, drop_mw=drop_mw, limit_mw=None))
    return _with_options(plan, event, baseline_mw=baseline_mw)


def amendments(rng: Random, plan: SimPlan) -> SimPlan:
    """An event is made deeper, easier, longer, shorter, earlier or later."""
    event = _pick(rng, plan)
    return _with_options(plan, event, amendments=draw_amendments(rng, event))


def draw_amendments(rng: Random, event: ScenarioEvent) -> tuple[Amend, ...]:
    due_s = event.at_s + event.notice_s + event.deadline_s

    def maybe(*values: float) -> float | None:
        return rng.choice(values) if rng.random() < 0.5 else None

    def amend(at_s: float) -> Amend:
        hold_s = maybe(event.hold_s * rng.uniform(0.3, 1), event.hold_s + rng.uniform(1, 20))
        depth = maybe(0.3, 0.9, 1.02, 1.3, 2) if hold_s else rng.choice((0.5, 1.1, 1.5, 3))
        if at_s >= due_s:
            return Amend(at_s, hold_s, depth, within_s=maybe(1, 2, 10))
        return Amend(at_s, hold_s, depth, None, maybe(-20, -3, 3, 15), maybe(1, 5, 20))

    last_s = due_s + event.hold_s
    times_s = (
        rng.uniform(rng.choice((event.at_s, due_s)), last_s) for _ in range(rng.randint(1, 3))
    )
    return tuple(map(amend, sorted(times_s)))


def equal_deadlines(rng: Random, plan: SimPlan) -> SimPlan:
    """Every hall is asked for all that it offers, with one start and one deadline."""
    event, halls = _pick(rng, plan), range(plan.scenario.site.halls)
    shared = replace(event, notice_s=max(event.notice_s, rng.uniform(0.5, 2)))
    each = [
        _dropping(plan, replace(shared, id=f"{event.id}-hall{hall}", hall=hall), TOO_MUCH)
        for hall in halls
    ]
    resubmit = plan.options.get(event.id, EventOptions()).resubmit
    plan = _swap(plan, event, *each)
    for one in each:
        plan = _with_options(plan, one, keeps_start=True, retakes=len(halls) - 1)
    return _with_options(plan, each[0], resubmit=resubmit)


def site_meter(rng: Random, plan: SimPlan) -> SimPlan:
    """A site meter, good or wrong, with or without load that only it sees."""
    overhead_mw = busy_mw(plan.scenario) * rng.choice((0.0, rng.uniform(0.05, 0.3)))
    event = _pick(rng, plan)
    fails_s = rng.choice((None, rng.uniform(0, event.at_s), rng.uniform(event.at_s, end_s(event))))
    fault = rng.choice((None, None, *get_args(MeterFault)))
    return replace(plan, site_meter=SiteMeterPlan(overhead_mw, fault, fails_s))


def flood(rng: Random, plan: SimPlan) -> SimPlan:
    """Readers keep every controller busy as an event is requested or falls due."""
    event = _pick(rng, plan)
    moment_s = event.at_s + rng.choice((0, event.notice_s + event.deadline_s))
    readers = rng.choice((10, 30, 100)), rng.choice(get_args(FloodRequest))
    lead_s = min(rng.uniform(1, 16), moment_s)
    return replace(plan, floods=(Flood(moment_s - lead_s, lead_s + rng.uniform(1, 6), *readers),))


def far_booking(rng: Random, plan: SimPlan) -> SimPlan:
    """An event is booked for weeks ahead, and stands until the others are over."""
    events = plan.scenario.events
    at_s = rng.uniform(min(event.at_s for event in events) - 1, events[0].at_s + 5)
    far = ScenarioEvent(
        "far",
        at_s,
        deadline_s=rng.choice((2, 10, 600)),
        hold_s=1800,
        drop_mw=busy_mw(plan.scenario) * rng.choice((0.2, TOO_MUCH)),
        notice_s=rng.uniform(1, 30) * DAY_S,
        cancel_s=max(at_s, *map(end_s, events)),
        take_offer=True,
    )
    return replace(plan, scenario=replace(plan.scenario, events=(*events, far)))


def told_programs(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs are told to save and exit. Some bring no new progress, and some fail their check."""
    share = rng.choice((0.2, 0.5, 1.0))

    def told(job: JobGroup) -> JobGroup:
        if job.pause_s or rng.random() >= share:
            return job
        tears = job.pausable and rng.random() < 0.15
        return replace(job, told="tears" if tears else rng.choice(("saves", "saves", "stalls")))

    return _with_jobs(plan, map(told, plan.scenario.jobs))


def mass_cancel(rng: Random, plan: SimPlan) -> SimPlan:
    """Many jobs are cancelled at once in a deep event, while they are throttled."""
    event = plan.scenario.events[0]
    if "unmodified" not in plan.kinds or event.notice_s >= DAY_S:
        return plan
    at_s = event.at_s + event.notice_s + event.deadline_s + rng.uniform(0, 1.1 * event.hold_s)
    orders = (Order("cancel", at_s),) * rng.randint(4, 15)
    plan = _swap(plan, event, _dropping(plan, event, TOO_MUCH))
    return replace(plan, orders=(*plan.orders, *orders))


def spread_jobs(rng: Random, plan: SimPlan) -> SimPlan:
    """Another scheduler runs a job or two that have a part in every hall, in place of others."""
    scenario, kind = plan.scenario, rng.choice(plan.scenario.server_types)
    halls, count = scenario.site.halls, rng.randint(1, 2)
    running = [job for job in scenario.jobs_on(kind.name) if job.arrive_s is None]
    if halls == 1 or not running or (most := kind.count // (2 * halls * count)) < 1:
        return plan
    like, nodes = rng.choice(running), halls * rng.choice((1, 1, rng.randint(1, most)))
    pause = None if like.pause == "step" else like.pause
    spread = JobGroup(like.workload, count, nodes, like.weight, like.pausable, pause=pause)
    others = _without_servers(scenario, kind.name, count * nodes)
    return _with_jobs(plan, (replace(spread, spread=True, least_run=like.least_run), *others))


def shared_servers(rng: Random, plan: SimPlan) -> SimPlan:
    """Default jobs are another scheduler's, and share servers with tenants that come and go."""

    def shared(job: JobGroup) -> JobGroup:
        lasts = job.arrive_s is None and job.work_s is None
        if job.pause != "default" or job.told or not (lasts and job.registered):
            return job
        return replace(job, unsliced_share=rng.choice((0.0, 0.1, 0.25)))

    span_s = max((each.at_s + each.hold_s for each in plan.scenario.events), default=30)
    orders = (Order("tenants", rng.uniform(0, min(span_s, 120))) for _ in range(rng.randint(3, 20)))
    plan = _with_jobs(plan, tuple(map(shared, plan.scenario.jobs)))
    return replace(plan, orders=(*plan.orders, *orders))


def least_speeds(rng: Random, plan: SimPlan) -> SimPlan:
    """Jobs have floors on their speeds. Those go by what is declared, so that must be the truth.

    The floors are low where one server's start could pass the ramp limit, or they would be refused.
    """
    share, declared = rng.choice((0.15, 0.4, 0.8)), {x.name: x for x in plan.scenario.workloads}
    kinds = {x.name: x for x in plan.scenario.server_types}
    ramp_w = plan.scenario.site.ramp_mw_per_s * 1e6

    def bound(job: JobGroup) -> JobGroup:
        profile, speed = declared[job.workload], rng.choice((0.1, 0.5, 0.8, 0.9, 0.95, 1.0))
        truths = profile.true_busy_w, profile.true_slowdown, profile.true_swing, profile.true_speeds
        if rng.random() >= share or any(truths) or not job.registered:
            return job
        kind = kinds[profile.server_type]
        fits = kind.peak_w - kind.idle_w <= ramp_w
        return replace(job, least_speed=speed if fits else min(speed, 0.5))

    return _with_jobs(plan, map(bound, plan.scenario.jobs))


def larger_budget(rng: Random, plan: SimPlan) -> SimPlan:
    """The site states that more servers may be cut off, and the budget's faults take them."""
    scenario = plan.scenario
    if scenario.seed < FIRST_FRESH_SEED:
        return plan
    with_a_hall = replace(scenario, site=replace(scenario.site, fault_budget_hall=True))
    if 2 * (first_hall(with_a_hall) + any_servers(scenario)) < scenario.servers:
        return replace(plan, scenario=with_a_hall)
    site = replace(scenario.site, fault_budget_share=rng.choice((0.1, 0.2, 0.3)))
    return replace(plan, scenario=replace(scenario, site=site))


def frequent_saves(rng: Random, plan: SimPlan) -> SimPlan:
    """Small checkpoints follow each other as fast as the ramp allows, and programs idle in them.

    A gang that has to be capped for its saves does not idle, since a stuck cap would excuse it.
    """
    scenario, every_s, save_s = plan.scenario, rng.choice((5, 15)), rng.choice((0.0, 0.1, 0.3))
    if scenario.seed < FIRST_FRESH_SEED:
        return plan

    def eager(job: JobGroup) -> JobGroup:
        saves = job.registered and not job.spread and job.unsliced_share is None
        return replace(job, checkpoint_every_s=every_s, checkpoint_gb=0.01) if saves else job

    def idling(profile: JobProfile) -> JobProfile:
        kind = next(each for each in scenario.server_types if each.name == profile.server_type)
        nodes = max((x.nodes for x in scenario.jobs if x.workload == profile.name), default=0)
        fits = nodes * (kind.peak_w - kind.idle_w) <= 0.7e6 * scenario.site.ramp_mw_per_s
        return replace(profile, true_save_s=save_s * fits)

    workloads = tuple(map(idling, scenario.workloads))
    plan = replace(plan, scenario=replace(scenario, workloads=workloads))
    return _with_jobs(plan, map(eager, scenario.jobs))


VARIATIONS: dict[Callable[[Random, SimPlan], SimPlan], float] = {
    queues: 0.15,
    worse_hardware: 0.2,
    uniform: 0.4,
    parking: 0.3,
    tight_ramp: 0.25,
    steps: 0.15,
    slow_swing: 0.12,
    after_event: 0.2,
    falling_load: 0.08,
    resubmission: 0.15,
    unregistered: 0.1,
    unmodified: 0.6,
    quotes: 0.2,
    grid_baseline: 0.1,
    amendments: 0.2,
    equal_deadlines: 0.2,
    site_meter: 0.12,
    flood: 0.08,
    far_booking: 0.08,
    told_programs: 0.15,
    mass_cancel: 0.12,
    spread_jobs: 0.2,
    shared_servers: 0.15,
    quick_caps: 0.08,
    quick_meters: 0.06,
    least_speeds: 0.12,
    larger_budget: 0.1,
    frequent_saves: 0.05,
}
"""In the order in which they apply, each with the share of runs that has it."""
