"""Ports for servers that a test starts later.

One that the kernel picks can be given to another process's connection in the meantime, so these
come from below its range. Each test worker begins at a place of its own. Other test runs on this
machine begin at the same places, so a port is also claimed for as long as a test could need it.
"""

import os
import socket
from collections import deque
from itertools import cycle, islice

FIRST, EACH, WORKERS = 13_000, 400, 16
CLAIMS = 100
"""More than one test takes."""

_worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % WORKERS
_ports = islice(cycle(range(FIRST, FIRST + EACH * WORKERS)), EACH * _worker, None)
_claims = deque()


def _claim(port):
    """By an abstract socket, whose name is held in the same network namespace as the port."""
    with socket.socket(socket.AF_UNIX) as claim:
        claim.bind(f"\0wattlease-test-port-{port}")
        _claims.append(claim.detach())
    if len(_claims) > CLAIMS:
        os.close(_claims.popleft())


def free_port():
    """Free for both TCP and UDP, as a relay needs."""
    for _ in range(EACH * WORKERS):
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


def gang_ports():
    """For `[jobs]`. A gang's ports come from its id, and other workers' jobs have the same."""
    first = 20_000 + EACH * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return {"first_port": first, "last_port": first + EACH - 1}
