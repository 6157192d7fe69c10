"""Scenarios drawn from a seed: small sites, with faults that stay inside the fault budget."""

from collections.abc import Iterator
from random import Random
from typing import Any

import msgspec

from wattlease_lab.promised import SILENT_SHARE
from wattlease_lab.scenario import troubles
from wattlease_lab.scenario.placement import spread
from wattlease_lab.scenario.schema import (
    FaultKind,
    JobGroup,
    JobProfile,
    Scenario,
    ScenarioEvent,
    ScenarioFault,
    ServerGroup,
    SiteLayout,
    Target,
)

DEADLINE_WEIGHTS = {1: 5, 2: 4, 5: 3, 10: 5, 30: 3, 60: 2, 180: 1, 600: 1}
_FIRST_REQUEST_S = 11
"""A baseline takes ten seconds."""
_RECOVERY_S = 25
_REPAIR_S = 15
"""Between two faults of one target, so that the first is over before the next begins."""
_GPU: dict[str, Any] = {
    "idle_w": 1150.0,
    "min_cap_w": 4650.0,
    "peak_w": 7400.0,
    "checkpoint_w": 350.0,
}
_CPU: dict[str, Any] = {"idle_w": 300.0, "min_cap_w": 930.0, "peak_w": 1500.0, "checkpoint_w": 90.0}


def random_scenario_toml(seed: int) -> str:
    return msgspec.toml.encode(_without_none(msgspec.to_builtins(random_scenario(seed)))).decode()


def _without_none(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _without_none(item) for key, item in value.items() if item is not None}
    return [_without_none(item) for item in value] if isinstance(value, tuple | list) else value


def random_scenario(seed: int) -> Scenario:
    rng = Random(f"troubles {seed}")
    hidden = [
        it for it in (troubles.with_queues, troubles.with_worse_hardware) if rng.random() < 0.25
    ]
    scenario = _rated_scenario(seed, troubles.FIRST_REQUEST_S if hidden else _FIRST_REQUEST_S)
    for trouble in hidden:
        scenario = trouble(rng, scenario)
    if rng.random() < 0.7:
        scenario = troubles.with_default_jobs(rng, scenario)
        scenario = troubles.with_room_for_gangs(scenario, rng.choice((0, 2, 4)))
    return scenario


def _rated_scenario(seed: int, from_s: float) -> Scenario:
    rng = Random(f"scenario {seed}")
    halls = rng.randint(2, 4)
    kinds = (
        ServerGroup("gpu", halls * rng.randint(10, 20), boot_s=rng.choice((20, 60)), **_GPU),
        ServerGroup("cpu", halls * rng.randint(12, 30), boot_s=rng.choice((20, 60)), **_CPU),
    )
    profiles = {kind: [_profile(rng, kind, n) for n in range(rng.randint(2, 3))] for kind in kinds}
    peak_mw = sum(kind.count * kind.peak_w for kind in kinds) / 1e6
    events = tuple(_events(rng, halls, peak_mw, from_s))
    duration_s = _RECOVERY_S + max(e.at_s + e.notice_s + e.deadline_s + e.hold_s for e in events)
    # Jobs' own swings must fit under the ramp limit even if they all coincide.
    swings_w = sum(
        2 * kind.count * kind.peak_w * max(profile.swing for profile in profiles[kind])
        for kind in kinds
    )
    layout = SiteLayout(
        halls=halls,
        rack_size=rng.randint(2, 5),
        controllers=rng.choice((3, 5)),
        stores=rng.randint(3, 6),
        ramp_mw_per_s=round(max(swings_w / 1e6, 0.05 * peak_mw) * rng.uniform(1.25, 2), 4),
        storage_gb_per_s=rng.choice((20, 60, 200)),
    )
    return Scenario(
        name=f"random-{seed}",
        seed=seed,
        duration_s=duration_s,
        server_types=kinds,
        site=layout,
        workloads=tuple(profile for kind in kinds for profile in profiles[kind]),
        jobs=tuple(
            job for kind in kinds for job in _jobs(rng, kind, profiles[kind], halls, duration_s)
        ),
        events=events,
        faults=tuple(_faults(rng, events, sum(kind.count for kind in kinds), duration_s)),
    )


def _profile(rng: Random, kind: ServerGroup, number: int) -> JobProfile:
    def busy_w() -> float:
        return round(rng.uniform(kind.min_cap_w * 1.05, kind.peak_w * 0.95))

    def slowdown() -> float:
        return round(rng.uniform(0.1, 0.7), 2)

    wrong = rng.random() < 0.4
    return JobProfile(
        name=f"{kind.name}-work-{number}",
        server_type=kind.name,
        busy_w=busy_w(),
        slowdown=slowdown(),
        swing=rng.choice((0, 0.02, 0.03, 0.03 if kind.name == "gpu" else 0.15)),
        swing_period_s=rng.randint(3, 17),
        true_busy_w=busy_w() if wrong else None,
        true_slowdown=slowdown() if wrong else None,
    )


def _jobs(
    rng: Random, kind: ServerGroup, profiles: list[JobProfile], halls: int, duration_s: float
) -> Iterator[JobGroup]:
    def group(count: int, nodes: int, arrive_s: float | None) -> JobGroup:
        finite = churn and rng.random() < 0.4
        return JobGroup(
            workload=rng.choice(profiles).name,
            count=count,
            nodes=nodes,
            weight=rng.choice((0.5, 1, 3, 5, 15, 50)),
            pausable=rng.random() > 0.12,
            checkpoint_gb=nodes * rng.choice((5, 10, 20)),
            checkpoint_every_s=rng.choice((30, 120, 1800)),
            work_s=round(rng.uniform(5, duration_s)) if finite else None,
            arrive_s=arrive_s,
        )

    churn = rng.random() < 0.6
    # Each group has one job for each hall, so that the jobs always fit.
    room = round(min(spread(kind.count, halls)) * rng.uniform(0.7, 1))
    while room:
        nodes = min(room, rng.choice((1, 1, 1, 2, 4, 8)))
        room -= nodes
        yield group(halls, nodes, None)
    for _ in range(rng.randint(2, 6) if churn else 0):
        yield group(rng.randint(1, 4), rng.choice((1, 1, 2, 4)), round(rng.uniform(0, duration_s)))


def _events(rng: Random, halls: int, peak_mw: float, from_s: float) -> Iterator[ScenarioEvent]:
    at_s = from_s + rng.randint(0, 4)
    for number in range(rng.choice((1, 1, 2, 2, 3))):
        (deadline_s,) = rng.choices(list(DEADLINE_WEIGHTS), list(DEADLINE_WEIGHTS.values()))
        hall = rng.randrange(halls) if rng.random() < 0.25 else None
        scope_mw = peak_mw if hall is None else peak_mw / halls
        notice_s, hold_s = rng.choice((0, 0, 0, 5, 15)), rng.randint(10, 30)
        length_s = notice_s + deadline_s + hold_s
        whole_offer, as_limit = rng.random() < 0.5, rng.random() < 0.25
        drop_share = 0.95 if whole_offer else rng.uniform(0.03, 0.4)
        yield ScenarioEvent(
            id=f"event-{number}",
            at_s=at_s,
            deadline_s=deadline_s,
            hold_s=hold_s,
            drop_mw=None if as_limit else round(scope_mw * drop_share, 4),
            limit_mw=round(scope_mw * 0.75 * (1 - drop_share), 4) if as_limit else None,
            notice_s=notice_s,
            hall=hall,
            cancel_s=at_s + rng.randint(1, length_s) if rng.random() < 0.15 else None,
            take_offer=whole_offer or rng.random() < 0.5,
        )
        overlaps = rng.random() < 0.6
        at_s += rng.randint(1, length_s) if overlaps else length_s + rng.randint(1, 30)


def _faults(
    rng: Random, events: tuple[ScenarioEvent, ...], servers: int, duration_s: float
) -> Iterator[ScenarioFault]:
    """At any moment, at most 5% of the servers, a controller, a relay and a store."""
    first = events[0]
    budget = int(servers * SILENT_SHARE)
    cut = rng.choice((budget, budget, rng.randint(0, budget)))
    kinds: list[FaultKind] = ["cut", rng.choice(("cut", "kill", "pause", "crash"))]
    for kind, count in zip(kinds, (cut, budget - cut), strict=True):
        if count:
            yield ScenarioFault(
                kind,
                "agent",
                at_s=round(first.at_s + rng.choice((-0.1, -0.1, rng.uniform(-5, 15))), 2),
                count=count,
                pick=rng.choice(("hottest", "hottest", "random", "racks", "hall")),
                for_s=rng.randint(10, 60),
            )
    stops: tuple[FaultKind, ...] = ("kill", "pause", "cut")
    spoils: tuple[FaultKind, ...] = (*stops, "wipe", "rollback")
    if rng.random() < 0.5:
        yield ScenarioFault(
            rng.choice(stops), "leader", on_accept=first.id, for_s=rng.randint(3, 15)
        )
    else:
        yield from _in_turn(rng, rng.choice(("leader", "leader", "follower")), spoils, duration_s)
    if rng.random() < 0.5:
        yield from _in_turn(rng, "relay", stops, duration_s)
    if rng.random() < 0.5:
        yield from _in_turn(rng, "store", spoils, duration_s)


def _in_turn(
    rng: Random, target: Target, kinds: tuple[FaultKind, ...], duration_s: float
) -> Iterator[ScenarioFault]:
    at_s = rng.uniform(8, 25)
    while at_s < duration_s - _RECOVERY_S:
        for_s = rng.randint(3, 15)
        yield ScenarioFault(rng.choice(kinds), target, at_s=round(at_s, 2), for_s=for_s)
        at_s += for_s + _REPAIR_S + rng.uniform(0, duration_s / 2)
