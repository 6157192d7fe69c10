"""The keeper's watch over a sliced rank, for when both slicers die while it is stopped.

Others take a second or two to start. The keeper is there already, and begins the next slice.
"""

import time
from contextlib import suppress
from pathlib import Path

from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.groups import Group
from wattlease.runner.slicing import Slices, Slicing
from wattlease.system import clock

LOOK_S = 0.5
"""How soon it sees a pause. It must be shorter than a period."""
PAST_EDGE_S = 0.001


def watch_stalls(slicing: Slicing, slices: Slices, group: Group) -> None:
    calendar = TrustedCalendar(Path(slices.calendar), slices.trust_clock, slices.clock_error_s)
    pattern = slices.pattern

    def position_s() -> float:
        return pattern.position_s(calendar.offset_s() + clock.now() - slicing.shifting().shift_s)

    while True:
        time.sleep(LOOK_S)
        with suppress(OSError):
            if slicing.folder.paused.exists():
                time.sleep(pattern.period_s - position_s() + PAST_EDGE_S)
                # Any later, and it might undo the stop of a slicer that has just been started.
                if slicing.abandoned() and position_s() < pattern.run_s / 2:
                    group.thaw()
