"""The memory and CPU of `wattlease-agent` and `wattlease-guard`, leased, on a server with no job.

python bench/footprint.py [--servers 12000] [--seconds 30]

No power devices are configured, so the cost of reading RAPL, NVML or a BMC is not in the figures.
"""

import argparse
import asyncio
import multiprocessing
import subprocess
import sys
import tempfile
from pathlib import Path

import uvloop
from standin import Leader, cpu_s, loopback_site, memory_mb

from wattlease.config import sitefile
from wattlease.daemons.relay import run_relay
from wattlease.security.keys import NODE_KEY_FILE, ClusterKey


async def measure(site, cluster, pids, seconds):
    leader = Leader(site, cluster.issue(site, "controller", "control"))
    await leader.lead(site.relays[:2])
    async with asyncio.timeout(60):
        while not leader.leased[0]:
            await asyncio.sleep(0.1)
    await asyncio.sleep(3)
    before = {role: cpu_s(pid) for role, pid in pids.items()}
    await asyncio.sleep(seconds)
    rows = {
        role: (memory_mb(pid, "Rss"), memory_mb(pid, "Pss"), (cpu_s(pid) - before[role]) / seconds)
        for role, pid in pids.items()
    }
    rows["both"] = tuple(map(sum, zip(*rows.values(), strict=True)))
    for role, (resident_mb, share_mb, cores) in rows.items():
        print(f"{role}: {resident_mb:.1f} MB RSS, {share_mb:.1f} MB PSS, {cores:.3%} of a core")
    leader.links.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=12_000, help="in the site file")
    parser.add_argument("--seconds", type=float, default=30)
    given = parser.parse_args()
    site, cluster = loopback_site(given.servers), ClusterKey.new("bench")
    for relay in site.relays[:2]:
        arguments = site, cluster.issue(site, "relay", relay.name)
        multiprocessing.get_context("fork").Process(
            None, run_relay, args=arguments, daemon=True
        ).start()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "site.toml").write_text(sitefile.dumps(site))
        cluster.issue(site, "agent", "n0").save(folder / NODE_KEY_FILE)
        options = ["--site", folder / "site.toml", "--keys", folder, "--state", folder]
        options += ["--watchdog", folder / "watchdog"]
        daemons = {
            role: subprocess.Popen([Path(sys.executable).with_name(f"wattlease-{role}"), *options])
            for role in ("agent", "guard")
        }
        try:
            pids = {role: daemon.pid for role, daemon in daemons.items()}
            uvloop.run(measure(site, cluster, pids, given.seconds))
        finally:
            for daemon in daemons.values():
                daemon.terminate()
                daemon.wait()


if __name__ == "__main__":
    main()
