"""What `wattlease slurm` and `wattlease kubernetes` share."""

import os
import signal
import socket
import threading
import time
from collections.abc import Callable


def adapter_name() -> str:
    return f"{socket.gethostname()}:{os.getpid()}"


def stop_on_signals() -> threading.Event:
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    return stop


def repeat(step: Callable[[float], None], every_s: float, stop: threading.Event) -> None:
    """`step` is given the Unix time."""
    while not stop.is_set():
        next_at = time.monotonic() + every_s
        step(time.time())
        stop.wait(next_at - time.monotonic())
