"""A site's feed meters and battery blocks, as Modbus TCP servers in a helper process of their own.

A feed's halls may be on several machines, so each plant sends it their watts at every step.
"""

import asyncio
import os
import socket
from collections.abc import Iterator
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.model.addresses import split
from wattlease.system import clock
from wattlease_lab.backends.local import modbus_server
from wattlease_lab.backends.local.plant_host import STEP_S
from wattlease_lab.backends.local.plant_orders import HallReport
from wattlease_lab.backends.local.sensors import DeviceFault, Devices, Zero
from wattlease_lab.driver.campus_record import BatteryLog
from wattlease_lab.driver.pipe import Helper, Parent
from wattlease_lab.plant.campus import Campus, CampusPlan
from wattlease_lab.record import BatteryRevert

HALLS = "halls"
"""Among its addresses, the one to which the plants report."""


class ServeCampus(Struct):
    plan: CampusPlan
    addresses: dict[str, str]


class ReadBlocks(Struct, tag=True):
    """Answered by each block's true watts, by its name."""


class ReadBatteryLog(Struct, tag=True):
    """Answered by the `BatteryLog` so far."""


def campus_addresses(plan: CampusPlan, free: Iterator[str]) -> dict[str, str]:
    return {name: next(free) for name in (HALLS, *plan.meter_names, *plan.block_names)}


class CampusDevices(Devices):
    def __init__(self, helper: Helper, serve: ServeCampus) -> None:
        super().__init__(helper, serve.plan.block_names)
        self.plan, self.addresses = serve.plan, serve.addresses

    async def blocks_w(self) -> dict[str, float]:
        return await self.helper.ask(ReadBlocks(), dict[str, float])

    async def log(self) -> BatteryLog:
        return await self.helper.ask(ReadBatteryLog(), BatteryLog)


async def start_campus(
    stack: AsyncExitStack, plan: CampusPlan, addresses: dict[str, str], log: Path
) -> CampusDevices:
    helper = await Helper.start(__name__, log, lambda _: None)
    stack.push_async_callback(helper.close)
    await helper.ask(serve := ServeCampus(plan, addresses), bool)
    return CampusDevices(helper, serve)


class _Host(asyncio.DatagramProtocol):
    def __init__(self, plan: CampusPlan) -> None:
        self.campus, self._log = Campus(plan, clock.now()), BatteryLog()

    def datagram_received(self, data: bytes, addr: object) -> None:
        with suppress(msgspec.DecodeError, IndexError):
            for hall, hall_w in msgspec.msgpack.decode(data, type=HallReport).items():
                self.campus.halls_w[hall] = hall_w

    async def keep_stepping(self) -> None:
        while True:
            self.campus.step(now := clock.now())
            self._note(now)
            await asyncio.sleep(STEP_S)

    def _note(self, now: float) -> None:
        self._log.add(now, self.campus.blocks_w(now).tolist())

    def obey(self, order: Zero | DeviceFault | ReadBlocks | ReadBatteryLog) -> object:
        campus, now = self.campus, clock.now()
        self._note(now)
        match order:
            case Zero():
                campus.zero = order.at
            case DeviceFault():
                for name in order.names:
                    campus.blocks[name].set_fault(order.kind, order.begins, now)
                self._note(now)
            case ReadBlocks():
                return {name: each.block.output_w for name, each in campus.blocks.items()}
            case ReadBatteryLog():
                return self._log_from(campus.zero)
        return True

    def _log_from(self, zero: float) -> BatteryLog:
        blocks = self.campus.blocks.items()
        return BatteryLog(
            [[at - zero, *blocks_w] for at, *blocks_w in self._log.rows],
            [BatteryRevert(at - zero, name) for name, each in blocks for at in each.reverted_at],
        )


async def _serve(parent: Parent) -> None:
    loop, serve = asyncio.get_running_loop(), parent.receive(ServeCampus)
    host = _Host(serve.plan)
    reports = split(serve.addresses[HALLS])
    await loop.create_datagram_endpoint(lambda: host, reports, family=socket.AF_INET)
    for name, device in (host.campus.meters | host.campus.blocks).items():
        await modbus_server.serve(device, serve.addresses[name])
    parent.reply(True)

    async def keep_obeying() -> None:
        while True:
            order = await asyncio.to_thread(
                parent.receive, Zero | DeviceFault | ReadBlocks | ReadBatteryLog
            )
            parent.reply(host.obey(order))

    await asyncio.gather(host.keep_stepping(), keep_obeying())


if __name__ == "__main__":
    with suppress(PermissionError):  # As for the plant: hardware does not wait for a core.
        os.nice(-10)
    with suppress(EOFError, BrokenPipeError):
        asyncio.run(_serve(Parent()))
