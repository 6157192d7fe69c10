"""`ServerPower`, as the agent and the guard use it."""

import subprocess
import sys
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from tests.agent.fakes import KIND, Bench, Machine
from tests.devices.fakes import FakeServer, eventually
from tests.devices.sites import CHIPS, CPU, GPU, redfish_table
from wattlease.agent.capping import STUCK_AFTER, Capper
from wattlease.devices import power as power_module
from wattlease.devices.factory import open_power
from wattlease.devices.power import ServerPower
from wattlease.model import leases
from wattlease.model.ports import DeviceError
from wattlease.model.timing import Ratings


def failure(call) -> str:
    try:
        call()
    except DeviceError as error:
        return str(error)
    return ""


def chip_power(server, **more):
    return open_power({"devices": CHIPS | more}, GPU, "n0", server.machine)


def bmc_power(bmc, folder):
    devices = {"types": {"cpu": {"redfish": True}}, "redfish": redfish_table(bmc, folder)}
    return open_power({"devices": devices}, CPU, "n0")


def reads_under(power, most_w):
    return eventually(lambda: not failure(power.read_w) and power.read_w() < most_w)


def test_the_agents_check_mends_a_cap_that_other_software_reset():
    server = FakeServer(time)
    with closing(chip_power(server)) as power:
        capper = Capper(Ratings(), power)
        capper.set(2500, 0.0)
        assert reads_under(power, 2550)
        server.nvml.boards[0].limit_mw = 700_000
        assert eventually(lambda: power.read_w() > 2700)
        capper.check(10.0)
        assert capper.over
        assert reads_under(power, 2550)


def test_the_agents_old_cap_does_not_undo_the_guards():
    server = FakeServer(time)
    with closing(chip_power(server)) as agent:
        agent.set_cap(4100)
        assert eventually(lambda: server.cpu_limits_w == [350, 350])
        with closing(chip_power(server)) as guard:
            guard.set_cap(1800)
        assert reads_under(agent, 1850)
        time.sleep(0.6)
        assert max(server.gpu_limits_w) < 250


def test_a_cap_that_fails_is_raised_and_the_meter_still_reads():
    server = FakeServer(time)
    server.powercap.cpus[0].locked = True
    power = chip_power(server)
    assert eventually(lambda: "BIOS" in failure(lambda: power.set_cap(2500)))
    assert reads_under(power, 4100)
    server.powercap.cpus[0].locked = False
    assert eventually(lambda: not failure(lambda: power.set_cap(2500)))
    power.close()


def test_a_type_without_devices_can_be_neither_capped_nor_metered():
    power = open_power({}, GPU, "n0", FakeServer().machine)
    assert eventually(lambda: "no [devices.types.gpu]" in failure(power.read_w))
    assert eventually(lambda: "no [devices.types.gpu]" in failure(lambda: power.set_cap(2000)))
    assert failure(power.close)


@pytest.mark.parametrize("cap_w", [0.0, -1.0, float("nan"), float("inf")])
def test_a_senseless_cap_changes_nothing(cap_w):
    server = FakeServer(time)
    with closing(chip_power(server)) as power:
        assert "is no cap" in failure(lambda: power.set_cap(cap_w))
    assert server.gpu_limits_w == [700] * 4


def test_a_hung_bmc_holds_no_call_up_and_its_reading_goes_stale(bmc, tmp_path):
    with closing(bmc_power(bmc, tmp_path)) as power:
        assert reads_under(power, 811)
        bmc.answering.clear()
        power.set_cap(600)
        assert bmc.limit["LimitInWatts"] is None
        assert eventually(lambda: failure(power.read_w))
        bmc.answering.set()
        assert eventually(lambda: not failure(lambda: power.set_cap(500)))
        assert eventually(lambda: bmc.limit["LimitInWatts"] == 500)


def test_a_cap_that_is_answered_late_does_not_make_a_server_stuck():
    back = threading.Event()
    control = SimpleNamespace(
        hung_calls=0, sample_s=600, draw_w=lambda: 2000, set_cap=lambda _: back.wait()
    )
    with closing(ServerPower(control, GPU, ())) as power:
        assert reads_under(power, 2001)
        capper = Capper(Ratings(), power)
        capper.set(1800, 0.0)
        capper.check(capper.settled_at)  # The meter lags, which is one failure.
        capper.set(2500, capper.settled_at)
        time.sleep(1.1)
        capper.check(capper.settled_at)
        back.set()
        capper.check(capper.settled_at)
        assert not capper.stuck


@pytest.mark.parametrize("answered_after", [0, 1, 2, None])
def test_a_low_reading_from_before_a_cap_that_hangs_proves_nothing(answered_after):
    back, check_s = threading.Event(), Ratings().cap_check_s
    control = SimpleNamespace(
        hung_calls=0, sample_s=600, draw_w=lambda: 2000, set_cap=lambda _: back.wait()
    )
    with closing(ServerPower(control, GPU, ())) as power:
        assert reads_under(power, 2001)
        capper, stuck = Capper(Ratings(), power), []
        capper.set(2500, 0.0)
        for checks in range(STUCK_AFTER):
            if checks == answered_after:
                back.set()
                assert eventually(lambda: not power.cap_pending())
            capper.check((checks + 1) * check_s)
            stuck.append(capper.stuck)
        back.set()
        assert stuck == [False, False, answered_after is None]
        assert eventually(lambda: not power.cap_pending())
        for _ in range(2):
            capper.check(capper.settled_at)
        assert not capper.stuck


def test_a_hung_chip_is_a_device_error_if_no_thread_can_take_over(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    control = SimpleNamespace(hung_calls=0, sample_s=600, draw_w=lambda: 2000, set_cap=bool)
    with closing(ServerPower(control, GPU, ())) as power, monkeypatch.context() as patched:
        control.hung_calls = 1
        patched.setattr(threading.Thread, "start", refuse)
        assert "no thread" in failure(power.read_w)


def test_a_raise_that_waited_too_long_is_dropped(bmc, tmp_path):
    power = bmc_power(bmc, tmp_path)
    bmc.answering.clear()
    asked = len(bmc.requests)
    assert eventually(lambda: len(bmc.requests) > asked)
    power.set_cap(1000)
    time.sleep(power_module.RAISE_EXPIRES_S + 0.1)
    bmc.answering.set()
    assert "too slow" in failure(power.close)
    assert bmc.sent("PATCH") == []


@pytest.mark.parametrize("wake", [ServerPower.read_w, lambda power: power.set_cap(2000)])
def test_sampling_rests_until_it_is_needed(wake):
    samples = []
    control = SimpleNamespace(
        hung_calls=0,
        sample_s=0.002,
        draw_w=lambda: samples.append(0) or 2000,
        set_cap=lambda _: None,
    )
    with closing(ServerPower(control, GPU, ())) as power:
        assert eventually(lambda: len(samples) == power_module.REST_SAMPLES)
        time.sleep(0.1)
        assert len(samples) == power_module.REST_SAMPLES
        failure(lambda: wake(power))
        assert eventually(lambda: len(samples) > power_module.REST_SAMPLES)


def test_a_reading_of_nothing_is_an_error(bmc, tmp_path):
    bmc.resources[bmc.power_path]["PowerControl"][0]["PowerConsumedWatts"] = 0
    with closing(bmc_power(bmc, tmp_path)) as power:
        assert eventually(lambda: "far outside" in failure(power.read_w))


def test_shutting_down_runs_the_command_once_and_reports_a_failure(tmp_path):
    mark = tmp_path / "down"
    with closing(chip_power(FakeServer(time), shutdown=["sh", "-c", f"echo >>{mark}"])) as power:
        power.shut_down()
        assert eventually(mark.exists)
        power.shut_down()
    assert mark.read_text() == "\n"
    with closing(chip_power(FakeServer(time), shutdown=["false"])) as power:
        assert eventually(lambda: "exited with 1" in failure(power.shut_down))
    with closing(chip_power(FakeServer(time), shutdown=[str(tmp_path / "none")])) as power:
        assert "No such file" in failure(power.shut_down)


def test_the_factory_loads_nothing_heavy():
    script = "import sys, wattlease.devices.factory; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    heavy = {"numpy", "typer", "rich", "aiohttp", "httpx", "asyncio", "pynvml", "pymodbus", "ssl"}
    assert not heavy & set(loaded)


def test_a_server_reads_stuck_only_once_its_bmcs_first_reading_is_overdue(monkeypatch):
    monkeypatch.setattr(power_module, "OPEN_WAIT_S", 0)
    answered, machine = threading.Event(), Machine()
    bmc = SimpleNamespace(hung_calls=0, sample_s=1, draw_w=lambda: answered.wait() and 400)
    with closing(ServerPower(bmc, KIND, ())) as slow:
        machine.read_w = slow.read_w
        try:
            (bench := Bench(machine)).wait(10)
            waiting = {report.flags & (leases.STUCK | leases.BLIND) for report in bench.reports}
            monkeypatch.setattr(power_module, "ANSWER_S", 0)
            bench.wait(1)
        finally:
            answered.set()
    assert waiting == {leases.BLIND} and bench.report.flags & leases.STUCK


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lease_lifts_the_caps_of_devices_that_only_a_former_type_had(tmp_path, restarts):
    def cap(watts):
        power.set_cap(watts)
        assert eventually(lambda: not power.cap_pending())

    server, types = FakeServer(), {"cpu": {"rapl": "cap", "rest_w": "100W", "uncapped_gpus": 4}}
    free_w, rest = sum(server.gpu_limits_w), ("n0", server.machine, None, tmp_path)
    power = open_power({"devices": {"types": CHIPS["types"] | types}}, GPU, *rest)
    cap(GPU.min_cap_w)
    if restarts:  # With a site file that no longer has the old type.
        power.close()
        power = open_power({"devices": {"types": types}}, CPU, *rest)
    with closing(power):
        power.follow(CPU)
        cap(CPU.peak_w - 100)
        assert sum(server.gpu_limits_w) < free_w / 2
        cap(CPU.peak_w)
    assert sum(server.gpu_limits_w) == free_w


def test_a_former_types_device_that_has_been_taken_out_fails_no_cap(tmp_path):
    (tmp_path / "redfish-1").touch()
    with closing(
        open_power({"devices": CHIPS}, GPU, "n0", FakeServer().machine, None, tmp_path)
    ) as power:
        power.set_cap(GPU.peak_w)
        assert eventually(lambda: not power.cap_pending())
