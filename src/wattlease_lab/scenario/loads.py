"""What a scenario's site truly draws, worked out from its tables alone."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from wattlease_lab.scenario.schema import Scenario, ServerGroup


def busy_mw(scenario: Scenario) -> float:
    """About what the site draws at the start."""
    idle_w = {kind.name: kind.idle_w for kind in scenario.server_types}
    extra_w = {
        each.name: (each.true_busy_w or each.busy_w) - idle_w[each.server_type]
        for each in scenario.workloads
    }
    running_w = sum(
        extra_w[job.workload] * job.nodes * job.count
        for job in scenario.jobs
        if job.arrive_s is None
    )
    return (running_w + sum(kind.idle_w * kind.count for kind in scenario.server_types)) / 1e6


def lowest_caps_mw(scenario: Scenario) -> float:
    """The most that the site draws at its lowest caps, with every job started.

    Its share of stuck servers takes no cap, and is counted at peak. A job with a least speed keeps
    the cap that this needs.
    """
    physics, total_w = scenario.physics, 0.0
    stuck = max(physics.cap_stuck_share, physics.true_cap_stuck_share or 0.0)
    for kind in scenario.server_types:
        busy = _most_busy(scenario, kind)
        capped_w = kind.min_cap_w + stuck * (kind.peak_w - kind.min_cap_w)
        total_w += busy * capped_w + (kind.count - busy) * kind.idle_w
        for job in (x for x in scenario.jobs_on(kind.name) if x.least_speed):
            its = next(x for x in scenario.workloads if x.name == job.workload)
            top_w = max(its.busy_w, its.true_busy_w or 0.0) * (
                1 + max(its.swing, its.true_swing or 0.0)
            )
            share = (job.least_speed or 0.0) ** (1 / max(its.slowdown, its.true_slowdown or 0.0))
            cap_w = kind.idle_w + share * (min(top_w, kind.peak_w) - kind.idle_w)
            total_w += job.nodes * job.count * max(cap_w - kind.min_cap_w, 0.0)
    return total_w / 1e6


def lagging_fans_mw(scenario: Scenario) -> float:
    """The most that fans add to that, just after every server has fallen from its peak."""
    falls_w = (_most_busy(scenario, x) * (x.peak_w - x.min_cap_w) for x in scenario.server_types)
    return scenario.physics.true_tail_share * sum(falls_w) / 1e6


def _most_busy(scenario: Scenario, kind: ServerGroup) -> int:
    waves = (
        job.nodes * job.count * ((job.arrive_s is None) + len(job.waves(scenario.duration_s)))
        for job in scenario.jobs_on(kind.name)
    )
    return min(kind.count, sum(waves))
