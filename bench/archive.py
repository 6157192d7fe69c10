"""A checkpoint's folder to a stream and back: our format against the standard library's tar.

python bench/archive.py [--repeats 3] [--folder /dev/shm]
"""

import argparse
import os
import shutil
import statistics
import tarfile
import tempfile
import time
from pathlib import Path

from wattlease.shards import pack

SHAPES = {"1 file of 1 GB": (1, 10**9), "20,000 files of 4 kB": (20_000, 4000)}
TAR_BUFFER_BYTES = 64 << 10
"""The best of those tried, over both shapes."""


def pack_ours(source, stream):
    with pack.open_folder(str(source)) as folder:
        stream.writelines(pack.pack(folder, pack.measure(folder)))


def unpack_ours(stream, target):
    with pack.open_folder(str(target)) as folder:
        pack.Unpacker(stream.read).unpack(folder)


def open_tar(stream, mode):
    buffers = dict.fromkeys(("bufsize", "copybufsize"), TAR_BUFFER_BYTES)
    return tarfile.open(fileobj=stream, mode=mode, format=tarfile.GNU_FORMAT, **buffers)


def pack_tar(source, stream):
    with open_tar(stream, "w|") as tar:
        for path in sorted(source.iterdir()):
            with path.open("rb") as file:
                member = tarfile.TarInfo(path.name)
                member.size = os.fstat(file.fileno()).st_size
                tar.addfile(member, file)


def unpack_tar(stream, target):
    with open_tar(stream, "r|") as tar:
        for member in tar:
            with (target / member.name).open("xb") as file:
                shutil.copyfileobj(tar.extractfile(member), file, TAR_BUFFER_BYTES)


def round_trip_s(folder, write, read):
    target = Path(tempfile.mkdtemp(dir=folder))
    with tempfile.TemporaryFile(dir=folder) as stream:
        began = time.perf_counter()
        write(folder / "source", stream)
        stream.seek(0)
        packed = time.perf_counter()
        read(stream, target)
        times_s = packed - began, time.perf_counter() - packed
    shutil.rmtree(target)
    return times_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--folder", default="/dev/shm")
    given = parser.parse_args()
    ways = {"ours": (pack_ours, unpack_ours), "tarfile": (pack_tar, unpack_tar)}
    for shape, (count, size) in SHAPES.items():
        with tempfile.TemporaryDirectory(dir=given.folder) as name:
            folder, content = Path(name), os.urandom(size)
            (folder / "source").mkdir()
            for number in range(count):
                (folder / "source" / str(number)).write_bytes(content)
            runs = [
                {way: round_trip_s(folder, *ways[way]) for way in ways}
                for _ in range(given.repeats)
            ]
        for way in ways:
            pack_s, unpack_s = (statistics.median(run[way][n] for run in runs) for n in (0, 1))
            print(f"{shape:22} {way:8} pack {pack_s:.2f} s, unpack {unpack_s:.2f} s")


if __name__ == "__main__":
    main()
