"""Checkpoints for an unmodified program that, when told, writes its files and exits.

This runs as the job's user and among the job's processes. So it is frozen with them, and a link
in the working folder leads nowhere that the job could not go itself.
"""

import encodings.idna  # noqa: F401  (sockets load it late, when the job's user may not read it)
import glob
import shutil
import signal
import subprocess
import time
from pathlib import Path, PurePath

from wattlease.job.attendance import POLL_S, GangMember
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.tasks import Start
from wattlease.runner import procfs


class ExitMode:
    def __init__(self, start: Start, environment: dict[str, str]) -> None:
        self._rule = checked_rule(start.spec)
        self._signal = _signal_named(self._rule.signal) if self._rule.signal else None
        self._environment = environment
        self._member = GangMember(environment | {"LOCAL_RANK": "0", "LOCAL_WORLD_SIZE": "1"})
        self._first = self._rule.resume if start.shard is not None else start.spec.command
        self._ran_s = start.progress_s

    def run(self) -> int:
        """Run the program, and again after each checkpoint, until it really ends."""
        program = self._start(self._first)
        while not (code := program.poll()):
            proposal = self._member.agree(extra=code is None)
            if not proposal.extra:
                return 0
            # Once one rank has finished, there is no whole gang to resume.
            if not proposal.save or self._member.on_any_rank(code is not None):
                self._sleep()
                continue
            before = self._files()
            code = self._interrupt(program)
            wrote = any(before.get(name) != stamp for name, stamp in self._files().items())
            obeyed = self._signal is not None and code == 128 + self._signal and wrote
            if code and not obeyed:
                break
            if not self._member.on_any_rank(wrote):
                return 0  # It ended without writing its files, so its work is done.
            self._member.attend(self._member.agree(), self._copy_files, self._ran_s)
            program = self._start(self._rule.resume)
        return shell_code(code)

    def _start(self, command: tuple[str, ...]) -> subprocess.Popen[bytes]:
        if self._rule.stop_file:
            Path(self._rule.stop_file).unlink(missing_ok=True)
        return subprocess.Popen(command, env=self._environment)

    def _interrupt(self, program: subprocess.Popen[bytes]) -> int:
        """Tell the program to checkpoint, and wait for its exit code."""
        if self._rule.stop_file:
            Path(self._rule.stop_file).touch()
        unsent = self._signal
        while program.poll() is None:
            # Until the program has set its handler, the signal would kill it.
            if unsent is not None and _expects(program.pid, unsent):
                program.send_signal(unsent)
                unsent = None
            self._sleep()
        return shell_code(program.wait())

    def _sleep(self) -> None:
        time.sleep(POLL_S)
        self._ran_s += POLL_S  # Counted, not read from a clock, to leave out time spent frozen.

    def _files(self) -> dict[Path, tuple[int, int, int]]:
        """Each file that matches, with what changes when it is written."""
        patterns = self._rule.files
        matches = {Path(name) for each in patterns for name in glob.glob(each, recursive=True)}
        paths = matches.union(*(path.rglob("*") for path in matches if path.is_dir()))
        paths.discard(Path(self._rule.stop_file or "."))
        stamps = {}
        for path in filter(Path.is_file, paths):
            try:
                found = path.stat()
            except FileNotFoundError:  # The running program has just replaced it.
                continue
            stamps[path] = (found.st_ino, found.st_mtime_ns, found.st_size)
        return stamps

    def _copy_files(self, folder: Path) -> None:
        for path in self._files():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(path, folder / path)


def checked_rule(spec: JobSpec) -> ExitCheckpoint:
    """The spec's `on_exit`, or `ValueError` if it cannot be followed."""
    rule = spec.on_exit
    if rule is None or not (rule.signal or rule.stop_file):
        raise ValueError("checkpoint = exit needs on_exit with a signal or a stop file")
    if spec.pause == "step":
        raise ValueError("an unmodified program has no steps to pause between: use freeze or never")
    for name in (*rule.files, rule.stop_file or "."):
        if PurePath(name).is_absolute() or ".." in PurePath(name).parts:
            raise ValueError(f"{name!r} is outside the job's working folder")
    return rule


def shell_code(return_code: int) -> int:
    """A death by signal as a shell reports it."""
    return return_code if return_code >= 0 else 128 - return_code


def _signal_named(name: str) -> signal.Signals:
    number = signal.Signals.__members__.get("SIG" + name.upper().removeprefix("SIG"))
    if number is None or number in (signal.SIGKILL, signal.SIGSTOP):
        raise ValueError(f"{name!r} is not a signal that a program can catch")
    return number


def _expects(pid: int, number: signal.Signals) -> bool:
    status = procfs.status(pid)
    caught, blocked = (int(status.get(name, ["0"])[0], 16) for name in ("SigCgt", "SigBlk"))
    # Blocking one signal means waiting for it. Shells block them all for a moment, to fork.
    awaited = 0 if blocked >> (signal.SIGSEGV - 1) & 1 else blocked
    return bool((caught | awaited) >> (number - 1) & 1)
