"""A slicer's thread for CPU quotas. Finding a job's cgroups can hang, and must delay no edge."""

import os
import threading
from collections.abc import Callable
from contextlib import suppress

from wattlease.runner.cpu_cgroups import CpuCgroup
from wattlease.runner.quotas import Quotas
from wattlease.system import clock

LOOK_S = 0.5
"""How soon a new cgroup gets its quota, and one that its owner has rewritten gets ours again."""
SEARCH_REST = 20
"""Between two searches it rests at least this many times as long as a search takes."""
FREE_LOOK_S = 10.0
"""How often it looks whether a quota would do, while the job runs freely."""
FINISH_S = 2.0

FindCgroups = Callable[[], list[CpuCgroup] | None]
"""None if some of the job is in no cgroup that takes a quota. `OSError` if that is not known."""


class QuotaThread:
    def __init__(self, quotas: Quotas, find: FindCgroups, share: float, bell: int) -> None:
        """It writes to `bell` whenever `holds` or `falls_short` changes."""
        self._quotas, self._find, self._bell = quotas, find, bell
        self.holds = self.could_hold = False
        self.falls_short = False
        """Quotas cannot slow this job, so it needs slices."""
        self._share, self._finished = share, False
        self._cgroups: list[CpuCgroup] | None = None
        self._search_at = 0.0
        self._changed = threading.Event()
        self._changed.set()  # An earlier slicer may have left a quota.
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def follow(self, share: float) -> None:
        if share != self._share:
            self._share = share
            self._changed.set()

    def finish(self) -> None:
        """Put every quota back."""
        self._finished = True
        self._changed.set()
        self._thread.join(FINISH_S)
        self._quotas.release()

    def _serve(self) -> None:
        while not self._finished:
            self._changed.wait(FREE_LOOK_S if self._share == 1 and not self._search_at else LOOK_S)
            self._changed.clear()
            before = self.holds, self.falls_short
            with suppress(OSError):  # The next look tries again.
                self._look()
            if before != (self.holds, self.falls_short):
                with suppress(OSError):
                    os.write(self._bell, b"1")
            self._quotas.recount(give_up=self._changed.is_set)

    def _look(self) -> None:
        if self._share < 1 and (began := clock.now()) >= self._search_at:
            self._cgroups = self._find()
            self._search_at = began + max(0.9 * LOOK_S, SEARCH_REST * (clock.now() - began))
        if (share := self._share) == 1 or self._finished:
            self._quotas.release()
            self.holds, self.falls_short, self._search_at = False, False, 0.0
            self.could_hold = not self._finished and bool(self._find())
        else:
            took = self._quotas.hold(self._cgroups or (), share)
            self.falls_short = self._cgroups is None or not took
            self.holds = self.could_hold = bool(self._cgroups) and took
