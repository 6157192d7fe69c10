"""How soon messages flow after a real partition heals: over a link, and over one TCP connection.

python bench/heal.py [--rounds 12]

Needs root and iproute2. It makes three network namespaces of its own, and removes them.
"""

import argparse
import asyncio
import ctypes
import os
import random
import statistics
import subprocess
import time
from contextlib import ExitStack

import uvloop
from standin import loopback_site

from wattlease.model.leases import Digest, Grant
from wattlease.security.keys import ClusterKey
from wattlease.system.logs import Log
from wattlease.transport.links import Links, Peer

LEFT, MIDDLE, RIGHT = (f"wattlease-{os.getpid()}-{side}" for side in ("left", "middle", "right"))


def ip(namespace, words):
    subprocess.run(["ip", "-n", namespace, *words.split()], check=True)


def enter(namespace):
    """Sockets belong to the namespace in which they were made."""
    with open(f"/run/netns/{namespace}") as file:
        if ctypes.CDLL(None).setns(file.fileno(), 0):
            raise OSError(f"cannot enter {namespace}")


def wire_up(stack):
    for namespace in (LEFT, MIDDLE, RIGHT):
        subprocess.run(["ip", "netns", "add", namespace], check=True)
        stack.callback(subprocess.run, ["ip", "netns", "delete", namespace], check=True)
    ip(MIDDLE, "link add name switch up type bridge")
    for number, namespace in enumerate((LEFT, RIGHT), 1):
        ip(MIDDLE, f"link add port{number} type veth peer name wire netns {namespace}")
        ip(MIDDLE, f"link set port{number} master switch up")
        ip(namespace, f"address add 10.0.0.{number}/24 dev wire")
        ip(namespace, "link set wire up")


async def measure(rounds):
    site, cluster, heard = loopback_site(2), ClusterKey.new("bench"), {}

    def hear(way):
        heard.setdefault(way, time.perf_counter())

    async def read_plainly(reader, _):
        while await reader.read(4096):
            hear("plain TCP")

    async def chatter():
        while True:
            left.send("relay0", Grant(1))
            plain.write(b"x")
            await asyncio.sleep(0.01)

    enter(RIGHT)
    keys = cluster.issue(site, "relay", "relay0")
    right = Links(keys, {"controller": Grant}, lambda *_: hear("link"), Log("right"))
    await right.listen("10.0.0.2:7401")
    await asyncio.start_server(read_plainly, "10.0.0.2", 7402)
    enter(LEFT)
    left = Links(
        cluster.issue(site, "controller", "control"), {"relay": Digest}, print, Log("left")
    )
    left.dial({Peer("relay", "relay0"): "10.0.0.2:7401"})
    _, plain = await asyncio.open_connection("10.0.0.2", 7402)
    talker, rng, waits_ms = asyncio.create_task(chatter()), random.Random(1), {}
    for _ in range(rounds):
        await asyncio.sleep(1)
        ip(MIDDLE, "link set port2 nomaster")
        await asyncio.sleep(rng.uniform(0.3, 8))
        heard.clear()
        ip(MIDDLE, "link set port2 master switch")
        healed = time.perf_counter()
        while len(heard) < 2:
            await asyncio.sleep(0.01)
        for way, at in heard.items():
            waits_ms.setdefault(way, []).append((at - healed) * 1e3)
    for way, each in waits_ms.items():
        print(f"{way}: median {statistics.median(each):.0f} ms, worst {max(each):.0f} ms")
    talker.cancel()
    plain.close()
    await asyncio.sleep(0.1)
    left.close()
    right.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=12)
    rounds = parser.parse_args().rounds
    with ExitStack() as stack:
        wire_up(stack)
        uvloop.run(measure(rounds))


if __name__ == "__main__":
    main()
