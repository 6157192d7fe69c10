"""Whether a rank is to be paused.

That is a file in its folder, where the job's library and older releases look. While the disk takes
no change, a spare file in memory outranks it.
"""

from contextlib import suppress
from pathlib import Path

from wattlease.job.mailbox import replace_file
from wattlease.runner.folders import InstanceRecord, RankFolder, flip

PAUSED, RUNNING = b"paused", b"running"


class PauseMarker:
    def __init__(self, folder: RankFolder, record: InstanceRecord) -> None:
        self._folder = folder
        # A job that pauses between its steps reads the folder itself.
        self._spare = Path(record.spare) if record.spare and record.pause != "step" else None

    def in_memory(self) -> bool | None:
        """None while the folder is to be believed."""
        if self._spare is not None:
            with suppress(OSError):
                return self._spare.read_bytes() == PAUSED
        return None

    def is_set(self) -> bool:
        paused = self.in_memory()
        return self._folder.paused.exists() if paused is None else paused

    def move(self, paused: bool) -> None:
        markers = self._folder.unpaused, self._folder.paused
        try:
            flip(markers[not paused], markers[paused])
        except OSError:
            self.move_in_memory(paused)
        else:
            if self._spare is not None:
                self._spare.unlink(missing_ok=True)

    def move_in_memory(self, paused: bool) -> None:
        if self._spare is not None and self.in_memory() != paused:
            replace_file(self._spare, PAUSED if paused else RUNNING)
