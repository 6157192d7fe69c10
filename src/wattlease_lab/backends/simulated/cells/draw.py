"""Plans for sites of several cells, drawn from a seed."""

from collections.abc import Iterator
from itertools import count
from random import Random
from typing import get_args

from msgspec.structs import replace

from wattlease_lab.backends.simulated import draw
from wattlease_lab.backends.simulated.plan import (
    CellFault,
    CellFaultKind,
    SimFault,
    SimFaultKind,
    SimPlan,
)
from wattlease_lab.backends.simulated.variations import DAY_S, end_s
from wattlease_lab.scenario.cells import with_stores_for
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioFault

NOT_YET = "parking", "site_meter", "spread_jobs", "shared_servers", "larger_budget"
"""The variations that need what a site of several cells refuses."""
WILD_SHARE = 0.3
_WEATHER: tuple[SimFaultKind, ...] = (
    "weather",
    "weather",
    "stall",
    "partition",
    "one_way",
    "slow_disk",
)


def draw_cells(seed: int) -> SimPlan:
    rng = Random(f"{seed} cells")
    drawn = (draw.draw_calm(seed, rng, rng.randint(40, 64), NOT_YET) for _ in count())
    plan = next(each for each in drawn if each.scenario.site.halls > 1)
    cells = rng.choice((2, plan.scenario.site.halls))
    scenario = with_stores_for(plan.scenario, cells)
    # A cell has a fixed share of the ramp, which must still bear one server's step.
    layout = replace(scenario.site, ramp_mw_per_s=scenario.site.ramp_mw_per_s * cells)
    events = [event for event in scenario.events if event.notice_s < DAY_S]
    event, faults = rng.choice(events), list[ScenarioFault]()
    if rng.random() < 0.8:
        faults += (_in_one_cell(rng, x) for x in draw.budget(rng, scenario) if rng.random() < 0.7)
    scenario = replace(
        scenario, site=layout, faults=tuple(draw.timed(rng, event, x) for x in faults)
    )
    orders = draw.draw_orders(rng, 0, end_s(event), rng.choice((0, 1, 3)))
    plan = replace(plan, scenario=scenario, cells=cells, orders=(*plan.orders, *orders))
    plan = replace(plan, cell_faults=tuple(_cell_faults(rng, event, cells)))
    if (wild := Random(f"{seed} wild cells")).random() < WILD_SHARE:
        plan = _gone_wild(wild, plan, tuple(events))
    return draw.as_stored(draw.finish(plan))


def _gone_wild(rng: Random, plan: SimPlan, events: tuple[ScenarioEvent, ...]) -> SimPlan:
    """Whole cells are lost, beside any other faults and a network that loses and delays."""
    span_s = max(map(end_s, events))
    faults = tuple(draw.wild_fault(rng, events, span_s) for _ in range(rng.randint(0, 3)))
    weather = tuple(
        SimFault(rng.choice(_WEATHER), rng.uniform(0, span_s), rng.uniform(0.5, 15))
        for _ in range(rng.randint(1, 4))
    )
    lost = (
        replace(fault, whole=rng.random() < 0.4, from_relays=rng.random() < 0.3)
        for _ in range(3)
        for fault in _cell_faults(rng, rng.choice(events), plan.cells)
    )
    scenario = replace(plan.scenario, faults=faults)
    return replace(
        plan, scenario=scenario, standard="wild", sim_faults=weather, cell_faults=tuple(lost)
    )


def _in_one_cell(rng: Random, fault: ScenarioFault) -> ScenarioFault:
    return replace(fault, pick="hall") if fault.target == "agent" and rng.random() < 0.5 else fault


def _cell_faults(rng: Random, event: ScenarioEvent, cells: int) -> Iterator[CellFault]:
    """One planner at a time, at the moments when that hurts an event most."""
    due_s = event.at_s + event.notice_s + event.deadline_s
    moments_s = (
        event.at_s + rng.uniform(-0.3, 0.1),
        max(due_s - rng.uniform(0, 6), event.at_s),
        rng.uniform(due_s, end_s(event) + 3),
    )
    for cell in rng.sample(range(cells), rng.choice((0, 1, 1, 1, 2))):
        kind = rng.choice(get_args(CellFaultKind))
        yield CellFault(kind, cell, rng.choice(moments_s), rng.uniform(0.2, 8))
