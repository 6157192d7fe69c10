"""Feed meters and batteries over real sockets, and in a drill whose controllers ignore them."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, closing

import msgspec
import pytest
from pytest import approx
from sunspec2.modbus.client import SunSpecModbusClientDeviceTCP
from sunspec2.modbus.modbus import ModbusClientError

from wattlease.devices.modbus import ModbusDevice, number
from wattlease.model.addresses import split
from wattlease.model.ports import DeviceError
from wattlease_lab import record
from wattlease_lab.backends.local.blueprint import free_addresses
from wattlease_lab.backends.local.campus import HALLS, campus_addresses, start_campus
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.run import run_drill
from wattlease_lab.scenario.campus import campus_of
from wattlease_lab.scenario.schema import parse

SCENARIO = """
name = "feeds"
seed = 1
duration_s = 12
site = { halls = 2, controllers = 3, stores = 3, rack_size = 2, ramp_mw_per_s = 0.1 }
physics = { cooling_share = 0.25 }
server_types = [{ name = "gpu", count = 24, idle_w = 1000, min_cap_w = 4650, peak_w = 7400 }]
workloads = [{ name = "training", server_type = "gpu", busy_w = 6000, slowdown = 0.5 }]
jobs = [{ workload = "training", count = 24, least_speed = 0.5 }]
feeds = [{ halls = [0] }, { halls = [1] }]
batteries = [{ feed = 0, count = 3, mw = 0.2, mwh = 1 }]
other_loads = [{ feed = 1, at_s = 1, mw = 0.3, for_s = 2 }]
faults = [{ at_s = 8, kind = "crash", target = "battery" }]
"""


def order(address, **points):
    device = SunSpecModbusClientDeviceTCP(1, *split(address), timeout=5)
    device.scan()
    control = device.models[704][0]
    for name, value in points.items():
        control.points[name].cvalue = value
    control.write()


async def until_it_shows(address, watts):
    """By the client with which the product reads a site's meter."""
    with closing(ModbusDevice("the feed's meter", address, 1, 5)) as meter:
        async with asyncio.timeout(30):
            while number(await meter.words("input", 0, "float32"), "float32", "big") != approx(
                watts, rel=0.01
            ):
                await asyncio.sleep(0.05)


def check_the_record(whole):
    """Battery 1 gave 0.15 MW from before time 0."""
    (fault,) = whole.lines(record.FaultLine)
    assert fault.names == ["battery-1"]
    names = ["site_w", "feed0_w", "feed1_w", "battery1_w", "jobs_too_slow"]
    seen = [
        [whole.meter.between(t_s, t_s + 0.5).column(name).mean() / 1e3 for name in names]
        for t_s in (2, 6, 11)
    ]
    wanted = [330, -60, 390, 150, 0], [30, -60, 90, 150, 0], [180, 90, 90, 0, 0]
    assert seen == [approx(row, abs=5) for row in wanted]


def test_the_meters_add_up_what_several_plants_report_and_what_a_client_orders(tmp_path):
    async def play():
        plan = campus_of(parse(SCENARIO))
        at = campus_addresses(plan, free_addresses())
        async with AsyncExitStack() as stack:
            campus = await start_campus(stack, plan, at, tmp_path / "campus.log")
            with socket.socket(type=socket.SOCK_DGRAM) as plant:
                for report in ({0: 4e5}, "no report", {9: 1.0}, {1: 8e5}):
                    plant.sendto(msgspec.msgpack.encode(report), split(at[HALLS]))
            await until_it_shows(at["feed-1"], 1e6)
            await asyncio.to_thread(order, at["battery-2"], WSet=1e5, WSetEna=1)
            await until_it_shows(at["feed-0"], 4e5)
            assert await campus.blocks_w() == {"battery-0": 0, "battery-1": 0, "battery-2": 1e5}

            await campus.set_fault("crash", ["battery-2"], begins=True)
            await until_it_shows(at["feed-0"], 5e5)
            with pytest.raises(ModbusClientError, match=r"exception.* 4"):
                await asyncio.to_thread(order, at["battery-2"], WSetEna=1)
            await campus.set_fault("cut", ["battery-0"], begins=True)
            for name, says in (("battery-0", "battery-0 at 127"), ("battery-1", "exception 2")):
                device = ModbusDevice(name, at[name], 1, 1)
                with closing(device), pytest.raises(DeviceError, match=says):
                    await device.words("holding", 0, "float32")

    asyncio.run(play())


@pytest.mark.full
def test_a_drill_records_the_feeds_and_trips_the_block_that_gives_power(tmp_path):
    ordered = []

    def watcher(cluster, readers, recorder):
        if not ordered:
            address = cluster.campus.addresses["battery-1"]
            ordered.append(pool.submit(order, address, WSet=1.5e5, WSetEna=1))

    with ThreadPoolExecutor() as pool:
        result = asyncio.run(run_drill(parse(SCENARIO), tmp_path, Options(12), watcher))
    assert (ordered[0].exception(), result.findings) == (None, [])
    check_the_record(record.read_record(tmp_path))
