"""Plans in which every kind of commitment meets the others, and an operator's work besides.

Each other draw has one feature to itself. Here they are all aimed at one busy moment, and most ask
for little enough that several can be accepted.
"""

from collections.abc import Callable, Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated import (
    contract_draw,
    draw,
    minute_draw,
    reserve_draw,
    standing_draw,
    tree_draw,
)
from wattlease_lab.backends.simulated.path_draw import with_paths
from wattlease_lab.backends.simulated.plan import Order, OrderKind, SaleTerms, SimPlan
from wattlease_lab.backends.simulated.reserve_draw import BOOKED_S
from wattlease_lab.backends.simulated.sites import FIRST_FRESH_SEED
from wattlease_lab.backends.simulated.variations import DAY_S, TOO_MUCH, end_s, scope_mw
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import JobGroup, ScenarioEvent

LEFT_OUT = "flood", "site_meter", "resubmission", "slow_swing"
"""A flood's check forbids the new term of a site change. The others crowd out most commitments."""
BACK_S = 75.0
"""After this long, a small site is back from a firing and has a whole baseline again."""
MINUTE_RAMP_SHARE = TREE_SHARE = 0.3
FIRST_TREE_SEED = 100_000
"""Lower seeds have no feeds or rows, so that each still gives the run that tests know it by."""


def draw_mixed(seed: int) -> SimPlan:
    """Three in four stay inside the fault budget. Every other one is led as a large site is."""
    rng = Random(f"{seed} mixed")
    wild = rng.random() < 0.25
    minute_rng = Random(f"{seed} mixed minute_ramp")
    has_minute_ramp = seed >= FIRST_FRESH_SEED and minute_rng.random() < MINUTE_RAMP_SHARE
    is_tight = has_minute_ramp and minute_rng.random() < 0.5
    left_out = LEFT_OUT + minute_draw.LEFT_OUT * has_minute_ramp
    plan = draw.draw_calm(seed, rng, rng.randint(12, 36), left_out)
    scenario = plan.scenario
    scenario = replace(
        scenario,
        site=replace(scenario.site, rack_size=rng.choice((2, 4, 8))),
    )
    plan = replace(plan, scenario=scenario, standard="wild" if wild else "budget")
    first = scenario.events[0]
    busy_s = rng.choice((_due_s(first), end_s(first), end_s(first) + 30, end_s(first) + BACK_S))
    busy_s = max(busy_s + rng.uniform(-8, 8), BOOKED_S + 12)
    for add, share in FEATURES.items():
        name = add.__name__.lstrip("_")
        own_rng = Random(f"{seed} mixed {name}")
        if own_rng.random() < share and not (is_tight and add in _STEEP):
            plan = replace(add(own_rng, plan, busy_s), kinds=(*plan.kinds, name))
    tree_rng = Random(f"{seed} mixed tree")
    if seed >= FIRST_TREE_SEED and tree_rng.random() < TREE_SHARE:
        plan = tree_draw.with_tree(tree_rng, plan, busy_s, sells=not is_tight)
    plan = with_paths(seed, _with_faults(rng, plan, busy_s))
    if has_minute_ramp:
        least_mw = 0.0 if is_tight else 2 * busy_mw(plan.scenario)
        plan = minute_draw.with_minute_ramp(minute_rng, plan, least_mw)
    return draw.as_stored(draw.finish(replace(plan, slow_rounds=seed % 2 == 1)))


def _due_s(event: ScenarioEvent) -> float:
    return event.at_s + event.notice_s + event.deadline_s


def _asked_s(rng: Random, by_s: float) -> float:
    """Either may come first, of any two commitments."""
    return max(rng.choice((BOOKED_S + rng.uniform(0, 3), rng.uniform(BOOKED_S, by_s))), BOOKED_S)


def _ordering(plan: SimPlan, kind: OrderKind, *times_s: float) -> SimPlan:
    return replace(plan, orders=(*plan.orders, *(Order(kind, at_s) for at_s in times_s)))


def _selling(plan: SimPlan, sales: Iterator[SaleTerms]) -> SimPlan:
    contracts = replace(plan.contracts, sales=(*plan.contracts.sales, *sales))
    return replace(plan, contracts=contracts)


def _modest_events(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """An event that is urgent, or takes its whole offer, leaves no room for a reserve."""

    def modest(event: ScenarioEvent) -> ScenarioEvent:
        drop_mw = scope_mw(plan, event.hall) * rng.choice((0.05, 0.1, 0.2))
        deadline_s = event.deadline_s if event.deadline_s >= 5 else 10
        return replace(event, drop_mw=drop_mw, limit_mw=None, deadline_s=deadline_s)

    events = tuple(map(modest, plan.scenario.events))
    return replace(plan, scenario=replace(plan.scenario, events=events))


def _reserves(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """One or two. Some are fired once more when the site is back, and some are cancelled."""
    load_mw, fires_s = busy_mw(plan.scenario), busy_s + rng.uniform(-3, 12)
    drawn, grid, firing = reserve_draw.draw_firings(rng, plan.scenario, fires_s)
    reserves = []
    for each in drawn:
        at_s, mw = _asked_s(rng, fires_s - 6), load_mw * rng.choice((0.06, 0.1, 0.15, TOO_MUCH))
        reserves.append(replace(each, at_s=at_s, from_s=max(each.from_s, at_s + 5), mw=mw))
    if reserves[0].trigger_hz and rng.random() < 0.3:
        again_s = grid.frequency[-1][0] + firing.deadline_s + firing.hold_s + BACK_S
        grid = replace(grid, frequency=(*grid.frequency, *reserve_draw.dip(again_s)))
        reserves[0] = replace(reserves[0], until_s=again_s + firing.deadline_s + firing.hold_s)
    elif rng.random() < 0.3:
        called_s = max(each.call_s or each.from_s for each in reserves)
        plan = _ordering(plan, "cancel_reserve", called_s + rng.uniform(3, 15))
    return replace(plan, scenario=replace(plan.scenario, reserves=tuple(reserves), grid=grid))


def _standing_limit(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    load_mw, deadline_s = busy_mw(plan.scenario), rng.choice(standing_draw.DEADLINES_S)
    fall = ScenarioEvent("s0", busy_s + rng.uniform(-3, 12), deadline_s, rng.uniform(3, 25), 1)
    booked_s = _asked_s(rng, fall.at_s - 6)
    standing = standing_draw.draw_standing(rng, load_mw, load_mw, fall, booked_s)
    if rng.random() < 0.4:
        standing = replace(standing, mandatory_mw=standing.floor_mw * rng.choice((0, 0.5, 0.9)))
    if rng.random() < 0.3:
        plan = _ordering(plan, "cancel_limit", standing.until_s + deadline_s)
        standing = replace(standing, until_s=standing.until_s + deadline_s + 10)
    return replace(plan, scenario=replace(plan.scenario, standing_limits=(standing,)))


def _one_hall(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """The schedule, the programmes and the mandatory order are for a hall."""
    hall = rng.randrange(plan.scenario.site.halls)
    return replace(plan, contracts=replace(plan.contracts, hall=hall))


def _schedule(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    at_s = max(busy_s - rng.uniform(20, 60), BOOKED_S)
    schedule = contract_draw.draw_schedule(rng, scope_mw(plan, plan.contracts.hall), at_s)
    return replace(plan, contracts=replace(plan.contracts, schedules=(schedule,)))


def _programmes(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    def sale(programme: str | None) -> SaleTerms:
        deadline_s = rng.choice((2, 5, 10, 20, 30))
        at_s = max(busy_s + rng.uniform(-10, 15) - deadline_s, BOOKED_S)
        drop_mw = scope_mw(plan, plan.contracts.hall) * rng.choice((0.06, 0.1, 0.2))
        return SaleTerms(at_s, deadline_s, rng.uniform(10, 35), drop_mw, programme=programme)

    return _selling(plan, map(sale, rng.sample(contract_draw.PROGRAMMES, rng.randint(1, 3))))


def _mandatory_order(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    load_mw = scope_mw(plan, plan.contracts.hall)
    order = replace(contract_draw.draw_sale(rng, load_mw, busy_s), mandatory=True)
    return _selling(plan, iter([order]))


def _racks(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    count = rng.randint(1, 2)
    return _selling(
        plan, (contract_draw.draw_trial(rng, plan.scenario, busy_s) for _ in range(count))
    )


def _time_limits(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """A booking takes its whole offer, which counts on jobs' time limits running out before it."""
    due_s, share = busy_s + rng.uniform(40, 110), rng.uniform(0.15, 0.4)
    at_s, pausable = BOOKED_S + rng.uniform(-2, 4), rng.random() < 0.3
    from_s, spare_s = rng.choice((0, at_s, at_s)), rng.uniform(20, 90)

    def limited(job: JobGroup) -> JobGroup:
        ours = job.registered and not job.spread and job.unsliced_share is None
        if not ours or job.told or rng.random() >= share:
            return job
        arrive_s = from_s + rng.uniform(1, 5)
        limit_s = max(due_s - arrive_s - spare_s, 10)
        job = replace(job, arrive_s=arrive_s, time_limit_s=limit_s, work_s=None)
        return job if pausable else replace(job, pausable=False, pause=None)

    drop_mw = TOO_MUCH * busy_mw(plan.scenario)
    booking = ScenarioEvent("booked", at_s, 10, rng.uniform(5, 15), drop_mw, take_offer=True)
    events = *plan.scenario.events, replace(booking, notice_s=due_s - 10 - at_s)
    jobs = tuple(map(limited, plan.scenario.jobs))
    return replace(plan, scenario=replace(plan.scenario, jobs=jobs, events=events))


def _job_orders(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    orders = draw.draw_orders(rng, busy_s - 25, busy_s + 25, rng.choice((1, 3, 6)))
    return replace(plan, orders=(*plan.orders, *orders))


def _site_changes(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    times_s = (rng.uniform(busy_s - 25, busy_s + 35) for _ in range(rng.randint(1, 3)))
    return _ordering(plan, "site_change", *times_s)


def _maintenance(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """Before any commitment, which may then be asked for during it, or else among them."""
    return _ordering(plan, "maintenance", rng.uniform(0, rng.choice((8, busy_s + 60))))


FEATURES: dict[Callable[[Random, SimPlan, float], SimPlan], float] = {
    _modest_events: 0.6,
    _time_limits: 0.35,
    _reserves: 0.65,
    _standing_limit: 0.4,
    _one_hall: 0.2,
    _schedule: 0.35,
    _programmes: 0.7,
    _mandatory_order: 0.3,
    _racks: 0.3,
    _job_orders: 0.6,
    _site_changes: 0.4,
    _maintenance: 0.25,
}
"""In the order in which they are added, each with the share of runs that has it."""
_STEEP = {_reserves, _standing_limit, _schedule, _programmes, _mandatory_order, _racks}
"""Their drops may come on top of a minute's limit, but its checker allows that only for events.
So a run has either a tight limit and none of these, or a limit that any drop fits in."""


def _with_faults(rng: Random, plan: SimPlan, busy_s: float) -> SimPlan:
    """They are aimed at the busy moment, or at any one commitment."""
    scenario, wild = plan.scenario, plan.standard == "wild"
    moments = [
        *(ScenarioEvent("busy", x.call_s or busy_s, 1, x.hold_s, 1) for x in scenario.reserves),
        *(event for event in scenario.events if event.notice_s < DAY_S),
        *contract_draw.moments_of(plan.contracts),
    ]
    moment = rng.choice(moments)
    if rng.random() < 0.5:
        moment = ScenarioEvent("due", _due_s(moment) - 1, 1, moment.hold_s, 1)
    if not wild and rng.random() < 0.3:
        return plan
    faults = reserve_draw.faults_near(rng, scenario, moment, wild)
    scenario = replace(scenario, faults=tuple(each for each in faults if each.count != 0))
    sim_faults = tuple(reserve_draw.sim_faults_near(rng, moment)) if wild else ()
    return replace(plan, scenario=scenario, sim_faults=sim_faults)
