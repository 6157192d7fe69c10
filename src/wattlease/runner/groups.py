"""Ways to find, freeze and kill all of a rank's processes."""

import errno
import re
import signal
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from wattlease.job.mailbox import FOLDER_VARIABLE
from wattlease.runner import marks, procfs, stop_signals
from wattlease.runner.own_stops import OwnStops
from wattlease.runner.procfs import Process
from wattlease.runner.ssh_guests import find_guests

STOP_PASSES = 4
AGENTS_SUBGROUP = "wattlease-daemon"
"""Its unit's `DelegateSubgroup`. Ranks then go beside it, where they can have a CPU quota."""


class Group(ABC):
    @abstractmethod
    def alive(self) -> bool: ...

    @abstractmethod
    def freeze(self) -> bool:
        """Freeze whatever still runs. True once nothing does."""

    @abstractmethod
    def thaw(self) -> None: ...

    @abstractmethod
    def end(self) -> bool:
        """Be rid of the processes. True once none is left to us."""

    def has_lost_its_keeper(self) -> bool:
        """Another scheduler's job never had one."""
        return False

    def take_in_guests(self, hosts: Path) -> list[Process]:
        """Gives those that its gang has started here by ssh. Another scheduler sees to its own."""
        return []


class Freezers(NamedTuple):
    """Cgroups that another scheduler has made for a job's tasks."""

    every: frozenset[Path] = frozenset()
    """Any of them may have been frozen, if only by the other slicer."""
    covered: frozenset[int] = frozenset()
    """The pids that they stop. None, if they hold a process that must not be frozen."""

    def freeze(self) -> None:
        for path in self.every if self.covered else ():
            set_frozen(path, "1")

    def thaw(self) -> None:
        for path in self.every:
            set_frozen(path, "0")

    def leave(self, processes: Iterable[Process]) -> list[Process]:
        """Those that need SIGCONT: they are in no freezer, or have been sent SIGSTOP as well."""
        return [it for it in processes if it.pid not in self.covered or procfs.is_stopping(it.pid)]


class SignalledGroup(Group):
    """Frozen by SIGSTOP to each process, since launchers such as mpirun leave the process group."""

    def __init__(self) -> None:
        self._stopped: list[Process] = []
        self.own_stops = OwnStops()
        """Slices stop and continue the processes through this."""

    @abstractmethod
    def members(self) -> list[Process]:
        """It reads the whole process table."""

    def freezers(self, members: list[Process]) -> Freezers:
        """Slices use these where they can, since no program can see a freezer."""
        return Freezers()

    def freeze(self) -> bool:
        # Stopped processes cannot fork, so a look at the known ones is enough.
        again = [procfs.look_again(process.pid, process.started) for process in self._stopped]
        if again and all(process and process.state == "T" for process in again):
            return True
        self._stopped = []
        signalled: set[int] = set()
        for _ in range(STOP_PASSES):
            members = self.members()
            awake = [process for process in members if process.state != "T"]
            if not awake:
                self._stopped = members
                return True
            # One that sleeps in the kernel, or is traced, stops before it runs again.
            if all(process.pid in signalled and process.state != "R" for process in awake):
                return True
            if stop_signals.stop(members):
                signalled.update(process.pid for process in members)
        return False

    def thaw(self) -> None:
        freezers = self.freezers(members := self.members())
        self.own_stops.resume(freezers.leave(members), stop_signals.send_one)
        freezers.thaw()


class Family(SignalledGroup):
    """The keeper's descendants. It adopts orphans, so even a daemon stays among them."""

    def __init__(
        self, keeper: tuple[int, int], folder: Path, owner: str = "", hosts: Path | None = None
    ) -> None:
        """With `hosts`, the sessions that its gang has opened by ssh are members too."""
        super().__init__()
        self._hosts = hosts
        self._keeper = keeper
        self._folder = folder
        self._owner = owner

    def alive(self) -> bool:
        return procfs.look_again(*self._keeper) is not None or bool(self.members())

    def has_lost_its_keeper(self) -> bool:
        return self._keeper != (0, 0) and procfs.look_again(*self._keeper) is None

    def take_in_guests(self, hosts: Path) -> list[Process]:
        if guests := find_guests(hosts, {process.pid for process in self._stopped}):
            self._stopped = []  # The next freeze then looks for all its members again.
        return guests

    def members(self) -> list[Process]:
        own = self._own()
        return own + (find_guests(self._hosts, {x.pid for x in own}) if self._hosts else [])

    def _own(self) -> list[Process]:
        table = procfs.everything()
        if procfs.look_again(*self._keeper):
            return procfs.descendants([self._keeper[0]], table)
        # The keeper was killed. The variable finds the orphans of a rank that could not be marked.
        folder, token = str(self._folder), int(self._folder.name.partition("-")[0])
        marked = marks.marked(self._folder.parent, self._owner).get(token, [])
        marked += [p for p in table if procfs.has_variable(p.pid, FOLDER_VARIABLE, folder)]
        return list(dict.fromkeys(marked + procfs.descendants((p.pid for p in marked), table)))

    def end(self) -> bool:
        procfs.send(self.members(), signal.SIGKILL)
        return not self.alive()


class Cgroup(Group):
    """A cgroup v2 with the job in one child, and in another the keeper, which is never frozen."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.job = path / "job"
        self.keeper = path / "keeper"

    @classmethod
    def create(cls, name: str) -> "Cgroup | None":
        """None where no cgroup v2 with a freezer is writable."""
        own = cgroup_parent(procfs.mount_table(), "\n".join(procfs.cgroups("self")))
        if own is None:
            return None
        group = cls((own.parent if own.name == AGENTS_SUBGROUP else own) / name)
        try:
            group.job.mkdir(parents=True, exist_ok=True)
            group.keeper.mkdir(exist_ok=True)
            (group.job / "cgroup.freeze").write_bytes(b"0")
        except OSError:
            group.remove()
            return None
        return group

    def alive(self) -> bool:
        return "populated 1" in self._read(self.path / "cgroup.events")

    def has_lost_its_keeper(self) -> bool:
        return "populated 0" in self._read(self.keeper / "cgroup.events")

    def take_in_guests(self, hosts: Path) -> list[Process]:
        members = self.job / "cgroup.procs"
        for guest in (guests := find_guests(hosts, set(map(int, self._read(members).split())))):
            with suppress(OSError):  # It has ended, or is not ours to move.
                members.write_text(str(guest.pid), "ascii")
        return guests

    def frozen(self) -> bool:
        return "1" in self._read(self.job / "cgroup.freeze")

    def freeze(self) -> bool:
        self._set_frozen("1")
        return "frozen 0" not in self._read(self.job / "cgroup.events")

    def thaw(self) -> None:
        self._set_frozen("0")

    def end(self) -> bool:
        # Frozen processes cannot fork or hand on their pids, and SIGKILL still reaches them.
        self._set_frozen("1")
        for pid in self._read(self.job / "cgroup.procs").split():
            procfs.send(filter(None, [procfs.look(int(pid))]), signal.SIGKILL)
        if self.alive():
            return False
        self.remove()
        return True

    def remove(self) -> None:
        for path in (self.job, self.keeper, self.path):
            with suppress(OSError):
                path.rmdir()

    def _set_frozen(self, value: str) -> None:
        set_frozen(self.job, value)

    @staticmethod
    def _read(path: Path) -> str:
        with _unless_removed():
            return path.read_text("ascii")
        return ""


def set_frozen(cgroup: Path, value: str) -> None:
    with _unless_removed():
        (cgroup / "cgroup.freeze").write_text(value, "ascii")


@contextmanager
def _unless_removed() -> Iterator[None]:
    """The other daemon may remove an empty cgroup before, or while, we use it."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENODEV):
            raise


def cgroup_parent(mount_table: str, membership: str) -> Path | None:
    """The agent's own cgroup, which its unit delegates to it."""
    mounts = [line.split() for line in mount_table.splitlines()]
    points = [point for _, point, kind, *_ in mounts if kind == "cgroup2"]
    if not points:
        return None
    top = procfs.mount_point(points[-1])
    own = re.search(r"^0::/(.*)$", membership, re.MULTILINE)
    return top / own[1] if own else None
