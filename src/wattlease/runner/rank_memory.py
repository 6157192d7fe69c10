"""The runner's folder on tmpfs, which holds all that is needed to pause or throttle a rank.

TOKEN-JOB/paused or unpaused    the pause marker
TOKEN-JOB/orders.json           what the job is asked to do
TOKEN-JOB/private/              the rank's record, and its slicers' terms and bells
calendar                        the last trusted time, for slices
share                           what the throttle was last asked for
quotas/                         the CPU quotas that cgroups had before ours
stopped                         a rank that was stopped while the disk took no change
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from wattlease.job.mailbox import replace_file
from wattlease.runner import procfs
from wattlease.runner.folders import InstanceRecord, RankFolder, make_folder
from wattlease.runner.share_file import ShareFile


class RankMemory:
    def __init__(self, launched: Path) -> None:
        """It is beside `launched`, the file that names the last launch."""
        self.path = launched.resolve().with_name(f"{launched.name}.ranks")
        self.calendar = self.path / "calendar"
        self.share, self.quotas = ShareFile(self.path / "share"), self.path / "quotas"
        self.stopped = self.path / "stopped"
        self._boot = procfs.boot_id()

    def newest(self) -> tuple[InstanceRecord, RankFolder] | None:
        with suppress(OSError, ValueError):
            names = [name for name in os.listdir(self.path) if "-" in name]
            home = self.path / max(names, key=lambda name: int(name.partition("-")[0]))
            record = msgspec.json.decode(RankFolder(home).record.read_bytes(), type=InstanceRecord)
            if record.boot == self._boot:
                return record, RankFolder(Path(record.folder), home)
        return None

    def prepare(self, former_calendar: Path) -> None:
        with suppress(OSError):
            make_folder(self.path, 0o711)
            if self.share.path.exists() and self.share.read() is None:  # It is of another boot.
                self.share.path.unlink()
            if not self.calendar.exists():
                replace_file(self.calendar, former_calendar.read_bytes())

    def write_share(self, share: float, least: float = 0.0) -> None:
        make_folder(self.path, 0o711)
        self.share.write(share, least)

    def take_in(self, record: InstanceRecord, on_disk: RankFolder) -> InstanceRecord:
        """Copy what a rank's folder says. The copy counts once the record given is kept in it."""
        folder = self.home_of(on_disk)
        make_folder(self.path, 0o711)
        folder.prepare_memory()
        folder.mark(on_disk.paused.exists())
        folder.write_orders(on_disk.read_orders())
        return replace(record, memory=str(folder.memory), folder=str(on_disk.folder), spare="")

    def home_of(self, on_disk: RankFolder) -> RankFolder:
        return RankFolder(on_disk.folder, self.path / on_disk.folder.name)

    def note_stopped(self, record: InstanceRecord) -> None:
        """Its processes are gone. Its record on the disk no longer counts, and goes when it can."""
        with suppress(OSError):  # The order to stop is repeated.
            replace_file(self.stopped, _name(record))
            self.clear()

    def is_stopped(self, record: InstanceRecord) -> bool:
        with suppress(OSError):
            return self.stopped.read_bytes() == _name(record)
        return False

    def clear(self) -> None:
        for home in self.path.glob("*-*"):
            forget(RankFolder(home, home))


def _name(record: InstanceRecord) -> bytes:
    return f"{record.boot} {record.token} {record.job}".encode()


def forget(folder: RankFolder) -> None:
    folder.record.unlink(missing_ok=True)  # First, so that nobody finds half a rank.
    shutil.rmtree(folder.memory, ignore_errors=True)
