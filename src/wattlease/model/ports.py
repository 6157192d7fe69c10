"""What an agent and a guard need of their server. No call may block for long."""

from typing import Protocol

from msgspec import Struct

from wattlease.model.jobs import Rehearsal, Shard, ShardKey, StopReason, Tenants
from wattlease.model.tasks import Start


class DeviceError(Exception):
    """A cap, meter or switch did not do what was asked."""


class UnansweredError(DeviceError):
    """A meter has given no reading yet, and no error. A slow one may still be sound."""


class SchedulerError(Exception):
    """Another scheduler refused a request, took too long, or gave an unexpected answer."""


class SaveError(Exception):
    """A checkpoint will not come. The text is the cause, or nothing if another rank knows it."""


class Power(Protocol):
    """One server's power controls. Each call may raise `DeviceError`."""

    def set_cap(self, cap_w: float) -> None:
        """Ask for a cap on the whole server. Only the meter shows whether it took."""

    def cap_pending(self) -> bool:
        """Whether the device has yet to accept the last cap. `set_cap` does not wait for that."""

    def read_w(self) -> float: ...

    def shut_down(self) -> None: ...


class Throttle(Protocol):
    """Takes a server below its lowest cap within about 0.2 s, and stops no program for long.

    It stays in force with the agent and the guard both dead, until it is changed or the server
    boots. Each call may raise `DeviceError`.
    """

    def set_share(self, share: float) -> None:
        """Ask that the job draw this share, from 0.1 to 1, of what it would draw above idle.

        Only the meter shows whether it took, and how much it gave. The same share may be asked
        for again, and is then applied again.
        """

    def share(self) -> float:
        """The last that any process asked for in this boot; 1 if none has."""

    def is_ready(self) -> bool:
        """False if it is known that it could not slow the rank that is here. It never raises."""

    def pulses(self) -> bool:
        """Whether this server slows a gang by stopping it ten times a second. It never raises."""


class Switches(Protocol):
    """Servers' power switches, reached out of band by a controller. May raise `DeviceError`."""

    async def is_on(self, server: str) -> bool: ...

    async def turn_on(self, server: str) -> None: ...


class Rank(Struct, gc=False):
    """The part of an instance that is on this server, as found by looking."""

    token: int
    job: int
    rank: int
    pausable: bool
    """It may be frozen, or held between steps."""
    paused: bool
    """A pause was asked for, by the agent or the guard, and not withdrawn."""
    pausing: bool
    """It was asked for and the processes still work."""
    held: int
    """The number of the checkpoint at which it waits; 0 if it does not."""
    progress_s: float
    """Seconds of work done since the job first began; negative if the job does not say."""
    exit_code: int | None
    """Set once every process has ended by itself."""
    cause: str = ""
    """What is known of why it failed."""
    ran: bool = True
    """False if it failed because the server could not make ready for it."""
    awaits_verdict: bool = False
    """It has saved, and does no work until it hears whether that checkpoint counts."""
    rehearsal: Rehearsal = "due"
    hopeless: bool = False
    """It has failed, and would on any server."""
    unmovable: str = ""
    """Why no promise may rest on stopping it at a checkpoint just now."""
    went_back: str = ""
    """Why it lost work when it was last told to save, if it did."""
    wants_save: bool = False
    least_share: float = 1.0
    """The deepest throttle that its job allows."""
    least_w: float = 0.0
    """The level that keeps its job's least speed, or 0."""
    shared: bool = False
    """It stands for several tenants, of which a throttle may slow only some."""
    throttle_stops: bool = False
    """A throttle might stop it, if only for moments, and the site allows that only in an event."""


class LocalCheckpoint(Struct, frozen=True):
    """A rank's checkpoint files, complete on the local disk."""

    folder: str
    progress_s: float
    resumed: int = 0
    """As `Saved.resumed`."""


class Calendar(Protocol):
    """What a runner times a gang's slices by."""

    def calendar(self) -> float:
        """The time that slices run by, in seconds from the Unix epoch."""

    def clock_in_doubt(self) -> bool:
        """While it is, a gang's rank begins no slices. Those that have begun go on."""


class Runner(Calendar, Protocol):
    """Runs one rank at a time. Its state outlives the agent, and the guard sees the same."""

    def scan(self) -> Rank | None:
        """Look at the real processes. None proves that none is left."""

    def has_launched(self, start: Start) -> bool:
        """Whether it was the last to be launched in this boot. The state folder has no say."""

    def restore_folder(self, start: Start) -> str:
        """An empty folder for the checkpoint that `launch` will resume from."""

    def launch(self, start: Start) -> None:
        """Start the rank, or adopt an external one. A failure shows as an exit code."""

    def launched_by(self) -> Start | None:
        """The order that started the rank that is here, if that is still known."""

    def pause(self) -> None:
        """Freeze it, or hold it between steps, until `resume`."""

    def resume(self) -> None: ...

    def set_tenants(self, tenants: Tenants) -> bool:
        """Pause these from now on. False if that could not be noted where it outlives the agent."""

    def save(self, number: int, hold: bool) -> None:
        """Have the gang write a checkpoint at one point. A held rank gives the same one again.

        May be repeated. Raises `SaveError` if the order cannot be given.
        """

    def lacks_room(self) -> bool:
        """Whether a checkpoint of the rank would not fit on this server's disk."""

    def snapshot(self, number: int) -> LocalCheckpoint | None:
        """The files, once they are written. They stay until the next `save` or `release`.

        With a hold, only once the rank is held. Raises `SaveError` once that can no longer be.
        """

    def release(self) -> None:
        """Give up any save in progress, and let a held rank go on."""

    def acknowledge(self, number: int) -> None:
        """Tell the job that this checkpoint is in the log. May be repeated."""

    def catch_up(self, number: int) -> None:
        """The same, for an earlier checkpoint whose news may have been missed."""

    def wind_down(self, grace_s: float) -> bool:
        """Ask the program to end. Repeat it for as long as it gives True, and then `stop`."""

    def stop(self, why: StopReason) -> None:
        """Kill every process and forget the rank. May be repeated until `scan` finds nothing."""

    def log(self, job: int) -> str:
        """The last few kilobytes that this job printed here."""


class Transfer(Protocol):
    """A shard on its way. The agent polls it."""

    @property
    def finished(self) -> bool: ...

    @property
    def shard(self) -> Shard | None:
        """Once finished: the shard, whole and checked, or None if the transfer failed."""

    @property
    def boots(self) -> tuple[int, ...]:
        """After an upload: the boot id in each of the two stores' receipts."""

    @property
    def error(self) -> str:
        """Why it failed."""

    def cancel(self) -> None: ...


class Shipper(Protocol):
    def upload(self, key: ShardKey, token: int, folder: str, stores: tuple[str, ...]) -> Transfer:
        """Pack a folder and have it fsynced by two of `stores`, preferring the first."""

    def download(self, key: ShardKey, token: int, shard: Shard, folder: str) -> Transfer:
        """Unpack an intact copy into a folder, trying the shard's stores and then the others."""


class PathNote(Protocol):
    """The path that an agent leaves for the next, which may keep its cap to the watchdog's time."""

    def note_cap(self, cap_w: float, slope_s: float) -> None:
        """With `Path.slope_s`."""

    def noted_cap(self) -> tuple[float, float]:
        """The same two. The cap is 0 if there is no note."""

    def note_falls(self, cap_at: float, floor_at: float) -> None:
        """The lease times of its booked falls, which are infinite if it has none."""

    def noted_falls(self) -> tuple[float, float]:
        """The same two, if they are of this boot."""


class LimitNote(Protocol):
    """What is left of a job's time limit, which an agent leaves for the next."""

    def note_limit(self, token: int, left_s: float) -> None: ...

    def noted_limit(self) -> tuple[int, float]:
        """The same two. The token is 0 if there is no note."""


class Watchdog(Protocol):
    """One lease time, which the agent writes and the guard reads. 0 after a boot."""

    def write(self, attended_until: float) -> None: ...

    def read(self) -> float: ...
