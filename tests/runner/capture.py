"""Runs a secretive job on a real cluster, and keeps every packet: python -m ... YARD OUT.

It needs a network namespace to itself, and sees only that namespace's loopback.
"""

import contextlib
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

from tests.runner.harness import Yard, eventually, job_python
from tests.runner.sites import real_cluster, until, wattlease
from wattlease.model.jobs import JobSpec

COMMAND_SECRET = "swordfish-in-the-command"
SECRETS = {
    "command": COMMAND_SECRET,
    "environment": "hunter2-in-the-environment",
    "output": COMMAND_SECRET.upper(),
    "checkpoint": COMMAND_SECRET[::-1],
}
CHECKPOINT_BYTES = 5_000 * len(COMMAND_SECRET)
CANARIES = {socket.SOCK_STREAM: b"a canary over TCP", socket.SOCK_DGRAM: b"a canary over UDP"}

ETH_P_IP, SOL_PACKET, PACKET_STATISTICS = 0x0800, 263, 6
BUFFER_BYTES = 256 << 20


@contextlib.contextmanager
def capturing(path: Path) -> Iterator[None]:
    assert not subprocess.check_output(["ip", "link", "show", "up"]), "not a new namespace"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    ending = threading.Event()

    def record() -> None:
        while True:
            try:
                file.write(tap.recv(1 << 17))
            except TimeoutError:
                if ending.is_set():
                    return

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap, path.open("wb") as file:
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        tap.bind(("lo", ETH_P_IP))
        tap.settimeout(0.2)
        recorder = threading.Thread(target=record, daemon=True)
        recorder.start()
        yield
        ending.set()
        recorder.join()
        _, dropped = struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        assert dropped == 0, "the capture has gaps"


def send_canaries() -> None:
    for kind, canary in CANARIES.items():
        with socket.socket(type=kind) as looped:
            looped.bind(("127.0.0.1", 0))
            looped.connect(looped.getsockname())
            looped.sendall(canary)


def start_checkpoint_and_move(yard: Yard, out: Path) -> None:
    command = (job_python(), str(yard.folder / "secretive.py"), COMMAND_SECRET)
    env = yard.env | {"SECRET": SECRETS["environment"]}
    spec = JobSpec("w", command, servers=2, pause="step", pause_s=0.1, checkpoint="api", env=env)
    with real_cluster(out / "logs") as box:
        box.client.submit_job("job", spec)
        before = until(box, "job", state="running")
        wattlease(box, "job", "checkpoint", "job")
        eventually(lambda: box.client.job("job").checkpoint, 60)
        wattlease(box, "job", "move", "job")
        eventually(lambda: box.client.job("job").token > before.token, 90)
        assert set(until(box, "job", state="running").servers).isdisjoint(before.servers)
        restored = f"restored {SECRETS['output']} {SECRETS['environment']}"
        eventually(lambda: restored in box.client.job_log("job").text)
        box.cluster.check()


if __name__ == "__main__":
    yard, out = Yard(Path(sys.argv[1])), Path(sys.argv[2])
    with capturing(out / "packets"):
        start_checkpoint_and_move(yard, out)
        send_canaries()
