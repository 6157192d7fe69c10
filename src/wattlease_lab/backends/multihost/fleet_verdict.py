"""Merges each site's records, adds them up with the fleet's own, and judges the sum."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from wattlease_lab import record
from wattlease_lab.backends.local.fleet_run import fleet_costs
from wattlease_lab.backends.local.run import Result, write_result
from wattlease_lab.backends.multihost import costs
from wattlease_lab.backends.multihost.fleet_prepared import FLEET_FOLDER, PreparedFleet
from wattlease_lab.backends.multihost.layout import Machine
from wattlease_lab.backends.multihost.machine_log import CLIENTS, Injected, Spent, Summary
from wattlease_lab.backends.multihost.outside import Outside
from wattlease_lab.backends.multihost.verdict import (
    ClusterLogs,
    SiteMerge,
    missed_faults,
    write_machines,
)
from wattlease_lab.fleet_record import sum_records
from wattlease_lab.scenario.fleets import site_name


def judge_fleet_records(prepared: PreparedFleet, folders: Sequence[Path], out: Path) -> Result:
    def named(name: str) -> list[Path]:
        return [found for folder in folders for found in folder.rglob(name)]

    scenario, layout = prepared.plan.scenario, prepared.plan.layout
    fleet = ClusterLogs(named(FLEET_FOLDER), prepared.credentials.cluster_key().cluster_id)
    sites = [SiteMerge(x, named(site_name(n)), Outside()) for n, x in enumerate(prepared.sites)]
    machines = layout.of(scenario, None).machines
    summed = sum_records([site.whole_record() for site in sites], _own_lines(fleet, machines))
    written = record.through_files(summed, out)
    gaps = [
        *fleet.unfinished(machines),
        *missed_faults(scenario.own_faults, fleet.entries(Injected), written),
    ]
    figures = {name: fleet.machine_figures(name) for name in (CLIENTS, *(x.name for x in machines))}
    for number, site in enumerate(sites):
        found = (*site.gaps(), *site.missed_faults(written))
        gaps += [replace(each, message=f"site {number}: {each.message}") for each in found]
        figures |= {
            x.name: site.machine_figures(x.name) for x in layout.of(scenario, number).machines
        }
    write_machines(figures, out)
    elections = sum(summary.elections for summary in fleet.entries(Summary))
    spent = fleet_costs(
        [site.costs() for site in sites], costs.total(fleet.entries(Spent)), elections
    )
    return write_result(scenario, written, spent, out, gaps)


def _own_lines(fleet: ClusterLogs, machines: Sequence[Machine]) -> Iterator[record.Line]:
    """Every one of these machines cuts a link at its own end, and the first one's line stands."""
    for writer in (CLIENTS, *(machine.name for machine in machines)):
        for line in fleet.entries(object, writer):
            repeats = isinstance(line, record.FaultLine) and line.target == "link"
            if isinstance(line, record.Line) and not (repeats and writer != machines[0].name):
                yield line
