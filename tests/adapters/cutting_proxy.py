"""A TCP proxy that closes or resets both sides of each connection at a random byte."""

import select
import socket
import socketserver
import struct
import threading
from contextlib import suppress
from random import Random

from wattlease.model.addresses import split

MOST_BYTES = 60_000
"""Enough for a handshake and some requests. Early cuts are the likelier."""


class CuttingProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, address, seed):
        """It listens on its target's host, which is the name in that one's certificate."""
        self._target, self._rng = split(address), Random(seed)
        super().__init__((self._target[0], 0), None)
        self.address = "{}:{}".format(*self.server_address)
        self.cutting, self.cuts = True, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, near, _):
        left, resets = int(MOST_BYTES * self._rng.random() ** 3), self._rng.random() < 0.5
        with suppress(OSError), near, socket.create_connection(self._target) as far:
            while data := (source := select.select([near, far], [], [])[0][0]).recv(4096):
                cuts = self.cutting and len(data) >= left
                (far if source is near else near).sendall(data[:left] if cuts else data)
                left -= len(data)
                if cuts:
                    self.cuts += 1
                    for end in (near, far):
                        linger = struct.pack("ii", resets, 0)
                        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                    return
