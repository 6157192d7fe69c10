"""The `Runner` for real processes.

The agent and the guard each open one on the same folder. All state is in files that change
atomically, and no lock is taken, since the guard must act when the agent is frozen mid-call.

    active/TOKEN        a `InstanceRecord`, from launch until the last process is proved gone
    ranks/TOKEN-JOB/    a `RankFolder`; the newest few are kept for their logs and results
    calendar            the last trusted time, for slices
    trash/              being deleted in the background
"""

import os
import subprocess
import sys
import zlib
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from wattlease.job.mailbox import FOLDER_VARIABLE, Orders, replace_file
from wattlease.model.jobs import StopReason
from wattlease.model.ports import LocalCheckpoint, Rank
from wattlease.model.slices import pattern_of
from wattlease.model.tasks import Start
from wattlease.runner import procfs
from wattlease.runner.calendar import Calendar
from wattlease.runner.environment import gang_port
from wattlease.runner.folders import (
    CANNOT_START,
    FORMAT,
    InstanceRecord,
    Launch,
    RankFolder,
    flip,
    make_folder,
    seal,
)
from wattlease.runner.groups import Cgroup
from wattlease.runner.instance import Instance
from wattlease.runner.settings import JobSettings, job_account
from wattlease.runner.slicing import Slices, Slicing
from wattlease.runner.slurm import SlurmJob
from wattlease.system import clock

KEPT_RANKS = 16


class ProcessRunner:
    def __init__(
        self,
        folder: str | Path,
        server: str,
        settings: JobSettings = JobSettings(),  # noqa: B008  (it is frozen)
    ) -> None:
        self._folder = Path(folder).resolve()
        self._server = server
        self._settings = settings
        self._account = job_account(settings)
        self._boot = procfs.boot_id()
        self._active = self._folder / "active"
        self._ranks = self._folder / "ranks"
        self._trash = self._folder / "trash"
        self._calendar = Calendar(self._folder / "calendar", settings.trust_clock)
        self._known: Instance | None = None
        self._unstarted: Rank | None = None
        self._children: list[subprocess.Popen[bytes]] = []
        for path in (self._folder, self._ranks):
            make_folder(path, 0o711)
        for path in (self._active, self._trash):
            make_folder(path, 0o700)

    def scan(self) -> Rank | None:
        self._children = [child for child in self._children if child.poll() is None]
        instance = self._instance()
        if instance is None:
            return self._unstarted
        if instance.folder.stopping.exists() and self._end(instance):
            return None
        return instance.look(self._boot)

    def restore_folder(self, start: Start) -> str:
        for other in self._ranks.glob("*/private/download"):
            self._discard(other)
        folder = self._folder_of(start)
        with suppress(OSError):  # The download then fails, and says why.
            self._prepare(folder)
            make_folder(folder.download, 0o700)
        return str(folder.download)

    def launch(self, start: Start) -> None:
        running = self.scan()
        if running is not None:
            if running.token == start.token:
                return
            raise RuntimeError(f"instance {running.token} must be stopped before {start.token}")
        self.stop("crashed")  # Whatever a reboot ended.
        folder, spec = self._folder_of(start), start.spec
        record = InstanceRecord(FORMAT, self._boot, start.token, start.job, start.rank, spec.pause)
        try:
            self._prepare(folder)
            folder.write_orders(Orders(acknowledged=start.number))
            self._prepare_slices(start, folder)
            if spec.external is None:
                self._spawn(start, folder, record)
            else:
                SlurmJob(spec.external, self._server, folder.note)
                self._write(msgspec.structs.replace(record, external=spec.external))
        except (OSError, ValueError) as error:
            folder.note(f"cannot start the job: {error}")
            # Kept in memory, since the disk may be what failed.
            self._unstarted = Rank(
                start.token, start.job, start.rank, False, False, False, 0, -1.0, CANNOT_START
            )

    def pause(self) -> None:
        if (instance := self._instance()) and instance.pausable:
            flip(instance.folder.unpaused, instance.folder.paused)
            instance.settle()

    def resume(self) -> None:
        if (instance := self._instance()) and instance.folder.paused.exists():
            # Thaw before the marker goes: if we die in between, the next scan freezes it again.
            instance.group.thaw()
            flip(instance.folder.paused, instance.folder.unpaused)
            instance.settle()

    def calendar(self) -> float:
        return self._calendar.offset_s() + clock.now()

    def clock_in_doubt(self) -> bool:
        return self._calendar.in_doubt()

    def save(self, number: int, hold: bool) -> None:
        if instance := self._instance():
            folder = instance.folder
            self._discard_sealed(folder, but=number)
            folder.write_orders(replace(folder.read_orders(), save=number, hold=hold))

    def snapshot(self, number: int) -> LocalCheckpoint | None:
        instance = self._instance()
        if instance is None:
            return None
        folder, status = instance.folder, instance.folder.read_status()
        if status.saved != number:
            return None
        if not folder.sealed(number).exists() and not self._take(folder, number):
            return None
        return LocalCheckpoint(str(folder.sealed(number)), status.saved_progress_s)

    def release(self) -> None:
        if instance := self._instance():
            folder = instance.folder
            self._discard_sealed(folder)
            folder.write_orders(replace(folder.read_orders(), save=0, hold=False))

    def acknowledge(self, number: int) -> None:
        if instance := self._instance():
            orders = instance.folder.read_orders()
            if number > orders.acknowledged:
                instance.folder.write_orders(replace(orders, acknowledged=number))

    def stop(self, why: StopReason) -> None:
        self._unstarted = None
        if instance := self._instance():
            if instance.record.external is not None:
                self.resume()  # It is not ours to kill, and must not be left frozen.
            flip(instance.folder.wanted, instance.folder.stopping)
            if why in ("moved", "parked"):  # It goes on elsewhere, so nothing here is a result.
                self._discard(instance.folder.work)
            self._end(instance)

    def disown(self) -> None:
        """Forget another scheduler's job, which goes on running. One of our own is kept."""
        if (instance := self._instance()) and instance.record.external is not None:
            self.stop("done")

    def log(self, job: int) -> str:
        kept = [path for path in self._kept() if path.name.endswith(f"-{job}")]
        return RankFolder(kept[-1]).log_tail() if kept else ""

    def _instance(self) -> Instance | None:
        tokens = [int(name) for name in os.listdir(self._active) if name.isdigit()]
        if not tokens:
            return None
        try:
            content = (self._active / str(max(tokens))).read_bytes()
        except FileNotFoundError:
            return self._instance()
        if not content:  # Only a power cut empties a record, and then no process is left.
            (self._active / str(max(tokens))).unlink(missing_ok=True)
            return self._instance()
        record = msgspec.json.decode(content, type=InstanceRecord)
        if record.format != FORMAT:
            raise ValueError(f"{self._active} is in format {record.format}, not {FORMAT}")
        if self._known is None or self._known.record != record:
            folder = self._folder_of(record)
            self._known = Instance(record, folder, self._server, self._calendar)
        return self._known

    def _folder_of(self, instance: Start | InstanceRecord) -> RankFolder:
        return RankFolder(self._ranks / f"{instance.token}-{instance.job}")

    def _prepare(self, folder: RankFolder) -> None:
        if folder.stopping.exists():
            self._discard(folder.folder)
        for old in self._kept()[:-KEPT_RANKS]:
            if old != folder.folder:
                self._discard(old)
        make_folder(folder.folder, 0o711)
        make_folder(folder.private, 0o700)
        folder.unpaused.touch()
        folder.wanted.touch()

    def _prepare_slices(self, start: Start, folder: RankFolder) -> None:
        if pattern := start.pattern or pattern_of(start.spec):
            gang, record = start.spec.servers > 1, str(self._active / str(start.token))
            calendar = str(self._calendar.path), self._calendar.trusted
            Slicing(folder).prepare(Slices(pattern, gang, self._server, *calendar, record))

    def _spawn(self, start: Start, folder: RankFolder, record: InstanceRecord) -> None:
        if not start.spec.command:
            raise ValueError("it has no command")
        name = f"wattlease-{zlib.crc32(bytes(self._folder)):08x}-{start.token}"
        cgroup = Cgroup.create(name) if self._settings.cgroups else None
        path = str(cgroup.path) if cgroup else None
        launch = Launch(start, self._account, gang_port(start, self._settings), path)
        folder.launch.write_bytes(msgspec.json.encode(launch))
        keeper = subprocess.Popen(
            [sys.executable, "-I", "-m", "wattlease.runner.keeper", folder.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env={FOLDER_VARIABLE: str(folder.folder)},
            start_new_session=True,
        )
        self._children.append(keeper)
        found = procfs.look(keeper.pid)
        if found is None or keeper.stdin is None:
            raise ChildProcessError("its keeper ended at once")
        with keeper.stdin as go:
            if cgroup is not None:
                (cgroup.keeper / "cgroup.procs").write_text(str(keeper.pid), "ascii")
            identity = (found.pid, found.started)
            self._write(msgspec.structs.replace(record, cgroup=path, keeper=identity))
            go.write(b"1")

    def _write(self, record: InstanceRecord) -> None:
        replace_file(self._active / str(record.token), msgspec.json.encode(record))

    def _take(self, folder: RankFolder, number: int) -> bool:
        self._discard(folder.sealing)
        try:
            folder.checkpoint(number).rename(folder.sealing)
        except OSError:
            return False
        try:
            seal(folder.sealing, self._account.uid)
        except (OSError, ValueError) as error:
            folder.note(f"checkpoint {number} is refused: {error}")
            self._discard(folder.sealing)
            self.release()
            return False
        folder.sealing.rename(folder.sealed(number))
        return True

    def _end(self, instance: Instance) -> bool:
        if not instance.group.end():
            return False
        folder = instance.folder
        with suppress(FileNotFoundError):
            folder.folder.chmod(0o700)  # The next job runs as the same user.
        self._discard_sealed(folder)
        for path in (folder.restore, folder.outbox, folder.download):
            self._discard(path)
        (self._active / str(instance.record.token)).unlink(missing_ok=True)
        return True

    def _kept(self) -> list[Path]:
        return sorted(self._ranks.iterdir(), key=lambda path: int(path.name.partition("-")[0]))

    def _discard_sealed(self, folder: RankFolder, but: int = 0) -> None:
        for path in folder.private.glob("checkpoint-*"):
            if path != folder.sealed(but):
                self._discard(path)

    def _discard(self, path: Path) -> None:
        """Deleting gigabytes takes longer than a lease can wait, so `rm` does it."""
        try:
            path.rename(self._trash / os.urandom(8).hex())
        except OSError:
            return
        command = ["/bin/rm", "-rf", "--one-file-system", "--", *map(str, self._trash.iterdir())]
        self._children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
