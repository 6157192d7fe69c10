"""A folder with every kind of thing in it, and a way to tell whether two are alike."""

import os
import stat
from pathlib import Path

HOLE = 64 << 20


def plant(top: Path) -> None:
    (top / "deep/empty").mkdir(parents=True)
    for name, mode in {
        "res-120": 0o664,
        "res-80": 0o400,
        ".hidden": 0o600,
        "deep/run": 0o775,
    }.items():
        (top / name).write_text(name)
        (top / name).chmod(mode)
    with (top / "sparse").open("wb") as file:
        file.seek(HOLE)
        file.write(b"middle")
        file.truncate(2 * HOLE)
    (top / "latest").symlink_to("res-120")
    (top / "deep/input").symlink_to("/no/such/shared/input")
    (top / "deep/again").hardlink_to(top / "res-80")
    os.mkfifo(top / "pipe")
    for age, path in enumerate(sorted(top.rglob("*"))):
        time_ns = 1_700_000_000_123_456_789 - age * 10**9
        os.utime(path, ns=(time_ns, time_ns), follow_symlinks=False)
    (top / "deep").chmod(0o2550)


def described(top: Path) -> dict[str, tuple]:
    found = {}
    for path in top.rglob("*"):
        seen, content = path.lstat(), None
        if stat.S_ISREG(seen.st_mode):
            content = hash(path.read_bytes()), seen.st_nlink, seen.st_blocks * 512 < HOLE
        elif path.is_symlink():
            content = path.readlink()
        found[str(path.relative_to(top))] = seen.st_mode, seen.st_mtime_ns, content
    return found
