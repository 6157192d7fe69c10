"""Ports for servers that a test starts later.

One that the kernel picks can be given to another process's connection in the meantime, so these
come from below its range, and each test worker has its own. Another test run on this machine has
the same ranges, so a port is also claimed, until this process ends.
"""

import os
import socket
from itertools import cycle

FIRST, EACH, WORKERS = 13_000, 400, 16

_worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % WORKERS
_ports = cycle(range(FIRST + EACH * _worker, FIRST + EACH * (_worker + 1)))
_claims = {}


def _claim(port):
    """By an abstract socket, whose name is held in the same network namespace as the port."""
    if port not in _claims:
        with socket.socket(socket.AF_UNIX) as claim:
            claim.bind(f"\0wattlease-test-port-{port}")
            _claims[port] = claim.detach()


def free_port():
    """Free for both TCP and UDP, as a relay needs."""
    for _ in range(EACH):
        address = "127.0.0.1", next(_ports)
        try:
            _claim(address[1])
            with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
                stream.bind(address)
                datagram.bind(address)
        except OSError:
            continue
        return address[1]
    raise OSError("no port is free")


def free_address():
    return f"127.0.0.1:{free_port()}"


def free_addresses(count):
    return [free_address() for _ in range(count)]
