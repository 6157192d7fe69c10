"""One launched rank: its record, its files and its processes."""

from pathlib import Path

from msgspec.structs import replace

from wattlease.job import wait_flag
from wattlease.model.ports import Rank
from wattlease.runner import procfs
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.folders import KEEPER_LOST, InstanceRecord, RankFolder
from wattlease.runner.groups import Cgroup, Family, Group, SignalledGroup
from wattlease.runner.own_stops import OwnStops
from wattlease.runner.pods import NodePods
from wattlease.runner.rank_memory import RankMemory
from wattlease.runner.slicing import Slicing
from wattlease.runner.slurm import SlurmJob
from wattlease.runner.ssh_guests import kill_guests
from wattlease.runner.state_folder import read_ended
from wattlease.system import clock


def group_of(record: InstanceRecord, folder: RankFolder, server: str) -> Group:
    if isinstance(group := _group_of(record, folder, server), SignalledGroup):
        group.own_stops = OwnStops(folder.own_stops)
    return group


def _group_of(record: InstanceRecord, folder: RankFolder, server: str) -> Group:
    if record.boot != procfs.boot_id():
        return Family((0, 0), folder.folder)  # Pids and start times mean nothing now.
    if record.pods is not None:
        return NodePods(record.pods)
    if record.external is not None:
        return SlurmJob(record.external, server, folder.note, folder.read_tenants)
    if record.cgroup is not None:
        return Cgroup(Path(record.cgroup))
    return Family(record.keeper, folder.folder, record.owner)


class Instance:
    def __init__(
        self, record: InstanceRecord, folder: RankFolder, server: str, calendar: TrustedCalendar
    ) -> None:
        self.record = record
        self.folder = folder
        self.group = group_of(record, folder, server)
        self._calendar = calendar
        self._slicing = Slicing(folder)
        self._slices = self._slicing.read()

    @property
    def pausable(self) -> bool:
        """Ranks whose clocks disagree would run at different times, and so never together."""
        if self.record.pause != "slice":
            return self.record.pause != "never"
        return self._slices is not None and not (self._slices.gang and self._calendar.in_doubt())

    def settle(self) -> bool:
        """Bring the processes in line with the pause marker. True if they are frozen."""
        if self._slices is not None:
            self._slicing.attend(wake=True)
        if self.record.pause != "freeze":
            return False
        while True:
            wanted = self.folder.paused.exists()
            frozen = wanted and self.group.freeze()
            if not wanted:
                self.group.thaw()
            # The other daemon may have changed its mind, and acted, in between.
            if self.folder.paused.exists() == wanted:
                return frozen

    def end(self) -> bool:
        """Be rid of its processes, and of those that its gang has started here by ssh."""
        if not self.group.end():
            return False
        if self.record.boot == procfs.boot_id():
            kill_guests(self.folder.hosts)
        return True

    def shift(self, shift_s: float) -> None:
        """The slicers of a rank with no folder on tmpfs are too old to follow."""
        if self._slices and not self._slices.gang and self.folder.in_memory:
            self._slicing.shift(shift_s)

    def _shifts_s(self, paused: bool) -> tuple[float, float, float]:
        """Its shift, the one before, and for how much longer it runs in the slices of both."""
        if not (paused and self._slices and (last := self._slicing.shifting()).at):
            return 0.0, 0.0, 0.0
        both_s = self._slices.pattern.doubled_for_s(clock.now() - last.at)
        return last.shift_s, last.former_s, both_s

    def unshift(self) -> None:
        self._slicing.unshift()

    def look(self, boot: str, note: Path | None) -> Rank | None:
        """None if a reboot ended it. Its keeper leaves the exit code in `note` as well."""
        record, folder = self.record, self.folder
        stopping = folder.stopping.exists()
        # In this order, since the keeper writes the code before it ends.
        gone = not (stopping or folder.exit.exists() or self.group.alive())
        exit_code = None if stopping else folder.read_exit_code()
        if gone and exit_code is None:
            if record.boot != boot:
                return None
            ended = read_ended(note, boot)
            exit_code = ended.code if ended and ended.record.token == record.token else KEEPER_LOST
        elif exit_code is None and self.group.has_lost_its_keeper():
            # Its output would block, and its end would read as a failure and be run a second time.
            self.group.end()
        status, orders = folder.read_status(), folder.read_orders()
        paused = self.folder.paused.exists()
        live = exit_code is None and not stopping
        waiting = record.pause == "step" and self._waits(status.waiting)
        shift_s, former_shift_s, former_for_s = self._shifts_s(paused)
        return Rank(
            token=record.token,
            job=record.job,
            rank=record.rank,
            pausable=self.pausable,
            paused=paused,
            pausing=live and not self._keep(paused) and paused and not waiting,
            held=orders.save if orders.hold and status.held == orders.save else 0,
            progress_s=status.progress_s,
            exit_code=exit_code,
            pattern=self._slices.pattern.shifted(shift_s) if self._slices else None,
            shift_s=shift_s,
            former_shift_s=former_shift_s,
            former_for_s=former_for_s,
            cause=folder.last_words(exit_code) if exit_code else "",
            rehearsal=status.rehearsal,
            hopeless=status.hopeless,
            awaits_verdict=self._waits(status.waiting)
            and not paused
            and 0 < orders.save == status.saved,
            unmovable=status.unmovable,
            went_back=status.went_back,
            wants_save=status.wants_save,
        )

    def look_in_memory(self, last: Rank) -> Rank:
        """The last look, brought up to date with all that needs no disk."""
        paused = self.folder.paused.exists()
        waiting = self.record.pause == "step" and self._waits(last.paused and not last.pausing)
        rank = replace(last, paused=paused, pausable=self.pausable)
        rank.pausing = not self._keep(paused) and paused and not waiting
        rank.shift_s, rank.former_shift_s, rank.former_for_s = self._shifts_s(paused)
        if not self.folder.read_orders().save:
            rank.held, rank.awaits_verdict = 0, False
        return rank

    def _waits(self, as_written: bool) -> bool:
        """A rank that uses the flag may be late in writing this."""
        shown = wait_flag.shown_by(self.folder.wait_flag) if self.record.pause == "step" else None
        return as_written if shown is None else shown

    def _keep(self, paused: bool) -> bool:
        """See that a pause holds, or could. True if the job is frozen, or sliced for good."""
        if self._slices is None:
            return paused and self.settle()
        if not self._slicing.attend():
            if paused:  # No slicer will run here. A stall would cost the job its work.
                self.group.thaw()
                self._slicing.mark(gripped=False)
            return False
        return self._slicing.gripped.exists()


class DisklessPauser:
    """Pauses the server's rank by what is in memory alone, so that no disk can hold it up."""

    def __init__(self, memory: RankMemory, server: str, calendar: TrustedCalendar) -> None:
        self._memory, self._server, self._calendar = memory, server, calendar
        self._known: Instance | None = None

    def pause(self) -> InstanceRecord | None:
        """The rank, if it ran until now."""
        if (found := self._memory.newest()) is None:
            return None
        if self._known is None or self._known.record != found[0]:
            self._known = Instance(*found, self._server, self._calendar)
        if not self._known.pausable:
            return None
        ran = not self._known.folder.paused.exists()
        self._known.folder.mark(paused=True)
        self._known.settle()
        return self._known.record if ran else None
