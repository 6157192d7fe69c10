"""Small sites drawn at random, with their jobs."""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.scenario.placement import spread
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ServerGroup,
    SiteLayout,
)

_GPU = ServerGroup("gpu", 1, idle_w=1150, min_cap_w=4650, peak_w=7400, checkpoint_w=350)
_CPU = ServerGroup("cpu", 1, idle_w=300, min_cap_w=930, peak_w=1500, checkpoint_w=90)
_LARGEST_GANG = 4
FIRST_FRESH_SEED = 10_000
"""CI plays seeds under this, so they keep their meaning when the draws change."""
_AS_SHIPPED = 0.7
"""The share of fresh seeds whose ratings are all the defaults, before any variation."""


def draw_site(seed: int, rng: Random, servers: int, span_s: float) -> Scenario:
    """It has no events or faults yet. Jobs arrive and finish within `span_s`."""
    halls, gpus = rng.randint(1, 3), rng.choice((0, servers * 2 // 5, servers))
    kinds = tuple(
        replace(kind, count=count, boot_s=rng.uniform(3, 12))
        for kind, count in ((_GPU, gpus), (_CPU, servers - gpus))
        if count
    )
    wrong = rng.random() < 0.4
    workloads = tuple(_profile(rng, kind, number, wrong) for kind in kinds for number in range(2))
    jobs = tuple(job for kind in kinds for job in _jobs(rng, kind, halls, span_s))
    scenario = Scenario(
        name=f"sim-{seed}",
        seed=seed,
        duration_s=span_s,
        server_types=kinds,
        physics=PhysicsSettings(
            cap_settle_s=rng.choice((2.0, 2.0, 1.0)),
            pause_settle_s=rng.choice((0.2, 0.2, 0.5)),
            cap_fail_rate=rng.choice((0.0, 0.03, 0.03)),
            cap_stuck_share=rng.choice((0.0, 0.005, 0.05)),
        ),
        workloads=workloads,
        jobs=jobs,
    )
    if seed >= FIRST_FRESH_SEED and Random(f"{seed} as shipped").random() < _AS_SHIPPED:
        scenario = replace(scenario, physics=PhysicsSettings())
    layout = SiteLayout(
        halls=halls,
        rack_size=2,
        controllers=rng.choice((3, 3, 5)),
        stores=rng.randint(3, 4),
        ramp_mw_per_s=draw_ramp_mw_per_s(rng, scenario),
        storage_gb_per_s=rng.choice((60.0, 200.0)),
        byte_scale=1e-8,
    )
    return replace(scenario, site=layout)


def draw_ramp_mw_per_s(rng: Random, scenario: Scenario) -> float:
    """At least room for every job to swing up at once while one server starts.

    No controller could keep a lower limit, on a site too small for swings to average out.
    """
    kinds = {kind.name: kind for kind in scenario.server_types}
    swing_w = sum(
        kind.count
        * kind.peak_w
        * 2
        * max(w.swing for w in scenario.workloads if w.server_type == name)
        for name, kind in kinds.items()
    )
    start_w = max(kind.peak_w for kind in kinds.values())
    return (swing_w + start_w * rng.choice((1.5, 2.5, 5))) / 1e6


def _profile(rng: Random, kind: ServerGroup, number: int, wrong: bool) -> JobProfile:
    def busy_w() -> float:
        return kind.min_cap_w + (kind.peak_w - kind.min_cap_w) * rng.uniform(0.15, 0.85)

    return JobProfile(
        name=f"{kind.name}-{number}",
        server_type=kind.name,
        busy_w=busy_w(),
        slowdown=rng.uniform(0.1, 0.6),
        swing=rng.choice((0.0, 0.02, 0.03)),
        swing_period_s=rng.uniform(4, 17),
        true_busy_w=busy_w() if wrong else None,
        true_slowdown=rng.uniform(0.1, 0.6) if wrong else None,
    )


def _jobs(rng: Random, kind: ServerGroup, halls: int, span_s: float) -> Iterator[JobGroup]:
    room = spread(kind.count, halls)
    largest = max(1, min(_LARGEST_GANG, min(room) // 2))
    left = round(kind.count * rng.choice((0.6, 0.8, 1.0)))
    # Gangs take half of the servers at most, so that single jobs fill whatever they leave.
    gang_servers = kind.count // 2
    while left > 0:
        nodes = min(left, rng.randint(1, largest)) if gang_servers >= largest else 1
        left, gang_servers = left - nodes, gang_servers - nodes
        yield _job(rng, kind, nodes, span_s)
    for _ in range(rng.choice((0, 1, 3))):
        job = _job(rng, kind, rng.randint(1, largest), span_s)
        yield replace(job, arrive_s=rng.uniform(0, span_s))


def _job(rng: Random, kind: ServerGroup, nodes: int, span_s: float) -> JobGroup:
    return JobGroup(
        workload=f"{kind.name}-{rng.randrange(2)}",
        count=1,
        nodes=nodes,
        weight=rng.choice((0.5, 1, 5, 50)),
        pausable=rng.random() < 0.9,
        checkpoint_gb=nodes * rng.choice((5, 20)),
        checkpoint_every_s=rng.choice((15, 40, 1800)),
        work_s=rng.uniform(1, 2 * span_s) if rng.random() < 0.15 else None,
    )
