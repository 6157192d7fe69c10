"""Plans for sites with `ramp_mw_per_min`.

Each is a plan of the usual draw, so that those seeds keep their meaning. It gains the limit, a slow
event, and faults that last long enough for staggered leases to end.
"""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated import draw
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.variations import DAY_S, end_s
from wattlease_lab.checks.minute_ramp import MINUTE_S, STEEP_SHARE
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import JobGroup, Scenario, ScenarioEvent, ScenarioFault, Target

LEFT_OUT = "falling_load", "mass_cancel", "slow_swing", "larger_budget"
"""The variations in which load moves by itself, and by more than any controller could make up.
No site with this limit may state a larger budget."""


def draw_minute_ramps(seed: int) -> SimPlan:
    """Of the runs that go past the fault budget, most lose every controller, relay or agent."""
    rng = Random(f"{seed} minute ramp")
    plan = with_minute_ramp(rng, draw.draw_plan(seed, LEFT_OUT))
    scenario = plan.scenario
    slow = _slow_event(rng, scenario, scenario.site.ramp_mw_per_min or 0.0)
    faults = _outage(rng, slow) if plan.standard == "wild" else _budgeted(rng, scenario, slow)
    events = *scenario.events, slow
    scenario = replace(scenario, events=events, faults=(*scenario.faults, *faults))
    return draw.finish(replace(plan, scenario=scenario))


def with_minute_ramp(rng: Random, plan: SimPlan, least_mw: float = 0.0) -> SimPlan:
    """The plan must have been drawn without the variations in `LEFT_OUT`."""
    scenario = plan.scenario
    if rng.random() < 0.6:  # With smaller jobs the limit can be tighter.
        scenario = replace(scenario, jobs=tuple(map(as_single_servers, scenario.jobs)))
    cancels = sum(order.kind == "cancel" for order in plan.orders)
    mw_per_min = least_mw_per_min(scenario, cancels) * rng.choice((1, 1, 1.5, 3))
    # A server that loses its power falls at once, whatever any controller does.
    faults = tuple(fault for fault in scenario.faults if fault.kind != "crash")
    site = replace(scenario.site, ramp_mw_per_min=max(mw_per_min, least_mw))
    kinds = *plan.kinds, "minute_ramp"
    return replace(plan, scenario=replace(scenario, site=site, faults=faults), kinds=kinds)


def as_single_servers(job: JobGroup) -> JobGroup:
    if job.spread:
        return job
    count, each_gb = job.count * job.nodes, job.checkpoint_gb / job.nodes
    return replace(job, count=count, nodes=1, checkpoint_gb=each_gb)


def least_mw_per_min(scenario: Scenario, cancels: int) -> float:
    """Three times the largest job, or all the jobs that end, with room for swings on top."""
    idle_w = {kind.name: kind.idle_w for kind in scenario.server_types}
    largest_w = ending_w = swings_w = 0.0
    for job in scenario.jobs:
        its = next(each for each in scenario.workloads if each.name == job.workload)
        busy_w = its.true_busy_w or its.busy_w
        step_w = job.nodes * (busy_w - idle_w[its.server_type])
        largest_w = max(largest_w, step_w)
        ending_w += job.count * step_w * bool(job.work_s or job.time_limit_s)
        swings_w += job.count * job.nodes * busy_w * (its.true_swing or its.swing)
    return (3 * max(largest_w, ending_w + cancels * largest_w) + swings_w) / 1e6


def _slow_event(rng: Random, scenario: Scenario, mw_per_min: float) -> ScenarioEvent:
    """After the others. It has more time than it needs, just enough, or too little."""
    halls = scenario.site.halls
    hall = rng.randrange(halls) if halls > 1 and rng.random() < 0.3 else None
    drop_mw = busy_mw(scenario) / (1 if hall is None else halls) * rng.choice((0.08, 0.15, 0.3))
    needed_s = MINUTE_S * drop_mw / (STEEP_SHARE * mw_per_min)
    time_s = min(max(needed_s * rng.choice((0.5, 1.1, 1.1, 2)), 20.0), 150.0)
    deadline_s = rng.choice((time_s, 10.0))
    ends_s = (end_s(event) for event in scenario.events if event.notice_s < DAY_S)
    at_s = max(scenario.duration_s, *ends_s) + rng.uniform(5, 40)
    hold_s, notice_s = rng.uniform(4, 25), time_s - deadline_s
    return ScenarioEvent("slow", at_s, deadline_s, hold_s, drop_mw, notice_s=notice_s, hall=hall)


def _budgeted(rng: Random, scenario: Scenario, event: ScenarioEvent) -> Iterator[ScenarioFault]:
    for fault in draw.budget(rng, scenario):
        if rng.random() < 0.7:
            for_s = rng.uniform(20, 90) if fault.target == "agent" else fault.for_s
            yield replace(fault, at_s=rng.uniform(event.at_s, end_s(event) + 10), for_s=for_s)


def _outage(rng: Random, event: ScenarioEvent) -> Iterator[ScenarioFault]:
    target: Target = rng.choice(("controller", "controller", "controller", "relay", "agent"))
    at_s = rng.uniform(event.at_s + 1, end_s(event) + 20)
    for_s = rng.choice((rng.uniform(1, 10), rng.uniform(20, 90), rng.uniform(20, 90)))
    if rng.random() < 0.9:
        yield ScenarioFault(
            rng.choice(("kill", "pause", "cut")), target, at_s, share=1.0, for_s=for_s
        )
