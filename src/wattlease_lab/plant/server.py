"""A simulated server, as its agent and its guard see it."""

import math
from collections.abc import Callable
from math import inf
from random import Random

from msgspec.structs import replace

from wattlease.model.jobs import JobSpec, StopReason, Tenants
from wattlease.model.lever import SpeedFloor, least_share
from wattlease.model.ports import DeviceError, LocalCheckpoint, Rank, SaveError
from wattlease.model.tasks import Start
from wattlease_lab.plant import board as at
from wattlease_lab.plant.ailments import STOP_LAUNCHES, STOP_SAVES
from wattlease_lab.plant.board import Board, Ending, SimLaunch
from wattlease_lab.plant.files import CheckpointFiles, progress_in, shard_bytes, shard_content
from wattlease_lab.plant.hardware import STEP_VARIABLE, TOLD_VARIABLE, WORK_VARIABLE

RESTORE_FOLDER = "restore"
SAVE_FOLDER = "save"
_MOST_CAP_STEPS = (1 << at.VALUE_BITS) - 1


def _number(env: dict[str, str], name: str, default: float) -> float:
    try:
        return float(env.get(name, default))
    except ValueError:
        return default


def launch_of(
    spec: JobSpec,
    job: tuple[int, str],
    token: int,
    rank: int,
    progress_s: float | None,
    now: float,
    stoppable: bool,
    floor: SpeedFloor,
) -> SimLaunch:
    """`job` is its number and its id."""
    step_s = max(0.0, _number(spec.env, STEP_VARIABLE, 0.0))
    told = spec.env.get(TOLD_VARIABLE, "saves") if spec.on_exit else ""
    return SimLaunch(
        now,
        *job,
        token,
        rank,
        servers=spec.servers,
        workload=spec.workload,
        weight=spec.weight,
        pausable=spec.pause != "never",
        progress_s=progress_s,
        end_s=_number(spec.env, WORK_VARIABLE, math.inf),
        step_s=step_s,
        steps=spec.pause == "step" and step_s > 0,
        told=told if told in at.ANSWERS else "saves",
        freezes=stoppable and spec.pause in ("freeze", "step"),
        least_share=max(least_share(spec), floor.share),
        least_w=floor.level_w,
        shared=spec.tenants is not None,
        least_speed=spec.least_speed or 0.0,
    )


def describe(board: Board, column: int, launch: SimLaunch, size: int) -> None:
    """Write what `scan` will find, while it still finds nothing."""
    words = board.words
    words[at.TOKEN][column] = launch.token
    words[at.JOB][column] = launch.job
    words[at.RANK][column] = launch.rank
    words[at.PAUSABLE][column] = launch.freezes
    words[at.STEPS][column] = launch.steps
    words[at.SHARD_BYTES][column] = size
    words[at.ANSWER][column], words[at.REHEARSAL][column] = at.ANSWERS.index(launch.told), 0
    words[at.PAUSE][column] = words[at.SAVE][column] = words[at.ACKNOWLEDGED][column] = 0
    board.reals[at.LAUNCH_PROGRESS][column] = launch.progress_s or 0.0
    board.reals[at.LEAST_SHARE][column] = launch.least_share
    board.reals[at.LEAST_W][column] = launch.least_w
    board.reals[at.SHARED][column], board.reals[at.UNSLOWED][column] = launch.shared, 0.0


class PlantServer:
    """Its `Power`, `Throttle`, `Runner` and `Watchdog`. The plant is stepped by `clock`."""

    __slots__ = ("_board", "_clock", "_column", "_files", "_rng", "_start", "_written")

    def __init__(
        self,
        board: Board,
        server: int,
        clock: Callable[[], float],
        rng: Random,
        files: CheckpointFiles,
    ) -> None:
        self._board = board
        self._column = board.column(server)
        self._clock = clock
        self._rng = rng
        self._files = files
        self._start: Start | None = None
        self._written: tuple[int, int, LocalCheckpoint] | None = None

    @property
    def boot(self) -> int:
        """Differs after each time that the server has been off."""
        return self._board.words[at.BOOTS][self._column] + 1

    def calendar(self) -> float:
        """This server's own, in seconds since 1970."""
        board = self._board
        return self._clock() + board.calendar_ahead_s[0] + board.reals[at.CLOCK_ERROR][self._column]

    def clock_in_doubt(self) -> bool:
        return False

    def _get(self, row: int) -> int:
        return self._board.words[row][self._column]

    def _set(self, row: int, word: int) -> None:
        self._board.words[row][self._column] = word

    def _command(self, row: int, value: int) -> None:
        self._set(row, self._board.stamp(self._clock(), value))

    def _occupant(self) -> int:
        """Which of this server's launches is still here; 0 if none is."""
        words, column = self._board.words, self._column
        launches = words[at.LAUNCHES][column]
        here = launches > words[at.STOPS][column] and launches > words[at.LOST][column]
        return launches if here else 0

    def _reading(self, row: int, reach_s: float) -> float:
        # The clock comes first: a reader frozen in here must not run far along a newer line.
        now, board = self._clock(), self._board
        turn = board.turn[0]
        row += at.READINGS[turn]
        since_s = now - board.stepped_at[turn]
        since_s = 0.0 if since_s < 0 else reach_s if since_s > reach_s else since_s
        return board.reals[row][self._column] + board.reals[row + 1][self._column] * since_s

    def set_cap(self, cap_w: float) -> None:
        if not 0 < cap_w < math.inf:
            raise DeviceError(f"{cap_w} W is not a cap")
        if self._rng.random() >= self._board.cap_fail_rate:
            self._command(at.CAP, min(math.ceil(cap_w * at.CAP_STEPS_PER_W), _MOST_CAP_STEPS))
        else:
            self._set(at.IGNORED, self._get(at.IGNORED) + 1)

    def cap_pending(self) -> bool:
        return False

    def set_share(self, share: float) -> None:
        if not 0 < share <= 1:
            raise DeviceError(f"{share} is not a share for a throttle")
        reals, luck = self._board.reals, Random(self._get(at.THROTTLE_LUCK))
        self._set(at.THROTTLE_LUCK, luck.getrandbits(64))
        reals[at.ASKED_SHARE][self._column] = share
        if luck.random() >= reals[at.THROTTLE_FAIL_RATE][self._column]:
            self._command(at.THROTTLE, round(share * at.THROTTLE_STEPS))
        else:
            self._set(at.IGNORED_THROTTLES, self._get(at.IGNORED_THROTTLES) + 1)

    def share(self) -> float:
        return self._board.reals[at.ASKED_SHARE][self._column]

    def is_ready(self) -> bool:
        return True

    def pulses(self) -> bool:
        return False

    def read_w(self) -> float:
        noise = self._rng.gauss(1.0, self._board.meter_noise)
        return self._reading(at.METER, at.METER_AHEAD_S) * noise

    def shut_down(self) -> None:
        self._command(at.SHUT_DOWN, 1)

    def write(self, attended_until: float) -> None:
        self._board.reals[at.WATCHDOG][self._column] = attended_until

    def read(self) -> float:
        return self._board.reals[at.WATCHDOG][self._column]

    def note_cap(self, cap_w: float, slope_s: float) -> None:
        self._board.reals[at.NOTED_CAP][self._column] = cap_w
        self._board.reals[at.NOTED_SLOPE][self._column] = slope_s

    def noted_cap(self) -> tuple[float, float]:
        reals = self._board.reals
        return reals[at.NOTED_CAP][self._column], reals[at.NOTED_SLOPE][self._column]

    def note_falls(self, cap_at: float, floor_at: float) -> None:
        self._board.reals[at.NOTED_CAP_AT][self._column] = cap_at
        self._board.reals[at.NOTED_FLOOR_AT][self._column] = floor_at

    def noted_falls(self) -> tuple[float, float]:
        reals, column = self._board.reals, self._column
        return reals[at.NOTED_CAP_AT][column] or inf, reals[at.NOTED_FLOOR_AT][column] or inf

    def note_limit(self, token: int, left_s: float) -> None:
        self._board.reals[at.NOTED_TOKEN][self._column] = token
        self._board.reals[at.NOTED_LEFT][self._column] = left_s

    def noted_limit(self) -> tuple[int, float]:
        reals = self._board.reals
        return int(reals[at.NOTED_TOKEN][self._column]), reals[at.NOTED_LEFT][self._column]

    def scan(self) -> Rank | None:
        occupant = self._occupant()
        if not occupant:
            return None
        words, column = self._board.words, self._column
        if words[at.SEEN][column] == occupant:
            progress_s = self._reading(at.PROGRESS, math.inf)
            ended = words[at.EXIT][column]
            held = words[at.HELD][column]
            if held and words[at.SAVE][column] == 0:
                held = 0
        else:
            progress_s, ended, held = self._board.reals[at.LAUNCH_PROGRESS][column], 0, 0
        paused = words[at.PAUSE][column] & 1 == 1
        return Rank(
            words[at.TOKEN][column],
            words[at.JOB][column],
            words[at.RANK][column],
            words[at.PAUSABLE][column] == 1,
            paused,
            paused and words[at.STEPS][column] == 1 and not words[at.STOPPED][column],
            held,
            progress_s,
            ended - 1 if ended else None,
            rehearsal=at.REHEARSALS[words[at.REHEARSAL][column]],
            least_share=self._board.reals[at.LEAST_SHARE][column],
            least_w=self._board.reals[at.LEAST_W][column],
            shared=self._board.reals[at.SHARED][column] == 1,
        )

    @property
    def disk_is_full(self) -> bool:
        return self._files.ails(("full_disk",))

    def lacks_room(self) -> bool:
        return self.disk_is_full

    def has_launched(self, start: Start) -> bool:
        return (self._get(at.TOKEN), self._get(at.JOB)) == (start.token, start.job)

    def restore_folder(self, start: Start) -> str:
        return self._files.empty(RESTORE_FOLDER)

    def launch(self, start: Start) -> None:
        if self._occupant():
            raise RuntimeError(f"job {start.job_id} was launched on a server that has a rank")
        spec = start.spec
        progress_s: float | None = 0.0
        if start.shard is not None:
            progress_s = progress_in(self._files.read(RESTORE_FOLDER), start.job, start.rank)
        if self._files.ails(STOP_LAUNCHES):
            progress_s = None  # It exits at once, as on a checkpoint that it cannot read.
        job = start.job, start.job_id
        launch = launch_of(
            spec,
            job,
            start.token,
            start.rank,
            progress_s,
            self._clock(),
            start.stoppable,
            start.floor,
        )
        if launch.told == "tears":  # Only once, or the job would rightly be given up.
            launch = replace(launch, told="saves")
        number = self._get(at.LAUNCHES) + 1
        describe(self._board, self._column, launch, shard_bytes(spec, self._board.byte_scale))
        self._set(at.REHEARSAL, at.REHEARSALS.index(start.rehearsal))
        self._board.put_launch(self._column, number, launch)
        self._set(at.LAUNCHES, number)
        self._start = start

    def launched_by(self) -> Start | None:
        return self._start

    @property
    def paused(self) -> bool:
        return self._get(at.PAUSE) & 1 == 1 and self._occupant() > 0

    def pause(self) -> None:
        if self._occupant() and not self.paused:
            self._command(at.PAUSE, 1)

    def resume(self) -> None:
        if self.paused:
            self._command(at.PAUSE, 0)

    def set_tenants(self, tenants: Tenants) -> bool:
        """Tenants that are left alone draw all of their share. With none, the share is unused."""
        share = tenants.unsliced_share if tenants.left_alone else 0.0
        self._board.reals[at.UNSLOWED][self._column] = share
        return True

    def save(self, number: int, hold: bool) -> None:
        if self._occupant():
            self._set(at.SAVE, number << 1 | hold)

    def snapshot(self, number: int) -> LocalCheckpoint | None:
        occupant = self._occupant()
        asked = occupant and self._get(at.SAVE) >> 1 == number
        if not asked or self._get(at.SEEN) != occupant or self._get(at.SAVED) != number:
            return None
        if self._written is None or self._written[:2] != (occupant, number):
            if self.paused:
                return None
            if self._files.ails(STOP_SAVES):
                raise SaveError("OSError: No space left on device")
            self._rehearse()
            progress_s = self._board.reals[at.SAVED_PROGRESS][self._column]
            job, rank, size = self._get(at.JOB), self._get(at.RANK), self._get(at.SHARD_BYTES)
            folder = self._files.write(SAVE_FOLDER, shard_content(job, rank, progress_s, size))
            self._written = occupant, number, LocalCheckpoint(folder, progress_s)
        return self._written[2]

    def _rehearse(self) -> None:
        """A program that stalls still has dumps of its own to copy, but cannot be held at one."""
        if answer := at.ANSWERS[self._get(at.ANSWER)]:
            self._set(
                at.REHEARSAL, at.REHEARSALS.index("failed" if answer == "stalls" else "passed")
            )
        if answer == "stalls" and self._get(at.SAVE) & 1:
            raise SaveError("no order to save has brought new progress, so it cannot move")

    def release(self) -> None:
        self._set(at.SAVE, 0)

    def acknowledge(self, number: int) -> None:
        if self._occupant() and number > self._get(at.ACKNOWLEDGED):
            self._board.reals[at.ACKNOWLEDGED_AT][self._column] = self._clock()
            self._set(at.ACKNOWLEDGED, number)

    def catch_up(self, number: int) -> None:
        """A simulated program is never started again in place, and so has no use for this."""

    def wind_down(self, grace_s: float) -> bool:
        return False

    def stop(self, why: StopReason) -> None:
        if occupant := self._occupant():
            ending = Ending(self._clock(), why, self._get(at.ACKNOWLEDGED))
            self._board.put_ending(self._column, occupant, ending)
            self._set(at.STOPS, occupant)

    def log(self, job: int) -> str:
        rank = self.scan()
        if rank is None or rank.job != job:
            return ""
        return f"simulated rank {rank.rank}: {rank.progress_s:.1f} s of work done\n"

    def set_moving(self, moving: bool) -> None:
        """Say whether a checkpoint is being written or read here."""
        self._set(at.MOVING, moving)

    def note_rejection(self) -> None:
        """Say that a store refused this rank's token."""
        self._set(at.REJECTIONS, self._get(at.REJECTIONS) + 1)
