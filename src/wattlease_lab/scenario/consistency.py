"""The rules that tie a scenario's tables to each other. Each table checks its own keys."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from wattlease.model.api import MAX_LIVE_JOBS
from wattlease_lab.plant.frequency import SENSORS
from wattlease_lab.scenario.files import ScenarioError
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.placement import place, spread

if TYPE_CHECKING:
    from wattlease_lab.scenario.schema import (
        JobGroup,
        JobProfile,
        Scenario,
        ScenarioEvent,
        ScenarioFault,
        ServerGroup,
    )

MAX_SERVERS = 1_000_000
MOST_JOBS = 1_000_000
"""In one run, with every repeated arrival."""
FLEET_TARGETS = ("fleet_leader", "fleet_controller")
"""The faults on a fleet's own controllers, which belong to no site."""


def check(scenario: Scenario) -> None:
    """Raise `ScenarioError` if the tables do not agree with each other."""
    check_tables(scenario)
    check_arrivals(scenario.jobs, scenario.duration_s)
    metered = bool(scenario.feeds) or not scenario.physics.cooling_share
    require(metered, "physics.cooling_share", "only a site with [[feeds]] has cooling")


def check_arrivals(groups: Iterable[JobGroup], duration_s: float) -> None:
    total = sum(group.count * len(group.waves(duration_s)) for group in groups)
    require(total <= MOST_JOBS, "jobs", f"over {MOST_JOBS} jobs would arrive")


def check_tables(scenario: Scenario) -> None:
    """What holds for a fleet's sites too."""
    _check_site(scenario)
    _check_feeds(scenario)
    _check_workloads(scenario)
    _check_jobs(scenario)
    check_events(scenario.events, scenario.duration_s)
    _check_event_scopes(scenario)
    _check_reserves(scenario)
    _check_standing_limits(scenario)
    _check_faults(scenario)


def require(holds: bool, where: str, problem: str) -> None:
    if not holds:
        raise ScenarioError(f"{problem} - at `$.{where}`")


def require_distinct(table: str, names: Iterable[str]) -> None:
    for name, uses in Counter(names).items():
        require(uses == 1, table, f"{name!r} is used {uses} times")


def _require_in_run(duration_s: float, where: str, at_s: float | None) -> None:
    require(at_s is None or at_s <= duration_s, where, "this is after duration_s")


def _check_site(scenario: Scenario) -> None:
    require_distinct("server_types", (group.name for group in scenario.server_types))
    require(scenario.servers <= MAX_SERVERS, "server_types", f"over {MAX_SERVERS} servers")
    most = max(group.count for group in scenario.server_types)
    require(scenario.site.halls <= most, "site.halls", "a hall would have no servers")


def _check_feeds(scenario: Scenario) -> None:
    halls, uses = scenario.site.halls, Counter(n for feed in scenario.feeds for n in feed.halls)
    require(max(uses, default=0) < halls, "feeds", f"the halls are 0 to {halls - 1}")
    for hall in range(halls) if scenario.feeds else ():
        require(uses[hall] == 1, "feeds", f"hall {hall} is on {uses[hall]} feeds, and not on one")
    for index, group in enumerate(scenario.batteries):
        _require_feed(scenario, f"batteries[{index}]", group.feed)
    for index, load in enumerate(scenario.other_loads):
        _require_feed(scenario, f"other_loads[{index}]", load.feed)
        _require_in_run(scenario.duration_s, f"other_loads[{index}].at_s", load.at_s)


def _require_feed(scenario: Scenario, where: str, feed: int | None) -> None:
    feeds = len(scenario.feeds)
    problem = f"the feeds are 0 to {feeds - 1}" if feeds else "the site has no [[feeds]]"
    require(feed is None or feed < feeds, f"{where}.feed", problem)


def _check_workloads(scenario: Scenario) -> None:
    require_distinct("workloads", (profile.name for profile in scenario.workloads))
    idle_w = {group.name: group.idle_w for group in scenario.server_types}
    for index, profile in enumerate(scenario.workloads):
        where, kind = f"workloads[{index}]", profile.server_type
        require(kind in idle_w, where, f"no server type is named {kind!r}")
        for key, busy_w in (("busy_w", profile.busy_w), ("true_busy_w", profile.true_busy_w)):
            above = busy_w is None or busy_w > idle_w[kind]
            require(above, where, f"{key} must be above the idle_w of {kind!r}")


def _check_jobs(scenario: Scenario) -> None:
    names = {profile.name: profile for profile in scenario.workloads}
    for index, group in enumerate(scenario.jobs):
        where = f"jobs[{index}]"
        require(group.workload in names, where, f"no workload is named {group.workload!r}")
        _check_stopping(group, names[group.workload], where)
        _require_in_run(scenario.duration_s, f"{where}.arrive_s", group.arrive_s)
        even = not group.spread or group.nodes % scenario.site.halls == 0
        require(even, f"{where}.nodes", "a spread job's nodes must divide by the site's halls")
    total = sum(group.count for group in scenario.jobs)
    require(total <= MAX_LIVE_JOBS, "jobs", f"over {MAX_LIVE_JOBS} jobs")
    for kind in scenario.server_types:
        try:
            _check_fit(scenario.jobs_on(kind.name), kind, scenario.site.halls)
        except ValueError as error:
            raise ScenarioError(f"the jobs do not fit on {kind.name!r} servers: {error}") from error


def _check_fit(groups: list[JobGroup], kind: ServerGroup, halls: int) -> None:
    taken = sum(job.count * job.nodes // halls for job in groups if job.spread)
    if taken > kind.count // halls:
        raise ValueError(
            f"spread jobs need {taken} in each hall, and one has {kind.count // halls}"
        )
    room = [count - taken for count in spread(kind.count, halls)]
    others = [job for job in groups if job.count and not job.spread]
    sizes = [job.nodes for job in others if job.arrive_s is None for _ in range(job.count)]
    list(place(sorted(sizes, reverse=True), room))
    list(place([max((job.nodes for job in others), default=0)], room))


def _check_stopping(group: JobGroup, profile: JobProfile, where: str) -> None:
    patient = profile.true_timeout_s is None and not profile.true_least_run
    problem = f"{profile.name!r} has a true_timeout_s or true_least_run, so it cannot be frozen"
    require(patient or group.stops_by != "freeze", where, problem)
    enough = group.least_run is None or group.least_run >= profile.true_least_run
    require(enough, f"{where}.least_run", f"this is under the true_least_run of {profile.name!r}")


def check_events(events: Sequence[ScenarioEvent], duration_s: float) -> None:
    """What holds for a fleet's events too."""
    offers = [f"{event.id}-offer" for event in events if event.take_offer]
    require_distinct("events", [*(event.id for event in events), *offers])
    for index, event in enumerate(events):
        _require_in_run(duration_s, f"events[{index}].at_s", event.at_s)


def _check_event_scopes(scenario: Scenario) -> None:
    halls = scenario.site.halls
    for index, event in enumerate(scenario.events):
        known = event.hall is None or event.hall < halls
        require(known, f"events[{index}].hall", f"the halls are 0 to {halls - 1}")
        _require_feed(scenario, f"events[{index}]", event.feed)
        require(event.site is None, f"events[{index}].site", "only a fleet has sites")


def _check_reserves(scenario: Scenario) -> None:
    offers = [f"{reserve.id}-offer" for reserve in scenario.reserves if reserve.take_offer]
    require_distinct("reserves", [*(reserve.id for reserve in scenario.reserves), *offers])
    for index, reserve in enumerate(scenario.reserves):
        _require_in_run(scenario.duration_s, f"reserves[{index}].at_s", reserve.at_s)


def _check_standing_limits(scenario: Scenario) -> None:
    require_distinct("standing_limits", (each.id for each in scenario.standing_limits))
    for index, standing in enumerate(scenario.standing_limits):
        where, draw_mw = f"standing_limits[{index}]", busy_mw(scenario)
        _require_in_run(scenario.duration_s, f"{where}.at_s", standing.at_s)
        problem = f"this is not under the {draw_mw:.6g} MW that the site draws"
        require(standing.floor_mw < draw_mw, f"{where}.floor_mw", problem)


def _check_faults(scenario: Scenario) -> None:
    ids = [each.id for each in scenario.events] + [each.id for each in scenario.reserves]
    for index, fault in enumerate(scenario.faults):
        where = f"faults[{index}]"
        require(fault.site is None, f"{where}.site", "only a fleet has sites")
        alone = fault.target not in ("link", *FLEET_TARGETS)
        require(alone, f"{where}.target", f"only a fleet has the target {fault.target}")
        check_fault_time(fault, where, ids, scenario.duration_s)
        check_fault_count(fault, where, scenario)


def check_fault_time(
    fault: ScenarioFault, where: str, ids: Sequence[str], duration_s: float
) -> None:
    """`ids` are of everything whose acceptance a fault may wait for."""
    require(fault.on_accept in (None, *ids), where, f"no event has the id {fault.on_accept!r}")
    _require_in_run(duration_s, f"{where}.at_s", fault.at_s)


def check_fault_count(fault: ScenarioFault, where: str, scenario: Scenario) -> None:
    total = {
        "leader": 1,
        "follower": scenario.site.controllers - 1,
        "cell": scenario.site.controllers - 1,
        "battery": len(scenario.blocks),
        "controller": scenario.site.controllers,
        "relay": scenario.relays,
        "store": scenario.site.stores,
        "agent": scenario.servers,
        "network": 1,
        "link": 1,
        "sensor": len(SENSORS),
    }[fault.target]
    enough = fault.how_many(total) <= total
    require(enough, f"{where}.count", f"the site has {total} of target {fault.target}")
