"""Plans in which one job has much of the site, swings by more than the ramp limit, and is smoothed.

Each is a plan of another draw with that job added, so that the seeds of those keep their meaning.
"""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease_lab.backends.simulated import draw
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.reserve_draw import draw_reserves
from wattlease_lab.scenario.schema import JobGroup, JobProfile, Scenario, ServerGroup

LEFT_OUT = "slow_swing", "spread_jobs"
"""The variations that would need the same servers as the large job."""
WORKLOAD = "large"
BENT_SPEEDS = (0.13, 0.2), (0.45, 0.7), (0.7, 0.88)
"""Like a real GPU's: the first watts cost little speed, and the last cost much."""


def draw_large(seed: int) -> SimPlan:
    """One in five has reserves, and two in three have caps that go as deep as real GPUs' do."""
    rng = Random(f"{seed} large")
    plan = draw_reserves(seed) if rng.random() < 0.2 else draw.draw_plan(seed, LEFT_OUT)
    scenario, kinds = plan.scenario, [*plan.kinds, "smooth"]
    kind = max(scenario.server_types, key=lambda x: x.count // scenario.site.halls * x.peak_w)
    if rng.random() < 2 / 3:
        kind, kinds = _with_deep_caps(rng, kind), [*kinds, "deep_caps"]
        types = (kind if each.name == kind.name else each for each in scenario.server_types)
        scenario = replace(scenario, server_types=tuple(types))
    scenario = _with_large_job(rng, scenario, kind)
    return draw.finish(replace(plan, scenario=scenario, kinds=tuple(kinds)))


def _with_deep_caps(rng: Random, kind: ServerGroup) -> ServerGroup:
    least_w = max(kind.idle_w + kind.checkpoint_w, kind.true_paused_w or 0.0)
    min_cap_w = least_w + (kind.peak_w - least_w) * rng.uniform(0.12, 0.3)
    return replace(kind, min_cap_w=float(round(min_cap_w)))


def _with_large_job(rng: Random, scenario: Scenario, kind: ServerGroup) -> Scenario:
    profile, job = _profile(rng, kind), _job(rng, kind, scenario.site.halls)
    physics, busy_w = scenario.physics, profile.true_busy_w or profile.busy_w
    # No cap holds a stuck server, so the limit must have room for the swings of those.
    stuck = round(scenario.servers * (physics.true_cap_stuck_share or physics.cap_stuck_share))
    stuck_mw = stuck * 2 * (profile.true_swing or profile.swing) * busy_w / 1e6
    ramp_mw_per_s = scenario.site.ramp_mw_per_s + stuck_mw
    return replace(
        scenario,
        site=replace(scenario.site, smooth=True, ramp_mw_per_s=ramp_mw_per_s),
        workloads=(*scenario.workloads, profile),
        jobs=(job, *_beside(job, scenario, kind)),
    )


def _profile(rng: Random, kind: ServerGroup) -> JobProfile:
    """Its trough lies above the lowest cap. Its draw or its swing may be declared wrongly."""
    span_w = kind.peak_w - kind.min_cap_w
    low_w = kind.min_cap_w + span_w * rng.uniform(0.05, 0.5)
    high_w = kind.peak_w - span_w * rng.uniform(0.0, 0.15)
    busy_w, swing = (low_w + high_w) / 2, (high_w - low_w) / (high_w + low_w)
    period_s = rng.choice((rng.uniform(4, 17), rng.uniform(4, 17), rng.uniform(0.5, 60)))
    true = JobProfile(WORKLOAD, kind.name, busy_w, rng.uniform(0.3, 0.8), swing, period_s)
    true = replace(true, true_speeds=rng.choice(((), BENT_SPEEDS)))
    misjudged = replace(true, busy_w=busy_w * rng.uniform(0.8, 1.2), true_busy_w=busy_w)
    understated = replace(true, swing=swing * rng.choice((0.0, 0.5)), true_swing=swing)
    return rng.choice((true, true, misjudged, understated))


def _job(rng: Random, kind: ServerGroup, halls: int) -> JobGroup:
    """Another scheduler's, in every hall, or one of the site's own."""
    spread = rng.random() < 0.7
    nodes = max(round(kind.count // halls * rng.uniform(0.4, 0.7)), 1) * (halls if spread else 1)
    job = JobGroup(WORKLOAD, 1, nodes, rng.choice((1.0, 30.0)), pause="default", spread=spread)
    return job if spread else replace(job, checkpoint_gb=5.0 * nodes)


def _beside(large: JobGroup, scenario: Scenario, kind: ServerGroup) -> Iterator[JobGroup]:
    """The scenario's jobs, less the gangs on this type and those that no longer fit."""
    free, own = kind.count - large.nodes, scenario.jobs_on(kind.name)
    for job in scenario.jobs:
        arrives = job.nodes == 1 and job.arrive_s is not None and large.nodes < kind.count
        if job not in own or arrives:
            yield job
        elif job.nodes == 1 and free:
            yield replace(job, count=min(job.count, free))
            free -= min(job.count, free)
