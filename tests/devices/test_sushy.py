"""Power switches against sushy-tools' Redfish emulator."""

import asyncio
import socket
import subprocess
import sys
import uuid

import pytest

from tests.devices.fakes import eventually
from tests.devices.sites import site_with
from tests.ports import free_port
from wattlease.devices.factory import open_switches
from wattlease.model.ports import DeviceError

pytestmark = pytest.mark.full


@pytest.fixture
def emulator(tmp_path):
    port = free_port()
    systems = [
        {"uuid": str(uuid.UUID(int=index + 1)), "name": f"n{index}", "power_state": "Off"}
        for index in range(2)
    ]
    config = tmp_path / "sushy.conf"
    config.write_text(
        f"SUSHY_EMULATOR_FAKE_SYSTEMS = {systems!r}\nSUSHY_EMULATOR_STATE_DIR = {str(tmp_path)!r}\n"
    )
    command = [sys.executable, "-m", "sushy_tools.emulator.main", "--fake", "--config", config]
    with subprocess.Popen([*command, "-i", "127.0.0.1", "-p", str(port)]) as process:

        def listening():
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", port)) == 0

        try:
            assert eventually(listening, 60)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def test_one_server_is_turned_on_and_its_neighbour_stays_off(emulator):
    async def run():
        redfish = {"url": emulator, "system": "/redfish/v1/Systems/{server}"}
        switches = open_switches(site_with({"redfish": redfish}, servers=3))
        assert not await switches.is_on("n0")
        await switches.turn_on("n0")
        # The emulator takes up to 11 s, as hardware would.
        async with asyncio.timeout(60):
            while not await switches.is_on("n0"):
                await asyncio.sleep(0.25)
        await switches.turn_on("n0")
        assert await switches.is_on("n0")
        assert not await switches.is_on("n1")
        with pytest.raises(DeviceError, match="404"):
            await switches.is_on("n2")
        await switches.close()

    asyncio.run(run())
