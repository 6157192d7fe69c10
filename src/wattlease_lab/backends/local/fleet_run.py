"""A fleet's drill on this machine: every site's own drill, in step, and one summed record."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from wattlease.system import clock
from wattlease_lab import record
from wattlease_lab.backends.local import run
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.fleet import LocalFleet, open_fleet
from wattlease_lab.backends.local.run import ReadersView, Result, RunCosts, SiteDrill
from wattlease_lab.backends.local.usage import Usage, UsageMeter
from wattlease_lab.driver import live, reports
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.injector import FleetInjector
from wattlease_lab.driver.script import lead_s
from wattlease_lab.fleet_record import sum_records
from wattlease_lab.scenario.fleets import FleetScenario, site_name


class _FleetDrill:
    def __init__(self, fleet: LocalFleet, out: Path) -> None:
        self._fleet, self._scenario, self._out = fleet, fleet.scenario, out
        self._sites = [
            SiteDrill(cluster, fleet.site_readers[number], out / site_name(number))
            for number, cluster in enumerate(fleet.sites)
        ]
        self._meter = UsageMeter(fleet.controllers.blueprint)

    async def run(self) -> Result:
        fleet, sites, before_s = self._fleet, self._sites, lead_s(self._scenario)
        async with run.beside(self._keep_looking(), *(site.keep_looking() for site in sites)):
            await asyncio.gather(*(site.warm_up(before_s) for site in sites))
            await fleet.controllers.keep_disks()
            recorder = fleet.readers.recorder = HistoryRecorder(clock.now())
            begun = await asyncio.gather(*(site.begin(before_s, recorder.zero) for site in sites))
            await run.play(self._live(begun, recorder), self._scenario.duration_s)
        written = await self._finish(recorder)
        costs = fleet_costs(
            [site.costs() for site in sites], self._meter.usage(), fleet.readers.elections
        )
        return run.write_result(self._scenario, written, costs, self._out)

    def _live(self, sites: Sequence[live.LiveSite], recorder: HistoryRecorder) -> live.LiveFleet:
        fleet, controllers = self._fleet, self._fleet.controllers
        view = ReadersView(
            fleet.readers, self._scenario.seed, lambda: set(controllers.nodes.faults)
        )
        return live.LiveFleet(
            self._scenario,
            sites,
            recorder,
            fleet.profile,
            lambda tasks: FleetInjector(tasks, recorder, view, controllers.faults),
        )

    async def _finish(self, recorder: HistoryRecorder) -> record.DrillRecord:
        traces = await reports.fetch_traces(self._fleet.profile("read"))
        own = [*recorder.lines, *self._fleet.exits]
        records = await asyncio.gather(*(site.finish() for site in self._sites))
        written = record.through_files(sum_records(records, own), self._out)
        fleets_events = record.DrillRecord(written.meter, own)
        reports.write_reports(fleets_events, recorder.calendar(0), traces, self._out)
        return written

    async def _keep_looking(self) -> None:
        fleet = self._fleet
        while True:
            fleet.check_helpers()
            if recorder := fleet.readers.recorder:
                pids = dict(fleet.controllers.nodes.pids)
                await asyncio.to_thread(
                    self._meter.sample, recorder.now_s(), pids, fleet.readers.leader
                )
            await asyncio.sleep(1)


def fleet_costs(sites: Sequence[RunCosts], own: Usage | None, elections: int) -> RunCosts:
    """The leader and the elections are the fleet's. The rest is summed over the sites too."""
    if own:
        usages = [own, *(site.usage for site in sites if site.usage)]
        roles = (name for name in Usage.__struct_fields__ if not name.startswith("leader"))
        own = replace(own, **{role: sum(getattr(x, role) for x in usages) for role in roles})
    lapses, warm_up_s = sum(site.lapses for site in sites), max(site.warm_up_s for site in sites)
    return RunCosts(sites[0].agents_per_process, own, elections, lapses, warm_up_s)


async def run_fleet_drill(scenario: FleetScenario, out: Path, options: Options) -> Result:
    """Raises `ClusterError` if the drill could not be run to its end."""
    for folder in (out, *filter(Path.is_dir, out.glob("site-[0-9]*"))):
        run.clear(folder)
    async with open_fleet(scenario, out, options) as fleet:
        return await _FleetDrill(fleet, out).run()
