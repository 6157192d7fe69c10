import pytest
from msgspec.structs import replace

from tests.devices.fakes import SYSTEM, FakeServer
from tests.devices.sites import CHIPS, CPU, GPU, bmc_devices
from wattlease.devices import settings
from wattlease.devices.doctor import examine, examine_clocks, examine_quotas, survey
from wattlease.devices.factory import open_clock_locks
from wattlease.runner.cpu_cgroups import CpuHierarchy


def states(findings):
    return {finding.subject: finding.state for finding in findings}


def examined(devices, kind=GPU, server=None):
    table = settings.read({"devices": devices | {"shutdown": ["true"]}})
    return examine(table, kind, "n0", (server or FakeServer()).machine)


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
    devices = bmc_devices(bmc, tmp_path)
    assert states(examined(devices, CPU))["power switch"] == "ok"
    bmc.resources[SYSTEM]["PowerState"] = "Off"
    assert states(examined(devices, CPU))["power switch"] == "failed"


def failure(findings):
    return " ".join(finding.detail for finding in findings if finding.state == "failed")


def test_chips_are_tried_and_left_as_they_were():
    server = FakeServer()
    server.powercap.cpus[0].enabled = False
    lowest_w = []
    server.nvml.after_set = lambda: lowest_w.append(min(server.gpu_limits_w))
    assert failure(examined(CHIPS, server=server)) == ""
    assert (min(lowest_w), server.gpu_limits_w) == (665, [700] * 4)
    for cpu, enabled in zip(server.powercap.cpus, (False, True), strict=True):
        assert (cpu.limits_uw, cpu.enabled) == ([350_000_000, 420_000_000], enabled)


def test_a_chip_that_takes_no_limit_fails():
    locked, virtual = FakeServer(), FakeServer()
    locked.powercap.cpus[1].locked = True
    virtual.nvml.settable = False
    assert "BIOS" in failure(examined(CHIPS, server=locked))
    assert "GPU 0: Insufficient Permissions" in failure(examined(CHIPS, server=virtual))


@pytest.mark.parametrize("bmc", ["Power", "EnvironmentMetrics"], indirect=True)
@pytest.mark.parametrize(
    ("status", "cause"), [(403, "403 'so says"), (405, "405"), (500, "500"), (200, "did not keep")]
)
def test_a_bmc_that_takes_no_limit_fails(bmc, tmp_path, status, cause):
    bmc.writers[bmc.power_path] = lambda _: status
    assert cause in failure(examined(bmc_devices(bmc, tmp_path), CPU))


def test_a_bmc_that_states_no_range_must_take_the_lowest_cap(bmc, tmp_path):
    devices = bmc_devices(bmc, tmp_path)
    assert failure(examined(devices, CPU)) == ""
    assert "250 is out of range" in failure(examined(devices, replace(CPU, min_cap_w=250)))


@pytest.mark.parametrize("bmc", ["EnvironmentMetrics"], indirect=True)
def test_a_limit_in_force_is_lowered_a_little_and_put_back(bmc, tmp_path):
    bmc.limit.update(SetPoint=800, ControlMode="Automatic")
    assert failure(examined(bmc_devices(bmc, tmp_path), CPU)) == ""
    assert [body["PowerLimitWatts"]["SetPoint"] for body in bmc.sent("PATCH")] == [760, 800]


def test_a_limit_that_is_stored_and_not_held_fails(bmc, tmp_path):
    bmc.limit["LimitInWatts"] = 500
    assert "810 W under a limit of 500 W" in failure(examined(bmc_devices(bmc, tmp_path), CPU))


def test_a_reading_that_the_agent_would_reject_fails(bmc, tmp_path):
    bmc.resources[bmc.power_path]["PowerControl"][0]["PowerConsumedWatts"] = 20
    assert "far outside" in failure(examined(bmc_devices(bmc, tmp_path), CPU))


OWN = settings.read({"devices": CHIPS}).types["gpu"]


def test_the_gpus_throttle_is_tried_and_undone(tmp_path):
    server, locks = FakeServer(), []
    server.nvml.after_set = lambda: locks.append(server.nvml.boards[0].lock_mhz)
    assert states(examine_clocks(OWN, tmp_path / "note", server.machine)) == {"GPU throttle": "ok"}
    assert (345, 1875) in locks and not any(board.lock_mhz for board in server.nvml.boards)


def test_a_throttle_in_force_is_left_alone(tmp_path):
    server = FakeServer()
    open_clock_locks(OWN, tmp_path / "note", server.machine).set_share(0.5)
    [finding] = examine_clocks(OWN, tmp_path / "note", server.machine)
    assert "50% of 1980 MHz" in finding.detail and server.nvml.boards[0].lock_mhz == (345, 990)


def test_clocks_that_cannot_be_locked_or_a_power_floor_are_warned_of(tmp_path):
    virtual, smoothed = FakeServer(), FakeServer()
    virtual.nvml.settable, smoothed.nvml.boards[1].floor_w = False, 630
    for server, cause in (virtual, "Permissions"), (smoothed, "floor of 630 W"):
        [finding] = examine_clocks(OWN, tmp_path / cause, server.machine)
        assert finding.state == "warning" and cause in finding.detail
        assert not (tmp_path / cause).exists()
    assert "lowest cap is" in failure(examined(CHIPS, replace(GPU, min_cap_w=1700), smoothed))


def test_a_switch_that_may_only_be_read_is_warned_of(bmc, tmp_path):
    bmc.reset_answer = 403, {}
    assert states(examined(bmc_devices(bmc, tmp_path), CPU))["power-on"] == "warning"


@pytest.mark.parametrize(
    ("mount", "file", "text", "state"),
    [
        ("cgroup2 rw", "cgroup.controllers", "cpuset cpu io memory", "ok"),
        ("cgroup2 rw", "cgroup.controllers", "cpuset memory", "warning"),
        ("cgroup rw,cpu,cpuacct", "cpu.cfs_quota_us", "-1", "ok"),
        ("cgroup rw,cpu,cpuacct", "cpu.shares", "1024", "warning"),
        ("tmpfs rw", "other", "", "warning"),
    ],
)
def test_a_kernel_that_gives_no_cpu_quota_is_warned_of(tmp_path, mount, file, text, state):
    (tmp_path / file).write_text(text)
    assert examine_quotas(CpuHierarchy(f"none {tmp_path} {mount} 0 0")).state == state
