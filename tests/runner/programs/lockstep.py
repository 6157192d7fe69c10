"""An unmodified gang whose ranks agree at each step on whether any was told to save, as in MPI."""

import os
import signal
import socket
import time
from pathlib import Path

told, state = [], Path("state")
signal.signal(signal.SIGUSR1, lambda *_: told.append(1))
step = int(state.read_text()) if state.exists() else 0
print(f"resumed at {step}", flush=True)
address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
if os.environ["WATTLEASE_RANK"] == "0":
    with socket.create_server(address) as server:
        peer = server.accept()[0]
else:
    while (peer := socket.socket()).connect_ex(address):
        peer.close()
        time.sleep(0.05)
while True:
    peer.sendall(mine := b"1" if told else b"0")
    if not (theirs := peer.recv(1)):
        raise SystemExit("the other rank has gone")
    if b"1" in (mine, theirs):
        break
    time.sleep(0.1)
    step += 1
    print(f"step {step} ", flush=True)
state.write_text(str(step))
