from tests.devices.fakes import SYSTEM, FakeServer
from tests.devices.sites import CHIPS, CPU, GPU, redfish_table
from wattlease.devices import settings
from wattlease.devices.doctor import examine, survey


def states(findings):
    return {finding.subject: finding.state for finding in findings}


def examined(devices, kind=GPU):
    table = settings.read({"devices": devices | {"shutdown": ["true"]}})
    return examine(table, kind, "n0", FakeServer().machine)


def test_a_sound_server_is_described_and_left_as_it_was():
    server = FakeServer()
    findings = survey(server.machine)
    assert set(states(findings).values()) == {"ok"}
    assert findings[-1].detail == "NVIDIA H200, draws 650 W, limit 700 W, range 200 to 700 W"
    assert (server.cpu_limits_w, server.gpu_limits_w) == ([420] * 2, [700] * 4)


def test_a_locked_cpu_and_a_driver_that_may_unload_are_warned_of():
    server = FakeServer()
    server.powercap.cpus[0].locked = True
    server.nvml.persistent = False
    found = states(survey(server.machine))
    assert found["intel-rapl:0 (package-0)"] == found["GPU 0"] == "warning"


def test_amd_cpus_have_meters_only():
    found = states(survey(FakeServer(amd=True).machine))
    assert (found["CPU meters"], found["CPUs"]) == ("ok", "absent")


def test_a_site_file_that_claims_too_much_fails():
    assert states(examined(CHIPS))["server cap"] == "ok"
    for claim in ({"gpus": 8, "rest_w": 500}, {"gpus": 4, "rest_w": 1500}):
        assert states(examined({"types": {"gpu": claim}}))["server"] == "failed"


def test_a_switch_that_belongs_to_another_server_fails(bmc, tmp_path):
    devices = {"types": {"cpu": {"redfish": True}}, "redfish": redfish_table(bmc, tmp_path)}
    assert states(examined(devices, CPU))["power switch"] == "ok"
    bmc.resources[SYSTEM]["PowerState"] = "Off"
    assert states(examined(devices, CPU))["power switch"] == "failed"
