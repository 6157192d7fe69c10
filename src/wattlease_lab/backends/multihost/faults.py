"""A machine's share of the scenario's faults.

Every machine draws the same victims from the seed, and hits those that are its own.
"""

import asyncio
from random import Random

from msgspec.structs import replace

from wattlease_lab import record
from wattlease_lab.backends.local.plant_orders import ReadDraws
from wattlease_lab.backends.multihost.host import MachineHost
from wattlease_lab.backends.multihost.machine_log import Injected, MachineLog
from wattlease_lab.backends.multihost.status_poller import StatusPoller
from wattlease_lab.faults import victims
from wattlease_lab.scenario.schema import ScenarioFault


class Share:
    def __init__(self, host: MachineHost, poller: StatusPoller, machine_log: MachineLog) -> None:
        self._host, self._poller, self._machine_log = host, poller, machine_log
        self._own = set(host.machine.nodes(host.site))
        self._losses: list[float] = []

    async def keep_disks(self) -> None:
        """Copy what a `rollback` would go back to."""
        host = self._host
        if not any(fault.kind == "rollback" for fault in host.plan.scenario.faults):
            return
        for name in host.blueprint.own_daemons:
            await host.nodes.hold("pause", [name])
            await asyncio.to_thread(host.disks.keep, name)
            await host.nodes.release("pause", [name])

    async def inject(self, number: int, fault: ScenarioFault) -> None:
        """Victims are chosen when the fault, or its event, is due.

        Chosen any later, a leader that another machine has just killed would have a successor.
        """
        scenario, machine_log = self._host.plan.scenario, self._machine_log
        event = next((event for event in scenario.events if event.id == fault.on_accept), None)
        due_s = event.at_s if event else fault.at_s or 0.0
        if machine_log.now_s() > max(due_s, 0.0):
            return
        await machine_log.until(due_s)
        names = await self._victims(fault, Random(f"{scenario.seed} fault {number}"))
        if not names and fault.kind != "loss":
            return
        if event:
            await self._poller.until_accepted(event)
        began_s = machine_log.now_s()
        await self._begin(fault, names)
        machine_log.write(Injected(began_s, number))
        if fault.for_s is not None:
            await machine_log.until(began_s + fault.for_s)
            await self._end(fault, names)

    async def _victims(self, fault: ScenarioFault, rng: Random) -> list[str]:
        if fault.pick == "hottest":
            return await self._hottest(fault, rng)
        by_role = fault.target in ("leader", "follower")
        leader = await self._poller.leader() if by_role else None
        names = victims.choose(fault, self._host.site, rng, leader=leader)
        return [name for name in names if name in self._own]

    async def _hottest(self, fault: ScenarioFault, rng: Random) -> list[str]:
        """No machine knows another's draws, so each takes its part of the count."""
        site, own = self._host.site, self._host.servers
        total = fault.how_many(len(site.servers))
        count = total * own.stop // len(site.servers) - total * own.start // len(site.servers)
        if not count:
            return []
        draws_w = await self._host.plant.ask(ReadDraws(), list[float])
        return victims.choose(replace(fault, count=count, share=None), site, rng, draws_w=draws_w)

    async def _begin(self, fault: ScenarioFault, names: list[str]) -> None:
        machine_log = self._machine_log
        machine_log.write(
            record.FaultLine(machine_log.now_s(), fault.kind, fault.target, names, "begin")
        )
        if fault.kind == "loss":
            self._losses.append(fault.share or 0.0)
            self._host.panel.set_loss(max(self._losses))
        else:
            await self._host.nodes.hold(fault.kind, names)

    async def _end(self, fault: ScenarioFault, names: list[str]) -> None:
        machine_log, host = self._machine_log, self._host
        machine_log.write(
            record.FaultLine(machine_log.now_s(), fault.kind, fault.target, names, "end")
        )
        if fault.kind == "loss":
            self._losses.remove(fault.share or 0.0)
            host.panel.set_loss(max(self._losses, default=None))
            return
        spoil = {"wipe": host.disks.erase, "rollback": host.disks.roll_back}.get(fault.kind)
        if spoil is not None:
            await asyncio.to_thread(lambda: [spoil(name) for name in names])
        await host.nodes.release(fault.kind, names)
