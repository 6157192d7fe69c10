"""Backups of the log, and starting a cluster again from one log."""

import logging
from collections.abc import Collection
from datetime import UTC, datetime
from pathlib import Path
from random import Random

import msgspec
from msgspec import Struct, msgpack

from wattlease import raft
from wattlease.ledger import state
from wattlease.ledger.entries import Record
from wattlease.ledger.records import State
from wattlease.ledger.restoring import doubt_servers, forget_ended_holds, keep_checkpoints
from wattlease.model.formats import ProductRelease, format_of
from wattlease.model.release import THIS
from wattlease.model.views import AuditLine
from wattlease.persistence import genesis, logdisk
from wattlease.replication.failures import LOCAL_ERRORS, cause_of
from wattlease.system.files import write_private

logger = logging.getLogger(__name__)

MAGIC = "wattlease backup"
FORMAT = 1
TOKEN_JUMP = 1_000_000
"""A busy site starts more than one instance a second, and so can outrun the calendar."""
JOBS_PER_S = 1000
"""Far more than the API takes, so no job number is used in two histories."""
MAX_NUMBER = 2**31 - 1
"""Of a term or a token. Half their range is left for the new history, and names fit 63 bits."""
TICKS_PER_S, RANDOM_BITS = 1024, 22
"""A history's name is the time at which it began, so that the later wins, and then chance."""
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


def history_in(folder: Path) -> int:
    """The name of the history of the log in a folder; 0 if there is none to read."""
    try:
        return logdisk.read(folder / logdisk.FILE_NAME).hard_state.epoch
    except logdisk.LogDiskError:
        return 0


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


def replay(stored: raft.Stored, release: ProductRelease = THIS) -> State:
    """Apply every entry. Any of them may have been committed without this member's knowing.

    One that the ledger fails on is left out, as the controllers have left it out.
    """
    entries = [entry for entry in stored.entries if entry.data]
    while True:
        ledger = state.Ledger(state.decode(stored.snapshot.data, release))
        try:
            for entry in entries:
                ledger.apply(entry.data, release)
        except LOCAL_ERRORS:
            raise
        except Exception as error:
            logger.warning("entry %d is left out: it fails with %s", entry.index, cause_of(error))
            entries.remove(entry)
        else:
            return ledger.state


def refound(
    backup: Backup,
    founder: raft.Member,
    now: datetime,
    action: str = "log restored",
    actor: str = "",
    listed: Collection[str] = (),
    after: int = 0,
    rng: Random | None = None,
    release: ProductRelease = THIS,
    filed: Collection[str] = (),
) -> raft.Stored:
    """The log of a one-member cluster, which begins a new history.

    `action` and `actor` are for the audit record, `listed` are the site file's servers, and `after`
    is the name of any other history that is known to have come before. `filed` are the hashes in
    the founder's tokens file.

    The lost history went on for an unknown time, and the same backup may be restored twice. Only
    the calendar spans those, so each counter jumps to it.
    """
    ledger, promised = replay(backup.stored, release), backup.stored.hard_state
    taken_at = backup.taken_at
    if now < taken_at:  # One of two machines is wrong, and the cluster's own calendar decides.
        taken_at = _last_logged_at(backup.stored, ledger, release) or taken_at
    if now < max(taken_at, CALENDAR_ZERO):
        raise ValueError(f"this machine's clock is wrong: it reads {now:%Y-%m-%d %H:%M:%S} UTC")
    age_s, calendar_s = ((now - x).total_seconds() for x in (taken_at, CALENDAR_ZERO))
    own_s, after_s = ((name >> RANDOM_BITS) / TICKS_PER_S for name in (promised.epoch, after))
    # A history with a name in the future has counters from then, and has run for `age_s` at most.
    future_s = after_s - max(calendar_s, own_s + age_s)
    leap_s = future_s + age_s + 1 if future_s > 1 else 0.0

    def ahead(known: int, per_s: int) -> int:
        """A counter that had outrun the calendar still rises from one restore to the next."""
        return max(int((calendar_s + leap_s) * per_s), known + 1 + int((age_s + leap_s) * per_s))

    term = ahead(promised.term, 1)
    tick = max(ahead(promised.epoch >> RANDOM_BITS, TICKS_PER_S), (after >> RANDOM_BITS) + 1)
    doubt_servers(ledger, term, ahead(ledger.last_job, JOBS_PER_S), listed, age_s)
    ledger.history = tick << RANDOM_BITS | (rng or Random()).getrandbits(RANDOM_BITS)
    ledger.last_token = ahead(ledger.last_token + TOKEN_JUMP, 1)
    if max(term, ledger.last_token) > MAX_NUMBER:
        raise ValueError("terms and job tokens would outgrow 32 bits: check this machine's clock")
    ledger.access.doubt(filed)
    keep_checkpoints(ledger, now)
    forget_ended_holds(ledger, taken_at, now)
    ledger.audit.append(AuditLine(now, actor, action, _origin(backup, ledger.history)))
    return raft.refound(backup.stored, founder, release.encode(ledger), ledger.history, term)


def format_in(stored: raft.Stored) -> int:
    """A release must read this format in order to open the log."""
    logged = [entry.data for entry in stored.entries if entry.data]
    return max(map(format_of, [stored.snapshot.data, *logged]))


def _last_logged_at(stored: raft.Stored, ledger: State, release: ProductRelease) -> datetime | None:
    if data := next((entry.data for entry in reversed(stored.entries) if entry.data), None):
        return release.decode(data, Record).at
    return ledger.audit[-1].at if ledger.audit else None


def _origin(backup: Backup, history: int) -> str:
    term, index = backup.stored.position
    taken = f"{backup.taken_at:%Y-%m-%d %H:%M:%S} UTC"
    return f"history {history:x} begins after term {term}, index {index}, as read at {taken}"
