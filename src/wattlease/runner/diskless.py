"""A note of the rank in memory, by which the guard can pause it when the state disk is gone."""

from contextlib import suppress
from pathlib import Path

import msgspec

from wattlease.job.mailbox import replace_file
from wattlease.runner import procfs
from wattlease.runner.folders import InstanceRecord, RankFolder
from wattlease.runner.instance import group_of
from wattlease.runner.pause_marker import PauseMarker


class RankNote:
    def __init__(self, spare: Path) -> None:
        """`spare` is the rank's spare pause marker."""
        self.spare = spare
        self._file = spare.with_suffix(".rank")

    @classmethod
    def beside(cls, launched: Path) -> "RankNote":
        return cls(launched.resolve().with_name(f"{launched.name}.paused"))

    def write(self, record: InstanceRecord, folder: RankFolder) -> None:
        with suppress(OSError):
            replace_file(self._file, msgspec.json.encode((record, str(folder.folder))))

    def forget(self) -> None:
        for path in (self._file, self.spare):
            with suppress(OSError):
                path.unlink()

    def pause(self, server: str) -> None:
        with suppress(FileNotFoundError):
            noted = self._file.read_bytes()
            record, path = msgspec.json.decode(noted, type=tuple[InstanceRecord, str])
            if record.boot == procfs.boot_id() and record.pause in ("freeze", "slice"):
                folder = RankFolder(Path(path))
                PauseMarker(folder, record).move_in_memory(paused=True)  # Slicers look there.
                if record.pause == "freeze":
                    group_of(record, folder, server).freeze()
