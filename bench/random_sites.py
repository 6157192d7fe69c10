"""Sites of 1,200 servers drawn at random, each with `calm`'s event at a depth of its own."""

from random import Random

import shared
from msgspec.structs import replace

from wattlease_lab.scenario.schema import JobGroup, JobProfile, check

KINDS = "mixed", "precious", "misdeclared"
SERVERS = 1200
OCCUPIED = 0.95
GANGS = 1, 1, 2, 4, 8, 16


def _workload(rng, name, kind, misdeclared):
    def draw_w():
        return rng.uniform(1.05 * kind.min_cap_w, 0.95 * kind.peak_w)

    busy_w, slowdown = draw_w(), rng.uniform(0.1, 0.9)
    swing, period_s = rng.uniform(0, 0.04), rng.uniform(3, 20)
    # A wrong declaration is drawn afresh, so that it says nothing about the truth.
    told = (draw_w(), rng.uniform(0.1, 0.9)) if misdeclared else (busy_w, slowdown)
    return JobProfile(name, kind.name, *told, swing, period_s, busy_w, slowdown)


def _jobs(rng, workload, servers, kind, precious):
    shares = [rng.uniform(0.2, 1) for _ in range(3)]
    for share in shares:
        nodes = rng.choice(GANGS)
        count = int(servers * share / sum(shares) / nodes)
        weight = kind.peak_w / 1500 * 10 ** rng.uniform(-0.5, 1)
        group = JobGroup(workload.name, count, nodes, weight, rng.random() > 0.1, 10.0 * nodes)
        if precious and count > 1 and rng.random() < 0.5:
            yield replace(group, count=1, weight=weight * 10 ** rng.uniform(2, 3))
            group = replace(group, count=count - 1)
        yield group


def miniature(scenario, factor):
    """The gangs shrink with the site, so that each is the same share of the ramp limit."""

    def jobs(group):
        nodes = max(1, round(group.nodes * factor))
        count = max(1, int(group.count * group.nodes * factor / nodes))
        gigabytes = group.checkpoint_gb * nodes / group.nodes
        return replace(group, count=count, nodes=nodes, checkpoint_gb=gigabytes)

    small = shared.scaled(scenario, factor)
    site = replace(small.site, rack_size=max(2, round(small.site.rack_size * factor)))
    return replace(small, site=site, jobs=tuple(map(jobs, scenario.jobs)))


def draw(site_kind, seed):
    """`precious` has a few jobs worth 100 to 1,000 times their like."""
    rng, base = Random(f"{site_kind} {seed}"), shared.scenario_named("calm")
    gpus = round(SERVERS * rng.uniform(0.2, 0.8))
    kinds = [
        replace(kind, count=count)
        for kind, count in zip(base.server_types, (gpus, SERVERS - gpus), strict=True)
    ]
    workloads, jobs, busy_mw = [], [], 0.0
    for kind in kinds:
        shares = [rng.uniform(0.2, 1) for _ in range(rng.randint(2, 4))]
        for number, share in enumerate(shares):
            workload = _workload(rng, f"{kind.name}-{number}", kind, site_kind == "misdeclared")
            servers = OCCUPIED * kind.count * share / sum(shares)
            workloads.append(workload)
            jobs += _jobs(rng, workload, servers, kind, site_kind == "precious")
            busy_mw += servers * workload.true_busy_w / 1e6
    drawn = replace(
        base,
        name=site_kind,
        seed=seed,
        site=replace(base.site, ramp_mw_per_s=busy_mw / 30, storage_gb_per_s=20.0),
        server_types=tuple(kinds),
        workloads=tuple(workloads),
        jobs=tuple(jobs),
        events=(replace(base.events[0], drop_mw=busy_mw * rng.uniform(0.08, 0.25)),),
    )
    check(drawn)
    return drawn
