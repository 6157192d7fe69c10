"""Times enrolments on three real controllers, each over new connections, and kills the leader."""

import argparse
import asyncio
import os
import secrets
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from wattlease.api import AsyncClient, Profile, new_enrolment_token
from wattlease.client.enrolment import enrol
from wattlease.config import sitefile
from wattlease.model.site import Controller, Relay, Server, ServerType, Site, Store, Workload
from wattlease.security.enrolment import Application

WATTLEASE = Path(sys.executable).with_name("wattlease")
PATIENCE_S = 60.0


def site_of(servers: int) -> Site:
    relays = max(2, -(-servers // 1000))
    with ExitStack() as stack:
        held = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(relays + 9)
        ]
        free = iter([f"127.0.0.1:{each.getsockname()[1]}" for each in held])
    return Site(
        name="bench",
        server_types=(ServerType("cpu", idle_w=300.0, min_cap_w=900.0, peak_w=1500.0),),
        workloads=(Workload("solver", "cpu", busy_w=1400.0, slowdown=0.5),),
        servers=tuple(
            Server(f"n{n}", "cpu", "a", f"rack{n // 20}", f"n{n}") for n in range(servers)
        ),
        controllers=tuple(Controller(f"c{n}", next(free), next(free)) for n in range(3)),
        relays=tuple(Relay(f"r{n}", next(free)) for n in range(relays)),
        stores=tuple(Store(f"s{n}", next(free)) for n in range(3)),
    )


def start(stack: ExitStack, role: str, name: str, *more: str) -> "subprocess.Popen[bytes]":
    words = ["run", role, "--site", "site.toml", "--keys", f"secrets/nodes/{name}", *more]
    process = stack.enter_context(subprocess.Popen([WATTLEASE, *words], stderr=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process


async def measure(
    given: argparse.Namespace, site: Site, running: "dict[str, subprocess.Popen[bytes]]"
) -> None:
    profile = Profile.read("secrets/tokens/operator.toml")
    places, took_s = asyncio.Semaphore(given.at_once), list[float]()
    async with AsyncClient(profile, timeout_s=PATIENCE_S) as client:
        before = await client.status()
        token = new_enrolment_token(Path(profile.ca_file).read_bytes())
        await client.create_enrolment([server.name for server in site.servers], token)

        async def one(name: str) -> None:
            async with places:
                began = time.monotonic()
                application = Application(name, secrets.token_urlsafe())
                await enrol(profile.controllers, token, application, PATIENCE_S)
                took_s.append(time.monotonic() - began)
            if given.kill and len(took_s) == given.count // 2:
                running[before.leader].kill()

        began = time.monotonic()
        await asyncio.gather(*(one(server.name) for server in site.servers[: given.count]))
        total_s = time.monotonic() - began
        (logged,), after = (await client.enrolments()).items, await client.status()
    print(f"{len(took_s)} enrolled and {logged.enrolled} logged in {total_s:.1f} s")
    print(f"each: median {statistics.median(took_s):.3f} s, worst {max(took_s):.3f} s")
    print(f"elections: {after.term - before.term}; load average {os.getloadavg()[0]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=12_000)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=32)
    parser.add_argument("--kill", action="store_true", help="kill the leader half way")
    given = parser.parse_args()
    site = site_of(given.servers)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        os.chdir(folder)
        Path("site.toml").write_text(sitefile.dumps(site))
        subprocess.run([WATTLEASE, "init", "site.toml"], check=True, stdout=subprocess.DEVNULL)
        for relay in site.relays:
            start(stack, "relay", relay.name)
        running = {
            node.name: start(stack, "controller", node.name, "--state", f"secrets/logs/{node.name}")
            for node in site.controllers
        }
        asyncio.run(measure(given, site, running))


if __name__ == "__main__":
    main()
