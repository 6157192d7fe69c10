"""Reads every copy back now and then, so that rot is found while the other copy is good."""

import contextlib
import random
import threading
from typing import Annotated

from msgspec import Meta, Struct

from wattlease.shards.disk import ShardDisk
from wattlease.shards.server import ShardServer
from wattlease.store.core import Copy

WATCH_S = 1.0
RETRY_S = 60.0
SEEK_S = 0.005
"""The least pause for each copy, which bounds the reads a second."""


class StoreSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The site file's `[store]` table."""

    scrub_mb_per_s: Annotated[float, Meta(gt=0, le=1e6)] = 50.0
    scrub_rest_s: Annotated[float, Meta(gt=0, le=1e7)] = 600.0


def scrub(server: ShardServer, settings: StoreSettings, stop: threading.Event) -> None:
    """The order is random, so that frequent restarts leave no copy unread for ever."""
    while not stop.is_set():
        copies = server.copies()
        random.shuffle(copies)
        _read_back(copies, server, settings, stop)
        stop.wait(settings.scrub_rest_s)


def watch(server: ShardServer, _: StoreSettings, stop: threading.Event) -> None:
    """A disk or a file that has gone is not left for the next pass either."""
    while not stop.wait(WATCH_S):
        server.look_at_disk()


def try_writing(disk: ShardDisk, stop: threading.Event) -> None:
    while not stop.wait(WATCH_S):
        disk.try_writing()


def write_testimony(disk: ShardDisk, stop: threading.Event) -> None:
    while not stop.wait(WATCH_S):
        disk.testimony_file.write()


def retry_suspects(server: ShardServer, settings: StoreSettings, stop: threading.Event) -> None:
    """A failed read is not left for the next pass, which can be days away."""
    while not stop.wait(RETRY_S):
        _read_back(server.take_suspects(), server, settings, stop)


def _read_back(
    copies: list[Copy], server: ShardServer, settings: StoreSettings, stop: threading.Event
) -> None:
    for key, digest in copies:
        # The server notes a failure, and tells the leader.
        with contextlib.suppress(OSError):
            for chunk in server.read_copy(key, digest):
                if stop.wait(len(chunk) / settings.scrub_mb_per_s / 1e6):
                    return
        if stop.wait(SEEK_S):
            return
