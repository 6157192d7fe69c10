"""The site meter against a pymodbus server."""

import asyncio
import random
import struct
from contextlib import asynccontextmanager, closing, suppress

import pytest
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

from tests.devices.sites import site_with
from tests.ports import free_port
from wattlease.devices.factory import open_site_meter
from wattlease.devices.site_meter import TRUST_READINGS
from wattlease.model.ports import DeviceError

REGISTER = 3059
SERVERS = 10_000


class Panel:
    """A meter that holds its value high word first."""

    def __init__(self):
        self.port = free_port()

    async def start(self):
        block = SimData(REGISTER, count=4, values=0, datatype=DataType.REGISTERS)
        self.server = ModbusTcpServer(SimDevice(1, block), address=("127.0.0.1", self.port))
        await self.server.serve_forever(background=True)

    async def show(self, code, value):
        packed = struct.pack(f">{code}", value)
        words = struct.unpack(f">{len(packed) // 2}H", packed)
        await self.server.async_setValues(1, 16, REGISTER, list(words))


@asynccontextmanager
async def metered(in_force=None, **changes):
    panel = Panel()
    await panel.start()
    table = {
        "address": f"127.0.0.1:{panel.port}",
        "register": REGISTER,
        "format": "float32",
        "word_order": "big",
        "scale_w": "1kW",
        "timeout_s": 10,
    }
    meter = open_site_meter(site_with({"site_meter": table | changes}, SERVERS), in_force)
    try:
        yield panel, meter
    finally:
        meter.close()
        await panel.server.shutdown()


async def trusted_w(meter):
    for _ in range(TRUST_READINGS - 1):
        with pytest.raises(DeviceError, match="in a row"):
            await meter.read_w()
    return await meter.read_w()


@pytest.mark.parametrize(
    ("changes", "code", "value"),
    [
        ({}, "f", 38_000.0),
        ({"table": "input"}, "f", 38_000.0),
        ({"format": "uint16"}, "H", 38_000),
        ({"format": "int32", "scale_w": -1}, "i", -38_000_000),
        ({"format": "float64", "scale_w": "1MW"}, "d", 38.0),
        ({"other_load_w": "4MW"}, "f", 42_000.0),
    ],
)
def test_a_reading_is_scaled_to_the_servers_watts(changes, code, value):
    async def run():
        async with metered(**changes) as (panel, meter):
            await panel.show(code, value)
            return await trusted_w(meter)

    assert asyncio.run(run()) == 38e6


@pytest.mark.parametrize(
    ("changes", "value", "cause"),
    [
        ({"word_order": "little"}, 38_000.0, "word_order looks wrong"),
        ({}, 0.0, "check register"),
        ({}, float("nan"), "check register"),
        ({}, -38_000.0, "check register"),
        ({"scale_w": 1}, 38_000.0, "scale_w"),
        ({"register": 100}, 38_000.0, "Modbus exception 2"),
    ],
)
def test_a_wrong_reading_is_an_error(changes, value, cause):
    async def run():
        async with metered(**changes) as (panel, meter):
            await panel.show("f", value)
            with pytest.raises(DeviceError, match=cause):
                await meter.read_w()

    asyncio.run(run())


@pytest.mark.parametrize(("name", "code"), [("float32", "f"), ("uint32", "I")])
def test_swapped_words_are_never_believed_though_some_look_plausible(name, code):
    async def run():
        rng, plausible = random.Random(1), 0
        async with metered(format=name, word_order="little", scale_w=1) as (panel, meter):
            for _ in range(1000):
                await panel.show(code, int(rng.gauss(38e6, 3e5)))
                with pytest.raises(DeviceError) as refusal:
                    await meter.read_w()
                plausible += "in a row" in str(refusal.value)
        return plausible

    assert asyncio.run(run()) > 0


def test_a_value_that_never_changes_is_an_error():
    async def run():
        async with metered(frozen_s="1s") as (panel, meter):
            await panel.show("f", 38_000.0)
            with pytest.raises(DeviceError, match="in a row"):
                await meter.read_w()
            await asyncio.sleep(1.1)
            with pytest.raises(DeviceError, match="has not changed"):
                await meter.read_w()

    asyncio.run(run())


def test_reading_resumes_when_the_meter_is_back():
    async def run():
        async with metered(timeout_s=2) as (panel, meter):
            await panel.show("f", 38_000.0)
            await trusted_w(meter)
            await panel.server.shutdown()
            for _ in range(2):
                with pytest.raises(DeviceError, match="site meter at"):
                    await meter.read_w()
            await panel.start()
            await panel.show("f", 30_000.0)
            return await meter.read_w()

    assert asyncio.run(run()) == 30e6


def test_what_is_plausible_follows_the_inventory():
    sites = [site_with({}, SERVERS // 10)]

    async def run():
        async with metered(lambda: sites[-1]) as (panel, meter):
            await panel.show("f", 38_000.0)
            with pytest.raises(DeviceError, match="check register"):
                await meter.read_w()
            sites.append(site_with({}, SERVERS))
            return await trusted_w(meter)

    assert asyncio.run(run()) == 38e6


@pytest.mark.parametrize(("sockets", "frees_them"), [(4, False), (1, True)])
def test_a_meters_sockets_are_not_used_up_and_its_only_one_is_not_held(sockets, frees_them):
    taken = set()

    async def serve(reader, writer):
        with closing(writer):
            if len(taken) < sockets:
                taken.add(writer)
                while asked := await reader.read(12):
                    writer.write(asked[:4] + struct.pack(">H2sBf", 7, asked[6:8], 4, 38_000))
                if frees_them:
                    taken.remove(writer)

    async def run():
        gateway = await asyncio.start_server(serve, "127.0.0.1", port := free_port())
        async with gateway, metered(address=f"127.0.0.1:{port}", timeout_s=2) as (_, meter):
            for _ in range(2 * TRUST_READINGS):
                with suppress(DeviceError):
                    await meter.read_w()
                while sockets == 1 and taken:
                    await asyncio.sleep(0.01)
            return await meter.read_w()

    assert asyncio.run(asyncio.wait_for(run(), 60)) == 38e6
