"""What the log last said of this server, kept on its disk for its guard and its next start."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from wattlease.model.roster import Assignment
from wattlease.model.site import Site
from wattlease.system.files import write_private


class AssignmentFile:
    """It may be lost or old, since the first lease brings the assignment again."""

    def __init__(self, state: Path) -> None:
        self._path = state / "assignment.json"

    def read(self) -> Assignment | None:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=Assignment)
        except (OSError, ValueError):
            return None

    def write(self, assignment: Assignment) -> None:
        if assignment != self.read():
            with suppress(OSError):
                write_private(self._path, msgspec.json.encode(assignment), sync=False)


def best_known(site: Site, name: str, file: AssignmentFile | None) -> Assignment:
    """Either of the site file and the disk may be the older, so the lower cap is taken."""
    filed = Assignment.of(site, site.index_of[name])
    if file is None or (kept := file.read()) is None:
        return filed
    return replace(kept, kind=min(kept.kind, filed.kind, key=lambda kind: kind.min_cap_w))
