"""What the log last said of this server, kept on its disk for its guard and its next start."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from wattlease.model.roster import Assignment
from wattlease.model.site import ServerType, Site
from wattlease.system.files import write_private


class AssignmentFile:
    """It may be lost or old, since the first lease brings the assignment again."""

    def __init__(
        self,
        state: Path,
        follow: Callable[[ServerType], None] = lambda _: None,
        on_disk: Callable[[Callable[[], None]], None] = lambda write: write(),
    ) -> None:
        """`follow` is told the server's type, whenever an assignment is read or written.

        `on_disk` makes each write, and may give up waiting for a disk that has hung.
        """
        self._follow, self._on_disk = follow, on_disk
        self._path = state / "assignment.json"
        self._release = state / "release.json"
        self._uncommitted = state / "uncommitted"

    def read(self) -> Assignment | None:
        try:
            assignment = self._kept()
        except (OSError, ValueError):
            return None
        self._follow(assignment.kind)
        return assignment

    def write(self, assignment: Assignment) -> None:
        self._follow(assignment.kind)
        self._on_disk(partial(self._write, assignment))

    def _write(self, assignment: Assignment) -> None:
        with suppress(OSError, ValueError):
            if assignment == self._kept():
                return
        with suppress(OSError):
            write_private(self._path, msgspec.json.encode(assignment), sync=False)

    def _kept(self) -> Assignment:
        return msgspec.json.decode(self._path.read_bytes(), type=Assignment)

    def write_terms(self, committed: bool, release_s: float) -> None:
        self._on_disk(partial(self._write_terms, committed, release_s))

    def _write_terms(self, committed: bool, release_s: float) -> None:
        """A commitment is noted by removing a file, which works on a full disk."""
        with suppress(OSError):
            if committed:
                self._uncommitted.unlink(missing_ok=True)
            else:
                self._uncommitted.touch()
            if release_s and release_s != self.release_s:
                write_private(self._release, msgspec.json.encode(release_s), sync=False)

    @property
    def committed(self) -> bool:
        """Whether it has had a lease, and the last one did not rule a commitment out."""
        return self._path.exists() and not self._uncommitted.exists()

    @property
    def release_s(self) -> float:
        """0 if no lease has said."""
        try:
            return msgspec.json.decode(self._release.read_bytes(), type=float)
        except (OSError, ValueError):
            return 0.0


def best_known(site: Site, name: str, file: AssignmentFile | None) -> Assignment:
    """Either of the site file and the disk may be the older, so the lower cap is taken."""
    filed = Assignment.of(site, site.index_of[name])
    if file is None or (kept := file.read()) is None:
        return filed
    return replace(kept, kind=min(kept.kind, filed.kind, key=lambda kind: kind.min_cap_w))
