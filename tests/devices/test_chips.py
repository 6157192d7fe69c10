import threading

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.devices.fakes import WRAP_UJ, FakeClock, FakeServer
from tests.devices.sites import CHIPS
from wattlease.devices import rapl
from wattlease.devices import settings as device_settings
from wattlease.devices.factory import open_control
from wattlease.devices.split import ChipDemand, split
from wattlease.model.ports import DeviceError

REST_W = 500
MEMORY_W = 40


def control_of(server, devices=CHIPS):
    control = open_control(device_settings.read({"devices": devices}), "gpu", "n0", server.machine)
    control.draw_w()
    server.clock.sleep(0.25)
    return control


def most_w(server):
    return REST_W + MEMORY_W + sum(server.cpu_limits_w) + sum(server.gpu_limits_w)


watts = st.floats(0, 1000)
claims = st.builds(lambda low, want, span: ChipDemand(low, want, low + span), watts, watts, watts)


@settings(derandomize=True)
@given(st.floats(0, 20_000), st.lists(claims, min_size=1, max_size=10))
def test_a_split_spends_the_budget_and_keeps_each_chip_in_range(budget_w, claims):
    limits_w = split(budget_w, claims)
    lowest_w, highest_w = sum(c.lowest_w for c in claims), sum(c.highest_w for c in claims)
    assert sum(limits_w) == pytest.approx(min(max(budget_w, lowest_w), highest_w), abs=1e-6)
    for limit_w, claim in zip(limits_w, claims, strict=True):
        assert claim.lowest_w <= limit_w <= claim.highest_w + 1e-9


def test_the_draw_counts_each_part_once():
    assert control_of(FakeServer()).draw_w() == pytest.approx(600 + MEMORY_W + 2600 + REST_W, 1e-3)


def test_a_cap_holds_the_whole_server():
    server = FakeServer()
    control = control_of(server)
    control.set_cap(2500)
    assert 2499 < most_w(server) <= 2500.01
    control.draw_w()
    server.clock.sleep(0.25)
    assert 2490 < control.draw_w() <= 2500.01
    assert len(set(server.gpu_limits_w)) == 1


def test_idle_cpus_leave_their_watts_to_the_gpus():
    server = FakeServer(cpu_w=80)
    control_of(server).set_cap(3200)
    assert server.cpu_limits_w == [175, 175]
    assert server.gpu_limits_w == pytest.approx([(3200 - REST_W - MEMORY_W - 350) / 4] * 4, 1e-3)


def test_watts_move_between_chips_without_passing_the_cap():
    server = FakeServer(cpu_w=80)
    control = control_of(server)
    control.set_cap(3200)
    for cpu in server.powercap.cpus:
        cpu.want_w = 350
    control.draw_w()
    server.clock.sleep(0.25)
    control.draw_w()
    sums_w = []
    server.nvml.after_set = lambda: sums_w.append(most_w(server))
    control.set_cap(3200)
    assert server.cpu_limits_w[0] > 250
    assert max(sums_w) <= 3200.1


def test_the_highest_cap_gives_no_more_than_the_default_limits():
    server = FakeServer()
    control_of(server).set_cap(9000)
    assert (server.cpu_limits_w, server.gpu_limits_w) == ([350] * 2, [700] * 4)


def test_a_cap_out_of_reach_is_an_error_and_leaves_the_lowest_limits():
    server = FakeServer()
    with pytest.raises(DeviceError, match="come to 1650 W"):
        control_of(server).set_cap(1200)
    assert (server.cpu_limits_w, server.gpu_limits_w) == ([175] * 2, [200] * 4)


def test_a_wrapping_counter_gives_the_right_power():
    server = FakeServer()
    server.powercap.cpus[0].energy_uj = WRAP_UJ - 100e6
    control = control_of(server)
    server.clock.sleep(1)
    assert control.draw_w() == pytest.approx(3740, 1e-3)
    assert server.powercap.cpus[0].energy_uj > WRAP_UJ


def test_a_gap_in_which_the_counter_wraps_twice_is_not_averaged():
    server = FakeServer()
    control = control_of(server)
    server.clock.sleep(2000)
    assert control.draw_w() == pytest.approx(3740, 1e-3)


def test_a_counter_that_is_reset_or_stands_still_is_an_error():
    server = FakeServer()
    server.powercap.cpus[0].energy_uj = 1e10
    control = control_of(server)
    server.powercap.cpus[0].energy_uj = 0
    with pytest.raises(DeviceError, match="jumped"):
        control.draw_w()
    server.powercap.cpus[0].want_w = 0
    with pytest.raises(DeviceError, match="stands still"):
        control.draw_w()


def test_a_disabled_limit_is_switched_on():
    server = FakeServer()
    server.powercap.cpus[0].enabled = False
    control_of(server).set_cap(2000)
    assert server.powercap.cpus[0].draw_w == server.powercap.cpus[1].draw_w < 300


def test_a_locked_cpu_is_an_error_and_the_rest_are_still_lowered():
    server = FakeServer()
    server.powercap.cpus[0].locked = True
    with pytest.raises(DeviceError, match="BIOS"):
        control_of(server).set_cap(2000)
    assert server.cpu_limits_w[1] < 300
    assert max(server.gpu_limits_w) < 400


def test_amd_cpus_are_metered_and_the_gpus_take_the_cap():
    server = FakeServer(amd=True)
    with pytest.raises(DeviceError, match="AMD"):
        control_of(server)
    metered = {"types": {"gpu": {"rapl": "meter", "gpus": 4, "rest_w": REST_W}}}
    control_of(server, metered).set_cap(2700)
    assert server.gpu_limits_w == pytest.approx([400] * 4, 1e-3)


def test_only_root_reads_the_counters():
    server = FakeServer()
    server.powercap.root = False
    with pytest.raises(DeviceError, match="only root"):
        control_of(server)


def test_powercap_is_read_and_written_as_files(tmp_path):
    zone = tmp_path / "intel-rapl:0"
    zone.mkdir()
    for name, text in {
        "name": "package-0",
        "enabled": 0,
        "constraint_0_name": "long_term",
        "constraint_0_power_limit_uw": 205_000_000,
        "constraint_0_max_power_uw": 205_000_000,
    }.items():
        (zone / name).write_text(f"{text}\n")
    (cpu,), _ = rapl.find_cpus(rapl.Sysfs(str(tmp_path)), FakeClock(), cap=True, lowest_w=90)
    cpu.set_limit(120)
    assert cpu.range_w() == (90, 205)
    assert (zone / "constraint_0_power_limit_uw").read_text() == "120000000"
    with pytest.raises(DeviceError, match="No such file"):
        rapl.find_cpus(rapl.Sysfs(str(tmp_path / "none")), FakeClock(), cap=True)


def test_older_gpus_give_the_plain_reading():
    server = FakeServer()
    server.nvml.instant = False
    assert control_of(server).draw_w() == pytest.approx(3740, 1e-3)


def test_the_gpus_are_found_again_after_the_driver_is_reloaded():
    server = FakeServer()
    control = control_of(server)
    control.set_cap(2500)
    server.nvml.unload()
    with pytest.raises(DeviceError, match="Driver Not Loaded"):
        control.draw_w()
    with pytest.raises(DeviceError, match="Driver Not Loaded"):
        control.set_cap(2500)
    assert server.cpu_limits_w == [175, 175]
    server.nvml.loaded = True
    assert control.draw_w() > 3000
    control.set_cap(2500)
    assert most_w(server) <= 2500.01


def test_a_limit_that_other_software_reset_is_set_again():
    server = FakeServer()
    control = control_of(server)
    control.set_cap(2500)
    server.nvml.boards[2].limit_mw = 700_000
    control.set_cap(2500)
    assert most_w(server) <= 2500.01


def test_a_lost_or_missing_gpu_is_an_error_not_a_lower_reading():
    server = FakeServer()
    control = control_of(server)
    server.nvml.boards[3].lost = True
    with pytest.raises(DeviceError, match="GPU 3: GPU is lost"):
        control.draw_w()
    server.nvml.boards.pop()
    with pytest.raises(DeviceError, match="shows 3 GPUs, but the site file says 4"):
        control.draw_w()


def test_the_limits_of_all_gpus_are_written_side_by_side():
    server = FakeServer()
    control = control_of(server)
    server.nvml.after_set = threading.Barrier(4, timeout=20).wait
    for cap_w, limit_w in (1700, 200), (4100, 700):
        control.set_cap(cap_w)
        assert server.gpu_limits_w == [pytest.approx(limit_w, abs=15)] * 4
