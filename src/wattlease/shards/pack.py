"""A folder of plain files as one stream, and back.

The agent is root and the job is not, so nothing here follows a link that a job could have made:
every file is opened relative to its open parent. A name in the stream is one path component,
so a stream has no way to name a place outside the folder.
"""

import os
import shutil
import stat
import struct
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

from msgspec import Struct

CHUNK_BYTES = 1 << 20
MAX_ENTRIES = 100_000
MAX_DEPTH = 32

HEADER = struct.Struct("!8sQ")
"""The format, then the bytes of file content that follow."""
ENTRY = struct.Struct("!cHQB")
"""Kind, mode, size, and the length of the name that follows. A file's content follows that."""
MAGIC = b"WLPACK01"
FILE, FOLDER, END = b"f", b"d", b"e"

_END = ENTRY.pack(END, 0, 0, 0)
_FOLDER_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


class PackError(Exception):
    """A folder cannot be packed, or a stream is not a valid pack."""


class Extent(Struct, frozen=True):
    size: int
    payload: int


class _FileEntry(Struct, frozen=True):
    head: bytes
    size: int = 0
    file: int = -1


@contextmanager
def _closing(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def open_folder(path: str) -> Iterator[int]:
    """Open a folder, through no link but root's and our own."""
    parent = os.open("/", os.O_PATH)
    try:
        for name in filter(None, os.path.abspath(path).split("/")):
            found = os.lstat(name, dir_fd=parent)
            trusted = stat.S_ISLNK(found.st_mode) and found.st_uid in (0, os.geteuid())
            flags = os.O_PATH | os.O_DIRECTORY | (0 if trusted else os.O_NOFOLLOW)
            child = os.open(name, flags, dir_fd=parent)
            os.close(parent)
            parent = child
        folder = os.open(".", _FOLDER_FLAGS, dir_fd=parent)
    finally:
        os.close(parent)
    with _closing(folder):
        yield folder


def _head(kind: bytes, name: str, mode: int, size: int) -> bytes:
    raw = os.fsencode(name)
    return ENTRY.pack(kind, mode & 0o777, size, len(raw)) + raw


def _walk(folder: int, owner: int, depth: int = 0) -> Iterator[_FileEntry]:
    """Sorted, so that a second pass gives the same bytes."""
    if depth > MAX_DEPTH:
        raise PackError(f"folders are nested more than {MAX_DEPTH} deep")
    for name in sorted(os.listdir(folder)):
        seen = os.lstat(name, dir_fd=folder)
        if stat.S_ISDIR(seen.st_mode):
            yield _FileEntry(_head(FOLDER, name, seen.st_mode, 0))
            with _closing(os.open(name, _FOLDER_FLAGS, dir_fd=folder)) as child:
                yield from _walk(child, owner, depth + 1)
            continue
        if not stat.S_ISREG(seen.st_mode):
            raise PackError(f"{name!r} is a link or a special file")
        if seen.st_nlink > 1 and seen.st_uid != owner:
            raise PackError(f"{name!r} is a hard link to another user's file")
        flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
        with _closing(os.open(name, flags, dir_fd=folder)) as file:
            if not os.path.samestat(seen, os.fstat(file)):
                raise PackError(f"{name!r} was replaced while it was packed")
            yield _FileEntry(_head(FILE, name, seen.st_mode, seen.st_size), seen.st_size, file)
    yield _FileEntry(_END)


def measure(folder: int) -> Extent:
    heads = payload = entries = 0
    for entry in _walk(folder, os.fstat(folder).st_uid):
        heads, payload = heads + len(entry.head), payload + entry.size
        entries += entry.head != _END
        if entries > MAX_ENTRIES:
            raise PackError(f"it has more than {MAX_ENTRIES} files and folders")
    return Extent(HEADER.size + heads + payload, payload)


def _pieces(folder: int, payload: int) -> Iterator[bytes]:
    yield HEADER.pack(MAGIC, payload)
    for entry in _walk(folder, os.fstat(folder).st_uid):
        yield entry.head
        for offset in range(0, entry.size, CHUNK_BYTES):
            yield os.read(entry.file, min(CHUNK_BYTES, entry.size - offset))


def pack(folder: int, extent: Extent) -> Iterator[bytes]:
    """Exactly `extent.size` bytes, or `PackError`. Small pieces are joined, to save sends."""
    left, waiting, waiting_bytes = extent.size, [], 0
    for piece in _pieces(folder, extent.payload):
        left -= len(piece)
        if left < 0:
            break
        waiting.append(piece)
        waiting_bytes += len(piece)
        if waiting_bytes >= CHUNK_BYTES:
            yield b"".join(waiting)
            waiting, waiting_bytes = [], 0
    if left:
        raise PackError("its files changed while they were packed")
    yield b"".join(waiting)


def pack_files(files: Mapping[str, bytes]) -> bytes:
    """The stream for a flat folder that is held in memory."""
    parts = [HEADER.pack(MAGIC, sum(map(len, files.values())))]
    for name, content in sorted(files.items()):
        parts += _head(FILE, name, 0o600, len(content)), content
    return b"".join([*parts, _END])


class Unpacker:
    """`read(count)` gives exactly that many bytes, or raises."""

    def __init__(self, read: Callable[[int], bytes]) -> None:
        self._read = read
        self._entries = 0

    def unpack(self, folder: int) -> None:
        if HEADER.unpack(self._read(HEADER.size))[0] != MAGIC:
            raise PackError("it is not in a format that this version reads")
        self._folder(folder, 0)

    def _folder(self, folder: int, depth: int) -> None:
        if depth > MAX_DEPTH:
            raise PackError(f"folders are nested more than {MAX_DEPTH} deep")
        while True:
            kind, mode, size, name_bytes = ENTRY.unpack(self._read(ENTRY.size))
            if kind == END:
                return
            name = self._name(name_bytes)
            if kind == FILE:
                self._file(folder, name, mode, size)
            elif kind == FOLDER:
                os.mkdir(name, mode & 0o755 | 0o700, dir_fd=folder)
                with _closing(os.open(name, _FOLDER_FLAGS, dir_fd=folder)) as child:
                    self._folder(child, depth + 1)
            else:
                raise PackError(f"{name!r} is neither a file nor a folder")

    def _name(self, length: int) -> bytes:
        name = self._read(length)
        self._entries += 1
        if self._entries > MAX_ENTRIES:
            raise PackError(f"it has more than {MAX_ENTRIES} files and folders")
        if name in (b"", b".", b"..") or b"/" in name or b"\0" in name:
            raise PackError(f"{name!r} is not a plain name")
        return name

    def _file(self, folder: int, name: bytes, mode: int, size: int) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        with open(os.open(name, flags, mode & 0o755 | 0o600, dir_fd=folder), "wb") as file:
            for offset in range(0, size, CHUNK_BYTES):
                file.write(self._read(min(CHUNK_BYTES, size - offset)))


def empty(folder: int) -> None:
    for name in os.listdir(folder):
        if stat.S_ISDIR(os.lstat(name, dir_fd=folder).st_mode):
            shutil.rmtree(name, dir_fd=folder)
        else:
            os.unlink(name, dir_fd=folder)
