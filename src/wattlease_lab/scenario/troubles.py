"""Drawn changes to a scenario that the controller is not told of, and unmodified jobs."""

from math import ceil
from random import Random

from msgspec.structs import replace

from wattlease.model.lever import LARGEST_PULSE
from wattlease_lab.scenario.schema import JobGroup, JobProfile, Scenario

FIRST_REQUEST_S = 20.0
"""No request comes sooner on worse hardware or with queues, so that throttles can be timed."""
_TWIN = "{}-unmodified"


def with_default_jobs(rng: Random, scenario: Scenario) -> Scenario:
    """Some jobs that could be frozen say nothing instead, and run programs that time out."""
    share, stated = rng.choice((0.3, 0.7, 1.0, 1.0)), rng.choice((0.0, 0.0, 0.5, 1.0))
    twins = {each.name: _impatient(rng, each) for each in scenario.workloads}

    def unmodified(job: JobGroup) -> JobGroup:
        if job.stops_by != "freeze" or rng.random() >= share:
            return job
        twin, least_run = twins[job.workload], None
        if rng.random() < stated:
            least_run = max(twin.true_least_run, rng.choice((0.0, 0.1, 0.1, 0.5, 1.0)))
        return replace(job, workload=twin.name, pause="default", least_run=least_run)

    jobs = tuple(map(unmodified, scenario.jobs))
    used = {job.workload for job in jobs}
    added = (twin for twin in twins.values() if twin.name in used)
    return replace(scenario, jobs=jobs, workloads=(*scenario.workloads, *added))


def _impatient(rng: Random, profile: JobProfile) -> JobProfile:
    return replace(
        profile,
        name=_TWIN.format(profile.name),
        true_timeout_s=rng.choice((3, 3, 5, 15)),
        true_step_s=rng.choice((0.2, 0.2, 0.05)),
        true_least_run=rng.choice((0.0, 0.1, 0.2)),
    )


def with_room_for_gangs(scenario: Scenario, gang: int) -> Scenario:
    """At least the lowest ramp limit that bears a pulsing throttle on `gang` servers."""
    pulse_w = gang * max(kind.min_cap_w - kind.idle_w for kind in scenario.server_types)
    ramp = max(scenario.site.ramp_mw_per_s, ceil(pulse_w / LARGEST_PULSE + 1) / 1e6)
    return replace(scenario, site=replace(scenario.site, ramp_mw_per_s=ramp))


def with_queues(rng: Random, scenario: Scenario) -> Scenario:
    """Some programs go on working after a stop, a few for seconds."""
    queues_s = (0.0, 0.0, round(rng.uniform(0.05, 1.6), 2), 0.4, 3.0)
    workloads = (replace(each, true_queue_s=rng.choice(queues_s)) for each in scenario.workloads)
    return replace(scenario, workloads=tuple(workloads))


def with_worse_hardware(rng: Random, scenario: Scenario) -> Scenario:
    """Each thing that can be worse than its rating is so in about half of the draws."""

    def sometimes(most: float) -> float:
        return round(rng.uniform(0, most), 3) if rng.random() < 0.5 else 0.0

    rated = scenario.physics
    physics = replace(
        rated,
        true_pause_settle_s=rated.pause_settle_s + sometimes(0.3),
        true_cap_settle_s=rated.cap_settle_s + sometimes(1.0),
        true_meter_lag_s=rated.meter_lag_s + sometimes(0.5),
        true_tail_share=sometimes(0.1),
        true_tail_s=rng.choice((5, 20, 20, 60)),
        clock_error_s=rng.choice((0.005, 0.005, 0.05)),
        resume_cost_s=rng.choice((0.03, 0.03, 0.15)),
    )
    kinds = (
        replace(kind, true_paused_w=kind.idle_w + sometimes(0.15 * (kind.peak_w - kind.idle_w)))
        for kind in scenario.server_types
    )
    return replace(scenario, physics=physics, server_types=tuple(kinds))
