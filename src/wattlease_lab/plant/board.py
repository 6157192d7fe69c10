"""The memory that a plant shares with the software on its servers.

There are no locks, since any process but the plant may be killed or frozen at any point. A change
takes effect by one aligned 8-byte store, made after whatever it refers to has been written.
"""

import mmap
import struct
from pathlib import Path
from typing import Self, get_args

import msgspec
from msgspec import Struct

from wattlease.model.jobs import Rehearsal, StopReason
from wattlease_lab.plant.hardware import Shape

FORMAT = b"WLBOARD4"
_HEAD = struct.Struct("<8sQQdddd")

# Commands: rows of words that servers write and the plant watches.
LAUNCHES, STOPS, CAP, PAUSE, SAVE, ACKNOWLEDGED, MOVING, REJECTIONS, SHUT_DOWN, TURN_ON = range(10)
THROTTLE = 10
COMMANDS = 11
# Words that a launch leaves for `scan`.
TOKEN, JOB, RANK, PAUSABLE, SHARD_BYTES = range(11, 16)
# Words that the plant writes. The last three count only while SEEN equals LAUNCHES.
STATE, CUT, LOST, SEEN, EXIT, HELD, SAVED = range(16, 23)
IGNORED = 23
"""How many cap commands were ignored. Only checkers read it."""
BOOTS = 24
STEPS = 25
"""A launch sets it for a rank that pauses only at a safe point."""
STOPPED = 26
"""The plant sets it while a pause has taken effect."""
ANSWER = 27
"""A launch sets it for an unmodified program: the place in `ANSWERS` of what it does when told."""
REHEARSAL = 28
"""The place in `REHEARSALS` of what its keeper has seen of that."""
THROTTLE_LUCK = 29
"""The seed that decides whether its next throttle command is ignored."""
IGNORED_THROTTLES = 30
WORDS = 31
ANSWERS = ("", "saves", "stalls", "tears")
REHEARSALS: tuple[Rehearsal, ...] = get_args(Rehearsal)

LAUNCH_PROGRESS, ACKNOWLEDGED_AT, WATCHDOG, SAVED_PROGRESS = range(4)
# Readings, as lines from the last step on. Steps write the two sets in turn.
METER, METER_SLOPE, PROGRESS, SPEED = range(4)
READINGS = (4, 8)
LEAST_SHARE, CLOCK_ERROR = 12, 13
UNSLOWED = 14
"""The share of the job's draw that belongs to tenants that no pause or throttle slows."""
SHARED = 15
NOTED_CAP, NOTED_SLOPE = 16, 17
NOTED_TOKEN, NOTED_LEFT = 18, 19
ASKED_SHARE, THROTTLE_FAIL_RATE = 20, 21
LEAST_W = 22
NOTED_CAP_AT, NOTED_FLOOR_AT = 23, 24
REALS = 25

UP, OFF, BOOTING = range(3)

METER_AHEAD_S = 0.05
"""How far past a step the meter's line holds."""
TICKS_PER_S = 10_000
VALUE_BITS = 24
CAP_STEPS_PER_W = 16
THROTTLE_STEPS = 10_000_000

KEPT_LAUNCHES = 4
_SLOT_BYTES = 2048
_ENDING = struct.Struct("<dQQ")
_LENGTH = struct.Struct("<Q")
_REASONS: tuple[StopReason, ...] = get_args(StopReason)


class SimLaunch(Struct, frozen=True, array_like=True):
    at: float
    job: int
    job_id: str
    token: int
    rank: int
    servers: int
    workload: str
    weight: float
    pausable: bool
    progress_s: float | None
    """None if the restored file was not this rank's checkpoint."""
    end_s: float
    step_s: float = 0.0
    """The time between its safe points; 0 if every moment is one."""
    steps: bool = False
    """It pauses only at a safe point."""
    told: str = ""
    """For an unmodified program: what it does when it is told to save."""
    freezes: bool = False
    least_share: float = 1.0
    shared: bool = False
    """These three are what its runner tells its agent."""
    least_speed: float = 0.0
    least_w: float = 0.0


class Ending(Struct, frozen=True):
    at: float
    why: StopReason
    acknowledged: int


def _offsets(site_servers: int, count: int) -> tuple[int, int, int, int, int, int]:
    turn = _HEAD.size
    columns = turn + 4 * 8
    words = columns + site_servers * 8
    reals = words + WORDS * count * 8
    slots = -(-(reals + REALS * count * 8) // mmap.PAGESIZE) * mmap.PAGESIZE
    return turn, columns, words, reals, slots, slots + KEPT_LAUNCHES * count * _SLOT_BYTES


class Board:
    """`words[row][column]` and `reals[row][column]`, with a column for each server."""

    def __init__(self, memory: mmap.mmap) -> None:
        magic, site_servers, count, *figures = _HEAD.unpack_from(memory)
        if magic != FORMAT:
            raise ValueError("this is not a plant's memory, or is of another version")
        self.count: int = count
        self.epoch: float = figures[0]
        self.cap_fail_rate: float = figures[1]
        self.meter_noise: float = figures[2]
        self.byte_scale: float = figures[3]
        turn, columns, words, reals, self._slots, _ = _offsets(site_servers, count)
        self._memory = view = memoryview(memory)
        self.turn = view[turn : turn + 8].cast("Q")
        """Which set of readings is the newer."""
        self.stepped_at = view[turn + 8 : turn + 24].cast("d")
        self.calendar_ahead_s = view[turn + 24 : columns].cast("d")
        """One number: the true calendar, in seconds since 1970, less the plant's clock."""
        self.columns = view[columns:words].cast("Q")
        """By index in the site: one more than a server's column, or 0 if it is elsewhere."""
        self.all_words = view[words:reals].cast("Q")
        self.all_reals = view[reals : reals + REALS * count * 8].cast("d")
        self.words = [self.all_words[row * count : (row + 1) * count] for row in range(WORDS)]
        self.reals = [self.all_reals[row * count : (row + 1) * count] for row in range(REALS)]

    @classmethod
    def create(
        cls, shape: Shape, epoch: float, path: Path | None = None, calendar_s: float = 0.0
    ) -> Self:
        """`epoch` is no later than any command, and `calendar_s` is the calendar then.

        Without `path`, only this process shares it.
        """
        count = len(shape.servers)
        size = _offsets(shape.site_servers, count)[-1]
        if path is None:
            memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        else:
            with path.open("w+b") as file:
                file.truncate(size)
                memory = mmap.mmap(file.fileno(), size)
        figures = epoch, shape.cap_fail_rate, shape.meter_noise, shape.byte_scale
        _HEAD.pack_into(memory, 0, FORMAT, shape.site_servers, count, *figures)
        board = cls(memory)
        board.calendar_ahead_s[0] = calendar_s - epoch
        for column, server in enumerate(shape.servers):
            board.columns[server] = column + 1
        return board

    @classmethod
    def open(cls, path: Path) -> Self:
        with path.open("r+b") as file:
            return cls(mmap.mmap(file.fileno(), 0))

    def has(self, server: int) -> bool:
        return self.columns[server] > 0

    def column(self, server: int) -> int:
        if not self.has(server):
            raise LookupError(f"server {server} belongs to another plant")
        return self.columns[server] - 1

    def stamp(self, now: float, value: int) -> int:
        """A command and its time in one word, so that two writers cannot tear them apart."""
        return round((now - self.epoch) * TICKS_PER_S) << VALUE_BITS | value

    def _slot(self, column: int, launch: int) -> int:
        return self._slots + (launch % KEPT_LAUNCHES * self.count + column) * _SLOT_BYTES

    def put_launch(self, column: int, number: int, launch: SimLaunch) -> None:
        data = msgspec.msgpack.encode(launch)
        if _ENDING.size + _LENGTH.size + len(data) > _SLOT_BYTES:
            raise ValueError("a job's id and workload are longer than the API allows")
        at = self._slot(column, number) + _ENDING.size
        self._memory[at : at + _LENGTH.size + len(data)] = _LENGTH.pack(len(data)) + data

    def launch(self, column: int, number: int) -> SimLaunch:
        at = self._slot(column, number) + _ENDING.size + _LENGTH.size
        (size,) = _LENGTH.unpack_from(self._memory, at - _LENGTH.size)
        return msgspec.msgpack.decode(self._memory[at : at + size], type=SimLaunch)

    def put_ending(self, column: int, number: int, ending: Ending) -> None:
        fields = ending.at, _REASONS.index(ending.why), ending.acknowledged
        _ENDING.pack_into(self._memory, self._slot(column, number), *fields)

    def ending(self, column: int, number: int) -> Ending:
        at, why, acknowledged = _ENDING.unpack_from(self._memory, self._slot(column, number))
        return Ending(at, _REASONS[why], acknowledged)
