"""The files and variables through which an agent and a rank talk."""

import json
import os
import sys
from contextlib import suppress
from dataclasses import asdict, dataclass, fields, replace
from pathlib import Path
from typing import Literal

FORMAT = 1
"""Of the orders, the status and a gang's messages. Programs may carry another release's copy."""

FOLDER_VARIABLE = "WATTLEASE_FOLDER"
MEMORY_VARIABLE = "WATTLEASE_MEMORY"
MAX_PROGRESS_S = 1e12
MAX_STATUS_BYTES = 4096
"""One block, so that a full disk still has room for a status where the last one was."""
MAX_CAUSE = 250
"""Characters. JSON may spend 12 bytes on each, and the status must hold them."""


@dataclass(frozen=True)
class Orders:
    """What the agent wants. It is the whole wanted state, so a rank may skip any version."""

    save: int = 0
    hold: bool = False
    acknowledged: int = 0


@dataclass(frozen=True)
class RankStatus:
    """What a rank says of itself."""

    waiting: bool = False
    held: int = 0
    progress_s: float = -1.0
    saved: int = 0
    """The checkpoint whose files are complete in the outbox."""
    saved_progress_s: float = 0.0
    left: int = 0
    """The newest checkpoint from which it has gone on, and at which it so cannot be held."""
    failed: int = 0
    """The newest checkpoint that the gang could not write."""
    cause: str = ""
    """Why not; nothing if the fault was in another process."""
    saved_bytes: int = 0
    """The room that `saved` takes; 0 if the rank would have no use for a copy of it."""
    resumed: int = 0
    """The kept checkpoint that the program was given, and may still be reading."""
    rehearsal: Literal["due", "passed", "failed"] = "due"
    """What orders to save have shown of an unmodified program."""
    hopeless: bool = False
    """The job's description is at fault, so it would fail on any server."""
    unmovable: str = ""
    """Why no promise may rest on telling an unmodified program to save just now."""
    went_back: str = ""
    """Why it lost work when it was last told, if it did."""
    wants_save: bool = False
    """It has finished ahead of its gang, and no checkpoint says so yet."""

    def __post_init__(self) -> None:
        if max(abs(self.progress_s), abs(self.saved_progress_s)) > MAX_PROGRESS_S:
            raise ValueError("progress is out of range")


@dataclass(frozen=True)
class Acknowledged:
    """The newest checkpoint in the log that this instance took."""

    number: int = 0
    progress_s: float = 0.0


FORGOTTEN = Acknowledged(number=1 << 62)
"""The server has lost the rank's folder. Any checkpoint may be in the log, and it has no copy."""


class Mailbox:
    """A rank's folder. The job can write only inside `work`, `restore` and `outbox`."""

    def __init__(self, folder: Path, memory: Path | None = None) -> None:
        """`memory` is the rank's folder on tmpfs. Links in `folder` lead to what is in it."""
        self.folder = folder
        self.memory = memory or folder
        self.orders = self.memory / "orders.json"
        self.acknowledged = folder / "acknowledged.json"
        self.paused = self.memory / "paused"
        self.wait_flag = self.memory / "waits"
        self.share = self.memory.parent / "share"
        self.work = folder / "work"
        self.restore = folder / "restore"
        self.outbox = folder / "outbox"
        self.status = self.outbox / "status.json"

    def read_orders(self, unread: Orders | None = None) -> Orders:
        try:
            return Orders(**json.loads(self.orders.read_bytes()))
        except (OSError, ValueError):  # Neither a failing disk nor a power cut may kill the job.
            return unread or Orders()

    def read_share(self) -> float:
        """The share of its speed that the server's throttle leaves the job just now."""
        with suppress(OSError, ValueError):
            return float(self.share.read_bytes().partition(b" ")[0])
        return 1.0

    def read_acknowledged(self) -> Acknowledged:
        try:
            return Acknowledged(**json.loads(self.acknowledged.read_bytes()))
        except (OSError, ValueError):
            return Acknowledged()

    def read_earlier_status(self) -> RankStatus:
        """What of another process's status still holds for one that takes its place."""
        with suppress(OSError, ValueError, TypeError):
            said = json.loads(self.status.read_bytes())  # Perhaps by another release's library.
            was = RankStatus(**{x.name: said[x.name] for x in fields(RankStatus) if x.name in said})
            left = max(was.saved, was.failed)
            return replace(was, waiting=False, held=0, progress_s=-1.0, left=left)
        return RankStatus()

    def write_orders(self, orders: Orders) -> None:
        if orders != self.read_orders():  # A repeated order needs no room on the disk.
            replace_file(self.orders, json.dumps(asdict(orders)).encode())

    def write_status(self, status: RankStatus) -> None:
        content = json.dumps(asdict(status)).encode()
        try:
            replace_file(self.status, content)
        except OSError:
            with self.status.open("rb+", buffering=0) as file:
                file.write(content.ljust(MAX_STATUS_BYTES))

    def checkpoint(self, number: int) -> Path:
        return self.outbox / f"checkpoint-{number}"

    def kept(self, number: int) -> Path:
        """An acknowledged checkpoint, for a process that is started again in place."""
        return self.folder / f"kept-{number}"


def say(message: str) -> None:
    """Put a line in the rank's log. The program may have closed it, or sent it to a full disk."""
    with suppress(OSError, ValueError):
        print(f"wattlease: {message}", file=sys.stderr, flush=True)


def replace_file(path: Path, content: bytes, *, mode: int = 0o644, durable: bool = False) -> None:
    """Readers see the old content or the new, never a part."""
    draft = path.with_name(f"{path.name}.draft")
    with draft.open("wb") as file:
        os.fchmod(file.fileno(), mode)
        file.write(content)
        if durable:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if durable:
        folder = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
