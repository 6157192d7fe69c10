"""What the limits of events leave for rises. A claim needs room here as well as in the book."""

from bisect import bisect_left

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, fitting
from wattlease.control.plan.cap_cover import cover_after_w, unproved_w, worst_hidden_w
from wattlease.control.plan.launches import in_one_go
from wattlease.control.plan.raises import Raises
from wattlease.control.plan.rooms import LimitRoom
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

SOON_S = 30.0
WARY_S = 60.0
MORE_ROOM = 1.25
"""A frozen job that was resumed, and paused again within `SOON_S`, needs this many times its rise
for `WARY_S`. At a target that only just has room for it, meters' noise would have it flap."""


class RoomUnderLimits:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self.rooms: tuple[LimitRoom, ...] = ()
        self._spare_w: Floats = np.zeros(0)
        """For each room: what the rises that were granted since this round's plan have left."""
        self._unseen: list[tuple[LeaseTime, float]] = []
        """The starts that another scheduler was granted, until they must have shown."""
        self._resumed_at, self._relapsed_at = np.full((2, inventory.count), LONG_AGO)

    def renew(self, rooms: tuple[LimitRoom, ...], paused: Mask, now: LeaseTime) -> None:
        """Take up a new plan, which has just `paused` these servers."""
        self.rooms, self._spare_w = rooms, np.array([room.spare_w for room in rooms])
        at = np.flatnonzero(paused)
        self._relapsed_at[at[self._resumed_at[at] > now - SOON_S]] = now

    def fitting(self, servers: Ints, each_w: Floats) -> int:
        """How many of these rises, which take no lease, fit under every limit."""
        counts = (
            fitting(each_w * self._inventory.within(room.scope)[servers], spare_w)
            for room, spare_w in zip(self.rooms, self._spare_w.tolist(), strict=True)
        )
        return min(counts, default=len(servers))

    def spend(self, servers: Ints, each_w: Floats) -> None:
        for index, room in enumerate(self.rooms):
            self._spare_w[index] -= each_w[self._inventory.within(room.scope)[servers]].sum()

    def fits_anywhere(self, rise_w: float, now: LeaseTime) -> bool:
        """Whether a start fits, wherever another scheduler places it. Running jobs come first."""
        needed_w = rise_w + sum(unseen_w for until, unseen_w in self._unseen if now < until)
        owed_w = np.array([room.owed_w for room in self.rooms])
        return bool((self._spare_w - owed_w >= needed_w).all())

    def spend_anywhere(self, rise_w: float, now: LeaseTime, shown_by: LeaseTime) -> None:
        self._unseen = [*(each for each in self._unseen if now < each[0]), (shown_by, rise_w)]

    def fitting_raises(self, raises: Raises, snapshot: SiteSnapshot, first: Mask) -> Raises:
        """Under each limit, these raises as far as they fit. One that is `first` cannot flap."""
        for room in self.rooms:
            if not len(at := raises.servers):
                break
            inside = self._inventory.within(room.scope)[at]
            relapsed = self._relapsed_at > snapshot.now - WARY_S
            relapsed &= self._inventory.within(room.scope)
            more_w = (MORE_ROOM - 1) * raises.level_w * (inside & ~snapshot.run[at] & ~first[at])
            needed_w = np.cumsum(raises.level_w * inside + more_w * relapsed[at])
            # Or another job would take the same room, and be paused in its turn.
            needed_w += more_w * (relapsed.any() & ~relapsed[at])
            safe_w = room.safe_w - hidden_w(snapshot, raises, room.scope)
            most_w = np.minimum(room.raises_w, safe_w)
            lasting = lasting_count(snapshot, raises, room)
            stay = first[at] | (np.arange(len(at)) < lasting)
            fits = np.logical_and.accumulate((needed_w <= most_w) & stay)
            if not fits[-1]:
                # A unit's servers in other places gain nothing by rising without those in this one.
                tied = snapshot.units.within(room.scope)[snapshot.units.row[at]]
                raises = raises[fits[in_one_go(snapshot, at)] | ~tied]
        return raises

    def spend_on_raises(self, raises: Raises, snapshot: SiteSnapshot) -> None:
        self.spend(at := raises.servers, raises.level_w)
        if self.rooms:
            self._resumed_at[at[~snapshot.run[at]]] = snapshot.now


def lasting_count(snapshot: SiteSnapshot, raises: Raises, room: LimitRoom) -> int:
    """How many of these raises leave the bound under the level at which the leader cuts again."""
    at = raises.servers
    inside = snapshot.inventory.within(room.scope)[at]
    extra_w = unproved_w(snapshot, at, raises.cap_w) * inside
    left_w = room.uncovered_w - np.cumsum(raises.level_w * inside, dtype=float)

    def too_much(last: int) -> bool:
        cover_w = cover_after_w(room.cap_risk, extra_w[: last + 1], snapshot.ratings)
        return bool(cover_w > left_w[last])

    return bisect_left(range(len(at)), True, key=too_much) if too_much(len(at) - 1) else len(at)


def hidden_w(snapshot: SiteSnapshot, raises: Raises, scope: int) -> Floats:
    """After each raise: the most that caps which no meter has checked yet could let through.

    A throttle or a pause hides that a cap failed. On a small site one is more than the slack.
    """
    unchecked = snapshot.top_run & ~(snapshot.running & snapshot.verified)
    at = np.append(raises.servers, np.flatnonzero(unchecked))
    draws, inventory = snapshot.draws, snapshot.inventory
    most_w = np.minimum(draws.high_w[at] + inventory.checkpoint_w[at], inventory.peak_w[at])
    counts = inventory.within(scope)[at] & snapshot.has_job[at] & ~draws.capless[at]
    count, cap_w = len(raises.servers), np.maximum(snapshot.cap_w[at], draws.knee_w[at])
    share = draws[at].share(np.append(raises.cap_w, snapshot.top_cap_w[at[count:]]))
    gap_w = np.maximum(most_w - cap_w, 0) * share * counts
    hid = (~snapshot.run | snapshot.throttled)[raises.servers]
    resumed_w, unchecked_w = gap_w[:count] * hid, gap_w[count:]
    one_w = np.maximum(np.maximum.accumulate(resumed_w), unchecked_w.max(initial=0))
    all_w, squares = (np.cumsum(resumed_w**n) + (unchecked_w**n).sum() for n in (1, 2))
    return worst_hidden_w(one_w, all_w, squares, snapshot.ratings)
