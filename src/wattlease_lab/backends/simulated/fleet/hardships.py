"""What some drawn fleets also have: a target that needs parking, silent servers, a minute's ramp.

They have a generator of their own, so a seed that draws none of them keeps its meaning.
"""

from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated.minute_draw import as_single_servers, least_mw_per_min
from wattlease_lab.backends.simulated.variations import end_s
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioFault

PARKING_S = 60.0
"""A deadline that leaves the time to park jobs."""


def maybe_parking(seed: int, fleet: FleetScenario, event: ScenarioEvent) -> ScenarioEvent:
    """Most sites cannot give so much with caps and pauses."""
    rng = Random(f"{seed} fleet parking")
    if rng.random() >= 0.15:
        return event
    drop_mw = rng.uniform(0.45, 0.65) * sum(busy_mw(each.template) for each in fleet.sites)
    return replace(event, deadline_s=PARKING_S, notice_s=0, drop_mw=drop_mw, limit_mw=None)


def maybe_silent_servers(seed: int, fleet: FleetScenario) -> FleetScenario:
    """More than a site's budget. They are silent before any event, so every promise must hold."""
    rng = Random(f"{seed} fleet silence")
    site = rng.randrange(len(fleet.sites))
    if rng.random() >= 0.2 or any(x.site == site and x.target == "agent" for x in fleet.faults):
        return fleet
    count = max(round(fleet.sites[site].template.servers * rng.uniform(0.1, 0.3)), 1)
    for_s = max(map(end_s, fleet.events))
    cut = ScenarioFault("cut", "agent", at_s=0.5, count=count, for_s=for_s, site=site)
    return replace(fleet, faults=(*fleet.faults, cut))


def maybe_minute_ramp(seed: int, fleet: FleetScenario) -> FleetScenario:
    """At one site, whose jobs are small and do not end, so that the limit can be tight."""
    rng = Random(f"{seed} fleet minute ramp")
    if rng.random() >= 0.15:
        return fleet
    sites, number = list(fleet.sites), rng.randrange(len(fleet.sites))
    site = sites[number].template
    site = replace(site, jobs=tuple(replace(as_single_servers(x), work_s=None) for x in site.jobs))
    mw_per_min = least_mw_per_min(site, cancels=0) * rng.choice((1, 1.5))
    site = replace(site, site=replace(site.site, ramp_mw_per_min=mw_per_min))
    sites[number] = replace(sites[number], template=site)
    return replace(fleet, sites=tuple(sites))
