"""What the agent and the guard know of a rank's slicers, the processes that keep it throttled.

Neither daemon ever stops a sliced job itself, since it might die before the thaw. Two slicers
each make every edge, so that one can die or hang at any moment and no edge is late.
"""

import errno
import os
import subprocess
import sys
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.runner import procfs
from wattlease.runner.folders import SLICERS, RankFolder, flip
from wattlease.runner.share_file import ShareFile
from wattlease.system import clock

PERIOD_S = 0.1
"""A sliced job runs for its share of each. Shorter ones cost speed: journal/cpu-throttle.md."""
RETRY_S = 1.0
"""After a slicer has failed by itself, no other is started for this long."""
FOLDER_VARIABLE = "WATTLEASE_SLICES"
"""Not the job's own variable, which would make a slicer one of the job's processes."""
MEMORY_VARIABLE = "WATTLEASE_SLICES_MEMORY"
SLICING, WAITING = "wattlease-", "wattlease-wait"
"""A slicer's process name. The first is followed by the share in percent, which outlives files."""


class Slices(Struct, frozen=True):
    """All that a slicer needs."""

    name: str
    """The same on every server that must run in step."""
    gang: bool
    least_run: float
    server: str
    trust_clock: bool
    clock_error_s: float
    probe_by_slices: bool = False
    """Whatever the site says now, since the job began under a release that did so."""

    def position_s(self, calendar_s: float) -> float:
        """The time since the last slice began. The phase follows from the name alone."""
        phase_s = PERIOD_S * zlib.crc32(self.name.encode(errors="replace")) / (1 << 32)
        return (calendar_s - phase_s) % PERIOD_S


def slicer_name(share: float) -> str:
    return WAITING if share == 1 else f"{SLICING}{int(100 * share)}"


class Slicing:
    def __init__(self, folder: RankFolder) -> None:
        self.folder = folder
        self.file = folder.private_memory / "slices.json"
        self.gripped = folder.private_memory / "gripped"
        """A slicer has the throttled job's processes in hand."""
        self.loose = folder.private_memory / "loose"
        self.hindered = folder.private_memory / "hindered"
        """A slicer knows that it could not slow the job."""
        self.by_quota = folder.private_memory / "by-quota"
        """A slicer has found that a quota would do for the job."""
        self._dismissed = folder.private_memory / "dismissed"
        self._share = ShareFile(folder.share)
        # A slicer holds one open and waits on it, so one write both finds and wakes the slicer.
        self._bells = [folder.private_memory / f"slicer-{number}" for number in range(SLICERS)]
        self._children: list[subprocess.Popen[bytes]] = []
        self._retry_at = 0.0

    def prepare(self, slices: Slices) -> None:
        """Every file is made now, while the job cannot have filled the disk."""
        self.file.write_bytes(msgspec.json.encode(slices))
        self.gripped.unlink(missing_ok=True)
        self.loose.touch()
        for bell in self._bells:
            with suppress(FileExistsError):
                os.mkfifo(bell, 0o600)

    def read(self) -> Slices | None:
        """None for a job that has no slicers."""
        try:
            return msgspec.json.decode(self.file.read_bytes(), type=Slices)
        except (FileNotFoundError, msgspec.DecodeError):  # A power cut can empty it.
            return None

    def share(self, if_lost: float) -> float:
        """At which the slicers must keep the job."""
        return 1.0 if os.path.exists(self._dismissed) else self._share.read() or if_lost

    def dismiss(self) -> None:
        """The job is no longer ours to slow, whatever the server's share is."""
        with suppress(OSError):  # The slicers let go anyway, once its record has gone.
            self._dismissed.touch()

    def attend(self, wake: bool = False) -> bool:
        """Start any slicer that is missing. False if there is none and none can be started."""
        if any((child.poll() or 0) > 0 for child in self._children):
            self._retry_at = clock.now() + RETRY_S
        self._children = [child for child in self._children if child.poll() is None]
        found = [self._ring(bell, wake) or self._start(bell) for bell in self._bells]
        return any(found)

    def mark(self, gripped: bool, hindered: bool = False, by_quota: bool = False) -> None:
        markers = self.loose, self.gripped
        with suppress(OSError):
            flip(markers[not gripped], markers[gripped])
            for marker, wanted in ((self.hindered, hindered), (self.by_quota, by_quota)):
                marker.touch() if wanted else marker.unlink(missing_ok=True)

    def owns(self, bell: int) -> bool:
        """Whether this open file is one of the folder's bells, as it is unless that is lost."""
        with suppress(OSError):
            return any(os.path.samestat(os.fstat(bell), each.stat()) for each in self._bells)
        return False

    def attended(self) -> bool:
        """Whether every bell has a slicer. Half a folder, as it is deleted, has only the twin's."""
        # On a dead disk an old bell can still be opened, though it cannot be looked at.
        return all(os.path.exists(bell) and self._ring(bell, wake=False) for bell in self._bells)

    def abandoned(self) -> bool:
        """Whether the bells are there, and none has a slicer."""
        return all(os.path.exists(x) and not self._ring(x, wake=False) for x in self._bells)

    def recall_share(self) -> None:
        """Write a lost share again, from the names of the slicers of our own user that keep it."""
        for process in self.slicers() if self._share.read() is None else ():
            if (percent := process.name.removeprefix(SLICING)).isdecimal():
                with suppress(OSError):
                    self._share.write(int(percent) / 100)

    def slicers(self) -> list[procfs.Process]:
        """Those of this rank and our own user, whichever release began them."""
        return [
            process
            for process in procfs.everything()
            if process.name.startswith(SLICING)
            and procfs.variable(process.pid, FOLDER_VARIABLE) == bytes(self.folder.folder)
            and set(procfs.status(process.pid).get("Uid", [])) == {str(os.geteuid())}
        ]

    def _ring(self, bell: Path, wake: bool) -> bool:
        try:
            handle = os.open(bell, os.O_WRONLY | os.O_NONBLOCK)
            try:
                if wake:
                    os.write(handle, b"1")
            finally:
                os.close(handle)
        except OSError as error:
            return error.errno == errno.EAGAIN  # It is there, and behind with its reading.
        return True

    def _start(self, bell: Path) -> bool:
        if clock.now() < self._retry_at:
            return False
        command = [sys.executable, "-I", "-m", "wattlease.runner.slicer"]
        quiet = subprocess.DEVNULL
        try:
            with open(bell, "r+b", buffering=0) as held:
                self._children.append(
                    subprocess.Popen(
                        command,
                        stdin=held,
                        stdout=quiet,
                        stderr=quiet,
                        cwd="/",
                        env={
                            FOLDER_VARIABLE: str(self.folder.folder),
                            MEMORY_VARIABLE: str(self.folder.memory),
                        },
                        start_new_session=True,
                    )
                )
        except OSError:
            return False
        return True
