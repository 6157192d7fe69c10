"""A folder as one stream, and back.

The agent is root and the job is not, so nothing here follows a link that a job could have made:
every file is opened relative to its open parent. A name in the stream is one path component,
so a stream has no way to name a place outside the folder.
"""

import os
import stat
import struct
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

from msgspec import Struct

from wattlease.system.sparse import data_spans, has_holes

CHUNK_BYTES = 1 << 20
MAX_ENTRIES = 100_000
MAX_DEPTH = 32
MAX_LINK_BYTES = 4096
"""Linux's PATH_MAX."""
MAX_PATH_BYTES = 3072
"""That leaves room within PATH_MAX for the path of the folder that it is restored to."""

HEADER = struct.Struct("!8sQ")
"""The format, then the bytes of file content that follow."""
MAGIC = b"WLPACK01"
"""A plain stream has only files and folders, and no times."""
EXACT_MAGIC = b"WLPACK02"
ENTRY = struct.Struct("!cHQB")
"""Kind, mode, size, and the length of the name. The name follows, then `TIME`, then any content."""
TIME = struct.Struct("!qI")
"""When it was last modified, in seconds and nanoseconds."""
SPAN = struct.Struct("!QQ")
"""The offset and length of the next content of a sparse file. A length of 0 ends the file."""
FILE, FOLDER, END = b"f", b"d", b"e"
SPARSE, SYMLINK, PIPE, SOCKET = b"s", b"l", b"p", b"o"
HARD_LINK = b"h"
"""Its size is the number of the entry that it names again, counting from 0."""

_END = ENTRY.pack(END, 0, 0, 0)
_FOLDER_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_NODES = {PIPE: stat.S_IFIFO, SOCKET: stat.S_IFSOCK}
_KINDS = {stat.S_IFDIR: FOLDER, stat.S_IFREG: FILE, stat.S_IFLNK: SYMLINK} | {
    code: kind for kind, code in _NODES.items()
}
_FILE_MODE = 0o777
"""Root unpacks the files, so none may be set-user-id or set-group-id."""
_FOLDER_MODE = 0o3777
_NS = 10**9


class PackError(Exception):
    """A folder cannot be packed, or a stream is not a valid pack."""


class Extent(Struct, frozen=True):
    size: int
    payload: int


class _Piece(Struct, frozen=True):
    """Bytes of the stream's own, and then a stretch of an open file."""

    head: bytes
    file: int = -1
    offset: int = 0
    size: int = 0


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
    return ENTRY.pack(kind, stat.S_IMODE(mode), size, len(raw)) + raw


class _Walk:
    """One pass over a folder. It is sorted, so that a second pass gives the same bytes."""

    def __init__(self, top: int) -> None:
        self._owner = os.fstat(top).st_uid
        self._entries = 0
        self._linked: dict[tuple[int, int], int] = {}

    def folder(self, folder: int, path: str = "") -> Iterator[_Piece]:
        if path.count("/") > MAX_DEPTH:
            raise PackError(f"{path!r} is nested more than {MAX_DEPTH} deep")
        for name in sorted(os.listdir(folder)):
            self._entries += 1
            if self._entries > MAX_ENTRIES:
                raise PackError(f"it has more than {MAX_ENTRIES} files and folders")
            yield from self._entry(folder, name, path + name)
        yield _Piece(_END)

    def _entry(self, folder: int, name: str, path: str) -> Iterator[_Piece]:
        seen = os.lstat(name, dir_fd=folder)
        kind = self._kind(seen, path)
        if kind == FOLDER:
            yield _Piece(self._head(FOLDER, name, seen, 0))
            with _closing(os.open(name, _FOLDER_FLAGS, dir_fd=folder)) as child:
                yield from self.folder(child, f"{path}/")
        elif (first := self._first_name(seen)) is not None:
            yield _Piece(self._head(HARD_LINK, name, seen, first))
        elif kind == FILE:
            yield from self._file(folder, name, seen, path)
        else:
            target = os.fsencode(os.readlink(name, dir_fd=folder)) if kind == SYMLINK else b""
            yield _Piece(self._head(kind, name, seen, len(target)) + target)

    def _kind(self, seen: os.stat_result, path: str) -> bytes:
        kind = _KINDS.get(stat.S_IFMT(seen.st_mode))
        if kind is None:
            raise PackError(f"{path!r} is a device")
        if len(os.fsencode(path)) > MAX_PATH_BYTES:
            raise PackError(f"a path under {path[:60]!r} is over {MAX_PATH_BYTES} bytes long")
        if seen.st_uid != self._owner:
            raise PackError(f"{path!r} is another user's file, or a hard link to one")
        return kind

    def _first_name(self, seen: os.stat_result) -> int | None:
        """The number of an earlier entry for the same file."""
        if seen.st_nlink == 1:
            return None
        first = self._linked.setdefault((seen.st_dev, seen.st_ino), self._entries - 1)
        return first if first < self._entries - 1 else None

    def _file(self, folder: int, name: str, seen: os.stat_result, path: str) -> Iterator[_Piece]:
        flags, size = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, seen.st_size
        with _closing(os.open(name, flags, dir_fd=folder)) as file:
            if not os.path.samestat(seen, os.fstat(file)):
                raise PackError(f"{path!r} was replaced while it was packed")
            if has_holes(seen):
                yield _Piece(self._head(SPARSE, name, seen, size))
                yield from (_Piece(SPAN.pack(*x), file, *x) for x in data_spans(file, size))
                yield _Piece(SPAN.pack(0, 0))
            else:
                yield _Piece(self._head(FILE, name, seen, size), file, 0, size)
            if os.fstat(file).st_mtime_ns != seen.st_mtime_ns:
                raise PackError(f"{path!r} changed while it was packed")

    def _head(self, kind: bytes, name: str, seen: os.stat_result, size: int) -> bytes:
        time = TIME.pack(*divmod(seen.st_mtime_ns, _NS))
        return _head(kind, name, seen.st_mode, size) + time


def measure(folder: int) -> Extent:
    heads = payload = 0
    for piece in _Walk(folder).folder(folder):
        heads, payload = heads + len(piece.head), payload + piece.size
    return Extent(HEADER.size + heads + payload, payload)


def _pieces(folder: int, extent: Extent) -> Iterator[bytes]:
    yield HEADER.pack(EXACT_MAGIC, extent.payload)
    for piece in _Walk(folder).folder(folder):
        yield piece.head
        for done in range(0, piece.size, CHUNK_BYTES):
            yield os.pread(piece.file, min(CHUNK_BYTES, piece.size - done), piece.offset + done)


def pack(folder: int, extent: Extent) -> Iterator[bytes]:
    """Exactly `extent.size` bytes, or `PackError`. Small pieces are joined, to save sends."""
    left, waiting, waiting_bytes = extent.size, [], 0
    for piece in _pieces(folder, extent):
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
    """`read(count)` gives exactly that many bytes, or raises. Nobody else may write the folder."""

    def __init__(self, read: Callable[[int], bytes]) -> None:
        self._read = read
        self._exact = False
        self._top = -1
        self._paths: list[bytes] = []
        """Of each entry so far. They pass only through folders that were made here."""
        self._folders: list[tuple[bytes, int, int]] = []

    def unpack(self, folder: int) -> None:
        magic = HEADER.unpack(self._read(HEADER.size))[0]
        if magic not in (MAGIC, EXACT_MAGIC):
            raise PackError("it is not in a format that this version reads")
        self._exact, self._top = magic == EXACT_MAGIC, folder
        self._folder(folder, b"")
        # Last, since a folder's mode may shut us out, and each entry changes its time.
        for path, mode, time_ns in self._folders:
            os.utime(path, ns=(time_ns, time_ns), dir_fd=folder)
            os.chmod(path, mode & _FOLDER_MODE, dir_fd=folder)

    def _folder(self, folder: int, path: bytes) -> None:
        if path.count(b"/") > MAX_DEPTH:
            raise PackError(f"folders are nested more than {MAX_DEPTH} deep")
        while True:
            kind, mode, size, name_bytes = ENTRY.unpack(self._read(ENTRY.size))
            if kind == END:
                return
            name = self._name(name_bytes)
            self._paths.append(path + name)
            if self._exact:
                self._exact_entry(folder, name, kind, mode, size)
            elif kind == FILE:
                self._file(folder, name, mode & 0o755 | 0o600, size)
            elif kind == FOLDER:
                self._child(folder, name, mode & 0o755 | 0o700)
            else:
                raise PackError(f"{name!r} is neither a file nor a folder")

    def _exact_entry(self, folder: int, name: bytes, kind: bytes, mode: int, size: int) -> None:
        seconds, nanoseconds = TIME.unpack(self._read(TIME.size))
        time_ns, path = seconds * _NS + nanoseconds % _NS, self._paths[-1]
        if kind == FOLDER:
            self._child(folder, name, 0o700)
            self._folders.append((path, mode, time_ns))
        elif kind == HARD_LINK and size < len(self._paths) - 1:
            first = self._paths[size]
            os.link(first, name, src_dir_fd=self._top, dst_dir_fd=folder, follow_symlinks=False)
        else:
            self._leaf(folder, name, kind, size)
            os.utime(name, ns=(time_ns, time_ns), dir_fd=folder, follow_symlinks=False)
            if kind != SYMLINK:
                os.chmod(name, mode & _FILE_MODE, dir_fd=folder)

    def _leaf(self, folder: int, name: bytes, kind: bytes, size: int) -> None:
        if kind in (FILE, SPARSE):
            self._file(folder, name, 0o600, size, sparse=kind == SPARSE)
        elif kind in _NODES:
            os.mknod(name, _NODES[kind] | 0o600, dir_fd=folder)
        elif kind == SYMLINK and 0 < size < MAX_LINK_BYTES and 0 not in (to := self._read(size)):
            os.symlink(to, name, dir_fd=folder)
        else:
            raise PackError(f"{name!r} is no file, folder or link")

    def _child(self, folder: int, name: bytes, mode: int) -> None:
        os.mkdir(name, mode, dir_fd=folder)
        with _closing(os.open(name, _FOLDER_FLAGS, dir_fd=folder)) as child:
            self._folder(child, self._paths[-1] + b"/")

    def _name(self, length: int) -> bytes:
        name = self._read(length)
        if len(self._paths) >= MAX_ENTRIES:
            raise PackError(f"it has more than {MAX_ENTRIES} files and folders")
        if name in (b"", b".", b"..") or b"/" in name or b"\0" in name:
            raise PackError(f"{name!r} is not a plain name")
        return name

    def _file(self, folder: int, name: bytes, mode: int, size: int, sparse: bool = False) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        with open(os.open(name, flags, mode, dir_fd=folder), "wb") as file:
            for offset, length in self._spans(name, size) if sparse else [(0, size)]:
                file.seek(offset)
                for done in range(0, length, CHUNK_BYTES):
                    file.write(self._read(min(CHUNK_BYTES, length - done)))
            if sparse:
                file.truncate(size)

    def _spans(self, name: bytes, size: int) -> Iterator[tuple[int, int]]:
        while True:
            offset, length = SPAN.unpack(self._read(SPAN.size))
            if not offset + length <= size < 1 << 63:
                raise PackError(f"{name!r} has content past its end")
            if not length:
                return
            yield offset, length


def empty(folder: int) -> None:
    """Delete what was unpacked, whatever its modes."""
    for name in os.listdir(folder):
        if stat.S_ISDIR(os.lstat(name, dir_fd=folder).st_mode):
            os.chmod(name, 0o700, dir_fd=folder)
            with _closing(os.open(name, _FOLDER_FLAGS, dir_fd=folder)) as child:
                empty(child)
            os.rmdir(name, dir_fd=folder)
        else:
            os.unlink(name, dir_fd=folder)
