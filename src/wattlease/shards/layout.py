"""Where a copy lies in a store's folder. Its name holds its digest, so it can be checked alone."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from wattlease.model.jobs import ShardKey
from wattlease.shards.pack import CHUNK_BYTES
from wattlease.store.core import Copy

BUCKETS = 256

_NAME = re.compile(r"(\d+)-(\d+)-(\d+)\.([0-9a-f]{64})")


class CorruptError(OSError):
    """A copy was read to its end, and its bytes are wrong."""


LOST = (CorruptError, FileNotFoundError)
"""The only errors that prove a copy bad. Any other may pass."""


def bucket(folder: Path, job: int) -> str:
    return f"{folder}/shards/{job % BUCKETS:02x}"


def path_of(folder: Path, key: ShardKey, digest: bytes) -> str:
    return f"{bucket(folder, key.job)}/{key.job}-{key.number}-{key.rank}.{digest.hex()}"


def make_buckets(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    (folder / "shards").mkdir(mode=0o700, exist_ok=True)
    for index in range(BUCKETS):
        Path(bucket(folder, index)).mkdir(exist_ok=True)


def copies_in(bucket_path: str) -> Iterator[Copy]:
    for name in os.listdir(bucket_path):
        if match := _NAME.fullmatch(name):
            yield ShardKey(int(match[1]), int(match[2]), int(match[3])), bytes.fromhex(match[4])


def absent(folder: Path, copies: list[Copy]) -> list[Copy]:
    """Those that their buckets do not list."""
    paths: set[str] = set()
    for path in {bucket(folder, key.job) for key, _ in copies}:
        with suppress(OSError):
            paths.update(f"{path}/{name}" for name in os.listdir(path))
    return [copy for copy in copies if path_of(folder, *copy) not in paths]


def read_checked(file: int, digest: bytes) -> Iterator[bytes]:
    """A copy's bytes, and then `CorruptError` if they were not the right ones."""
    seen = blake3()
    while chunk := os.read(file, CHUNK_BYTES):
        seen.update(chunk)
        yield chunk
    if seen.digest() != digest:
        raise CorruptError("the copy does not match its digest")
