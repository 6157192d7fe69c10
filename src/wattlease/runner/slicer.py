"""Keeps a rank's pattern while it is paused: `python -m wattlease.runner.slicer`.

It needs no agent, and lasts as long as the rank. It keeps no state that its twin lacks: what it
does follows from the pause marker and the calendar alone.
"""

import os
import select
import threading
import time
from contextlib import suppress
from math import inf
from os.path import exists  # Unlike `Path.exists`, it raises nothing when the disk is dead.
from pathlib import Path

import msgspec

from wattlease.runner.brakes import brake_for
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.folders import InstanceRecord, RankFolder
from wattlease.runner.instance import group_of
from wattlease.runner.pause_marker import PauseMarker
from wattlease.runner.slicing import FOLDER_VARIABLE, SLICING, WAITING, Slices, Slicing
from wattlease.runner.timetable import Timetable
from wattlease.system import clock
from wattlease.system.limits import raise_file_limit

BELL = 0
"""Its standard input, to which a daemon writes when it has moved the pause marker."""
LOOK_S = 0.5
"""How soon it sees a marker that nobody rang for, and replaces a twin that has died."""
HUNG_S = 0.25
"""A turn that takes this long is held up by the disk, and another thread makes the edges."""
NICE = -15
"""The guard's. An edge must be on time on a server whose job takes every core."""


class Slicer:
    def __init__(self, slicing: Slicing, slices: Slices) -> None:
        self._slicing, self._slices, self._folder = slicing, slices, slicing.folder
        self._record_file = Path(slices.record)
        record = msgspec.json.decode(self._record_file.read_bytes(), type=InstanceRecord)
        self._ours = record.external is None
        self._group = group_of(record, self._folder, slices.server)
        self._marker = PauseMarker(self._folder, record)
        self._brake = brake_for(self._group, BELL)
        self._begun = self._paused = False
        self._braking = threading.Lock()
        self._turn_began = inf
        """Infinite while it waits for its next turn."""
        self._marker_is_wrong = threading.Event()
        self._calendar = TrustedCalendar(
            Path(slices.calendar), slices.trust_clock, slices.clock_error_s
        )
        self._timetable = Timetable(slices.pattern, self._calendar.offset_s())

    def run(self) -> None:
        _name(WAITING)
        threading.Thread(target=self._keep_marking, daemon=True).start()
        threading.Thread(target=self._stand_in, daemon=True).start()
        attend_at = 0.0
        while not self._over():
            wait_s = self._act()
            if clock.now() >= attend_at and wait_s >= LOOK_S / 2 and self._slicing.owns(BELL):
                attend_at = clock.now() + LOOK_S
                self._slicing.attend()
            elif self._is_rung_within(wait_s):
                os.read(BELL, select.PIPE_BUF)
        self._braking.acquire()  # For good, so that the stand-in stops nothing after this.
        self._brake.hold(stopped=False, paused=False)

    def _is_rung_within(self, wait_s: float) -> bool:
        self._turn_began = inf
        rung = bool(select.select([BELL], [], [], wait_s)[0])
        self._turn_began = clock.now()
        return rung

    def _stand_in(self) -> None:
        """It goes by memory alone: the spare marker, or else what the folder last said."""
        while True:
            wait_s = HUNG_S
            if clock.now() > self._turn_began + HUNG_S:
                with self._braking:
                    if (paused := self._marker.in_memory()) is not None:
                        self._paused = paused and self._may_slice(self._paused)
                    now = clock.now()
                    self._brake.hold(
                        self._paused and not self._timetable.runs_at(now), self._paused
                    )
                    wait_s = min(wait_s, self._timetable.next_edge_s(now))
            time.sleep(wait_s)

    def _act(self) -> float:
        """Returns the time until it must act again."""
        done = None
        # It may have been held up between deciding and acting, and so have undone its twin's edge.
        while True:
            now = clock.now()
            offset_s = self._calendar.offset_s()
            with self._braking:
                self._timetable.follow(offset_s, now)
            sliced = self._sliced()
            wanted = sliced and not self._timetable.runs_at(now), sliced
            if wanted == done:
                return min(LOOK_S, self._timetable.next_edge_s(now)) if sliced else LOOK_S
            with self._braking:
                self._paused, gripped = sliced, self._brake.hold(*wanted) and sliced
            self._note(gripped)
            done = wanted

    def _sliced(self) -> bool:
        """Only a lease may raise power, so neither doubt nor a lost disk ends a pattern."""
        folder, paused = self._folder, self._marker.in_memory()
        if paused is None and exists(folder.unpaused) and self._slicing.owns(BELL):
            return False
        if paused is False:
            return False
        if not (paused or exists(folder.paused)):
            return self._begun
        return self._may_slice(self._begun or exists(self._slicing.gripped))

    def _may_slice(self, begun: bool) -> bool:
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
        folder = self._folder
        if exists(folder.stopping) or exists(folder.exit):
            return True
        if exists(self._record_file) and self._slicing.owns(BELL):
            return False
        # The disk is lost. A pattern goes on, or can begin, until the job is adopted again.
        relieved = not self._slicing.owns(BELL) and self._slicing.attended()
        return relieved or not (self._ours and self._group.alive())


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
    slicing = Slicing(RankFolder(Path(os.environ[FOLDER_VARIABLE])))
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
