"""One launched rank: its record, its files and its processes."""

from os.path import exists  # Unlike `Path.exists`, it raises nothing when the disk is dead.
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
from wattlease.runner.quotas import Quotas
from wattlease.runner.rank_memory import RankMemory
from wattlease.runner.share_file import ShareFile
from wattlease.runner.slicing import Slicing
from wattlease.runner.slurm import SlurmJob
from wattlease.runner.ssh_guests import GuestWatch, kill_guests
from wattlease.runner.state_folder import read_ended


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
    return Family(record.keeper, folder.folder, record.owner, folder.hosts)


class Instance:
    def __init__(
        self, record: InstanceRecord, folder: RankFolder, server: str, calendar: TrustedCalendar
    ) -> None:
        self.record = record
        self.folder = folder
        self.group = group_of(record, folder, server)
        self._guests = GuestWatch(folder.hosts, self.group.take_in_guests, record.cpu_cgroup)
        self._calendar = calendar
        self._slicing = Slicing(folder)
        self._slices = self._slicing.read()

    @property
    def pausable(self) -> bool:
        return self.record.stoppable and self.record.pause in ("freeze", "step")

    def can_be_throttled(self) -> bool:
        """By its slicers. Ranks whose clocks disagree would run at different times."""
        if self._slices is None or (self._slices.gang and self._calendar.in_doubt()):
            return False
        return not (exists(self._slicing.hindered) or self._slicing.abandoned())

    def follow_share(self, wake: bool = True) -> None:
        """See that it has its slicers. Where none will start, nothing may be left to stall it."""
        if self._slices is None or self._slicing.attend(wake):
            return
        share = self._slicing.share(if_lost=1.0)
        if (share < 1 or exists(self._slicing.gripped)) and not self._is_frozen():
            self.group.thaw()
            self._slicing.mark(gripped=False)
        if share == 1:
            Quotas(self.folder.quotas).release()

    def unthrottle(self) -> None:
        """Wherever its folder in memory is."""
        if self._slicing.share(if_lost=1.0) < 1:
            ShareFile(self.folder.share).write(1.0)
        self.follow_share()

    def let_go(self) -> None:
        """For another scheduler's job, which goes on without us."""
        if self._slices is not None:
            self._slicing.dismiss()
            if self._slicing.gripped.exists() or self._slicing.abandoned():
                self.group.thaw()
            self._slicing.attend(wake=True)
            Quotas(self.folder.quotas).release()

    def _throttle_stops(self) -> bool:
        if self._slices is None or self._slices.probe_by_slices:
            return False
        return self._slices.gang or not (self.record.cpu_cgroup or exists(self._slicing.by_quota))

    def _is_frozen(self) -> bool:
        return self.record.pause == "freeze" and self.folder.paused.exists()

    def settle(self) -> bool:
        """Bring the processes in line with the pause marker. True if they are frozen."""
        if self.record.pause != "freeze":
            return False
        self._guests.look()
        self.follow_share()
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
            if self.record.cpu_cgroup:
                self.record.cpu_cgroup.remove()
        return True

    def look(self, boot: str, note: Path | None) -> Rank | None:
        """None if a reboot ended it. Its keeper leaves the exit code in `note` as well."""
        record, folder = self.record, self.folder
        stopping = folder.stopping.exists()
        self._guests.look()  # Its gang may use this server though its own command has ended.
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
            cause=folder.last_words(exit_code) if exit_code else "",
            rehearsal=status.rehearsal,
            hopeless=status.hopeless,
            awaits_verdict=self._waits(status.waiting)
            and not paused
            and 0 < orders.save == status.saved,
            unmovable=status.unmovable,
            went_back=status.went_back,
            wants_save=status.wants_save,
            least_share=record.least_share,
            least_w=record.least_w,
            shared=record.shared,
            throttle_stops=self._throttle_stops(),
        )

    def look_in_memory(self, last: Rank) -> Rank:
        """The last look, brought up to date with all that needs no disk."""
        paused = self.folder.paused.exists()
        waiting = self.record.pause == "step" and self._waits(last.paused and not last.pausing)
        rank = replace(last, paused=paused, pausable=self.pausable)
        rank.pausing = not self._keep(paused) and paused and not waiting
        if not self.folder.read_orders().save:
            rank.held, rank.awaits_verdict = 0, False
        return rank

    def _waits(self, as_written: bool) -> bool:
        """A rank that uses the flag may be late in writing this."""
        shown = wait_flag.shown_by(self.folder.wait_flag) if self.record.pause == "step" else None
        return as_written if shown is None else shown

    def _keep(self, paused: bool) -> bool:
        """See that the throttle and a pause hold, or could. True if the job is frozen."""
        self.follow_share(wake=False)
        return paused and self.settle()


class RankInMemory:
    """The server's rank, by what is in memory alone, so that no disk can hold a caller up."""

    def __init__(self, memory: RankMemory, server: str, calendar: TrustedCalendar) -> None:
        self.memory, self._server, self._calendar = memory, server, calendar
        self._known: Instance | None = None

    def find(self) -> Instance | None:
        if (found := self.memory.newest()) is None:
            return None
        if self._known is None or self._known.record != found[0]:
            self._known = Instance(*found, self._server, self._calendar)
        return self._known

    def least_w(self) -> float:
        return instance.record.least_w if (instance := self.find()) else 0.0

    def pause(self) -> InstanceRecord | None:
        """The rank, if it ran until now."""
        if (instance := self.find()) is None or not instance.pausable:
            return None
        ran = not instance.folder.paused.exists()
        instance.folder.mark(paused=True)
        instance.settle()
        return instance.record if ran else None
