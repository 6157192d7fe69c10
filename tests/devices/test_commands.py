"""`wattlease doctor` and `wattlease calibrate`, as processes, on a server with a fake BMC."""

import json
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

from tests.devices.fakes import RESET, eventually
from tests.devices.sites import redfish_table

WATTLEASE = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]


@pytest.fixture
def site_file(bmc, tmp_path):
    ports = iter(f"127.0.0.1:{port}" for port in range(7400, 7500))
    site = {
        "name": "bench",
        "server_types": [{"name": "cpu", "idle_w": 200, "min_cap_w": 400, "peak_w": 1000}],
        "workloads": [{"name": "any", "server_type": "cpu", "busy_w": 900, "slowdown": 0.5}],
        "servers": [{"names": "n0", "type": "cpu", "hall": "a", "rack": "a1"}],
        "controllers": [{"name": "c", "address": next(ports), "api": next(ports)}],
        "relays": [{"name": name, "address": next(ports)} for name in ("r0", "r1")],
        "stores": [{"name": name, "address": next(ports)} for name in ("s0", "s1")],
        "devices": {
            "shutdown": ["true"],
            "types": {"cpu": {"redfish": True}},
            "redfish": redfish_table(bmc, tmp_path),
        },
    }
    path = tmp_path / "site.toml"
    path.write_text(tomli_w.dumps(site))
    return path


def calibration(bmc, site_file, watch):
    """The BMC reads 900 W while the load runs, 250 W while it does not, and never over a limit."""
    pid_file, answer = site_file.with_name("pid"), bmc.answer

    def metered(*request):
        pid = pid_file.read_text().strip() if pid_file.exists() else ""
        stat = Path(f"/proc/{pid or 0}/stat")
        want_w = 900 if stat.exists() and stat.read_text().split()[2] != "T" else 250
        control = bmc.resources[bmc.power_path]["PowerControl"][0]
        control["PowerConsumedWatts"] = min(want_w, bmc.limit["LimitInWatts"] or want_w)
        return answer(*request)

    bmc.answer = metered
    load = f"sh -c 'echo $$ >{pid_file}; exec sleep 600'"
    options = ["--server", "n0", "--load", load, "--watch", watch, "--rounds", "1"]
    return subprocess.Popen([*WATTLEASE, "calibrate", site_file, *options], stdout=subprocess.PIPE)


def test_doctor_reports_and_fails_a_server_that_cannot_be_capped(bmc, site_file):
    command = [*WATTLEASE, "doctor", site_file, "--server", "n0", "--format", "json"]
    found = dict(bmc.limit)
    findings = json.loads(subprocess.check_output(command))
    assert bmc.limit == found
    written = {(method, path) for method, path, _ in bmc.requests if method != "GET"}
    assert written == {("PATCH", bmc.power_path), ("POST", RESET)}
    assert bmc.sent("POST") == [{"ResetType": "On"}]
    assert {"subject": "server meter", "state": "ok", "detail": "810 W"} in findings
    bmc.limit["LimitException"] = "HardPowerOff"
    bmc.requests.clear()
    refused = subprocess.run(command[:-2], capture_output=True, text=True)
    assert (refused.returncode, "LogEventOnly" in refused.stdout) == (1, True)
    assert {path for method, path, _ in bmc.requests if method != "GET"} == {RESET}


def test_calibrate_prints_site_file_lines_and_restores_the_limit(bmc, site_file):
    printed, _ = calibration(bmc, site_file, "1500ms").communicate()
    lines = tomllib.loads(printed.decode())
    assert lines["server_types"] == [
        {"name": "cpu", "idle_w": 250, "min_cap_w": 400, "peak_w": 1000}
    ]
    assert set(lines["ratings"]) == {"cap_settle_s", "pause_settle_s", "meter_lag_s", "meter_noise"}
    assert bmc.limit["LimitInWatts"] is None


def test_a_terminated_calibration_restores_the_limit_and_ends_its_load(bmc, site_file):
    bmc.limit["LimitInWatts"] = 777
    pid_file = site_file.with_name("pid")
    with calibration(bmc, site_file, "60s") as process:
        assert eventually(lambda: bmc.limit["LimitInWatts"] == 1000 and pid_file.exists())
        assert eventually(pid_file.read_text)
        process.send_signal(signal.SIGTERM)
    assert (process.returncode, bmc.limit["LimitInWatts"]) == (143, 777)
    assert not Path(f"/proc/{pid_file.read_text().strip()}").exists()
