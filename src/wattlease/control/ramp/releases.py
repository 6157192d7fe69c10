"""The order in which sliced jobs are released, and what each release does to the ripple."""

from functools import cached_property

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Ints, Mask, excess, first_of_run
from wattlease.control.groups import Groups
from wattlease.control.plan.balance import MOST_A_PASS, fillers, release_order
from wattlease.control.plan.raises import Raises
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S, SLOT_S

SPLIT = 0.125
"""If no sliced gang can be released whole, this share of each one's servers goes first."""


class Releases:
    """The slices that a queue of raises would end. Jobs are numbered as they come in the queue."""

    def __init__(self, raises: Raises, snapshot: SiteSnapshot) -> None:
        self.raises, self._snapshot, at = raises, snapshot, raises.servers
        self._ends_slices = snapshot.draws.sliced[at] & ~snapshot.run[at]
        self._ends_any = bool(self._ends_slices.any())

    def in_balance(
        self, ripple_w: Floats, free_w: float, needed: bool, split: bool = False
    ) -> Raises:
        """The first of the raises, enough to fill `free_w`, in an order that keeps the rest even.

        If none can go evenly, one goes all the same, but past the ripple's room only if `needed`.
        """
        if not self._ends_any:
            return self.raises
        snapshot, raises, pulses, job = self._snapshot, self.raises, self._pulses, self._jobs.row
        room_w = snapshot.slices_room_w
        order = release_order(pulses, ripple_w, snapshot.inventory.site, split, room_w, free_w)
        if not len(order):
            # The same share of every gang takes the same share off the ripple.
            rank = np.arange(len(job)) - self._jobs.head
            part = Releases(raises[rank < SPLIT * self._jobs.size[job]], snapshot)
            return part.in_balance(ripple_w, free_w, needed, split=True)
        if split and not needed:
            sizes_w = np.ptp(ripple_w - np.cumsum(pulses[order].each_w(), axis=0), axis=1)
            if sizes_w.max() > max(room_w, np.ptp(ripple_w)):
                return raises[:0]
        order = self._with_bystanders(order, free_w)
        turn = np.full(self._jobs.count, -1)
        turn[order] = np.arange(len(order))
        chosen = np.flatnonzero(turn[job] >= 0)
        return raises[chosen[np.argsort(turn[job[chosen]], kind="stable")]]

    def _with_bystanders(self, order: Ints, free_w: float) -> Ints:
        """If these jobs would leave most of `free_w` unused, add those that end no slices.

        Only a few jobs a round get past a sliced gang that cannot yet be released. On a very large
        site those are a hundredth of what the ramp has room for.
        """
        jobs, raises = self._jobs, self.raises
        if free_w == NEVER or jobs.sum(raises.quick_w + raises.slow_w)[order].sum() > free_w / 4:
            return order
        bystanders = jobs.tally(self._ends_slices) == 0
        bystanders[order] = False
        return np.append(order, np.flatnonzero(bystanders)[:MOST_A_PASS])

    def mending(self, ripple_w: Floats) -> Raises:
        """The releases that cut down a ripple which has outgrown its room.

        A job that is released during its own slice does not rise. It only fails to fall, and so
        fills a gap, such as sliced jobs leave when they end.
        """
        snapshot, raises = self._snapshot, self.raises
        if not self._ends_any or np.any(snapshot.former_slices_w(WHOLE_SITE)):
            return raises[:0]
        duty = snapshot.draws.duty[raises.servers[self._jobs.heads]]
        position_s = (snapshot.calendar_s - self._pulses.start_s.astype(float)) % PERIOD_S
        in_slice = position_s < duty * PERIOD_S - snapshot.inventory.site.timing.raise_s
        slot = int(snapshot.calendar_s % PERIOD_S / SLOT_S)
        chosen = fillers(self._pulses, in_slice, ripple_w, allowed_ripple_w(snapshot), slot)
        return raises[chosen[self._jobs.row] & ~snapshot.run[raises.servers]]

    def growth_w(self, ripple_w: Floats) -> Floats | float:
        """After each raise: the most that the ripple has grown so far."""
        if not self._ends_any:
            return 0.0
        after_w = ripple_w - self._ended_w
        higher_w, deeper_w = (
            after_w.max(axis=1) - ripple_w.max(),
            ripple_w.min() - after_w.min(axis=1),
        )
        return self._by_raise(np.maximum.accumulate(excess(higher_w) + excess(deeper_w)))

    def peak_change_w(self, scope: int) -> Floats | float:
        """After each raise: by how much a scope's ripple peaks higher than it does now."""
        if not self._ends_any:
            return 0.0
        snapshot = self._snapshot
        if (inside := snapshot.inventory.within(scope)[self.raises.servers]).all():
            ended_w = self._ended_w
        else:
            ended_w = np.cumsum(self._pulses_of(self._ends_slices & inside).each_w(), axis=0)
        ripple_w = snapshot.ripple_under_w(snapshot.run, scope)
        return self._by_raise((ripple_w - ended_w).max(axis=1) - ripple_w.max())

    def urgent(self, first: Mask, ripple_w: Floats) -> "Releases":
        """Only the raises that are `first`, if the ripple that the earliest of them leaves fits.

        If it does not, the releases that were put ahead of it to clear its way still go before it.
        """
        alone = self.only(first)
        if not alone._ends_any:
            return alone
        most_w = max(self._snapshot.slices_room_w, float(np.ptp(ripple_w)))
        if np.ptp(ripple_w - alone._ended_w[0]) <= most_w:
            return alone
        return self.only(first | (self._ends_slices & ~np.logical_or.accumulate(first)))

    def only(self, chosen: Mask) -> "Releases":
        return self if chosen.all() else Releases(self.raises[chosen], self._snapshot)

    @cached_property
    def _jobs(self) -> Groups:
        row = self._snapshot.units.row[self.raises.servers]
        return Groups(first_of_run(row))

    @cached_property
    def _pulses(self) -> Pulses:
        return self._pulses_of(self._ends_slices)

    @cached_property
    def _ended_w(self) -> Floats:
        """By job and slot: the ripple that it and the jobs before it take with them."""
        return np.cumsum(self._pulses.each_w(), axis=0)

    def _pulses_of(self, ended: Mask) -> Pulses:
        at = self.raises.servers
        return self._snapshot.draws[at].pulses(self._jobs, self._snapshot.cap_w[at], ended)

    def _by_raise(self, by_job_w: Floats) -> Floats:
        """Part of a gang changes a ripple's size by no more than its share."""
        count = len(self.raises.servers)
        ends = np.append(self._jobs.heads, count)
        return np.interp(np.arange(1, count + 1), ends, np.append(0, by_job_w))


def allowed_ripple_w(snapshot: SiteSnapshot) -> float:
    """A ripple that is larger than this has outgrown its room."""
    return max(ramp_limit.most_ripple_w(snapshot.inventory.site), snapshot.slices_room_w)
