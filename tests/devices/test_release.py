"""`wattlease release`, after a real guard has capped a server that has a fake BMC."""

import os
import subprocess
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import pytest

from tests.daemons.test_installed import light
from tests.devices.fakes import FakeServer, eventually
from tests.devices.sites import CHIPS, GPU
from tests.devices.test_commands import WATTLEASE, site_file  # noqa: F401
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import (
    advances,
    is_throttled,
    pause,
    scan,
    throttle,
    throttle_of,
)
from wattlease.config import sitefile
from wattlease.control.servers.release_spread import release_spread_s
from wattlease.daemons.assignments import AssignmentFile
from wattlease.daemons.release import free_job, restore_limits
from wattlease.devices import settings
from wattlease.devices.bmc_control import BmcControl
from wattlease.devices.factory import open_control
from wattlease.devices.found_limits import FoundLimits, RecordingControl
from wattlease.devices.redfish import BmcRefusedError
from wattlease.model.ports import DeviceError
from wattlease.model.roster import Assignment

ROOT = os.geteuid() == 0


class Server:
    def __init__(self, bmc, site):
        self.bmc, self.site, self.state = bmc, site, site.parent / "state"
        subprocess.run([*WATTLEASE, "init", site], cwd=site.parent, check=True)
        keys = site.parent / "secrets/nodes/n0"
        self.options = ["--site", site, "--keys", keys, "--state", self.state]

    @contextmanager
    def guarded(self):
        watchdog = ["--watchdog", self.site.with_name("watchdog")]
        with subprocess.Popen([*light("guard"), *self.options, *watchdog]) as guard:
            try:
                eventually(lambda: self.bmc.limit["LimitInWatts"] == 400)
                yield
            finally:
                guard.terminate()

    def release(self, *more):
        command = [*WATTLEASE, "release", *self.options, "--spread", "0.1s", *more]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, " ".join((done.stdout + done.stderr).split())


def test_the_command_needs_root_stopped_daemons_and_no_commitment(bmc, site_file):  # noqa: F811
    bmc.limit["LimitInWatts"] = 850
    server = Server(bmc, site_file)
    with server.guarded():
        code, said = server.release("--force")
    assert code == 2 and ("systemctl stop" if ROOT else "only root") in said
    file = AssignmentFile(server.state)
    file.write(Assignment.of(sitefile.load(site_file), 0))
    file.write_terms(True, 60.0)
    code, said = server.release()
    assert code != 0 and ("--force" if ROOT else "only root") in said
    assert bmc.limit["LimitInWatts"] == 400
    if ROOT:
        assert server.release("--force")[0] == 0
        assert bmc.limit["LimitInWatts"] == 850
        bmc.limit["LimitInWatts"] = 700
        file.write_terms(False, 60.0)
        with server.guarded():
            pass
        assert server.release()[0] == 0
        assert bmc.limit["LimitInWatts"] == 700


@pytest.fixture
def control():
    return open_control(settings.read({"devices": CHIPS}), "gpu", "n0", FakeServer().machine)


def test_the_limits_from_before_the_first_cap_come_back_whoever_capped_since(control, tmp_path):
    control.set_cap(3000)
    before, found = control.limits(), FoundLimits(tmp_path)
    found.mark_untouched()
    for cap_w in (1800, 2500, 1800):
        RecordingControl(control, FoundLimits(tmp_path)).set_cap(cap_w)
    assert control.limits() != before
    for _ in range(2):
        restore_limits(control, found, GPU, print)
        assert control.limits() == before


@pytest.mark.parametrize("earlier_release", [True, False])
def test_our_own_cap_is_never_taken_for_the_one_from_before(control, tmp_path, earlier_release):
    def unreadable():
        raise DeviceError("the driver is not loaded yet")

    control.set_cap(GPU.peak_w)
    highest, found = control.limits(), FoundLimits(tmp_path)
    if not earlier_release:
        found.mark_untouched()
    RecordingControl(SimpleNamespace(limits=unreadable, set_cap=control.set_cap), found).set_cap(
        1800
    )
    RecordingControl(control, found).set_cap(1800)
    restore_limits(control, found, GPU, print)
    assert control.limits() == highest


@pytest.mark.parametrize("mode", ["slice", "freeze", "step"])
def test_every_kind_of_pause_and_the_throttle_are_ended_and_the_job_kept(yard, mode):  # noqa: F811
    [runner] = yard.launch_gang(yard.stepper(pause=mode))
    assert advances(runner)
    pause(runner)
    throttle(runner)
    free_job(yard.runner(), print)
    assert not scan(runner).paused and advances(runner) and throttle_of(runner).share() == 1
    eventually(lambda: not is_throttled(runner))


@pytest.mark.parametrize(("servers", "ramp_mw_per_s"), [(12_000, 1.0), (200, 0.05), (8, 0.02)])
def test_a_whole_site_released_at_once_keeps_to_its_ramp(servers, ramp_mw_per_s):
    rng = np.random.default_rng(servers)
    peak_w = rng.choice([1000.0, 6500.0], servers)
    site = SimpleNamespace(ramp_mw_per_s=ramp_mw_per_s, ramp_mw_per_min=None)
    spread_s = release_spread_s(SimpleNamespace(site=site, peak_w=peak_w, idle_w=peak_w / 6))
    draws = (rng.uniform(0, spread_s, servers).astype(int) for _ in range(100))
    worst_w = [np.bincount(seconds, peak_w * 5 / 6).max() for seconds in draws]
    assert 0.4 < np.quantile(worst_w, 0.95) / (ramp_mw_per_s * 1e6) <= 1


def test_a_cap_that_outlasted_a_reinstall_is_not_put_back(control, tmp_path):
    control.set_cap(GPU.peak_w)
    highest, found = control.limits(), FoundLimits(tmp_path)
    control.set_cap(GPU.min_cap_w)
    found.mark_untouched()
    RecordingControl(control, found).set_cap(GPU.min_cap_w)
    restore_limits(control, found, GPU, print)
    assert control.limits() == highest


def test_a_limit_is_restored_though_one_of_its_places_refuses():
    shown = {"on": True}

    def refuse(_):
        raise BmcRefusedError("null is of the wrong type")

    def place(path, restore):
        return SimpleNamespace(path=path, restore=restore, read=shown.copy, settings=dict)

    control = BmcControl(None, None)
    places = [place("Power", refuse), place("Metrics", shown.update)]
    control._found = SimpleNamespace(limits=places)
    control.restore({each.path: {"on": False} for each in places})
    assert shown == {"on": False}
    with pytest.raises(DeviceError, match="wrong type"):
        control.restore({"Power": {"on": True}})


def test_the_owners_limits_come_back_each_time_that_one_agent_lets_go(control, tmp_path):
    found = FoundLimits(tmp_path)
    found.mark_untouched()
    agents = RecordingControl(control, found)
    for own_w in (3000, 2800):
        control.set_cap(own_w)
        before = control.limits()
        agents.set_cap(1800)
        restore_limits(agents, found, GPU, print)
        assert control.limits() == before


@pytest.mark.parametrize("our_w", [GPU.min_cap_w, 3000])
def test_a_device_that_ignores_the_release_fails_it_and_keeps_the_owners_limits(
    control, tmp_path, monkeypatch, our_w
):
    control.set_cap(3600)
    before, found = control.limits(), FoundLimits(tmp_path)
    found.mark_untouched()
    RecordingControl(control, found).set_cap(our_w)
    with monkeypatch.context() as deaf:
        for method in "set_cap", "restore":
            deaf.setattr(control, method, lambda _: None)
        with pytest.raises(DeviceError, match="still shows"):
            restore_limits(control, found, GPU, print)
    restore_limits(control, found, GPU, print)
    assert control.limits() == before


def test_the_owners_limit_comes_back_on_a_device_that_shows_it_late(control, tmp_path, monkeypatch):
    control.set_cap(3000)
    before, found = control.limits(), FoundLimits(tmp_path)
    found.mark_untouched()
    RecordingControl(control, found).set_cap(GPU.peak_w)
    stale, limits = [control.limits()] * 3, control.limits
    monkeypatch.setattr(control, "limits", lambda: stale.pop() if stale else limits())
    restore_limits(control, found, GPU, print)
    assert limits() == before
