"""What stores' folders really hold, found by reading them from outside."""

import os
from collections.abc import Mapping
from pathlib import Path

from wattlease.model.jobs import ShardKey
from wattlease.shards import layout


class Survey:
    """One look at the disks. It lists each bucket and reads each file once."""

    def __init__(self, folders: Mapping[str, Path]) -> None:
        self._folders = folders
        self._listed: dict[str, dict[ShardKey, list[bytes]]] = {}
        self._intact: set[tuple[int, int, bytes]] = set()

    def holds_intact(self, store: str, key: ShardKey) -> bool:
        folder = self._folders[store]
        digests = self._listing(layout.bucket(folder, key.job)).get(key, ())
        return any(self._matches(layout.path_of(folder, key, each), each) for each in digests)

    def holders(self, job: int, number: int, ranks: int) -> tuple[str, ...]:
        """The stores with an intact copy of a checkpoint's least-copied shard."""
        keys = (ShardKey(job, number, rank) for rank in range(ranks))
        found = ([name for name in self._folders if self.holds_intact(name, key)] for key in keys)
        least: list[str] = min(found, key=len)
        return tuple(least)

    def _listing(self, bucket: str) -> dict[ShardKey, list[bytes]]:
        if bucket not in self._listed:
            listing = self._listed[bucket] = {}
            try:
                for key, digest in layout.copies_in(bucket):
                    listing.setdefault(key, []).append(digest)
            except FileNotFoundError:
                pass
        return self._listed[bucket]

    def _matches(self, path: str, digest: bytes) -> bool:
        try:
            found = os.stat(path)
            identity = found.st_dev, found.st_ino, digest
            if identity not in self._intact:
                with open(path, "rb", buffering=0) as file:
                    sum(map(len, layout.read_checked(file.fileno(), digest)))
                self._intact.add(identity)
        except layout.LOST:
            return False
        return True


def holds_intact(folder: Path, key: ShardKey) -> bool:
    return Survey({"": folder}).holds_intact("", key)


def holders(folders: Mapping[str, Path], job: int, number: int, ranks: int) -> tuple[str, ...]:
    return Survey(folders).holders(job, number, ranks)
