"""The files and variables through which an agent and a rank talk."""

import json
import os
from dataclasses import asdict, dataclass
from pathlib import Path

FORMAT = 1
"""Of the orders, the status and a gang's messages. Programs may carry another release's copy."""

FOLDER_VARIABLE = "WATTLEASE_FOLDER"
MAX_PROGRESS_S = 1e12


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

    def __post_init__(self) -> None:
        if max(abs(self.progress_s), abs(self.saved_progress_s)) > MAX_PROGRESS_S:
            raise ValueError("progress is out of range")


class Mailbox:
    """A rank's folder. The job can write only inside `work`, `restore` and `outbox`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.orders = folder / "orders.json"
        self.paused = folder / "paused"
        self.work = folder / "work"
        self.restore = folder / "restore"
        self.outbox = folder / "outbox"
        self.status = self.outbox / "status.json"

    def read_orders(self) -> Orders:
        try:
            return Orders(**json.loads(self.orders.read_bytes()))
        except FileNotFoundError:
            return Orders()

    def write_orders(self, orders: Orders) -> None:
        try:
            replace_file(self.orders, json.dumps(asdict(orders)).encode())
        except OSError:
            # On a full disk, no orders at all are better than a hold that cannot be lifted.
            self.orders.unlink(missing_ok=True)

    def write_status(self, status: RankStatus) -> None:
        replace_file(self.status, json.dumps(asdict(status)).encode())

    def checkpoint(self, number: int) -> Path:
        return self.outbox / f"checkpoint-{number}"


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
