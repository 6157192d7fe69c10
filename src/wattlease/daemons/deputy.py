"""An agent's part in lending Slurm's jobs time, for an adapter that may be dead."""

import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec

from wattlease.model.tasks import LendTime
from wattlease.model.timing import LeaseTime
from wattlease.system.sidetrack import Sidetrack

PASS_S = 120.0
"""A pass that takes longer is ended. What it has read of Slurm is too old to act on."""
PAUSED_S = 5.0
"""A job is paused for this long before its own server looks, so that a live adapter is first."""
CAPPED_S = 35.0
"""The same for one that is only capped, to which the adapter lends after 30 s."""
RESTART_S = 60.0


class Deputy:
    """The work is done by children, so that Slurm's delays and a long queue cost no lease."""

    def __init__(self, site_file: Path, server: str) -> None:
        self._site_file, self._server = str(site_file), server
        self._lending = Sidetrack("lending time to Slurm's jobs")
        self._covering = Sidetrack("lending time to this server's jobs")
        self._slowed: tuple[LeaseTime, threading.Event] | None = None
        """Since when, and what is set when that is over."""

    def lend(self, task: LendTime) -> None:
        now = time.time()
        spans = msgspec.json.encode([(now + since, now + until) for since, until in task.spans])
        command = _program("deputy", self._site_file)
        self._lending.start(partial(subprocess.run, command, input=spans, timeout=PASS_S))

    def cover(self, slowed: bool, paused: bool, now: LeaseTime) -> None:
        if slowed:
            since, over = self._slowed = self._slowed or (now, threading.Event())
            if now - since >= (PAUSED_S if paused else CAPPED_S):
                self._covering.start(partial(self._cover, time.time() - (now - since), over))
        elif self._slowed:
            self._slowed[1].set()
            self._slowed = None

    def _cover(self, since: float, over: threading.Event) -> None:
        command = _program("own_jobs", self._site_file, self._server, str(since))
        with subprocess.Popen(command, stdin=subprocess.PIPE) as child:
            while not over.wait(RESTART_S) and child.poll() is None:
                pass
            child.communicate(b"over")


def _program(name: str, *arguments: str) -> list[str]:
    return [sys.executable, "-I", "-m", f"wattlease.adapters.slurm.{name}", *arguments]
