"""From a request to a fleet's acceptance, with its sites and its controllers all 80 ms apart.

python bench/fleet_acceptance.py [--sites 4] [--runs 1]

It is a drill under `wattlease spread`, on sites like `small`. Five events meet no fault, and four
meet the loss of the fleet's leader. Each of the fleet's controllers has a network namespace, and
this program carries their packets, so it needs root and iproute2, but no `netem` in the kernel.
"""

import asyncio
import fcntl
import json
import os
import shutil
import struct
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import shared

WATTLEASE = str(Path(sys.executable).with_name("wattlease"))
ISOLATED = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
INSIDE = "FLEET_ACCEPTANCE_ISOLATED"
ROUND_TRIP_MS = 80
WARM_UP_S = 90
APART_S = 16
SITE_DROP_MW = 0.04
FAULTS = [
    None,
    None,
    None,
    ("kill", -50),
    ("pause", -50),
    None,
    ("kill", 150),
    ("pause", 150),
    None,
]
"""For each event, what hits the fleet's leader, and how many milliseconds after the request."""
SITES_HOST = 100
CONTROLLER_HOSTS = 1, 2, 3
"""A host is the last number of an address in 10.9.0.0/24."""
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
SCRIPT = """
set -e
ip link set lo up; ip addr add 10.9.0.100/24 dev tun100; ip link set tun100 up
for n in 1 2 3; do
  unshare --net sh -ec "
    nsenter --net=/proc/1/ns/net ip link set tun$n netns \\$\\$
    ip addr add 10.9.0.$n/24 dev tun$n; ip link set lo up; ip link set tun$n up
    exec $0 spread machine prepared m$n --init --data m$n --start $1 --out records" &
  machines="$machines $!"
done
$0 spread machine prepared m100 --init --data m100 --start $1 --out records &
$0 spread clients prepared --start $1 --out records
for machine in $machines $!; do wait $machine; done
"""


def scenario_text(sites, seed):
    text = f'name = "far"\nseed = {seed}\nduration_s = {APART_S * (len(FAULTS) + 1)}\n'
    text += f'[[sites]]\nscenario = "{shared.SCENARIOS.resolve() / "small.toml"}"\n'
    text += f"count = {sites}\nround_trip_ms = {ROUND_TRIP_MS}\n"
    for number, fault in enumerate(FAULTS, 1):
        at_s = APART_S * number
        text += f'[[events]]\nid = "e{number}"\nat_s = {at_s}\ndrop_mw = {SITE_DROP_MW * sites}\n'
        text += 'deadline_s = 10\nhold_s = 2\nexpect = "accept"\n'
        if fault:
            kind, after_ms = fault
            text += f'[[faults]]\nat_s = {at_s + after_ms / 1000}\nkind = "{kind}"\n'
            text += 'target = "fleet_leader"\nfor_s = 5\n'
    return text


def machines_text(sites):
    parts = {
        host: f"fleet_controllers = [{number}]" for number, host in enumerate(CONTROLLER_HOSTS)
    }
    parts[SITES_HOST] = f"whole_sites = {list(range(sites))}"
    return "".join(
        f'[[machines]]\nname = "m{host}"\nhost = "10.9.0.{host}"\n{part}\n'
        for host, part in parts.items()
    )


def open_tunnel(host):
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", f"tun{host}".encode(), IFF_TUN_NO_PI))
    return tunnel


async def play(folder):
    """Only packets between controllers are delayed here: the drill delays those to the sites."""
    loop = asyncio.get_running_loop()
    tunnels = {host: open_tunnel(host) for host in (*CONTROLLER_HOSTS, SITES_HOST)}

    def deliver(receiver, packet):
        with suppress(OSError):  # Its end is not up yet, or has gone.
            os.write(tunnels[receiver], packet)

    def carry(sender):
        try:
            packet = os.read(tunnels[sender], 65536)
        except OSError:  # Its namespace has ended.
            loop.remove_reader(tunnels[sender])
            return
        ip_version, receiver = packet[0] >> 4, packet[19]
        if ip_version == 4 and receiver in tunnels:
            delay_s = 0 if SITES_HOST in (sender, receiver) else ROUND_TRIP_MS / 2000
            loop.call_later(delay_s, deliver, receiver, packet)

    for host, tunnel in tunnels.items():
        loop.add_reader(tunnel, carry, host)
    command = ["sh", "-c", SCRIPT, WATTLEASE, str(time.time() + WARM_UP_S)]
    await asyncio.to_thread(subprocess.run, command, cwd=folder, check=True, stdout=sys.stderr)
    for tunnel in tunnels.values():
        loop.remove_reader(tunnel)
        os.close(tunnel)


def measure(table, folder, sites, seed):
    def spread(*words, check):
        command = [WATTLEASE, "spread", *words]
        return subprocess.run(command, cwd=folder, check=check, stdout=sys.stderr).returncode

    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "fleet.toml").write_text(scenario_text(sites, seed))
    (folder / "machines.toml").write_text(machines_text(sites))
    files = "fleet.toml", "machines.toml", "--out", "prepared"
    spread("prepare", *files, "--agents-per-process", "96", check=True)
    asyncio.run(play(folder))
    failed = spread("judge", "prepared", "records", "--out", "merged", check=False)
    table.require(not failed, f"seed {seed} failed a check")
    events = json.loads((folder / "merged/figures.json").read_text())["figures"]["events"]
    for fault, event in zip(FAULTS, events, strict=True):
        name = "{} of the leader at {:+} ms".format(*fault) if fault else "no fault"
        table.add(f"acceptance, {name}", event["answer_s"], "ms")


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--sites", type=shared.positive, default=4)
    given = parser.parse_args()
    if not os.environ.get(INSIDE):
        os.execvpe(ISOLATED[0], [*ISOLATED, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    table = shared.Table(given)
    for seed in shared.seeds(given):
        measure(table, given.out / f"fleet-acceptance-{seed}", given.sites, seed)
    table.finish()


if __name__ == "__main__":
    main()
