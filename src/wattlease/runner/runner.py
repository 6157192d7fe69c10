"""The `Runner` for real processes.

The agent and the guard each open one on the same folder. All state is in files that change
atomically, and no lock is taken, since the guard must act when the agent is frozen mid-call.

    active/TOKEN        a `InstanceRecord`, from launch until the last process is proved gone
    ranks/TOKEN-JOB/    a `RankFolder`; the newest few are kept for their logs and results
    calendar            the last trusted time, for slices
    trash/              being deleted in the background
"""

import errno
import os
import signal
import stat
import subprocess
import sys
import zlib
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from wattlease.job.mailbox import FOLDER_VARIABLE, Orders, RankStatus, replace_file
from wattlease.model.jobs import StopReason
from wattlease.model.ports import LocalCheckpoint, Rank, SaveError
from wattlease.model.slices import pattern_of
from wattlease.model.tasks import Start
from wattlease.runner import marks, procfs, survivors
from wattlease.runner.calendar import Calendar
from wattlease.runner.environment import gang_port
from wattlease.runner.folders import (
    CANNOT_START,
    FORMAT,
    GRACE_SIGNAL,
    InstanceRecord,
    Launch,
    RankFolder,
    flip,
    is_full,
    make_folder,
)
from wattlease.runner.groups import Cgroup, Family
from wattlease.runner.instance import Instance
from wattlease.runner.settings import JobSettings, job_account
from wattlease.runner.slicing import Slices, Slicing
from wattlease.runner.slurm import SlurmJob
from wattlease.system import clock

KEPT_RANKS = 16
RM = ("/bin/rm", "-rf", "--one-file-system", "--")
OPEN_AND_RM = ("/bin/sh", "-c", f'chmod -R u+rwX -- "$@"; exec {" ".join(RM)} "$@"', "-")
"""Only root can delete from a folder that the job has made read-only."""


class ProcessRunner:
    def __init__(
        self,
        folder: str | Path,
        server: str,
        settings: JobSettings = JobSettings(),  # noqa: B008  (it is frozen)
        launched: Path | None = None,
    ) -> None:
        """`launched` is a file for the last launch, in memory and apart from `folder`."""
        self._folder = Path(folder).resolve()
        self._server = server
        self._settings = settings
        self._account = job_account(settings)
        self._boot = procfs.boot_id()
        self._active = self._folder / "active"
        self._ranks = self._folder / "ranks"
        self._trash = self._folder / "trash"
        self._calendar = Calendar(self._folder / "calendar", settings.trust_clock)
        self._launched = launched or self._folder / "launched"
        self._known: Instance | None = None
        self._unstarted: Rank | None = None
        self._children: list[subprocess.Popen[bytes]] = []
        self._doomed: dict[int, Family] = {}
        """By token: ranks that were found running, and can be given no record."""
        self._grace = 0, 0.0
        """The token that has been asked to end, and until when it may take."""
        self._recover()

    def scan(self) -> Rank | None:
        self._children = [child for child in self._children if child.poll() is None]
        instance = self._instance()
        if token := self._kill_doomed():
            return Rank(token, 0, 0, False, False, False, 0, -1.0, None)
        if instance is None:
            return self._unstarted
        if instance.folder.stopping.exists() and self._end(instance):
            return self.scan()
        return instance.look(self._boot)

    def has_launched(self, start: Start) -> bool:
        with suppress(OSError):
            return self._launched.read_bytes() == self._launch_name(start)
        return False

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
            replace_file(self._launched, self._launch_name(start))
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
            place, cause = (start.token, start.job, start.rank), f"cannot start the job: {error}"
            self._unstarted = Rank(*place, False, False, False, 0, -1.0, CANNOT_START, cause=cause)

    def launched_by(self) -> Start | None:
        if instance := self._instance():
            with suppress(OSError, ValueError):
                return msgspec.json.decode(instance.folder.launch.read_bytes(), type=Launch).start
        return None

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
            try:
                folder.write_orders(replace(folder.read_orders(), save=number, hold=hold))
            except OSError as error:
                raise SaveError(f"the order cannot be written: {error.strerror}") from error

    def snapshot(self, number: int) -> LocalCheckpoint | None:
        instance = self._instance()
        if instance is None:
            return None
        folder, status = instance.folder, instance.folder.read_status()
        if not _is_ready(folder, status, number):
            return None
        if not folder.sealed(number).exists():
            self._take(folder, number)
        return LocalCheckpoint(str(folder.sealed(number)), status.saved_progress_s)

    def release(self) -> None:
        if instance := self._instance():
            folder, orders = instance.folder, instance.folder.read_orders()
            self._discard_sealed(folder)
            if orders.save and orders.save == folder.read_status().saved:
                self._discard(folder.checkpoint(orders.save))
            try:
                folder.write_orders(replace(orders, save=0, hold=False))
            except OSError:
                # On a full disk, no orders at all are better than a hold that cannot be lifted.
                folder.orders.unlink(missing_ok=True)

    def acknowledge(self, number: int) -> None:
        if instance := self._instance():
            orders = instance.folder.read_orders()
            if number > orders.acknowledged:
                with suppress(OSError):  # The job does without the news, and any hold stands.
                    instance.folder.write_orders(replace(orders, acknowledged=number))

    def wind_down(self, grace_s: float) -> bool:
        instance = self._instance()
        if instance is None or instance.record.external or instance.record.boot != self._boot:
            return False
        record, folder = instance.record, instance.folder
        # To end by itself a paused job would have to run, on power that it has not been given.
        if folder.paused.exists() or folder.stopping.exists() or not instance.group.alive():
            return False
        if self._grace[0] != record.token:
            self._grace = record.token, clock.now() + grace_s
            procfs.send(filter(None, [procfs.look_again(*record.keeper)]), GRACE_SIGNAL)
            procfs.send(Family(record.keeper, folder.folder).members(), signal.SIGTERM)
        return clock.now() < self._grace[1]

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
        record, known = self._record(), self._known
        if known and (record.token if record else 0) < known.record.token:
            self._known = None
            if not known.record.external and known.group.alive():  # The folder has been replaced.
                self._recover()
                record = self._record()
        if record is None:
            return None
        if self._known is None or self._known.record != record:
            folder = self._folder_of(record)
            self._known = Instance(record, folder, self._server, self._calendar)
        return self._known

    def _recorded(self) -> list[int]:
        try:
            return [int(name) for name in os.listdir(self._active) if name.isdigit()]
        except FileNotFoundError:
            return []

    def _record(self, token: int = 0) -> InstanceRecord | None:
        """This token's, or else the newest."""
        for each in [token] if token else sorted(self._recorded(), reverse=True):
            with suppress(FileNotFoundError):
                if content := (self._active / str(each)).read_bytes():
                    record = msgspec.json.decode(content, type=InstanceRecord)
                    if record.format != FORMAT:
                        found = record.format
                        raise ValueError(f"{self._active} is in format {found}, not {FORMAT}")
                    return record
                (self._active / str(each)).unlink()  # Only a power cut empties a record.
        return None

    def _make_folders(self) -> None:
        for path in (self._folder, self._ranks):
            make_folder(path, 0o711)
        for path in (self._active, self._trash):
            make_folder(path, 0o700)

    def _recover(self) -> None:
        """Make the records agree with the server's real processes."""
        try:
            self._make_folders()
        except OSError as error:
            if error.errno != errno.ENOSPC:  # A full disk is no reason to hold no lease.
                raise
        for token, processes in marks.marked(self._ranks).items():
            if record := self._record(token) or self._adopt(survivors.origin_of(processes)):
                survivors.keep_paused(self._folder_of(record), record, processes)
            else:
                self._doomed[token] = Family((0, 0), self._ranks / f"{token}-0")

    def _adopt(self, origin: survivors.Origin | None) -> InstanceRecord | None:
        if origin is None:
            return None
        try:
            survivors.rebuild(self._folder_of(origin.record), origin, self._account)
            self._write(origin.record)
        except OSError:
            return None
        return origin.record

    def _kill_doomed(self) -> int:
        """Nothing could pause them, or learn how they end. Gives the newest that is still there."""
        if self._doomed:
            self._doomed = {token: x for token, x in self._doomed.items() if not x.end()}
        return max(self._doomed, default=0)

    def _launch_name(self, start: Start) -> bytes:
        return f"{self._boot} {start.token} {start.job}".encode()

    def _folder_of(self, instance: Start | InstanceRecord) -> RankFolder:
        return RankFolder(self._ranks / f"{instance.token}-{instance.job}")

    def _prepare(self, folder: RankFolder) -> None:
        self._make_folders()
        if folder.stopping.exists():
            self._discard(folder.folder)
        for old in self._kept()[:-KEPT_RANKS]:
            if old != folder.folder:
                self._discard(old)
        folder.prepare()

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
        port, record = (
            gang_port(start, self._settings),
            msgspec.structs.replace(record, cgroup=path),
        )
        launch = Launch(start, self._account, port, path, self._settings.private_memory)
        origin = msgspec.json.encode(survivors.Origin(record, Slicing(folder).read()))
        folder.launch.write_bytes(msgspec.json.encode(launch))
        keeper = subprocess.Popen(
            [sys.executable, "-I", "-m", "wattlease.runner.keeper", folder.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env={FOLDER_VARIABLE: str(folder.folder), survivors.ORIGIN_VARIABLE: origin.decode()},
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
            self._write(msgspec.structs.replace(record, keeper=identity))
            marks.mark(keeper.pid, self._ranks, start.token)
            go.write(b"1")

    def _write(self, record: InstanceRecord) -> None:
        replace_file(self._active / str(record.token), msgspec.json.encode(record))

    def _take(self, folder: RankFolder, number: int) -> None:
        """Move the files out of the job's reach. Packing them checks what is inside."""
        sealed = folder.sealed(number)
        try:
            folder.checkpoint(number).rename(sealed)
        except OSError as error:
            raise SaveError(f"its files cannot be taken: {error.strerror}") from error
        found = sealed.lstat()
        if not stat.S_ISDIR(found.st_mode) or found.st_uid != self._account.uid:
            self._discard(sealed)
            raise SaveError("the checkpoint is not a folder of the job's own")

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
        return sorted(self._ranks.glob("*-*"), key=lambda path: int(path.name.partition("-")[0]))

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
        command = [*(OPEN_AND_RM if os.geteuid() else RM), *map(str, self._trash.iterdir())]
        with suppress(OSError):  # The next one takes this too.
            self._children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))


def _is_ready(folder: RankFolder, status: RankStatus, number: int) -> bool:
    """Whether the rank has written this checkpoint, and waits at it if it was told to."""
    orders = folder.read_orders()
    unheld = orders.hold and orders.save == number != status.held
    if status.failed == number:
        raise SaveError(status.cause)
    if max(status.failed, status.saved) > number or (unheld and status.left >= number):
        raise SaveError("the job has gone on from this checkpoint")
    if status.saved == number and not unheld:
        return True
    if is_full(folder.folder):  # The job may have no way to say so.
        raise SaveError("the server's disk is full")
    return False
