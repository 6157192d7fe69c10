"""Every driver, with its hardware failing in every way at every call.

No fault may come out as anything but a `DeviceError`, stop the other parts being capped, or
outlast its cause.
"""

import asyncio
import errno
import itertools
import socket
import struct
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from types import SimpleNamespace

import pynvml
import pytest
import uvloop
from msgspec.structs import replace

from tests.daemons.rig import until
from tests.devices.fakes import FakeServer, eventually
from tests.devices.sites import CHIPS, GPU, bmc_devices, control_of, site_with
from wattlease.daemons import metering
from wattlease.daemons.switching import SwitchPool
from wattlease.devices import bmc_password, calls, settings
from wattlease.devices.doctor import examine_sensors
from wattlease.devices.factory import (
    Drivers,
    open_control,
    open_power,
    open_site_meter,
    open_switches,
)
from wattlease.model.ports import DeviceError
from wattlease.model.site import Relay
from wattlease.system.logs import Log

LOWEST_CPU_W, LOWEST_GPU_W = 175, 200


def throw(error):
    raise error


CHIP_FAULTS = {
    "lost": lambda: throw(pynvml.NVMLError(pynvml.NVML_ERROR_GPU_IS_LOST)),
    "io": lambda: throw(OSError(errno.EIO, "Input/output error")),
    "bug": lambda: throw(RuntimeError("a bug in the library")),
    "nothing": lambda: None,
    "text": lambda: "garbage",
}


class Faulty:
    """A driver whose calls are put to `fault` first, which gives what to do instead, or None."""

    def __init__(self, driver, fault):
        self._driver, self._fault = driver, fault

    def __getattr__(self, name):
        real = getattr(self._driver, name)
        if name[0].isupper():
            return real
        return lambda *given: (self._fault(name, given) or partial(real, *given))()


def machine_of(server, fault):
    nvml = Faulty(server.nvml, fault)
    return Drivers(Faulty(server.powercap, fault), lambda: nvml, server.clock)


def chips_of(server, fault):
    return open_control(settings.read({"devices": CHIPS}), "gpu", "n0", machine_of(server, fault))


def place_of(server, name, given):
    """Which part a call is for, and which of its calls it is. None for a whole driver."""
    match given:
        case [str(path), *_] if path:
            folder, _, file = path.partition("/")
            return ":".join(folder.split(":")[:2]), (name, folder, file)
        case [int(index)]:
            return index, name
        case [(_, board), *_]:
            return server.nvml.boards.index(board), name
    return None, name


def use(control, cap_w):
    for call in (control.draw_w, partial(control.set_cap, cap_w)):
        with suppress(DeviceError):
            call()


def places_of(part):
    server, seen = FakeServer(), []
    use(chips_of(server, lambda *call: seen.append(place_of(server, *call))), 1700)
    return [place for place in dict.fromkeys(seen) if place[0] == part]


def limits_w(server):
    cpus = {f"intel-rapl:{at}": limit_w for at, limit_w in enumerate(server.cpu_limits_w)}
    return cpus | dict(enumerate(server.gpu_limits_w))


def others_are_lowest(server, part):
    return all(
        limit_w <= 1.05 * (LOWEST_GPU_W if isinstance(name, int) else LOWEST_CPU_W)
        for name, limit_w in limits_w(server).items()
        if name != part
    )


def failing_at(server, places, fault):
    return lambda *call: fault if place_of(server, *call) in places else None


@pytest.mark.parametrize("part", ["intel-rapl:0", "intel-rapl:1", 0, 3])
def test_a_chips_fault_at_any_call_leaves_the_others_capped_and_passes(part, monkeypatch):
    # These drivers open at once. A pause of the test's own process must not make one seem slow.
    monkeypatch.setattr("wattlease.devices.chips.time", SimpleNamespace(monotonic=lambda: 0.0))
    places = places_of(part)
    assert len(places) >= 6
    for place, way, warm in itertools.product(places, CHIP_FAULTS, (False, True)):
        server, failing = FakeServer(), []
        control = chips_of(server, failing_at(server, failing, CHIP_FAULTS[way]))
        if warm:
            use(control, 4100)
        failing.append(place)
        use(control, 1700)
        assert others_are_lowest(server, part), (place, way, warm)
        failing.clear()
        use(control, 4100)
        control.set_cap(4100)
        assert server.gpu_limits_w == [700] * 4, (place, way, warm)


@pytest.mark.parametrize("way", CHIP_FAULTS)
def test_a_whole_drivers_fault_leaves_the_other_drivers_chips_capped(way):
    for place in places_of(None):
        server = FakeServer()
        use(chips_of(server, failing_at(server, [place], CHIP_FAULTS[way])), 1700)
        others_w = server.gpu_limits_w if place[1] == "names" else server.cpu_limits_w
        assert max(others_w) <= 1.05 * LOWEST_GPU_W, place


def test_a_gpu_that_the_driver_has_dropped_leaves_the_others_at_their_lowest():
    server = FakeServer()
    control = chips_of(server, lambda *_: None)
    server.nvml.boards.pop()
    with pytest.raises(DeviceError, match="shows 3 GPUs"):
        control.set_cap(4100)
    assert server.gpu_limits_w == [LOWEST_GPU_W] * 3


@pytest.mark.parametrize("place", places_of(0), ids=str)
def test_a_chip_that_hangs_at_any_call_leaves_the_others_capped(place, monkeypatch):
    monkeypatch.setattr(calls, "HUNG_S", 0.2)
    monkeypatch.setattr("wattlease.devices.power.OPEN_WAIT_S", 0.0)
    server, over, failing = FakeServer(time), threading.Event(), [place]
    machine = machine_of(server, failing_at(server, failing, over.wait))
    power = open_power({"devices": CHIPS}, GPU, "n0", machine)

    def capped(cap_w):
        with suppress(DeviceError):
            power.set_cap(cap_w)
        return True

    assert eventually(lambda: capped(1700) and others_are_lowest(server, 0))
    failing.clear()
    over.set()
    assert eventually(lambda: capped(4100) and server.gpu_limits_w == [700] * 4)
    with suppress(DeviceError):
        power.close()


BMC_FAULTS = {
    **{status: lambda status=status: (status, {}) for status in (204, 400, 401, 404, 500, 503)},
    "html": lambda: (200, b"<html>"),
    "list": lambda: (200, [None]),
    "hang up": lambda: throw(ConnectionError()),
}


def fail_once(bmc, number, fault):
    count, answer = itertools.count(), partial(type(bmc).answer, bmc)
    bmc.answer = lambda *request: fault() if next(count) == number else answer(*request)


@pytest.mark.parametrize("way", BMC_FAULTS)
def test_one_bad_answer_of_a_bmc_at_any_request_costs_under_a_second(
    bmc, tmp_path, way, monkeypatch
):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(bmc_password, "time", clock)
    use(control_of(bmc, tmp_path), 500)
    for number in range(len(bmc.requests)):
        bmc.limit["LimitInWatts"] = None
        fail_once(bmc, number, BMC_FAULTS[way])
        control = control_of(bmc, tmp_path)
        use(control, 500)
        clock.now += 0.9
        control.set_cap(500)
        assert (bmc.limit["LimitInWatts"], control.draw_w()) == (500, 810), number


@pytest.mark.parametrize("way", [*BMC_FAULTS, "bug"])
def test_a_switchs_fault_reads_as_unknown_and_stops_no_controller(bmc, tmp_path, way):
    async def run(number):
        escaped, answers = [], []
        asyncio.get_running_loop().set_exception_handler(lambda _, what: escaped.append(what))
        switches = open_switches(site_with(bmc_devices(bmc, tmp_path)))
        if way == "bug":
            switches.is_on = switches.turn_on = lambda _: CHIP_FAULTS["bug"]()
        else:
            fail_once(bmc, number, BMC_FAULTS[way])
        pool = SwitchPool(switches, lambda _, on: answers.append(on), Log("c0"))
        pool.read("n0")
        pool.turn_on("n0")
        await until(lambda: answers)
        await asyncio.sleep(0.02)
        await switches.close()
        assert not escaped
        assert answers[0] is not False

    for number in range(3):
        uvloop.run(run(number))


def reading(question, count=4):
    value = struct.pack("!f", 3000 + time.monotonic() % 100)
    return question[:4] + struct.pack("!HBBB", 7, question[6], 3, count) + value


def reset(connection):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


METER_FAULTS = {
    "hang up at once": lambda _: None,
    "reset at once": reset,
    "hang up on the question": lambda connection: connection.recv(12),
    "silence": lambda connection: [connection.recv(12), connection.recv(1)],
    "half an answer": lambda connection: connection.send(reading(connection.recv(12))[:9]),
    "a wrong length": lambda connection: connection.send(reading(connection.recv(12), 200)),
    "noise": lambda connection: connection.send(bytes(range(256)) * 8),
    "a greeting": lambda connection: connection.send(b"HTTP/1.1 400 Bad Request\r\n\r\n"),
}


class OnePlaceMeter:
    """It serves one connection at a time, after as many faults as it has been given."""

    def __init__(self, faults=(), deaf_for=0):
        self._deaf_for = deaf_for
        """How many requests it drops on each connection."""
        self.faults, self._listener = list(faults), socket.create_server(("127.0.0.1", 0))
        table = {"register": 0, "format": "float32", "word_order": "big", "scale_w": 1}
        table["address"] = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.site = site_with({"site_meter": table | {"timeout_s": 0.1}})
        threading.Thread(target=self._serve, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _serve(self):
        with suppress(OSError):
            while connection := self._listener.accept()[0]:
                with connection, suppress(OSError, IndexError):
                    (self.faults.pop() if self.faults else self._answer)(connection)

    def _answer(self, connection):
        for _ in range(self._deaf_for):
            connection.recv(12)
        while question := connection.recv(12):
            connection.send(reading(question))

    def poll(self, leading, report):
        meter = open_site_meter(self.site)
        meter.poll_s = 0.002
        return meter, asyncio.create_task(metering.poll(meter, leading, report, Log("c0")))


@pytest.mark.parametrize("way", METER_FAULTS)
def test_a_meters_fault_stops_no_controller_and_gives_no_reading(way):
    async def run(panel):
        escaped, readings = [], []
        asyncio.get_running_loop().set_exception_handler(lambda _, what: escaped.append(what))
        _, polling = panel.poll(lambda: True, lambda _: readings.append(len(panel.faults)))
        await until(lambda: readings or polling.done())
        assert not polling.done(), polling.exception()
        assert readings[0] == 0
        assert [what for what in escaped if "transport" not in what] == []

    with closing(OnePlaceMeter([METER_FAULTS[way]] * 6)) as panel:
        uvloop.run(run(panel))


@pytest.mark.parametrize("deaf_for", [0, 1, 6])
def test_each_leader_in_turn_reads_a_meter_that_takes_one_connection(deaf_for):
    async def run(panel):
        leader, read = None, Counter()
        polls = [
            panel.poll(lambda name=name: leader == name, lambda _, name=name: read.update(name))
            for name in "abc"
        ]
        await until(lambda: all(meter.trusted for meter, _ in polls))
        for leader in "cab":
            await asyncio.sleep(0.05)
            read.clear()
            await until(lambda: read.total() >= 10)
            assert read.keys() == {leader}

    with closing(OnePlaceMeter(deaf_for=deaf_for)) as panel:
        uvloop.run(run(panel))


def test_the_doctor_reads_a_contact_whose_gateway_drops_its_first_requests():
    def closed_contact(connection):
        for _ in range(2):
            connection.recv(12)
        while question := connection.recv(12):
            connection.send(question[:4] + struct.pack("!H2sBB", 4, question[6:8], 1, 0))

    with closing(OnePlaceMeter([closed_contact])) as panel:
        address = panel.site.sections["devices"]["site_meter"]["address"]
        contact = {"address": address, "register": 0, "trip_hz": 49.7, "timeout_s": 1}
        devices = {"frequency": {"nominal_hz": 50, "contacts": {"c": contact}}}
        site = replace(site_with(devices), relays=(Relay("r0", "a:1"), Relay("r1", "b:1")))
        assert [found.state for found in uvloop.run(examine_sensors(site))] == ["ok"]
