"""What makes servers follow their paths: a ride-through, and a booking with nobody to keep it."""

from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.variations import DAY_S
from wattlease_lab.scenario.schema import ScenarioFault, Target

FIRST_PATH_SEED = 20_000
"""Earlier seeds keep their meaning."""
RIDING_SHARE, DARK_SHARE = 0.25, 0.5
LEAST_NOTICE_S = 8.0
ALL: tuple[Target, ...] = "controller", "relay"


def with_paths(seed: int, plan: SimPlan) -> SimPlan:
    if seed < FIRST_PATH_SEED:
        return plan
    rng, scenario, kinds = Random(f"{seed} paths"), plan.scenario, plan.kinds
    if rng.random() < RIDING_SHARE:
        site = replace(scenario.site, ride_through_s=rng.choice((3, 20, 90, 600)))
        scenario, kinds = replace(scenario, site=site), (*kinds, "ride_through")
    booked = [x for x in scenario.events if LEAST_NOTICE_S <= x.notice_s < DAY_S]
    # A drill's client gives up on a reserve or a standing limit that it cannot book in time.
    asked_s = max(
        [0.0, *(x.at_s for x in scenario.reserves), *(x.at_s for x in scenario.standing_limits)]
    )
    booked = [x for x in booked if asked_s + LEAST_NOTICE_S <= x.at_s + x.notice_s]
    if booked and plan.standard == "wild" and rng.random() < DARK_SHARE:
        event = rng.choice(booked)
        at_s = rng.uniform(max(event.at_s, asked_s) + 2, event.at_s + event.notice_s)
        for_s = event.at_s + event.notice_s + event.deadline_s + rng.uniform(0, 15) - at_s
        dark = (ScenarioFault("kill", each, at_s, share=1.0, for_s=for_s) for each in ALL)
        scenario, kinds = replace(scenario, faults=(*scenario.faults, *dark)), (*kinds, "dark")
    return replace(plan, scenario=scenario, kinds=kinds)
