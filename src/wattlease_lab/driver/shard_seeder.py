"""Fills stores' folders with a drill's first checkpoints, before their daemons start."""

import os
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

from wattlease.model.jobs import Shard, ShardKey
from wattlease.shards import layout
from wattlease.shards.pack import pack_files

LINKS_PER_FILE = 30_000
"""Below the limit of common file systems."""


class Seeder:
    """Equal shards in one store are hard links to one file. A store never changes a file."""

    def __init__(self, folders: Mapping[str, Path]) -> None:
        self._folders = folders
        self._packed: dict[tuple[tuple[str, bytes], ...], tuple[bytes, bytes]] = {}
        self._keys: dict[str, dict[tuple[bytes, bytes], list[ShardKey]]] = {}

    def put(self, key: ShardKey, files: Mapping[str, bytes], stores: tuple[str, ...]) -> Shard:
        """Note a shard for `write`."""
        content = tuple(files.items())
        if content not in self._packed:
            stream = pack_files(files)
            self._packed[content] = stream, blake3(stream).digest()
        stream, digest = self._packed[content]
        for store in stores:
            self._keys.setdefault(store, {}).setdefault((stream, digest), []).append(key)
        return Shard(len(stream), digest, stores)

    def write(self, only: Iterable[str] | None = None) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._write, self._folders if only is None else only))

    def _write(self, store: str) -> None:
        folder = self._folders[store]
        layout.make_buckets(folder)
        for (stream, digest), keys in self._keys.get(store, {}).items():
            paths = [layout.path_of(folder, key, digest) for key in keys]
            for index, path in enumerate(paths):
                if index % LINKS_PER_FILE:
                    os.link(paths[index - index % LINKS_PER_FILE], path)
                else:
                    Path(path).write_bytes(stream)
