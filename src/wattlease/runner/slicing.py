"""What the agent and the guard know of a rank's slicers, the processes that keep its pattern.

Neither daemon ever stops a sliced job itself, since it might die before the thaw. Two slicers
each make every edge, so that one can die or hang at any moment and no edge is late.
"""

import errno
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.model.slices import CLOCK_ERROR_S, Pattern
from wattlease.model.timing import LeaseTime
from wattlease.runner import procfs
from wattlease.runner.folders import SLICERS, RankFolder, flip
from wattlease.system import clock
from wattlease.system.files import write_private

RETRY_S = 1.0
"""After a slicer has failed by itself, no other is started for this long."""
FOLDER_VARIABLE = "WATTLEASE_SLICES"
"""Not the job's own variable, which would make a slicer one of the job's processes."""
MEMORY_VARIABLE = "WATTLEASE_SLICES_MEMORY"
SLICING, WAITING = "wattlease-slice", "wattlease-wait"
"""A slicer's process name, which says whether its pattern runs though every file is lost."""


class Slices(Struct, frozen=True):
    """All that a slicer needs."""

    pattern: Pattern
    gang: bool
    server: str
    calendar: str
    trust_clock: bool
    record: str
    """Where the instance's record is on the disk, for a rank that has no folder on tmpfs."""
    clock_error_s: float = CLOCK_ERROR_S


class Shifting(Struct, frozen=True):
    """The last change to the pattern's phase. A slicer that starts later needs all of it."""

    shift_s: float = 0.0
    former_s: float = 0.0
    at: LeaseTime = 0.0


class Slicing:
    def __init__(self, folder: RankFolder) -> None:
        self.folder = folder
        self.file = folder.private_memory / "slices.json"
        self.gripped = folder.private_memory / "gripped"
        """A slicer has the paused job's processes in hand."""
        self.loose = folder.private_memory / "loose"
        self._shifting = folder.private_memory / "shifting.json"
        # A slicer holds one open and waits on it, so one write both finds and wakes the slicer.
        self._bells = [folder.private_memory / f"slicer-{number}" for number in range(SLICERS)]
        self._children: list[subprocess.Popen[bytes]] = []
        self._retry_at = 0.0

    def prepare(self, slices: Slices) -> None:
        """Every file is made now, while the job cannot have filled the disk."""
        self.file.write_bytes(msgspec.json.encode(slices))
        self.gripped.unlink(missing_ok=True)
        self._forget_shift()
        self.loose.touch()
        for bell in self._bells:
            with suppress(FileExistsError):
                os.mkfifo(bell, 0o600)

    def read(self) -> Slices | None:
        """None for a job that is not sliced."""
        try:
            return msgspec.json.decode(self.file.read_bytes(), type=Slices)
        except (FileNotFoundError, msgspec.DecodeError):  # A power cut can empty it.
            return None

    def shifting(self) -> Shifting:
        try:
            return msgspec.json.decode(self._shifting.read_bytes(), type=Shifting)
        except (OSError, msgspec.DecodeError):
            return Shifting()

    def shift(self, shift_s: float) -> None:
        with suppress(OSError):  # Its reports then show the leader that it has not moved.
            self._note_shift(shift_s)
        self.attend(wake=True)

    def unshift(self) -> None:
        """This is a shift too: a job that is soon paused again still has its former slices."""
        try:
            if self.shifting().shift_s:
                self._note_shift(0.0)
        except OSError:
            self._forget_shift()

    def _note_shift(self, shift_s: float) -> None:
        shifting = Shifting(shift_s, self.shifting().shift_s, clock.now())
        write_private(self._shifting, msgspec.json.encode(shifting), sync=False)

    def _forget_shift(self) -> None:
        with suppress(OSError):
            self._shifting.unlink()

    def attend(self, wake: bool = False) -> bool:
        """Start any slicer that is missing. False if there is none and none can be started."""
        if any((child.poll() or 0) > 0 for child in self._children):
            self._retry_at = clock.now() + RETRY_S
        self._children = [child for child in self._children if child.poll() is None]
        found = [self._ring(bell, wake) or self._start(bell) for bell in self._bells]
        return any(found)

    def mark(self, gripped: bool) -> None:
        markers = self.loose, self.gripped
        with suppress(OSError):
            flip(markers[not gripped], markers[gripped])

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

    def under_way(self) -> bool:
        """By the processes alone. Only those of our own user are believed."""
        return any(
            process.name == SLICING
            and procfs.variable(process.pid, FOLDER_VARIABLE) == bytes(self.folder.folder)
            and set(procfs.status(process.pid).get("Uid", [])) == {str(os.geteuid())}
            for process in procfs.everything()
        )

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
