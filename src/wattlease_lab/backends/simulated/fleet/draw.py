"""Fleets drawn from a seed: a few small sites, so that a run takes seconds."""

from collections.abc import Iterator
from random import Random

import msgspec
from msgspec.structs import replace

from wattlease_lab.backends.simulated.draw import budget, timed
from wattlease_lab.backends.simulated.fleet import hardships
from wattlease_lab.backends.simulated.fleet.plan import FleetMishap, FleetPlan, MishapKind
from wattlease_lab.backends.simulated.plan import EventOptions
from wattlease_lab.backends.simulated.sites import draw_site
from wattlease_lab.backends.simulated.variations import draw_amendments, end_s
from wattlease_lab.checks.windows import BASELINE_S
from wattlease_lab.scenario import troubles
from wattlease_lab.scenario.fleets import FleetScenario, ScenarioSite
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import FaultKind, ScenarioEvent, ScenarioFault

_SPAN_S = 35.0
"""Events are sent, and jobs arrive, within this time."""
_CONTROLLER_FAULTS: tuple[FaultKind, ...] = ("kill", "pause", "cut", "wipe", "rollback")
_LINK_MISHAPS: tuple[MishapKind, ...] = ("weather", "stall", "one_way")
_LEADER_MISHAPS: tuple[MishapKind, ...] = ("depose", "doze", "trip")
_UPSETS: tuple[MishapKind, ...] = ("withdraw", "leave", "force_out", "step")


def draw_fleet(seed: int) -> FleetPlan:
    """Half stay inside the fleet's fault budget. All must meet every accepted event."""
    rng = Random(f"{seed} fleet")
    sites = tuple(_site(seed, rng) for _ in range(rng.randint(2, 4)))
    fleet = FleetScenario(f"fleet-{seed}", seed, _SPAN_S, sites)
    events = tuple(_event(rng, fleet, f"e{n}", None) for n in range(rng.choice((1, 1, 2, 3))))
    events = hardships.maybe_parking(seed, fleet, events[0]), *events[1:]
    options = {
        event.id: EventOptions(amendments=draw_amendments(rng, event))
        for event in events
        if rng.random() < 0.4
    }
    plan = FleetPlan(replace(fleet, events=events), "budget", options=options)
    plan = _wild(rng, plan) if rng.random() < 0.5 else _budgeted(rng, plan)
    plan = _with(plan, *_sites_own_faults(rng, plan.scenario), *_local_events(rng, plan))
    plan = _with(plan, *_upsets(rng, plan))
    if plan.standard == "wild" and rng.random() < 0.3:
        plan = _with(plan, FleetMishap("strand", rng.choice(events).at_s - 0.01, 8.0))
    fleet = hardships.maybe_silent_servers(seed, plan.scenario)
    plan = replace(plan, scenario=hardships.maybe_minute_ramp(seed, fleet))
    # A whole number comes back from a file as a float, which would change a stored plan's run.
    return msgspec.json.decode(msgspec.json.encode(_finish(plan)), type=FleetPlan)


def _with(plan: FleetPlan, *more: ScenarioEvent | ScenarioFault | FleetMishap) -> FleetPlan:
    fleet = plan.scenario
    events = (*fleet.events, *(x for x in more if isinstance(x, ScenarioEvent)))
    faults = (*fleet.faults, *(x for x in more if isinstance(x, ScenarioFault)))
    mishaps = (*plan.mishaps, *(x for x in more if isinstance(x, FleetMishap)))
    return replace(plan, scenario=replace(fleet, events=events, faults=faults), mishaps=mishaps)


def _site(seed: int, rng: Random) -> ScenarioSite:
    """Only a site of 20 servers or more may lose one within its budget."""
    site = draw_site(seed, rng, rng.choice((6, 8, 10, 12, 20)), _SPAN_S)
    if rng.random() < 0.3:
        site = troubles.with_default_jobs(rng, site)
    return ScenarioSite(site, rng.choice((0, 2, 20, 80, 80, 200)))


def _event(rng: Random, fleet: FleetScenario, name: str, site: int | None) -> ScenarioEvent:
    sites = fleet.sites if site is None else [fleet.sites[site]]
    load_mw = sum(busy_mw(each.template) for each in sites)
    drop_mw, as_limit = load_mw * rng.choice((0.05, 0.1, 0.2, 0.35, 0.95)), rng.random() < 0.25
    event = ScenarioEvent(
        name,
        at_s=rng.uniform(BASELINE_S, _SPAN_S),
        deadline_s=rng.choice((2, 5, 10, 10, 10, 20)),
        hold_s=rng.uniform(5, 25),
        drop_mw=None if as_limit else drop_mw,
        limit_mw=load_mw - drop_mw if as_limit else None,
        notice_s=rng.choice((0, 0, rng.uniform(0, 30))),
        take_offer=site is None,
        site=site,
    )
    cancel_s = rng.uniform(event.at_s, end_s(event))
    return replace(event, cancel_s=cancel_s) if rng.random() < 0.2 else event


def _local_events(rng: Random, plan: FleetPlan) -> Iterator[ScenarioEvent]:
    """They compete with the fleet's. None goes to a site that may have no controller to answer."""
    fleet = plan.scenario
    lost = {x.site for x in fleet.faults if x.target == "controller"}
    lost |= {x.site for x in plan.mishaps if x.kind == "restore"}
    for site in range(len(fleet.sites)):
        if site not in lost and rng.random() < 0.3:
            event = _event(rng, fleet, f"local{site}", site)
            at_s = max(BASELINE_S, rng.choice(fleet.events).at_s + rng.uniform(-2, 2))
            yield replace(
                event,
                at_s=at_s,
                deadline_s=max(event.deadline_s, 5),
                cancel_s=event.cancel_s and event.cancel_s + at_s - event.at_s,
            )


def _sites_own_faults(rng: Random, fleet: FleetScenario) -> Iterator[ScenarioFault]:
    for number, site in enumerate(fleet.sites):
        for fault in budget(rng, site.template):
            if fault.count != 0 and rng.random() < 0.25:
                yield timed(rng, rng.choice(fleet.events), replace(fault, site=number))


def _budgeted(rng: Random, plan: FleetPlan) -> FleetPlan:
    """The fleet's leader is lost, and one site is cut off, or loses its controllers or its log."""
    event, site = rng.choice(plan.scenario.events), rng.randrange(len(plan.scenario.sites))
    for_s = rng.uniform(3, 40)
    leader = ScenarioFault(
        rng.choice(_CONTROLLER_FAULTS), "fleet_leader", 0, for_s=rng.uniform(3, 20)
    )
    to_leader: list[ScenarioFault | FleetMishap] = [
        timed(rng, event, leader),
        _mishap(rng, plan, rng.choice(_LEADER_MISHAPS), None),
    ]
    restored_s = rng.uniform(event.at_s + 1, end_s(event))
    to_site: list[ScenarioFault | FleetMishap] = [
        timed(rng, event, ScenarioFault("cut", "link", 0, for_s=for_s, site=site)),
        timed(rng, event, ScenarioFault("kill", "controller", 0, share=1, for_s=for_s, site=site)),
        _mishap(rng, plan, rng.choice(_LINK_MISHAPS), site),
        FleetMishap("restore", event.at_s - 1, restored_s - event.at_s, site),
    ]
    return _with(plan, *(rng.choice(each) for each in (to_leader, to_site) if rng.random() < 0.8))


def _wild(rng: Random, plan: FleetPlan) -> FleetPlan:
    """Each run has only a few kinds, so that those few meet each other often."""
    fleet, drawn = plan.scenario, list[ScenarioFault | FleetMishap]()
    kinds: list[MishapKind] = rng.sample(
        [*_LINK_MISHAPS, *_LEADER_MISHAPS, "slow_disk"], rng.randint(2, 4)
    )
    for _ in range(rng.randint(2, 10)):
        kind, site = rng.choice(kinds), rng.choice((None, *range(len(fleet.sites))))
        drawn.append(_mishap(rng, plan, kind, site if kind in _LINK_MISHAPS else None))
    for _ in range(rng.randint(0, 4)):
        for_s, site = rng.uniform(0.2, 20), rng.randrange(len(fleet.sites))
        fault_kind, count = rng.choice(_CONTROLLER_FAULTS), rng.randint(1, 3)
        faults = (
            ScenarioFault(fault_kind, "fleet_leader", 0, for_s=for_s),
            ScenarioFault(fault_kind, "fleet_controller", 0, count=count, for_s=for_s),
            ScenarioFault("cut", "link", 0, for_s=for_s, site=site),
        )
        drawn.append(timed(rng, rng.choice(fleet.events), rng.choice(faults)))
    return replace(_with(plan, *drawn), standard="wild")


def _upsets(rng: Random, plan: FleetPlan) -> Iterator[FleetMishap]:
    """A site with events of its own keeps the right time, since those are judged by true time."""
    fleet = plan.scenario
    with_own = {event.site for event in fleet.events}
    for site in range(len(fleet.sites)):
        if site not in with_own and rng.random() < 0.3:
            yield FleetMishap("skew", 0.0, 0.0, site)
    for _ in range(rng.choice((0, 0, 1, 1, 2))):
        kind, site = rng.choice(_UPSETS), rng.randrange(len(fleet.sites))
        if kind != "step" or site not in with_own:
            event = rng.choice(fleet.events)
            before = FleetMishap(kind, 1.0, rng.uniform(1, end_s(event)), site)
            during = FleetMishap(
                kind, rng.uniform(event.at_s, end_s(event)), rng.uniform(1, 30), site
            )
            yield rng.choice((before, during, _mishap(rng, plan, kind, site)))


def _mishap(rng: Random, plan: FleetPlan, kind: MishapKind, site: int | None) -> FleetMishap:
    """About when the fleet is holding, deciding or releasing."""
    events = plan.scenario.events
    moments_s = [*(x.at_s for x in events), *(x.cancel_s for x in events if x.cancel_s)]
    moments_s += [amend.at_s for each in plan.options.values() for amend in each.amendments]
    later_s = rng.choice((rng.uniform(-1, 0), rng.uniform(-0.05, 0.3), rng.uniform(0, 5)))
    for_s = rng.choice((rng.uniform(0.2, 3), rng.uniform(3, 15)))
    return FleetMishap(kind, rng.choice(moments_s) + later_s, for_s, site)


def _finish(plan: FleetPlan) -> FleetPlan:
    """Make it last until everything planned is over."""
    fleet = plan.scenario
    sent_s = {event.id: event.at_s for event in fleet.events}
    duration_s = 1 + max(
        _SPAN_S,
        *map(end_s, fleet.events),
        *((x.at_s or sent_s.get(x.on_accept or "", 0)) + (x.for_s or 0) for x in fleet.faults),
        *(x.at_s + x.for_s for x in plan.mishaps),
    )
    return replace(plan, scenario=replace(fleet, duration_s=duration_s))
