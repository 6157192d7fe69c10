"""The processes of a fleet's own controllers, and the faults on them and on their links."""

import os
from collections.abc import Callable, Iterable
from contextlib import AsyncExitStack
from datetime import datetime

import msgspec

from wattlease.fleet.state import first_snapshot
from wattlease.model.site import Site
from wattlease.persistence.genesis import create_logs
from wattlease_lab.backends.local.blueprint import Blueprint, Folders
from wattlease_lab.backends.local.disks import LocalDisks
from wattlease_lab.backends.local.faults import ProcessFaults
from wattlease_lab.backends.local.launch_orders import Exited
from wattlease_lab.backends.local.nodes import Nodes
from wattlease_lab.backends.local.panel import Panel, shared_memory
from wattlease_lab.driver.pipe import Helper
from wattlease_lab.scenario.fleets import FleetScenario


class FleetControllers:
    launcher: Helper
    blueprint: Blueprint
    nodes: Nodes
    faults: ProcessFaults

    def __init__(
        self,
        scenario: FleetScenario,
        cluster: Site,
        folders: Folders,
        on_exit: Callable[[str, int], None],
    ) -> None:
        """`on_exit` is given the name and the exit code of each that ends by itself."""
        self._scenario, self._cluster, self._folders = scenario, cluster, folders
        self._on_exit = on_exit

    def create_logs(self, names: Iterable[str], at: datetime) -> None:
        cluster_id = self._folders.credentials.cluster_key().cluster_id
        disks = {name: self._folders.disk(name) for name in names}
        create_logs(self._cluster, cluster_id, disks, first_snapshot(at))

    async def start(self, stack: AsyncExitStack) -> None:
        scenario, cluster, folders = self._scenario, self._cluster, self._folders
        panel_file, panel_path = shared_memory("panel")
        stack.callback(os.close, panel_file)
        panel = Panel(cluster, panel_path, scenario.round_trips_s)
        blueprint = Blueprint(
            cluster,
            folders,
            board="",
            panel=panel_path,
            agents_per_process=1,
            byte_scale=1.0,
            seed=scenario.seed,
            real_jobs=False,
            round_trips_s=scenario.round_trips_s,
        )
        self.blueprint = await self._start_launcher(stack, blueprint)
        self.nodes = Nodes(self.blueprint, panel, self.launcher, plant=None)
        self.faults = ProcessFaults(self.nodes, LocalDisks(cluster, folders), panel)
        await self.launcher.ask(self.blueprint, list[int])
        await self.nodes.start(self.blueprint.units())

    async def keep_disks(self) -> None:
        """Call it just before time 0, which is what a `rollback` goes back to."""
        if any(fault.kind == "rollback" for fault in self._scenario.own_faults):
            await self.faults.keep_disks(map(self.blueprint.name_of, self.blueprint.units()))

    async def _start_launcher(self, stack: AsyncExitStack, blueprint: Blueprint) -> Blueprint:
        """Gives the blueprint in the form that this launcher takes."""
        await self._start_helper(stack, f"{__package__}.launcher")
        self.launcher.tell(self._folders)
        return blueprint

    async def _start_helper(self, stack: AsyncExitStack, module: str) -> None:
        self.launcher = await Helper.start(module, self._folders.log("launcher"), self._exited)
        stack.push_async_callback(self.launcher.close)

    def _exited(self, body: bytes) -> None:
        exited = msgspec.json.decode(body, type=Exited)
        self._on_exit(self.blueprint.name_of(exited.unit), exited.exit_code)
