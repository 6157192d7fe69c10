"""A small real cluster whose caps save so little that an event has to pause jobs."""

import subprocess
import sys
import time
from pathlib import Path

from tests.ports import gang_ports
from tests.runner.harness import eventually
from wattlease.model.api import EventRequest
from wattlease.model.views import JobView
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import parse

PAUSE_SAVES_MW = 0.005
"""For each server."""
BASELINE_S = 12

SCENARIO = """
name = "real-jobs"
seed = 1
duration_s = 60
site = { halls = 1, controllers = 3, stores = 3, ramp_mw_per_s = 0.02, rack_size = 4 }
physics = { cap_stuck_share = 0 }

[[server_types]]
name = "gpu"
count = 8
idle_w = 1000
min_cap_w = 5800
peak_w = 6500

[[workloads]]
name = "w"
server_type = "gpu"
busy_w = 6000
slowdown = 0.5
"""


def real_cluster(logs: Path, **sections: dict) -> Sandbox:
    sections["jobs"] = gang_ports() | sections.get("jobs", {})
    return Sandbox(parse(SCENARIO), logs, Options(real_jobs=True, sections=sections))


def command_line(box: Sandbox, *words: str) -> list[str]:
    program = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]
    profile = box.cluster.folders.credentials.profile_file("operator")
    return ["env", f"WATTLEASE_CONFIG={profile}", *program, *words]


def wattlease(box: Sandbox, *words: str) -> str:
    done = subprocess.run(command_line(box, *words), capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def until(box: Sandbox, id: str, timeout_s: float = 60, **wanted: object) -> JobView:
    deadline = time.monotonic() + timeout_s
    while True:
        view = box.client.job(id)
        if all(getattr(view, name) == value for name, value in wanted.items()):
            return view
        assert time.monotonic() < deadline and view.state != "failed", (wanted, view)
        time.sleep(0.2)


def shed(box: Sandbox, servers: int, hold_s: float) -> None:
    """An event that only pausing this many servers can meet."""
    eventually(lambda: box.client.status().steady)
    time.sleep(BASELINE_S)
    drop_mw = (servers - 0.3) * PAUSE_SAVES_MW
    request = EventRequest("event", 10, hold_s, drop_mw=drop_mw)
    # A job that is slow to start is measured only after the site has first read steady.
    eventually(lambda: box.client.preview_event(request).accepted)
    event = box.client.submit_event(request)
    assert event.result == "accepted", event
