"""Plans with schedules, programmes and mandatory orders, and faults at their worst moments.

They are a draw of their own, so that the seeds of `draw.py` keep their meaning.
"""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated import draw
from wattlease_lab.backends.simulated.plan import (
    Contracts,
    RevisionTerms,
    SaleTerms,
    ScheduleTerms,
    SimFault,
    SimPlan,
)
from wattlease_lab.backends.simulated.reserve_draw import KEPT, SIM_FAULTS
from wattlease_lab.backends.simulated.variations import VARIATIONS, end_s
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import Scenario, ScenarioEvent, ScenarioFault

FIRST_S = 20.0
"""By then every kind of job has had its stop measured."""
PARKING_NOTICE_S = 130.0
"""Enough to park a small site's jobs and to switch their servers off."""
JUDGING_S = 0.3
"""A short schedule is judged and logged within this."""
PROGRAMMES = None, "a", "b"


def draw_racks(seed: int) -> SimPlan:
    """Events on single racks, among some for a hall or the site."""
    return draw_contracts(seed, on_racks=True)


def draw_contracts(seed: int, on_racks: bool = False) -> SimPlan:
    """Three in five stay inside the fault budget, and so must deliver."""
    rng = Random(f"{seed} contracts")
    wild = rng.random() < 0.4
    without = {vary.__name__ for vary in VARIATIONS} - KEPT
    plan = draw.draw_calm(seed, rng, rng.randint(8, 24) if wild else rng.randint(20, 36), without)
    halls = plan.scenario.site.halls
    hall = rng.randrange(halls) if halls > 1 and rng.random() < 0.2 else None
    load_mw = busy_mw(plan.scenario) / (1 if hall is None else halls)
    schedules = tuple(draw_schedule(rng, load_mw) for _ in range(rng.choice((0, 1, 1, 1, 2))))
    busiest_s = schedules[0].revisions[0].intervals[0][0] if schedules else FIRST_S
    sales = tuple(
        draw_sale(rng, load_mw, busiest_s) for _ in range(rng.randint(0 if schedules else 2, 3))
    )
    contracts = Contracts(sales, schedules, hall)
    if on_racks:
        layout = replace(plan.scenario.site, rack_size=rng.choice((2, 4, 8, 20)))
        plan = replace(plan, scenario=replace(plan.scenario, site=layout))
        trials = (draw_trial(rng, plan.scenario, FIRST_S + 15) for _ in range(rng.randint(2, 4)))
        others = (draw_sale(rng, load_mw, FIRST_S) for _ in range(rng.choice((0, 0, 1, 2))))
        contracts = Contracts((*trials, *others), (), hall)
    moments = tuple(moments_of(contracts))
    # The stand-ins let faults be timed, and the run's length be found, as for a scenario's events.
    scenario = replace(plan.scenario, events=moments)
    scenario = replace(scenario, faults=tuple(_faults(rng, scenario, wild)))
    sim_faults = tuple(_sim_fault(rng, moments) for _ in range(rng.randint(1, 5) * wild))
    plan = draw.finish(replace(plan, scenario=scenario, options={}, sim_faults=sim_faults))
    scenario = replace(plan.scenario, events=())
    return replace(
        plan, scenario=scenario, standard="wild" if wild else "budget", contracts=contracts
    )


def draw_sale(rng: Random, load_mw: float, busiest_s: float) -> SaleTerms:
    at_s, hold_s = max(busiest_s + rng.uniform(-15, 20), FIRST_S), rng.uniform(10, 35)
    sale = SaleTerms(at_s, rng.choice((1, 2, 10, 10, 20)), hold_s, programme=rng.choice(PROGRAMMES))
    if rng.random() < 0.2:
        sale = replace(sale, cancel_s=at_s + rng.uniform(0, hold_s))
    if rng.random() < 0.65:
        return replace(sale, drop_mw=load_mw * rng.choice((0.03, 0.08, 0.2)))
    drop_mw = load_mw * rng.choice((0.2, 0.5, 0.7, 0.99))
    if rng.random() < 0.5:
        return replace(sale, mandatory=True, drop_mw=drop_mw)
    return replace(sale, mandatory=True, limit_mw=load_mw - drop_mw)


def draw_trial(rng: Random, scenario: Scenario, busiest_s: float) -> SaleTerms:
    site = site_of(scenario)
    chosen = rng.choice(site.servers)
    servers = sum(server.rack == chosen.rack for server in site.servers)
    sale = draw_sale(rng, servers * site.type_named[chosen.type].min_cap_w / 1e6, busiest_s)
    return replace(sale, programme=None, rack=(chosen.hall, chosen.rack))


def draw_schedule(rng: Random, load_mw: float, from_s: float = FIRST_S) -> ScheduleTerms:
    """Each revision is the whole schedule again, with some amounts changed or left out."""

    def amount_mw() -> float:
        drop_mw = load_mw * rng.choice((0.05, 0.15, 0.3, 0.99))
        return drop_mw if of_drops else load_mw - drop_mw

    of_drops, at_s = rng.random() < 0.5, from_s + rng.uniform(0, 3)
    until_s, intervals = at_s + rng.choice((5, 30, 30, PARKING_NOTICE_S)), []
    for _ in range(rng.randint(3, 7)):
        since_s = until_s + rng.choice((0, 0, 0, rng.uniform(1, 10)))
        until_s = since_s + rng.uniform(8, 16)
        intervals.append((since_s, until_s, amount_mw()))
    revisions = [RevisionTerms(at_s, tuple(intervals))]
    for again_s in sorted(rng.uniform(at_s + 1, until_s - 25) for _ in range(rng.randint(0, 3))):
        kept = [each for each in intervals[:-1] if rng.random() < 0.8] + intervals[-1:]
        changed = ((since_s, to_s, rng.choice((mw, amount_mw()))) for since_s, to_s, mw in kept)
        revisions.append(RevisionTerms(again_s, tuple(changed)))
    cancel_s = rng.choice((revisions[-1].at_s + rng.uniform(-0.1, JUDGING_S), until_s - 10))
    return ScheduleTerms(
        tuple(revisions),
        of_drops,
        rng.choice(PROGRAMMES),
        cancel_s if rng.random() < 0.25 else None,
    )


def moments_of(contracts: Contracts) -> Iterator[ScenarioEvent]:
    spans = [(sale.at_s, sale.deadline_s, sale.hold_s) for sale in contracts.sales]
    for schedule in contracts.schedules:
        spans += [(x - 10, 10, until_s - x) for x, until_s, _ in schedule.revisions[0].intervals]
        spans += [(each.at_s + JUDGING_S, 0.01, 0.01) for each in schedule.revisions] * 2
    for number, span in enumerate(spans):
        yield ScenarioEvent(f"e{number}", *span, drop_mw=1)


def _faults(rng: Random, scenario: Scenario, wild: bool) -> Iterator[ScenarioFault]:
    moments = scenario.events
    if wild:
        span_s = max(map(end_s, moments))
        faults = [draw.wild_fault(rng, moments, span_s) for _ in range(rng.randint(0, 4))]
    else:
        faults = [draw.timed(rng, rng.choice(moments), x) for x in draw.budget(rng, scenario)]
    asked_s = {moment.id: moment.at_s for moment in moments}
    for fault in faults:
        at_s = asked_s[fault.on_accept] + rng.uniform(-JUDGING_S, 0.1) if fault.on_accept else None
        yield replace(fault, at_s=at_s or fault.at_s, on_accept=None)


def _sim_fault(rng: Random, moments: tuple[ScenarioEvent, ...]) -> SimFault:
    at_s = rng.choice(moments).at_s - rng.uniform(0, JUDGING_S)
    return SimFault(
        rng.choice(SIM_FAULTS), at_s, rng.choice((rng.uniform(0.2, 3), rng.uniform(3, 15)))
    )
