"""The file of what a store last heard of each job. It is written whole, off the store's path."""

import zlib
from collections.abc import Mapping
from pathlib import Path

from msgspec import DecodeError, msgpack

from wattlease.model.papers import LastHeard
from wattlease.system.files import write_private
from wattlease.system.logs import Log


class TestimonyFile:
    def __init__(self, folder: Path, log: Log) -> None:
        self._path, self._log = folder / "testimony", log
        self._newest: Mapping[int, LastHeard] = {}
        self._written: Mapping[int, LastHeard] = self._newest

    def read(self) -> dict[int, LastHeard]:
        """A damaged one is dropped. The leader's next audit tells of every live job again."""
        try:
            return msgpack.decode(
                zlib.decompress(self._path.read_bytes()), type=dict[int, LastHeard]
            )
        except FileNotFoundError:
            return {}
        except (OSError, zlib.error, DecodeError) as error:
            self._log("testimony_damaged", error=str(error))
            return {}

    def set(self, testimony: Mapping[int, LastHeard]) -> None:
        self._newest = testimony

    def write(self) -> None:
        if (newest := self._newest) is self._written:
            return
        try:
            write_private(self._path, zlib.compress(msgpack.encode(newest), 1))
            self._written = newest
        except OSError as error:
            self._log.rarely("testimony_not_saved", error=str(error))
