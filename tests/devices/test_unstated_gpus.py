"""A type that states no GPUs, on a server that has some."""

import pytest
from msgspec.structs import replace

from tests.devices.fakes import FakeServer
from tests.devices.sites import CPU
from wattlease.devices import settings
from wattlease.devices.doctor import examine
from wattlease.devices.factory import open_control
from wattlease.model.ports import DeviceError

H100, MI300X = ("0x10de", "0x030200"), ("0x1002", "0x120000")
NVSWITCH, ASPEED, NIC = ("0x10de", "0x068000"), ("0x1a03", "0x030000"), ("0x15b3", "0x020700")


def devices(**more):
    own = {"rapl": "cap", "rest_w": "50W", **more}
    return settings.read({"devices": {"shutdown": ["true"], "types": {"cpu": own}}})


def driverless(folder, *cards):
    for slot, (vendor, kind) in enumerate(cards):
        (card := folder / f"0000:{slot:02x}:00.0").mkdir()
        (card / "vendor").write_text(f"{vendor}\n")
        (card / "class").write_text(f"{kind}\n")
    server = FakeServer()
    server.nvml.loaded = False
    return replace(server.machine, pci_devices=folder)


@pytest.mark.parametrize("more", [{}, {"gpus": 0}, {"uncapped_gpus": 3}])
def test_the_cap_the_reading_and_the_doctor_all_fail(more):
    machine = FakeServer().machine
    control = open_control(devices(**more), "cpu", "n0", machine)
    for use in control.draw_w, lambda: control.set_cap(900):
        with pytest.raises(DeviceError, match=r"has 4 GPUs.*devices\.types\.cpu"):
            use()
    assert [it.state for it in examine(devices(**more), CPU, "n0", machine)] == ["failed"]


@pytest.mark.parametrize("card", [H100, MI300X])
def test_they_are_found_with_no_driver_or_library(tmp_path, card):
    machine = driverless(tmp_path, ASPEED, card, card)
    with pytest.raises(DeviceError, match="has 2 GPUs"):
        open_control(devices(), "cpu", "n0", machine).draw_w()
    assert open_control(devices(uncapped_gpus=2), "cpu", "n0", machine).draw_w() == pytest.approx(
        690
    )


def test_other_cards_are_no_gpus(tmp_path):
    machine = driverless(tmp_path, ASPEED, NVSWITCH, NIC)
    assert open_control(devices(), "cpu", "n0", machine).draw_w() == pytest.approx(690)
