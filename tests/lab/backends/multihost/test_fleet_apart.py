"""A fleet's drill on three machines and their clients, each in a network namespace of its own."""

import json
import shutil
import subprocess
import time

import pytest

from tests.lab.backends.multihost.test_loopback import SCENARIO, WATTLEASE, spread

WARM_UP_S = 60
FLEET = """
name = "apart"
seed = 1
duration_s = 30
sites = [{ scenario = "tiny.toml", count = 3, round_trip_ms = 40 }]
events = [
  { id = "cut", at_s = 11, drop_mw = 0.04, deadline_s = 10, hold_s = 5, expect = "accept" },
  { id = "b", site = 2, at_s = 14, drop_mw = 0.03, deadline_s = 5, hold_s = 5, expect = "accept" },
]
faults = [
  { at_s = 10.9, kind = "cut", target = "link", site = 2, for_s = 12 },
  { on_accept = "cut", kind = "kill", target = "fleet_leader", for_s = 2 },
  { on_accept = "cut", kind = "kill", target = "leader", site = 0, for_s = 2 },
]
"""
PARTS = (
    "site = 0\ncontrollers = [0, 1]\nstores = [0, 1]\nrelays = [0]\nhalls = [0]",
    "site = 0\ncontrollers = [2]\nstores = [2]\nrelays = [1]\nhalls = [1]",
    "whole_sites = [1, 2]",
)
# The clients are on a bridge, and each machine waits for its own end of a cable to it.
SCRIPT = """
set -e
ip link set lo up; ip link add hub type bridge
ip addr add 10.9.0.100/24 dev hub; ip link set hub up
for n in 1 2 3; do
  unshare --net sh -ec "
    ip link add eth0 type veth peer name port$n netns $$
    ip addr add 10.9.0.$n/24 dev eth0; ip link set lo up; ip link set eth0 up
    exec $0 spread machine prepared m$n --init --data m$n --start $1 --out records" &
  machines="$machines $!"
  until ip link set port$n master hub up 2>/dev/null; do kill -0 $!; sleep 0.1; done
done
$0 spread clients prepared --start $1 --out records
for machine in $machines; do wait $machine; done
"""
ISOLATED = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]


@pytest.mark.full
@pytest.mark.cores(4)
def test_a_fleet_whose_machines_share_only_a_start_time_passes_a_drill(tmp_path):
    if not shutil.which("ip") or subprocess.run([*ISOLATED, "true"]).returncode:
        pytest.skip("this needs iproute2, and the right to make namespaces")
    (tmp_path / "tiny.toml").write_text(SCENARIO)
    (tmp_path / "fleet.toml").write_text(FLEET)
    (tmp_path / "machines.toml").write_text(
        "".join(
            f'[[machines]]\nname = "m{n}"\nhost = "10.9.0.{n}"\n'
            f"fleet_controllers = [{n - 1}]\n{x}\n"
            for n, x in enumerate(PARTS, 1)
        )
    )
    here = {"cwd": tmp_path, "check": True}
    files = "fleet.toml", "machines.toml", "--out", "prepared"
    subprocess.run(spread("prepare", *files, "--agents-per-process", 12), **here)
    subprocess.run([*ISOLATED, "sh", "-c", SCRIPT, WATTLEASE, str(time.time() + WARM_UP_S)], **here)
    subprocess.run(spread("judge", "prepared", "records", "--out", "merged"), **here)

    history = list(map(json.loads, (tmp_path / "merged/history.jsonl").read_text().splitlines()))
    begun = [line for line in history if line["type"] == "fault" and line["phase"] == "begin"]
    hit = sorted((line["target"], line["site"], len(line["names"])) for line in begun)
    assert hit == [("fleet_leader", None, 1), ("leader", 0, 1), ("link", 2, 1)]
    holders = {name for line in history for name in line.get("stores", ())}
    assert {"0/m1", "0/m2", "1/store-0", "2/store-2"} <= holders
