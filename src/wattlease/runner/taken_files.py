"""Kept files that a resume has renamed or unpacked. What is left of them is no checkpoint."""

from contextlib import suppress
from pathlib import Path

from wattlease.runner.kept_files import Stamp, Stamps, changed, gained_lines


def only_logged(at_start: Stamps, now: Stamps) -> bool:
    """A file that has been opened and is still empty is no save either."""
    written = (name for name in changed(at_start, now) if now[name][2])
    return all(gained_lines(name, at_start.get(name), now[name]) for name in written)


def taken(at_start: Stamps, now: Stamps, work: Path) -> list[str]:
    """Those that are gone or empty. A task is not, while others of its queue are there."""
    full = {name for name, (_, _, size) in now.items() if size}
    left = {_kind(name, work) for name in full if at_start.get(name) == now[name]} - {((), "")}
    missing = (name for name, (_, _, size) in at_start.items() if size and name not in full)
    return [name for name in missing if _kind(name, work) not in left]


def put_back(name: str, stamp: Stamp, now: Stamps, work: Path) -> bool:
    """Whether the file was there, unchanged, under another name in its folder."""
    folder = Path(name).parent
    if stamp in now.values() or not folder.resolve().is_relative_to(work.resolve()):
        return False  # It was a link to another kept file, or is on shared storage.
    with suppress(OSError):
        for path in folder.iterdir():
            if ((seen := path.lstat()).st_ino, seen.st_mtime_ns, seen.st_size) == stamp:
                path.replace(name)
                return True
    return False


def _kind(name: str, work: Path) -> tuple[tuple[str, ...], str]:
    """Its outermost folder and its suffix."""
    path = Path(name).relative_to(work)
    return path.parent.parts[:1], path.suffix
