"""Where the rest of the leader hands in its claims to raise power.

Once a round, `grant` takes the raises that the plan wants. Between rounds, jobs, sleep and the
other scheduler claim room for the rises that take no lease. The desk gives no orders itself.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from msgspec import structs

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.plan.raises import Raises
from wattlease.control.plan.rooms import WantedRises
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.claims import Cause, Priority, RiseClaims, StandingClaims
from wattlease.control.ramp.dips import dips_claim_w
from wattlease.control.ramp.headroom import RoomUnderLimits
from wattlease.control.ramp.queue import as_claims, within_reach
from wattlease.control.ramp.saves import SaveClaims
from wattlease.control.ramp.starts import StartClaims
from wattlease.control.ramp.strays import StraySwings
from wattlease.control.ramp.swings import HeldSwings, awaited_writes_w, free_swings
from wattlease.control.ramp.undeclared import UndeclaredSwings
from wattlease.control.ramp.unseen_caps import RetriedCaps
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.swing_sums import Swings
from wattlease.model.timing import LeaseTime

LONG_QUEUE = 500
"""Of servers."""
SLIVER = 0.2
"""Of the book's room. What is left unused for a round or two is still there for the next."""
BACKLOG_S = 0.5
"""Early rounds win about a tenth, which is not worth their cost on a rise shorter than this."""
LEAST_MOVE_S, LONGEST_PUT_OFF_S = 0.05, 0.75
"""A round that cannot come this much early may be put off, so long as each second still has one."""


class GrantedRises(NamedTuple):
    """The orders that a round at the desk asks for."""

    raises: Raises
    capped: Ints
    """The servers whose caps must fall to `capped_w` before their jobs save."""
    capped_w: Floats


class RampDesk:
    def __init__(self, inventory: Inventory, book: RampBook, stray_step_w: float) -> None:
        """`stray_step_w` is the largest step that earlier leaders saw stray load take."""
        self.book = book
        self._raise_s = inventory.site.timing.raise_s
        self._backlog_w = BACKLOG_S * ramp_limit.largest_step_w(inventory.site)
        self._headroom = RoomUnderLimits(inventory)
        self.strays = StraySwings(inventory, stray_step_w, book.since)
        self._undeclared = UndeclaredSwings(inventory.count)
        self._saves = SaveClaims(book, inventory.count)
        self.starts = StartClaims(book, inventory.count)
        self._retried = RetriedCaps(inventory.count, book.since)
        self._unanswered: list[tuple[RiseClaims, Ints]] = []
        """The raises that may yet begin, with their servers."""
        self._refused_w: Floats = np.zeros(0)
        """By course: the first raise that the book had no room for in this round, if any."""
        self._ratings = inventory.ratings
        self.capped_for_save = np.zeros(inventory.count, bool)
        """Its cap is down only for a save, which is no sign that the site is held back."""
        self.waiting = True
        """Some raise is wanted, and has yet to be ordered."""
        self.waiting_w: Floats = np.zeros(inventory.count)
        """By server: the rises that are wanted and not yet ordered or not yet acknowledged."""
        self.raised_at = book.since

    @property
    def stray_step_w(self) -> float:
        """The largest step that load of no known job may take."""
        return self.strays.step_w

    def grant(self, snapshot: SiteSnapshot, wanted: WantedRises, may_raise: bool) -> GrantedRises:
        """Renew the standing claims, and grant as many of the wanted raises as then fit."""
        self._headroom.renew(wanted.rooms, snapshot.run & ~wanted.run, snapshot.now)
        swings = self._renew_standing_claims(snapshot)
        self._narrow_answered(snapshot)
        self.starts.watch(snapshot)
        ceiling_w = self._saves.ceiling_w
        raises = wanted.raises[wanted.raises.cap_w <= ceiling_w[wanted.raises.servers]]
        capped = np.flatnonzero(snapshot.cap_w > ceiling_w + 1)
        self._note_wanted(snapshot, raises, capped)
        self.book.withdraw(Cause.RAISE)
        self._refused_w = np.zeros(0)
        granted = raises[:0]
        if may_raise and self._is_worth_a_round(raises, snapshot, wanted):
            granted = self._grant_raises(raises, snapshot, wanted, swings)
        if not self.capped_for_save[granted.servers].all():
            self.raised_at = snapshot.now
        return GrantedRises(granted, capped, ceiling_w[capped])

    def next_round_at(self, now: LeaseTime, earliest: LeaseTime, due_at: LeaseTime) -> LeaseTime:
        """The next round is moved to the moment at which the raises that wait will have room.

        On a large site no round can come early, so one is put off, unless a limit needs it.
        """
        if not self._refused_w.any() or self.waiting_w.sum() < self._backlog_w:
            return due_at
        latest = due_at
        if earliest >= due_at - LEAST_MOVE_S and not self._headroom.rooms:
            earliest, latest = due_at, max(due_at, now + LONGEST_PUT_OFF_S)
        if latest <= earliest:
            return due_at
        return self.book.best_moment(self._refused_w, earliest, latest) or due_at

    def claim(
        self,
        cause: Cause,
        servers: Ints,
        each_w: Floats,
        now: LeaseTime,
        priority: Priority = Priority.ORDINARY,
    ) -> int:
        """Room for rises that take no lease, such as boots. Returns how many servers get it."""
        fit = self._headroom.fitting(servers, each_w)
        claims = RiseClaims.steps(cause, each_w[:fit], now, now + self._raise_s, priority)
        count = self.book.grant(claims, now)
        if count == fit < len(servers):
            self.book.note_wait(cause, priority, now)
        self._headroom.spend(servers[:count], each_w[:count])
        return count

    def claim_anywhere(self, rise_w: float, snapshot: SiteSnapshot, within_s: float) -> bool:
        """The same for a start that another scheduler will place, and we will see only later."""
        now = snapshot.now
        if not (self._headroom.fits_anywhere(rise_w, now) and self.starts.claim(rise_w, snapshot)):
            return False
        self._headroom.spend_anywhere(rise_w, now, now + within_s)
        return True

    def claim_saves(self, heads: Ints, snapshot: SiteSnapshot, pressing: Mask) -> Ints:
        """The jobs, by their first servers, that there is room to bring back from a save."""
        return self._saves.claim_saves(heads, snapshot, pressing, self.waiting)

    def saves_under_way(self, servers: Mask, now: LeaseTime) -> None:
        self._saves.under_way(servers, now)

    def save_written(self, servers: list[int], now: LeaseTime) -> None:
        """This job's program has written its files, and says that it has gone back to its work."""
        self._saves.written(servers, now + self._ratings.pause_settle_s)

    def claim_returns(self, held: Mask, snapshot: SiteSnapshot) -> Mask:
        """Those of these servers that may be released now. Their jobs' moves have been dropped."""
        return self._saves.claim_returns(held, snapshot)

    def sure_w_per_s(self, snapshot: SiteSnapshot) -> float:
        """The pace that rises keep up over many seconds, whatever jobs swing."""
        return self.book.sure_w_per_s(self._free_swings(snapshot))

    def _free_swings(self, snapshot: SiteSnapshot) -> Swings:
        return free_swings(snapshot, self.stray_step_w, self._undeclared.more_w)

    def _renew_standing_claims(self, snapshot: SiteSnapshot) -> HeldSwings:
        self._saves.watch(snapshot)
        self.strays.watch(snapshot, snapshot.envelope.server_table.readings["draw_w"])
        self._undeclared.watch(snapshot, self._saves.awaited)
        step_w = max(self.stray_step_w, _tenant_step_w(snapshot))
        swings = HeldSwings(snapshot, step_w, self._undeclared.more_w)
        overdue_w = self._saves.claimed_w + dips_claim_w(snapshot) + _late_caps_w(snapshot)
        standing = StandingClaims(swings.claim, overdue_w + self._retried.claim_w(snapshot))
        settle_s = snapshot.ratings.pause_settle_s + max(snapshot.inventory.lags_s, default=0.0)
        ratings = structs.replace(snapshot.ratings, pause_settle_s=settle_s)
        self.book.stand(standing, ratings, snapshot.now)
        if self.book.minute:
            self.book.minute.follow(snapshot)
        return swings

    def _narrow_answered(self, snapshot: SiteSnapshot) -> None:
        """A raise began before the report that acknowledges it, so later windows are rid of it."""
        standing, unanswered = snapshot.envelope.standing, []
        if snapshot.ratings != self._ratings:  # What was booked by the old ones stays as it is.
            self._ratings, self._unanswered = snapshot.ratings, []
        for claims, servers in self._unanswered:
            open_ = standing.rising[servers]
            if not open_.all():
                answered = replace(claims, watts=claims.watts[:, ~open_])
                self.book.narrow(answered, standing.heard[servers[~open_]])
            if open_.any() and snapshot.now < claims.latest:
                unanswered.append((replace(claims, watts=claims.watts[:, open_]), servers[open_]))
        self._unanswered = unanswered

    def _note_wanted(self, snapshot: SiteSnapshot, raises: Raises, capped: Ints) -> None:
        self.capped_for_save &= (snapshot.cap_w < snapshot.most_cap_w) & snapshot.run
        self.capped_for_save[capped] = True
        self.capped_for_save &= not self._headroom.rooms
        self.waiting = not self.capped_for_save[raises.servers].all()
        self.waiting_w = snapshot.top_w * snapshot.envelope.standing.rising
        self.waiting_w[raises.servers] = raises.level_w

    def _is_worth_a_round(
        self, raises: Raises, snapshot: SiteSnapshot, wanted: WantedRises
    ) -> bool:
        """A long queue is costly to line up, so in an event it waits for more than a sliver.

        Afterwards it does not, since that made the reference site's recovery 7% slower.
        """
        book, now, at = self.book, snapshot.now, raises.servers
        if len(at) < LONG_QUEUE or not wanted.rooms or wanted.fired or wanted.first[at].any():
            return len(at) > 0
        if book.free_w(now) < SLIVER * book.room_w:
            book.note_wait(Cause.RAISE, Priority.ORDINARY, now)
            return False
        return True

    def _grant_raises(
        self, raises: Raises, snapshot: SiteSnapshot, wanted: WantedRises, swings: HeldSwings
    ) -> Raises:
        book, now, priority = self.book, snapshot.now, Priority.ORDINARY
        raises = self._headroom.fitting_raises(raises, snapshot, wanted.first)
        if (promised := wanted.first[raises.servers] & ~snapshot.run[raises.servers]).any():
            raises, priority = raises[promised], Priority.PROMISED
        if not len(raises.servers):
            return raises
        raises = raises[within_reach(raises, snapshot)]
        # In a clear book the first raise goes whatever its size.
        alone = priority > Priority.ORDINARY or _fits_beside_writes(raises, snapshot)
        claims = as_claims(raises, snapshot, priority, swings)
        raises = raises[: book.grant(claims, now, alone)]
        count = len(raises.servers)
        self._refused_w = claims.watts[:, count : count + 1].sum(axis=1).clip(0)
        if count:
            self._unanswered.append(
                (replace(claims, watts=claims.watts[:, :count]), raises.servers)
            )
            self._headroom.spend_on_raises(raises, snapshot)
        return raises


def _fits_beside_writes(raises: Raises, snapshot: SiteSnapshot) -> bool:
    """Whether the first resume could bear a save that begins on top of it."""
    writes_w = float(snapshot.units.sum(awaited_writes_w(snapshot)).max(initial=0))
    largest_w = ramp_limit.largest_step_w(snapshot.inventory.site)
    return not (writes_w and raises.quick_w[0]) or raises.quick_w[0] + writes_w <= largest_w


def _tenant_step_w(snapshot: SiteSnapshot) -> float:
    """The most that a throttled server rises by, when a tenant comes that may not be throttled."""
    share, draws = snapshot.allocations.unsliced_share, snapshot.draws
    at = np.flatnonzero(snapshot.throttled & (share > 0))
    return float((share[at] * (draws.high_w[at] - draws.idle_w[at])).max(initial=0))


def _late_caps_w(snapshot: SiteSnapshot) -> float:
    """The book has a raise down for its rated time, so what comes later needs a new claim."""
    envelope, known = snapshot.envelope, snapshot.controlled & snapshot.measured
    # A raise straight to the peak is of a job whose draw is not yet known, and may stop anywhere.
    known &= envelope.standing.cap_w < snapshot.inventory.peak_w
    return envelope.changes.late_rises_w(envelope.standing, snapshot.likely, known)
