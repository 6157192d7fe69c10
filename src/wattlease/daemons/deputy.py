"""An agent's part in lending Slurm's jobs time while the adapter is silent."""

import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import msgspec

from wattlease.model.tasks import LendTime
from wattlease.system.sidetrack import Sidetrack

PASS_S = 120.0
"""A pass that takes longer is ended. What it has read of Slurm is too old to act on."""


class Deputy:
    """The work is done by a child, so that Slurm's delays and a long queue cost no lease."""

    def __init__(self, site_file: Path) -> None:
        self._site_file = site_file
        self._lending = Sidetrack("lending time to Slurm's jobs")

    def lend(self, task: LendTime) -> None:
        now = time.time()
        spans = msgspec.json.encode([(now + since, now + until) for since, until in task.spans])
        command = [sys.executable, "-I", "-m", "wattlease.adapters.slurm.deputy"]
        command.append(str(self._site_file))
        self._lending.start(partial(subprocess.run, command, input=spans, timeout=PASS_S))
