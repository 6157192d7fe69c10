"""Runs one machine's part of a fleet's drill: of the fleet's own controllers, and of each site."""

import asyncio
import os
from contextlib import AsyncExitStack, aclosing
from pathlib import Path

from msgspec.structs import asdict

from wattlease_lab.backends.local.blueprint import Blueprint
from wattlease_lab.backends.local.fleet_controllers import FleetControllers
from wattlease_lab.backends.local.run import beside
from wattlease_lab.backends.multihost.acceptances import AcceptanceWatch
from wattlease_lab.backends.multihost.blueprint import MachineBlueprint, MachineFolders
from wattlease_lab.backends.multihost.costs import CostMeter
from wattlease_lab.backends.multihost.faults import FaultShare, PollerView
from wattlease_lab.backends.multihost.fleet_prepared import FLEET_FOLDER, PreparedFleet
from wattlease_lab.backends.multihost.layout import Machine
from wattlease_lab.backends.multihost.machine import COSTS_S, READY_S, SitePart
from wattlease_lab.backends.multihost.machine_log import Closed, MachineLog
from wattlease_lab.backends.multihost.prepared import TAIL_S, require_empty, zero_of
from wattlease_lab.backends.multihost.status_poller import StatusPoller, compare_clocks
from wattlease_lab.driver import live
from wattlease_lab.driver.injector import FleetInjector
from wattlease_lab.record import ProcessExit
from wattlease_lab.scenario.fleets import site_name


class _FleetPart(FleetControllers):
    """Those of the fleet's controllers that are here. Each such machine cuts its own links."""

    def __init__(
        self, prepared: PreparedFleet, machine: Machine, data: Path, out: Path, start: float
    ) -> None:
        self._prepared, self._machine = prepared, machine
        self.own_names = machine.daemons(prepared.site)
        secrets, logs = prepared.credentials, (out / machine.name).resolve()
        self._log = MachineLog(
            zero_of(start), logs, machine.name, secrets.cluster_key().cluster_id, start
        )
        folders = MachineFolders(str(data.resolve()), str(logs), str(secrets.folder))
        super().__init__(prepared.plan.scenario, prepared.site, folders, self._write_exit)

    async def run(self) -> None:
        poller = StatusPoller(self._cluster, self._machine, self._prepared.profile("read"))
        async with AsyncExitStack() as stack, aclosing(poller), asyncio.TaskGroup() as group:
            await self.start(stack)
            tasks = live.Tasks(group.create_task)
            await self._play(tasks, poller)
            await tasks.cancel()
        self._log.write(Closed(self._log.now_s()))

    async def _play(self, tasks: live.Tasks, poller: StatusPoller) -> None:
        scenario, log = self._scenario, self._log
        if log.now_s() < -READY_S:
            await log.until(-READY_S)
            tasks.spawn(compare_clocks(self._prepared.profile("read"), log))
            await self.keep_disks()
        view = PollerView(poller, self.nodes, scenario.seed)
        injector = FleetInjector(tasks, log, view, self.faults)
        own = {*self.own_names, *scenario.round_trips_s}
        watch = AcceptanceWatch(self._machine, self._prepared.awaited())
        tasks.spawn(watch.listen())
        share = FaultShare(injector, own, log, watch)
        for number, fault in enumerate(scenario.own_faults):
            tasks.spawn(share.inject(number, fault))
        await log.until(0)
        tasks.spawn(self._count_costs(poller))
        await log.until(scenario.duration_s + TAIL_S)

    async def _count_costs(self, poller: StatusPoller) -> None:
        meter = CostMeter()
        while True:
            leader = self.blueprint.daemons.get(await poller.leader(self.nodes.faults) or "")
            if spent := meter.sample(self._log.now_s(), self.nodes.pids, leader):
                self._log.write(spent)
            await asyncio.sleep(COSTS_S)

    async def _start_launcher(self, stack: AsyncExitStack, blueprint: Blueprint) -> Blueprint:
        await self._start_helper(stack, f"{__package__}.launcher")
        return MachineBlueprint(
            **asdict(blueprint), own_daemons=self.own_names, first_server=0, end_server=0
        )

    def _write_exit(self, name: str, exit_code: int) -> None:
        self._log.write(ProcessExit(self._log.now_s(), name, exit_code))


async def run_fleet_machine(
    prepared: PreparedFleet, name: str, data: Path, out: Path, start: float, *, init: bool
) -> None:
    """Without `init` the disks are taken as they are, as after a power loss or a replacement."""
    shares = prepared.plan.layout.named(name).shares(prepared.plan.scenario)
    if init:
        require_empty(data)
    parts: list[_FleetPart | SitePart] = []
    for number, machine in shares.items():
        folder = FLEET_FOLDER if number is None else site_name(number)
        if number is None:
            parts.append(own := _FleetPart(prepared, machine, data / folder, out / folder, start))
            own.create_logs(own.own_names if init else (), prepared.plan.made_at)
            continue
        site = prepared.sites[number]
        if init:
            site.fill_disks(machine, data / folder / "disks")
        parts.append(SitePart(site, name, data / folder, out / folder, start, prepared.awaited()))
    os.sync()  # The first logs and checkpoints must outlast a power loss.
    async with beside(), asyncio.TaskGroup() as group:
        for part in parts:
            group.create_task(part.run())
