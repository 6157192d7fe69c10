"""The runner's files, and the rules for touching what a job could have written."""

import os
import stat
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.job.mailbox import Mailbox, RankStatus
from wattlease.model.tasks import Start
from wattlease.runner.settings import Account

FORMAT = 1
MAX_STATUS_BYTES = 4096
MAX_CHECKPOINT_FILES = 10_000
LOG_FILE_BYTES = 4 << 20
LOG_TAIL_BYTES = 4096

# Exit codes that are ours, not the program's.
CANNOT_START = 127
KEEPER_LOST = 255


class Launch(Struct, frozen=True):
    """All that the keeper needs."""

    start: Start
    account: Account
    port: int
    cgroup: str | None


class InstanceRecord(Struct, frozen=True):
    """An instance that has not been stopped, and how to find its processes again."""

    format: int
    boot: str
    token: int
    job: int
    rank: int
    pause: str
    external: str | None = None
    cgroup: str | None = None
    keeper: tuple[int, int] = (0, 0)
    """Its pid and start time."""


class RankFolder(Mailbox):
    """Adds the files that only the agent's user can write."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.private = folder / "private"
        self.launch = self.private / "launch.json"
        self.exit = self.private / "exit"
        self.stopping = self.private / "stopping"
        # A marker is set by renaming its opposite, which works on a disk that the job has filled.
        self.unpaused = folder / "unpaused"
        self.wanted = self.private / "wanted"
        self.download = self.private / "download"
        self.sealing = self.private / "sealing"
        self.log = self.private / "log"
        self.older_log = self.private / "log.1"

    def sealed(self, number: int) -> Path:
        return self.private / f"checkpoint-{number}"

    def read_status(self) -> RankStatus:
        """The job owns this file, so it may be a link, a pipe or nonsense."""
        with suppress(OSError, ValueError, RecursionError):
            handle = os.open(self.status, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            try:
                return msgspec.json.decode(os.read(handle, MAX_STATUS_BYTES), type=RankStatus)
            finally:
                os.close(handle)
        return RankStatus()

    def read_exit_code(self) -> int | None:
        try:
            return int(self.exit.read_bytes())
        except FileNotFoundError:
            return None

    def append_log(self, text: bytes) -> None:
        """Keep two files at most. A full disk loses the text and nothing else."""
        with suppress(OSError):
            with self.log.open("ab") as file:
                file.write(text)
                full = file.tell() >= LOG_FILE_BYTES
            if full:
                self.log.replace(self.older_log)

    def note(self, message: str) -> None:
        self.append_log(f"wattlease: {message}\n".encode(errors="replace"))

    def log_tail(self) -> str:
        tail = b""
        for path in (self.older_log, self.log):
            with suppress(FileNotFoundError), path.open("rb") as file:
                file.seek(max(0, file.seek(0, os.SEEK_END) - LOG_TAIL_BYTES))
                tail += file.read(LOG_TAIL_BYTES)
        return tail[-LOG_TAIL_BYTES:].decode(errors="replace")


def flip(marker: Path, to: Path) -> None:
    with suppress(FileNotFoundError):  # It is flipped already.
        marker.rename(to)


def make_folder(path: Path, mode: int) -> None:
    path.mkdir(mode, parents=True, exist_ok=True)
    path.chmod(mode)  # Whatever the daemon's umask is.


def seal(folder: Path, owner: int) -> None:
    """Take a tree from the job, or raise `ValueError` unless it is all plain files of the job's.

    The tree must already stand in a private folder. The job may still hold handles to its folders,
    so each is taken over before its entries are looked at: after that they cannot be swapped.
    """
    waiting, count = [folder], 0
    while waiting:
        path = waiting.pop()
        found = path.lstat()
        if found.st_uid == owner and stat.S_ISDIR(found.st_mode):
            os.chown(path, os.geteuid(), os.getegid())
            path.chmod(0o700)
            for entry in os.scandir(path):
                count += 1
                if count > MAX_CHECKPOINT_FILES:
                    raise ValueError(f"it has more than {MAX_CHECKPOINT_FILES} files")
                waiting.append(Path(entry.path))
        elif path == folder or found.st_uid != owner or not stat.S_ISREG(found.st_mode):
            raise ValueError(f"{path.name!r} is not a plain file or folder of the job's own")


def hand_over(folder: Path, account: Account) -> None:
    """Give the job a tree that it could not reach until now."""
    for path in [*folder.rglob("*"), folder]:
        os.chown(path, account.uid, account.gid, follow_symlinks=False)
