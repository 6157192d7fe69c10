"""Writes a simulated run's log, or reads one. It runs on any release from 0.4.0 on.

python replay.py write SEED LOG
python replay.py read LOG
"""

import json
import sys
from pathlib import Path

from msgspec import msgpack
from plain import plain

from wattlease.control.replica import Replica
from wattlease.ledger.state import Ledger, decode
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run


def write(seed, path):
    Replica._compact = lambda *_: None  # So that every entry is still there at the end.
    run = Run(draw_plan(int(seed)))
    run.play()
    disk = max((it.disk for it in run.cluster.controllers), key=lambda it: len(it.entries))
    entries = [entry.data for entry in disk.entries if entry.data]
    Path(path).write_bytes(msgpack.encode([disk.snapshot.data, *entries]))


def read(path):
    """Prints the ledger at ten places along the log, the end among them."""
    snapshot, *entries = msgpack.decode(Path(path).read_bytes())
    ledger, seen = Ledger(decode(snapshot)), []
    for left, data in zip(reversed(range(len(entries))), entries, strict=True):
        ledger.apply(data)
        if left % (len(entries) // 10 + 1) == 0:
            seen.append(plain(ledger.state))
    json.dump(seen, sys.stdout)


if __name__ == "__main__":
    {"write": write, "read": read}[sys.argv[1]](*sys.argv[2:])
