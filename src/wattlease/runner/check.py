"""The owner's check: the only evidence of what an unmodified program's files are worth."""

import os
import shlex
import signal
import struct
import subprocess
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from wattlease.job.attendance import GangMember
from wattlease.runner.unmodified import AwakeClock, shell_code

NONE, DONE = -1.0, inf
"""As progress, so that any two answers can be compared."""
PATIENCE_S = 600.0
"""A check may read every byte of a large checkpoint. The leader waits no longer for a save."""
POLL_S = 0.005
TAIL_BYTES = 200
"""Of a check's output. A longer answer is no good, and a cause has little room."""


class CheckResult(NamedTuple):
    progress: float = NONE
    fault: str = ""
    """Why the files are no good."""
    ran: bool = True

    @property
    def is_number(self) -> bool:
        return NONE < self.progress < DONE

    @property
    def is_none(self) -> bool:
        return self.progress == NONE and not self.fault

    def __str__(self) -> str:
        return self.fault or f"prints {in_words(self.progress)}"


def in_words(progress: float) -> str:
    return {NONE: "none", DONE: "done"}.get(progress, f"{progress:.16g}")


def parse(output: str) -> CheckResult:
    word = output.strip()
    if word in ("none", "done"):
        return CheckResult(DONE if word == "done" else NONE)
    with suppress(ValueError):
        if 0 <= float(word) < inf:
            return CheckResult(abs(float(word)))
    return CheckResult(fault=f"prints {word!r}, and not a number, `done` or `none`")


class Check:
    def __init__(
        self, command: tuple[str, ...], environment: dict[str, str], clock: AwakeClock
    ) -> None:
        self._command, self._environment, self._clock = command, environment, clock

    def read(self, folder: Path) -> CheckResult:
        try:
            # In memory, since the disk may be full, and a helper could hold a pipe open.
            with open(os.memfd_create("out")) as out, open(os.memfd_create("errors")) as errors:
                code = self._run(folder, out.fileno(), errors.fileno())
                output, complaint = _tail(out.fileno()), _tail(errors.fileno())
                too_long = os.fstat(out.fileno()).st_size > TAIL_BYTES
        except OSError as error:
            name = shlex.quote(self._command[0])
            return CheckResult(fault=f"cannot be run as {name}: {error.strerror}", ran=False)
        if code is None:
            return CheckResult(fault=f"gives no answer in {PATIENCE_S:g} s")
        if code:
            last_line = complaint.strip().rpartition("\n")[2]
            return CheckResult(fault=f"exits with {code}{': ' if last_line else ''}{last_line}")
        return parse(f"...{output}" if too_long else output)

    def _run(self, folder: Path, out: int, errors: int) -> int | None:
        environment, until_s = self._environment, self._clock.now_s + PATIENCE_S
        with subprocess.Popen(
            self._command, cwd=folder, env=environment, stdout=out, stderr=errors, process_group=0
        ) as check:
            while (code := check.poll()) is None and self._clock.now_s < until_s:
                self._clock.sleep(POLL_S)
            with suppress(ProcessLookupError):
                os.killpg(check.pid, signal.SIGKILL)
        return None if code is None else shell_code(code)


def _tail(file: int) -> str:
    start = max(0, os.fstat(file).st_size - TAIL_BYTES)
    return os.pread(file, TAIL_BYTES, start).decode(errors="replace")


def greatest_number(reading: CheckResult, gang: GangMember) -> float:
    """Of those that the ranks' checks print; 0 if there is none. Every rank must ask."""
    # Floats that are not negative have the same order as their bits.
    own = struct.unpack("q", struct.pack("d", reading.progress))[0] if reading.is_number else 0
    return float(struct.unpack("d", struct.pack("q", gang.agree(extra=own).extra))[0])


def objection(reading: CheckResult, floor: float, independent: bool, gang: GangMember) -> str:
    """Why the job cannot go on from this rank's files, if it cannot. Every rank must ask.

    `floor` is the progress of the rank's last checkpoint.
    """
    greatest = greatest_number(reading, gang)
    if reading.fault:
        return f"its check {reading}"
    if reading.progress < floor:
        return f"its check {reading}, and its last checkpoint is at {in_words(floor)}"
    if reading.is_number and reading.progress < greatest and not independent:
        return f"its check {reading}, and another rank's {in_words(greatest)}"
    return ""
