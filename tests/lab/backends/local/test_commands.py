"""`drill` and `up`, run as a user runs them."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import pytest

from wattlease_lab.record import EventAnswer, FaultLine, read_record

WATTLEASE = str(Path(sys.executable).with_name("wattlease"))
SCENARIOS = Path(__file__).parents[4] / "scenarios"
SITE = """
name = "tiny"
seed = 1
duration_s = {duration_s}
site = {{ halls = 2, controllers = 3, stores = 3, rack_size = 2, ramp_mw_per_s = 0.1 }}
server_types = [
  {{ name = "gpu", count = 24, idle_w = 1150, min_cap_w = 4650, peak_w = 7400, boot_s = 3 }},
]
workloads = [{{ name = "training", server_type = "gpu", busy_w = 6550, slowdown = 0.5 }}]
jobs = [
  {{ workload = "training", count = 4, nodes = 2, checkpoint_every_s = 10 }},
  {{ workload = "training", count = 12, checkpoint_every_s = 10 }},
  {{ workload = "training", count = 1, arrive_s = 1, work_s = 1 }},
]
"""
ONE_EVENT = """
faults = [{ on_accept = "big", kind = "kill", target = "leader", for_s = 2 }]
[[events]]
id = "big"
at_s = 10
drop_mw = 1
deadline_s = 2
hold_s = 3
take_offer = true
expect = "%s"
"""
EVERY_FAULT = """
faults = [
  { at_s = 1, kind = "cut", target = "agent", pick = "hottest", for_s = 12 },
  { at_s = 1, kind = "pause", target = "agent", pick = "racks", count = 2, for_s = 12 },
  { at_s = 1, kind = "kill", target = "agent", pick = "hall", for_s = 12 },
  { at_s = 2, kind = "rollback", target = "follower", for_s = 2 },
  { at_s = 2, kind = "wipe", target = "store", for_s = 2 },
  { at_s = 3, kind = "pause", target = "relay", for_s = 3 },
  { at_s = 10, kind = "wipe", target = "leader", for_s = 2 },
  { at_s = 15, kind = "crash", target = "agent", count = 2, for_s = 1 },
  { at_s = 18, kind = "cut", target = "leader", for_s = 2 },
  { at_s = 22, kind = "loss", target = "network", share = 0.05, for_s = 3 },
  { at_s = 26, kind = "rollback", target = "store", for_s = 2 },
]
"""


@pytest.fixture
def folder() -> Iterator[Path]:
    """Unlike pytest's own, one that a job can pass through as another user."""
    with TemporaryDirectory() as name:
        os.chmod(name, 0o711)
        yield Path(name)


def scenario(folder: Path, duration_s: float, rest: str = "") -> str:
    (folder / "tiny.toml").write_text(SITE.format(duration_s=duration_s) + rest)
    return str(folder / "tiny.toml")


def start(folder: Path, *arguments: str) -> subprocess.Popen[str]:
    (folder / "temporary").mkdir()
    return subprocess.Popen(
        [WATTLEASE, *arguments],
        cwd=folder,
        env={**os.environ, "TMPDIR": str(folder / "temporary")},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def drill(folder: Path, *arguments: str) -> tuple[int, str]:
    with start(folder, "drill", *arguments, "--out", "out") as process:
        printed = process.communicate()[0]
    assert not any((folder / "temporary").iterdir())
    return process.returncode, printed


def history(folder: Path, kind: str) -> list[dict]:
    lines = map(json.loads, (folder / "out/history.jsonl").read_text().splitlines())
    return [line for line in lines if line["type"] == kind]


def test_an_invalid_scenario_exits_2_and_writes_nothing(folder):
    exit_code, printed = drill(folder, scenario(folder, 5, "colour = 1"))
    assert exit_code == 2
    assert "colour" in printed
    assert not (folder / "out").exists()


@pytest.mark.main_job
def test_an_offer_is_taken_and_kept_through_the_leaders_death(folder):
    exit_code, printed = drill(folder, scenario(folder, 17, ONE_EVENT % "refuse"))
    assert exit_code == 0, printed
    refused, accepted = history(folder, "event_answer")
    assert (accepted["id"], accepted["result"]) == ("big-offer", "accepted")
    assert history(folder, "event_sent")[1]["drop_mw"] == refused["feasible_mw"]
    assert history(folder, "fault")[0]["t_s"] >= accepted["t_s"]
    assert len({read["controller"] for read in history(folder, "status_read")}) == 3
    assert [stop["why"] for stop in history(folder, "instance_stop")] == ["done"]
    figures = json.loads((folder / "out/figures.json").read_text())
    assert figures["figures"]["events"][1]["delivery"] >= 1
    assert figures["elections"] >= 1
    assert [event["id"] for event in figures["times"]["events"]] == ["big", "big-offer"]
    assert "Where the time of big-offer went" in printed and "COMPUTING  KERNEL  DISK" in printed


@pytest.mark.full
def test_an_unexpected_answer_exits_1(folder):
    exit_code, printed = drill(folder, scenario(folder, 17, ONE_EVENT % "accept"))
    assert exit_code == 1
    assert "accept was expected" in printed


@pytest.mark.full
@pytest.mark.parametrize("agents_per_process", [1, 10])
def test_every_kind_of_fault(folder, agents_per_process):
    path = scenario(folder, 45, EVERY_FAULT)
    exit_code, printed = drill(folder, path, f"--agents-per-process={agents_per_process}")
    assert exit_code == 0, printed
    assert len(history(folder, "fault")) == 22
    assert max(audit["leaseless"] for audit in history(folder, "lease_audit")) >= 3
    assert "crashed" in {stop["why"] for stop in history(folder, "instance_stop")}


@pytest.mark.full
@pytest.mark.parametrize("name", ["small", pytest.param("halvard", marks=pytest.mark.cores(5))])
def test_a_shipped_scenario_passes(folder, name):
    exit_code, printed = drill(folder, str(SCENARIOS / f"{name}.toml"))
    assert exit_code == 0, printed


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_a_drill_that_is_stopped(folder, number):
    with start(folder, "drill", scenario(folder, 60), "--out", "out") as process:
        # A plant, a launcher, eight daemons, and an agent and a guard for each server.
        while len(family := psutil.Process(process.pid).children(recursive=True)) < 2 + 8 + 48:
            assert process.poll() is None, process.stdout.read()
            time.sleep(0.1)
        family[-1].suspend()
        process.send_signal(number)
    deadline = time.monotonic() + 60
    while any(map(is_alive, family)) and time.monotonic() < deadline:
        time.sleep(0.1)
    assert not any(map(is_alive, family))
    assert not any((folder / "temporary").iterdir())


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.main_job
def test_up_serves_the_command_line_and_stops_its_real_jobs(folder):
    with start(folder, "up", scenario(folder, 1), "--real-jobs") as process:
        try:
            export = next(line for line in process.stdout if "export" in line)
            config = ["--config", export.strip().partition("=")[2]]
            submit = ["job", "submit", *config, "--workload", "training", "--", "sleep", "600"]
            script = f'{next(process.stdout)}wattlease "$@"'
            subprocess.run(["sh", "-c", script, "sh", *submit], check=True)
            while not (sleepers := jobs_under(folder)):
                time.sleep(0.1)
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()
    assert process.returncode == 0
    assert not any(map(is_alive, sleepers))
    assert not any((folder / "temporary").iterdir())


FLEET = """
name = "three"
seed = 1
duration_s = 30
sites = [{ scenario = "tiny.toml", count = 3, round_trip_ms = 80 }]
events = [
  { id = "cut", at_s = 11, drop_mw = 0.04, deadline_s = 10, hold_s = 5, expect = "accept" },
  { id = "b", site = 2, at_s = 14, drop_mw = 0.03, deadline_s = 5, hold_s = 5, expect = "accept" },
]
faults = [
  { at_s = 1, kind = "rollback", target = "fleet_controller", for_s = 2 },
  { at_s = 10.9, kind = "cut", target = "link", site = 2, for_s = 12 },
  { on_accept = "cut", kind = "kill", target = "fleet_leader", for_s = 2 },
  { on_accept = "cut", kind = "kill", target = "leader", site = 0, for_s = 2 },
]
"""


def fleet(folder: Path) -> list[str]:
    scenario(folder, 1)
    (folder / "fleet.toml").write_text(FLEET)
    return [str(folder / "fleet.toml"), "--agents-per-process", "12"]


@pytest.mark.full
@pytest.mark.cores(4)
def test_a_fleet_keeps_an_event_and_its_cut_site_hears_nothing_of_it(folder):
    with start(folder, "drill", *fleet(folder), "--out", str(folder / "out")) as process:
        said = process.communicate()
    assert process.returncode == 0, said
    record = read_record(folder / "out")
    before, asked = record.meter.between(5, 10), record.meter.between(12, 14)
    assert asked.power_w(2).min() > 0.99 * before.power_w(2).min()
    assert {x.site for x in record.lines(FaultLine)} == {None, 0, 2}
    assert record.lines(EventAnswer)[0].t_s > 11.08
    assert not any((folder / "temporary").iterdir())


@pytest.mark.full
@pytest.mark.cores(4)
def test_up_starts_a_fleet_that_its_sites_have_joined(folder):
    with start(folder, "up", *fleet(folder)) as process:
        try:
            export = next(line for line in process.stdout if "export" in line)
            config = ["--config", export.strip().partition("=")[2]]
            status = subprocess.check_output([WATTLEASE, "status", *config, "--format", "json"])
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()
    assert (process.returncode, len(json.loads(status)["sites"])) == (0, 3)
    assert not any((folder / "temporary").iterdir())


def jobs_under(folder: Path) -> list[psutil.Process]:
    return [
        process
        for process in psutil.process_iter(["name", "cwd"])
        if process.info["name"] == "sleep" and str(folder) in (process.info["cwd"] or "")
    ]
