"""Keeps a rank's pattern while it is paused: `python -m wattlease.runner.slicer`.

It needs no agent, and lasts as long as the rank. It keeps no state that its twin lacks: what it
does follows from the pause marker and the calendar alone, and both are in memory.
"""

import os
import select
import threading
from contextlib import suppress
from os.path import exists  # Unlike `Path.exists`, it raises nothing when the disk is dead.
from pathlib import Path

import msgspec

from wattlease.runner.brakes import Brake, brake_for
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.folders import InstanceRecord, RankFolder
from wattlease.runner.instance import group_of
from wattlease.runner.pods import NodePods
from wattlease.runner.slicing import (
    FOLDER_VARIABLE,
    MEMORY_VARIABLE,
    SLICING,
    WAITING,
    Slices,
    Slicing,
)
from wattlease.runner.timetable import Timetable
from wattlease.system import clock
from wattlease.system.limits import raise_file_limit

BELL = 0
"""Its standard input, to which a daemon writes when it has moved the pause marker."""
LOOK_S = 0.5
"""How soon it sees a marker that nobody rang for, and replaces a twin that has died."""
NICE = -15
"""The guard's. An edge must be on time on a server whose job takes every core."""


class Slicer:
    def __init__(self, slicing: Slicing, slices: Slices) -> None:
        self._slicing, self._slices, self._folder = slicing, slices, slicing.folder
        self._record_file = self._folder.record if self._folder.in_memory else Path(slices.record)
        record = msgspec.json.decode(self._record_file.read_bytes(), type=InstanceRecord)
        self._ours = record.external is None
        self._group = group_of(record, self._folder, slices.server)
        self._brake = self._make_brake()
        self._begun = False
        self._marker_is_wrong = threading.Event()
        self._calendar = TrustedCalendar(
            Path(slices.calendar), slices.trust_clock, slices.clock_error_s
        )
        offset_s, shifting = self._calendar.offset_s(), slicing.shifting()
        self._timetable = Timetable(slices.pattern, offset_s - shifting.former_s)
        self._timetable.follow(offset_s - shifting.shift_s, shifting.at)

    def _make_brake(self) -> Brake:
        if not isinstance(self._group, NodePods):
            return brake_for(self._group, BELL)
        from wattlease.runner.pod_brake import PodBrake  # No other slicer needs HTTPS or YAML.

        return PodBrake(self._group, self._folder, self._slices.server, self._slices.pattern)

    def run(self) -> None:
        _name(WAITING)
        threading.Thread(target=self._keep_marking, daemon=True).start()
        attend_at = 0.0
        while not self._over():
            wait_s = self._act()
            if clock.now() >= attend_at and wait_s >= LOOK_S / 2 and self._slicing.owns(BELL):
                attend_at = clock.now() + LOOK_S
                self._slicing.attend()
            elif select.select([BELL], [], [], wait_s)[0]:
                os.read(BELL, select.PIPE_BUF)
        self._brake.hold(stopped=False, paused=False)

    def _act(self) -> float:
        """Returns the time until it must act again."""
        done = None
        # It may have been held up between deciding and acting, and so have undone its twin's edge.
        while True:
            now = clock.now()
            # A later phase is the same as an earlier calendar.
            offset_s = self._calendar.offset_s() - self._slicing.shifting().shift_s
            self._timetable.follow(offset_s, now)
            sliced = self._sliced()
            wanted = sliced and not self._timetable.runs_at(now), sliced
            if wanted == done:
                return min(LOOK_S, self._timetable.next_edge_s(now)) if sliced else LOOK_S
            self._note(self._brake.hold(*wanted) and sliced)
            done = wanted

    def _sliced(self) -> bool:
        """Only a lease may raise power, so neither doubt nor a lost marker ends a pattern."""
        if exists(self._folder.unpaused) and self._slicing.owns(BELL):
            return False
        if not exists(self._folder.paused):
            return self._begun
        begun = self._begun or exists(self._slicing.gripped)
        return begun or not (self._slices.gang and self._calendar.in_doubt())

    def _note(self, gripped: bool) -> None:
        if gripped != self._begun:
            self._begun = gripped
            _name(SLICING if gripped else WAITING)
        if gripped != exists(self._slicing.gripped):
            self._marker_is_wrong.set()

    def _keep_marking(self) -> None:
        """In a thread, since a rename can wait seconds for a busy disk while the job is stopped."""
        while self._marker_is_wrong.wait():
            self._marker_is_wrong.clear()
            self._slicing.mark(self._begun)

    def _over(self) -> bool:
        if not self._group.alive():
            return True
        if exists(self._record_file) and self._slicing.owns(BELL):
            return False
        # Its files are lost. A pattern of our own job goes on until the job is adopted again.
        relieved = not self._slicing.owns(BELL) and self._slicing.attended()
        return relieved or not self._ours


def _name(name: str) -> None:
    Path("/proc/self/comm").write_text(name, "ascii")


def _take_favours() -> None:
    with suppress(OSError):  # They need root.
        os.setpriority(os.PRIO_PROCESS, 0, NICE)
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_bytes(b"-1000")
    raise_file_limit()  # It holds one for each process.


def main() -> None:
    _take_favours()
    folder = os.environ[FOLDER_VARIABLE]
    slicing = Slicing(RankFolder(Path(folder), Path(os.environ.get(MEMORY_VARIABLE, folder))))
    try:
        if slices := slicing.read():
            Slicer(slicing, slices).run()
    except FileNotFoundError:  # The rank ended as this began.
        return
    except Exception as error:
        slicing.folder.note(f"a slicer failed: {error!r}")
        raise


if __name__ == "__main__":
    main()
