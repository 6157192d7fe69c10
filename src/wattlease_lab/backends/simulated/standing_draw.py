"""Plans with a standing limit, whose deepest falls race with failovers, cuts and events.

They are a draw of their own, so that the seeds of `draw.py` keep their meaning.
"""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated import draw
from wattlease_lab.backends.simulated.plan import SimPlan, SiteMeterPlan
from wattlease_lab.backends.simulated.reserve_draw import (
    BOOKED_S,
    calm_site,
    events_near,
    faults_near,
    sim_faults_near,
)
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioReserve, ScenarioStandingLimit

DEADLINES_S = (2, 3, 4, 4, 6, 10, 20)
FLOOR_SHARES = (0.55, 0.7, 0.8, 0.8, 0.9, 0.9)
"""Of the site's load. Many drawn sites refuse the lowest, and most accept the highest."""
MOST_OVERHEAD = 0.3
"""Of the servers' load. Only a site meter sees it."""
HIGHEST_FLOOR = 0.999
"""Of the servers' load, which is all that a scenario knows of when it checks its floor."""
HIGHEST_SHARE = 1.1
"""Some limits are over the load, and so let the site go."""


def draw_standing_limits(seed: int) -> SimPlan:
    """Three in five stay inside the fault budget, and so must keep every limit."""
    rng = Random(f"{seed} standing limits")
    wild = rng.random() < 0.4
    plan = calm_site(seed, rng, wild)
    load_mw, meter = busy_mw(plan.scenario), None
    if (own_rng := Random(f"{seed} standing limit's meter")).random() < 0.2:
        meter = SiteMeterPlan(overhead_mw=load_mw * own_rng.uniform(0, MOST_OVERHEAD))
        load_mw += meter.overhead_mw
    deadline_s = rng.choice(DEADLINES_S)
    # The fall to the floor, as an event, so that faults can be timed as they are for one.
    fall = ScenarioEvent("s0", BOOKED_S + rng.uniform(12, 35), deadline_s, rng.uniform(3, 35), 1)
    scenario = replace(
        plan.scenario,
        events=tuple(events_near(rng, plan.scenario, fall.at_s)),
        standing_limits=(draw_standing(rng, load_mw, busy_mw(plan.scenario), fall),),
        faults=tuple(
            x for x in faults_near(rng, plan.scenario, fall, wild) if x.target != "sensor"
        ),
    )
    plan = replace(
        plan,
        scenario=scenario,
        standard="wild" if wild else "budget",
        options={},
        site_meter=meter,
        sim_faults=tuple(sim_faults_near(rng, fall)) if wild else (),
    )
    return draw.finish(plan)


def draw_mandatory_limits(seed: int) -> SimPlan:
    """The same plan, but its limits at the floor are mandatory ones under it.

    Half have a reserve too, which such a limit must leave whole.
    """
    rng, plan = Random(f"{seed} mandatory limits"), draw_standing_limits(seed)
    scenario, [standing] = plan.scenario, plan.scenario.standing_limits
    standing = replace(standing, mandatory_mw=standing.floor_mw * rng.choice((0, 0.5, 0.9)))
    scenario = replace(scenario, standing_limits=(standing,))
    if rng.random() < 0.5:
        # A reserve is not owed from load that has left by itself.
        jobs = tuple(replace(each, work_s=None) for each in scenario.jobs)
        scenario = replace(scenario, jobs=jobs, reserves=(_reserve_under(rng, standing),))
    return replace(plan, scenario=scenario)


def _reserve_under(rng: Random, standing: ScenarioStandingLimit) -> ScenarioReserve:
    """It takes all that is on offer, and is called after the first fall to the floor."""
    from_s = BOOKED_S + 4
    fall_s = next(t_s for t_s, limit_mw in standing.limits if limit_mw == standing.floor_mw)
    return ScenarioReserve(
        "r0",
        BOOKED_S + 0.5,
        from_s,
        standing.until_s,
        mw=standing.floor_mw,
        deadline_s=rng.choice((1, 2.5, 8)),
        hold_s=rng.uniform(4, 10),
        call_s=rng.uniform(max(fall_s, from_s), standing.until_s),
        take_offer=True,
    )


def draw_standing(
    rng: Random, load_mw: float, servers_mw: float, fall: ScenarioEvent, at_s: float = BOOKED_S
) -> ScenarioStandingLimit:
    """Its limits wander, fall to the floor and stay there for a while, and then wander again."""
    floor_mw = min(load_mw * rng.choice(FLOOR_SHARES), servers_mw * HIGHEST_FLOOR)
    band_mw = floor_mw, load_mw * HIGHEST_SHARE
    from_s = at_s + rng.uniform(1, 5)
    back_s = fall.at_s + fall.deadline_s + fall.hold_s
    until_s = back_s + rng.uniform(0, 30)
    before = _wandering(rng, band_mw, from_s, fall.at_s - 1) if rng.random() < 0.8 else ()
    limits = *before, (fall.at_s, band_mw[0]), *_wandering(rng, band_mw, back_s, until_s - 1)
    return ScenarioStandingLimit(
        fall.id, at_s, from_s, until_s, band_mw[0], fall.deadline_s, limits
    )


def _wandering(
    rng: Random, band_mw: tuple[float, float], t_s: float, until_s: float
) -> Iterator[tuple[float, float]]:
    """In small steps, as a regulation signal moves, or in leaps across the band."""
    floor_mw, highest_mw = band_mw
    step_mw = (highest_mw - floor_mw) * rng.choice((0.03, 0.15, 1))
    every_s, limit_mw = rng.choice((1.01, 2, 2, 7)), rng.uniform(*band_mw)
    while t_s < until_s:
        yield t_s, limit_mw
        t_s += every_s
        limit_mw = min(max(limit_mw + rng.uniform(-step_mw, step_mw), floor_mw), highest_mw)
