"""Backups of the log, and starting a cluster again from one log."""

from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec import Struct, msgpack

from wattlease import raft
from wattlease.ledger import state
from wattlease.ledger.records import State
from wattlease.model.release import THIS
from wattlease.persistence import genesis, logdisk
from wattlease.system.files import write_private

MAGIC = "wattlease backup"
FORMAT = 1
NUMBER_JUMP = 1_000_000
MAX_NUMBER = 2**32 - 1
CALENDAR_ZERO = datetime(2026, 1, 1, tzinfo=UTC)


class Backup(Struct, frozen=True):
    cluster_id: str
    taken_at: datetime
    stored: raft.Stored


def take(folder: Path, now: datetime, file_name: str = logdisk.FILE_NAME) -> Backup:
    """Read a controller's folder, whether or not it is running."""
    stored = logdisk.read(folder / file_name)
    if stored.empty:
        raise ValueError(f"the log in {folder} is empty: use another controller's")
    return Backup(genesis.cluster_of(folder), now, stored)


def save(backup: Backup, path: Path) -> None:
    if path.exists():
        raise ValueError(f"{path} already exists")
    write_private(path, msgpack.encode((MAGIC, FORMAT, *logdisk.seal(backup))))


def load(path: Path) -> Backup:
    try:
        magic, version, *sealed = msgpack.decode(
            path.read_bytes(), type=tuple[str, int, bytes, int]
        )
        if (magic, version) != (MAGIC, FORMAT):
            raise ValueError(f"it has format {version}, and this release reads format {FORMAT}")
        return logdisk.unseal(tuple(sealed), Backup)
    except (msgspec.DecodeError, ValueError) as error:
        raise ValueError(f"{path} is not a usable backup: {error}") from error


def replay(stored: raft.Stored) -> State:
    """Apply every entry. Any of them may have been committed without this member's knowing."""
    ledger = state.Ledger(state.decode(stored.snapshot.data))
    for entry in stored.entries:
        if entry.data:
            ledger.apply(entry.data)
    return ledger.state


def refound(backup: Backup, founder: raft.Member, now: datetime) -> raft.Stored:
    """The log of a one-member cluster, whose terms, tokens and job numbers are all unused.

    The lost history went on for an unknown time, and the same backup may be restored twice. Only
    the calendar spans those, and it outruns all three counters.
    """
    if now < max(backup.taken_at, CALENDAR_ZERO):
        raise ValueError(f"this machine's clock is wrong: it reads {now:%Y-%m-%d %H:%M:%S} UTC")
    calendar_s = int((now - CALENDAR_ZERO).total_seconds())
    ledger = replay(backup.stored)
    ledger.last_token = max(ledger.last_token + NUMBER_JUMP, calendar_s)
    ledger.last_job = max(ledger.last_job + NUMBER_JUMP, calendar_s)
    if max(ledger.last_token, ledger.last_job) > MAX_NUMBER - NUMBER_JUMP:
        raise ValueError("job tokens would no longer fit 32 bits: check this machine's clock")
    return raft.refound(backup.stored, founder, THIS.encode(ledger), least_term=calendar_s)
