"""A Modbus meter that is slow to free closed sockets is used up by one connection for each reading.

Right behaviour: the leader reads such a meter at its usual pace, with default settings. Fault: each
reading, once a second, opens and closes a connection. Small devices can hold a closed socket for 30
s or more. With four sockets, which is our assumption, only 4 readings in 30 s succeed, and `doctor`
fails it. Kind: an assumption about a device (connections are free) that a class of real ones
breaks. With `control` a socket is free as soon as it is closed.
"""

import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = "control" in sys.argv[1:]
SITE = """name = "trial"
servers = [{ names = "node[1-8]", type = "gpu", hall = "a", hosts = "127.0.0.1" }]
controllers = [{ name = "c1", address = "127.0.0.1:1", api = "127.0.0.1:2" }, { name = "c2", address = "127.0.0.1:3", api = "127.0.0.1:4" },
               { name = "c3", address = "127.0.0.1:5", api = "127.0.0.1:6" }]
relays = [{ name = "r1", address = "127.0.0.1:7" }, { name = "r2", address = "127.0.0.1:8" }]
stores = [{ name = "s1", address = "127.0.0.1:9", hall = "a" }, { name = "s2", address = "127.0.0.1:10", hall = "a" }, { name = "s3", address = "127.0.0.1:11", hall = "a" }]
server_types = [{ name = "gpu", idle_w = 1000, min_cap_w = 4500, peak_w = 6500 }]
workloads = [{ name = "w", server_type = "gpu", busy_w = 6000, slowdown = 0.5 }]
"""
"""No command here connects to these addresses."""


def finish(main):
    """`main` gets a scratch folder, and gives whether the fault showed and what was seen."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            faulty, seen = main(Path(folder))
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print("FAULT:" if faulty else "ok:", seen)
    sys.exit(1 if faulty else 0)


import random
import socketserver
import struct

SOCKETS, LINGER_S = 4, 0.0 if CONTROL else 30.0
TABLE = '[devices.site_meter]\naddress = "127.0.0.1:{}"\nregister = 10\nformat = "float32"\nword_order = "big"\nscale_w = "1kW"\n'
ASKED, CLOSED = [], []


class Gateway(socketserver.StreamRequestHandler):
    def handle(self):
        if sum(at > time.monotonic() - LINGER_S for at in CLOSED) >= SOCKETS:
            return ASKED.append(False)
        while len(request := self.rfile.read(12)) == 12:
            ASKED.append(True)
            self.wfile.write(
                request[:4] + struct.pack(">H2sBf", 7, request[6:8], 4, random.uniform(40, 41))
            )
        CLOSED.append(time.monotonic())
        return None


def main(folder):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Gateway)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    (folder / "site.toml").write_text(SITE + TABLE.format(server.server_address[1]))
    done = subprocess.run(
        ["wattlease", "doctor", folder / "site.toml", "--site-meter"],
        capture_output=True,
        text=True,
        timeout=120,
    )
    said = " ".join((done.stdout + done.stderr).split())
    assert ASKED, said
    return (
        done.returncode != 0,
        f"{sum(ASKED)} of {len(ASKED)} readings found a free socket; doctor: {said[:160]}",
    )


finish(main)
