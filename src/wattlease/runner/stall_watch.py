"""The keeper's watch over a sliced rank, for when both slicers die while it is stopped.

Others take a second or two to start, and only if a daemon lives. The keeper is there already.
"""

import time
from contextlib import suppress

from wattlease.runner.groups import Group
from wattlease.runner.slicing import Slicing

LOOK_S = 0.25


def watch_stalls(slicing: Slicing, group: Group, can_be_frozen: bool) -> None:
    thawed = False
    while True:
        time.sleep(LOOK_S)
        with suppress(OSError):
            was_at_work = slicing.gripped.exists() or slicing.share(if_lost=1.0) < 1
            frozen = can_be_frozen and slicing.folder.paused.exists()
            stranded = was_at_work and not frozen and slicing.abandoned()
            if stranded and not thawed:
                group.thaw()
            thawed = stranded
