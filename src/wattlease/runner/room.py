"""Whether a rank's disk could take its checkpoint, as far as that is known before it tries."""

import shutil
from contextlib import suppress

from wattlease.model.jobs import DEFAULT_CHECKPOINT_GB, JobSpec
from wattlease.runner.folders import RankFolder, is_full


def declared_bytes(spec: JobSpec) -> int:
    """One rank's share. The default size says nothing."""
    if spec.checkpoint_gb == DEFAULT_CHECKPOINT_GB:
        return 0
    return int(spec.checkpoint_gb * 1e9 / spec.servers)


class RoomWatch:
    def __init__(self, folder: RankFolder, spec: JobSpec | None) -> None:
        self.folder = folder
        self._needed = declared_bytes(spec) if spec and spec.checkpoint != "none" else 0
        self._saved = 0

    def is_short(self) -> bool:
        """A save that works in less than the declared room shows that the job needs less."""
        with suppress(OSError):
            free = shutil.disk_usage(self.folder.folder).free
            if free < self._needed and (saved := self.folder.read_status().saved) > self._saved:
                self._saved, self._needed = saved, free // 2
            return free < self._needed or is_full(self.folder.folder)
        return False
