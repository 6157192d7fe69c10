"""What one machine, or the clients, saw. Each start writes its own file, a line at a time."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from wattlease_lab import record
from wattlease_lab.backends.local.timing import Sampled, Timed
from wattlease_lab.backends.multihost.layout import SpreadError
from wattlease_lab.driver.history import HistoryRecorder

CLIENTS = "@clients"
"""No machine can have this name."""
SUFFIX = ".diary"

Key = tuple[int, int, int]
"""A shard: its job, its checkpoint's number and its rank."""


class _LogLine(Struct, tag_field="type"):
    t_s: float


class Opened(_LogLine, tag="opened"):
    format: Literal[1]
    writer: str
    cluster_id: str
    start: float


class Began(_LogLine, tag="began"):
    """The machine's plant counts its time from here."""


class Listed(_LogLine, tag="listed"):
    """How the intact copies on one of its stores have changed since the look at `since_s`."""

    since_s: float | None
    """None for the first look after a start, which lists every copy."""
    added: list[Key]
    removed: list[Key]
    store: str = ""


class Logged(_LogLine, tag="logged"):
    """By job number: the newest checkpoint in one controller's log, as the drill ends."""

    numbers: dict[int, int]


class Spent(_LogLine, tag="spent"):
    """What the machine's processes have used since the last such line."""

    span_s: float
    cpu_s: dict[str, float]
    """By role. `leader` counts the leading controller again, and `machine` is everything."""
    leader_mb: float | None
    machine_mb: float


class Skew(_LogLine, tag="skew"):
    """The most by which the machine's calendar is ahead of the first controller's."""

    ahead_s: float


class Injected(_LogLine, tag="injected"):
    """This machine has begun its share of the scenario's fault with this number."""

    number: int


class Summary(_LogLine, tag="summary"):
    """The clients' last line."""

    elections: int
    lapses: int
    moves_asked: int
    moves_refused: int


class Closed(_LogLine, tag="closed"):
    pass


_Measured = Spent | Skew | Sampled | Timed
Entry = record.Line | Opened | Began | Listed | Logged | _Measured | Injected | Summary | Closed


class MachineLog(HistoryRecorder):
    """A recorder whose lines outlive a kill."""

    def __init__(self, zero: float, folder: Path, writer: str, cluster_id: str, start: float):
        super().__init__(zero)
        folder.mkdir(parents=True, exist_ok=True)
        self.path = folder / f"{writer}-{time.time_ns()}{SUFFIX}"
        self.write(Opened(self.now_s(), 1, writer, cluster_id, start))

    def write(self, line: Entry) -> None:
        with self.path.open("ab") as file:
            file.write(msgspec.json.encode(line) + b"\n")


class MachineRun(Struct):
    """One machine log, read back."""

    path: Path
    opened: Opened
    entries: list[Any]


def read_machine_runs(folders: Iterable[Path], cluster_id: str) -> list[MachineRun]:
    """This cluster's machine logs under these folders, oldest first. Of two copies, the longer.

    Their times are brought to the clients' clock.
    """
    paths = [path for folder in folders for path in folder.rglob(f"*{SUFFIX}")]
    longest = {path.name: path for path in sorted(paths, key=lambda path: path.stat().st_size)}
    machine_runs = [
        machine_run
        for machine_run in map(_read, longest.values())
        if machine_run.opened.cluster_id == cluster_id
    ]
    if not machine_runs:
        raise SpreadError("none of these folders has a record of the prepared drill")
    if len({machine_run.opened.start for machine_run in machine_runs}) > 1:
        raise SpreadError("the machines were given different start times")
    machine_runs.sort(key=lambda machine_run: machine_run.opened.t_s)
    _to_clients_clock(machine_runs)
    return machine_runs


def _to_clients_clock(machine_runs: list[MachineRun]) -> None:
    """Calendars differ by more than the time from a second copy to its acknowledgement."""
    ahead_s = {
        machine_run.opened.writer: entry.ahead_s
        for machine_run in machine_runs
        for entry in machine_run.entries
        if isinstance(entry, Skew)
    }
    clients_s = ahead_s.get(CLIENTS, 0.0)
    for machine_run in machine_runs:
        by_s = ahead_s.get(machine_run.opened.writer, clients_s) - clients_s
        for entry in machine_run.entries:
            entry.t_s -= by_s
            if isinstance(entry, Listed) and entry.since_s is not None:
                entry.since_s -= by_s
            if isinstance(entry, Timed):  # Its time is by the controllers' calendar.
                entry.t_s += clients_s


def _read(path: Path) -> MachineRun:
    # A kill can cut the last line short.
    whole = path.read_bytes().rpartition(b"\n")[0]
    try:
        entries = msgspec.json.Decoder(Entry).decode_lines(whole)
    except msgspec.DecodeError as error:
        raise SpreadError(f"{path}: {error}") from error
    if not entries or not isinstance(entries[0], Opened):
        raise SpreadError(f"{path} does not begin as a record does")
    return MachineRun(path, entries[0], entries[1:])
