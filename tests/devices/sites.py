"""A small site for the devices' tests."""

from tests.devices.fakes import FakeServer
from wattlease.devices import settings
from wattlease.devices.factory import open_control
from wattlease.model.site import Server, ServerType, Site

GPU = ServerType("gpu", idle_w=900, min_cap_w=1800, peak_w=4100)
CPU = ServerType("cpu", idle_w=200, min_cap_w=400, peak_w=1000)
CHIPS = {"types": {"gpu": {"rapl": "cap", "gpus": 4, "rest_w": "500W"}}}


def site_with(devices, servers=1, kind=GPU):
    listed = tuple(Server(f"n{index}", kind.name, "0", "r", "::1") for index in range(servers))
    return Site("test", (GPU, CPU), (), listed, (), (), (), sections={"devices": devices})


def redfish_table(bmc, folder, password="secret", **more):
    file = folder / "bmc-password"
    file.write_text(password + "\n")
    return {"urls": {"n0": bmc.url}, "username": "root", "password_file": str(file), **more}


def bmc_devices(bmc, folder, **more):
    return {"types": {"cpu": {"redfish": True}}, "redfish": redfish_table(bmc, folder, **more)}


def control_of(bmc, folder, **more):
    devices = settings.read({"devices": bmc_devices(bmc, folder, **more)})
    return open_control(devices, "cpu", "n0", FakeServer().machine)
