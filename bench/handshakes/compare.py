"""Three ways to encrypt a stream under a pair key: CPU of both ends, in memory, three rounds.

pip install noiseprotocol && python bench/handshakes/compare.py

For a whole checkpoint, import another `Session` in the stores' wire.py and run bench/checkpoint.py.
"""

import os
import time

import noise_session
import stdlib_contexts
import stdlib_session

from wattlease.security.keys import Keyring, NodeKey, Secrets
from wattlease.transport import frames

ROOT = {1: Secrets(os.urandom(32))}
ONE, TWO = (Keyring(NodeKey(1, "trial", "controller", name, 1, ROOT)) for name in ("c0", "c1"))
WAYS = {"pyOpenSSL": frames, "ssl": stdlib_session, "Noise": noise_session}


def shake(way):
    stdlib_contexts.pair_context.cache_clear()  # A store meets each agent too seldom for a cache.
    dialler, listener = way.Session(ONE, ("controller", "c1")), way.Session(TWO)
    while not listener.proven:
        list(listener.feed(dialler.handshake_bytes()))
        list(dialler.feed(listener.handshake_bytes()))
    return dialler, listener


def carry(dialler, listener, body):
    assert list(listener.feed(dialler.seal(body))) == [body]


def cpu_s(count, work, *arguments):
    began = time.process_time()
    for _ in range(count):
        work(*arguments)
    return (time.process_time() - began) / count


for _ in range(3):
    for name, way in WAYS.items():
        ends, large = shake(way), os.urandom(256 << 10)
        print(
            f"{name:10} handshake {cpu_s(200, shake, way) * 1e3:.2f} ms, "
            f"100 bytes {cpu_s(20_000, carry, *ends, bytes(100)) * 1e6:.1f} µs, "
            f"256 KiB frames {len(large) / cpu_s(1000, carry, *ends, large) / 1e9:.2f} GB/s"
        )
