"""A scenario from a real site's file: the same hardware and limits, kept busy with made-up jobs."""

import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import median_low

from msgspec.structs import asdict, replace

from wattlease.config.sitefile.document import Document
from wattlease.model.site import Site
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ScenarioEvent,
    ServerGroup,
    SiteLayout,
    check,
)

BUSY_SHARE = 0.9
GANG = 4
"""Half of each workload's servers run jobs of this size, and the rest each a job of its own."""
CHECKPOINT_GB = 10.0
"""For each server."""
WHOLE_OFFER = ScenarioEvent("whole-offer", 15, 10, 30, drop_mw=1e5, take_offer=True)
DURATION_S = 120.0


def is_site_file(path: Path) -> bool:
    """A file that is no TOML is left for the scenario's reader to refuse."""
    try:
        return not {"controllers", "servers", "inventory"}.isdisjoint(Document(path).root)
    except ValueError:
        return False


def scenario_like(site: Site, servers: int | None = None) -> Scenario:
    """With `servers`, the counts of servers and the rates are all scaled alike."""
    scale = (servers or len(site.servers)) / len(site.servers)
    kinds = dict(_server_groups(site, scale))
    workloads = tuple(
        replace(JobProfile(**asdict(each)), server_type=kinds[each.server_type].name)
        for each in site.workloads
        if each.server_type in kinds
    )
    layout = SiteLayout(
        halls=min(len(site.halls), max(kind.count for kind in kinds.values())),
        rack_size=median_low(Counter((x.hall, x.rack) for x in site.servers).values()),
        controllers=len(site.controllers),
        stores=len(site.stores),
        ramp_mw_per_s=site.ramp_mw_per_s * scale,
        storage_gb_per_s=site.storage_gb_per_s * scale,
        smooth=site.smooth,
        fault_budget_share=site.fault_budget_share,
        fault_budget_hall=site.fault_budget_hall,
        ramp_mw_per_min=site.ramp_mw_per_min and site.ramp_mw_per_min * scale,
    )
    jobs = tuple(job for kind in kinds.values() for job in _jobs(kind, workloads, layout.halls))
    physics = PhysicsSettings(**asdict(site.ratings))
    hardware = (*kinds.values(),), layout, physics
    scenario = Scenario(site.name, 1, DURATION_S, *hardware, workloads, jobs, (WHOLE_OFFER,))
    check(scenario)
    return scenario


def _server_groups(site: Site, scale: float) -> Iterator[tuple[str, ServerGroup]]:
    """By the site's name for each type. A scenario's names its servers, and so must be plain."""
    for number, (name, count) in enumerate(Counter(site.column("type")).items()):
        its, is_plain = site.type_named[name], re.fullmatch("[a-z0-9]{1,50}", name)
        watts = its.idle_w, its.min_cap_w, its.peak_w, its.off_w
        label, count = name if is_plain else f"type-{number}", max(round(count * scale), 1)
        yield name, ServerGroup(label, count, *watts, its.boot_s, its.checkpoint_w)


def _jobs(kind: ServerGroup, workloads: tuple[JobProfile, ...], halls: int) -> Iterator[JobGroup]:
    own = [workload for workload in workloads if workload.server_type == kind.name]
    for workload in own:
        busy = round(kind.count * BUSY_SHARE) // len(own)
        gangs = busy // (2 * GANG * halls) * halls
        for count, nodes in ((gangs, GANG), (busy - gangs * GANG, 1)):
            size_gb = CHECKPOINT_GB * nodes
            yield JobGroup(workload.name, count, nodes, pause="default", checkpoint_gb=size_gb)
