"""The standing claim of jobs that have yet to come back from a save.

A program that saves may fall to idle, and rises again when it likes: no order marks that moment.
So its whole draw is claimed before the save begins, and until it is known to be at work again.
Power can rise in a window only by what was away as the window opened. So the claim is the most
that has been away at one moment of the last second, and saves that follow each other share it.

A job whose draw is too large for any claim is first capped to a size that fits, and stays so until
it is back. A job that is held for a move needs the same only if the move is dropped.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask, fitting
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.claims import Priority
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

AT_WORK = 0.7
"""A job is at work if it draws this share of its usual power above idle."""
SHARE = 0.5
"""Of the book's room: the most that routine saves may claim, unless one job alone needs more."""
BRIEF_S = 1.0
WIDEST_SHARE = 0.85
"""Saves that were over within `BRIEF_S` pass their room on beyond `SHARE`, up to this, unless a
raise waits. They soon give it back. The rest of the room is for their writes."""
PROOF = 4.0
"""A program's word that it has left its save ends its claim only once readings have borne out that
word for one room's worth of saves. The record holds up to this many, for good or ill."""
LATE_WEIGHT = 10.0
"""Each watt that was still away after such a word undoes this many that were back."""
PROMPT_S = 10.0
"""A job that is still at work this long after it was asked claims nothing until it is seen to stop.
Those that wait minutes for a safe point would otherwise keep all others from their checkpoints."""
PATIENCE_S = 60.0
"""A job that stays low for this long after its save is taken to want no more."""
LINGER_S = 1.0
"""A job that is back may have risen in any window that opened while it was away."""
RAISES_TURN = 4.0
"""Once saves have kept a rise out, rises that still wait get the book for this many times as long,
up to `PATIENCE_S`. To alternate one for one would bring back one server for each save."""
CAP_TRIES = 4
"""A save waits for this many checks of its cap. After that the job's work comes before the ramp."""


class SaveClaims:
    def __init__(self, book: RampBook, servers: int) -> None:
        self._book = book
        self._token = np.zeros(servers, np.uint32)
        """Of the instance that has yet to come back; 0 if none."""
        self._asked_at, self._saving_at = np.full((2, servers), LONG_AGO)
        self._away_from, self._away_until = np.full((2, servers), LONG_AGO)
        """When it may have been away from its work."""
        self._back_by = np.full(servers, NEVER)
        """By its program's word."""
        self._late_token = np.zeros(servers, np.uint32)
        """Of an instance that has read low after such a word. Only readings count for it."""
        self._proof_w = 0.0
        self._before_w = np.full(servers, NEVER)
        """What it drew as it was asked, if it was in a light phase. It comes back to that."""
        self.ceiling_w = np.full(servers, NEVER, np.float32)
        """The highest cap that it may have until it is back."""
        self._unbegun = np.zeros(servers, bool)
        """It has its claim, and waits for its cap to bite or for earlier rises to land."""
        self._holding, self._returning = np.zeros((2, servers), bool)
        """Its move was dropped, and it has yet to be given a claim, or has been."""
        self._unsure = np.ones(servers, bool)
        """It has not been read since an earlier leader's last order could have taken effect."""
        self._guessed = np.zeros(servers, bool)
        """Its claim is for a save that an earlier leader may have begun."""
        self._watched_at, self._owed_s = book.since, 0.0
        """For how much longer it is the rises' turn."""
        self._away_w = self._brief_w = self.claimed_w = 0.0
        """What may be away now, what brief saves gave back in the last second, and the claim."""

    @property
    def awaited(self) -> Mask:
        """The servers whose jobs have yet to come back from a save."""
        awaited: Mask = self._token != 0
        return awaited

    def watch(self, snapshot: SiteSnapshot) -> None:
        """Follow the saves by the servers' reports, which also show those of an earlier leader."""
        heard = snapshot.responsive & snapshot.current
        saving = (snapshot.phase == Phase.SAVING.value) & ~self._holding
        saving |= (snapshot.phase == Phase.HELD.value) & self._returning
        saving = np.flatnonzero(saving & heard)
        self._open(saving[self._token[saving] != snapshot.allocations.token[saving]], snapshot)
        self._saving_at[saving] = snapshot.now
        self._inherit(snapshot)
        if len(at := np.flatnonzero(self._token != 0)):
            self._follow(at, snapshot)
        self._add_up(snapshot)
        self._take_turns(snapshot.now)

    def under_way(self, servers: Mask, now: LeaseTime) -> None:
        """Their orders may yet arrive, so a report of a job at work shows no return."""
        self._saving_at[servers] = now

    def written(self, servers: list[int], back_by: LeaseTime) -> None:
        """Every rank of this job has left its save, and goes on as it would from a pause."""
        head = servers[0]
        if self._late_token[head] != self._token[head] and self.ceiling_w[head] == NEVER:
            self._back_by[servers] = back_by

    def claim_saves(
        self, heads: Ints, snapshot: SiteSnapshot, pressing: Mask, raises_wait: bool
    ) -> Ints:
        """Those of these jobs, by their first servers, that may begin a save now.

        Raises go first, unless a save is `pressing`. Even those give way to a rise that needs all
        the room, or unbroken saves would keep it out for ever.
        """
        book, now, new = self._book, snapshot.now, ~self._unbegun[heads]
        new &= not ((self._owed_s or book.is_held_up_by_overdue(now)) and self._are_brief(snapshot))
        new &= not book.is_outranked(Priority.ORDINARY, now)
        new &= pressing | (book.free_w(now) >= SHARE * book.room_w and not book.has_waits(now))
        more_w = 0.0 if raises_wait else min(self._brief_w, (WIDEST_SHARE - SHARE) * book.room_w)
        self._claim(heads[new], snapshot, pressing[new] | (not raises_wait), more_w)
        return self._begin(heads, snapshot)

    def claim_returns(self, held: Mask, snapshot: SiteSnapshot) -> Mask:
        """Those of these servers that may be released now. Their jobs' moves have been dropped."""
        units, paused = snapshot.units, held & ~snapshot.top_run
        held = held & ~paused  # A paused job comes back only by a raise, which has its own claim.
        if held.any():
            heads = units.heads[held[units.heads]]
            new = heads[~self._returning[heads]]
            claimed = self._claim(new, snapshot, np.ones(len(new), bool))
            self._returning[claimed], self._before_w[claimed] = True, NEVER
            self._begin(heads, snapshot)
        self._holding = held & ~self._returning
        return paused | (held & self._returning & ~self._unbegun)

    def _claim(
        self, heads: Ints, snapshot: SiteSnapshot, may_be_large: Mask, more_w: float = 0.0
    ) -> Ints:
        """Claim room for the first of these jobs, and return the servers of those that got it."""
        if not len(heads):
            return heads
        units, share_w = snapshot.units, SHARE * self._book.room_w + more_w
        rises_w = units.sum(_rise_w(snapshot, slice(None)))[units.row[heads]]
        able = (rises_w <= share_w) | may_be_large
        heads, rises_w = heads[able], rises_w[able]
        count = max(fitting(rises_w, share_w - self._away_w), not self._away_w)
        at = _servers_of(heads[:count], snapshot)
        # One that is not yet back from its last save does not show what it will come back to.
        seen = at[snapshot.verified[at] & (self._token[at] != snapshot.allocations.token[at])]
        light = seen[~_at_work(snapshot.envelope.mean_w[seen], snapshot, seen, NEVER)]
        self._open(at, snapshot)
        self._unbegun[at], self._before_w[light] = True, snapshot.envelope.mean_w[light]
        self._away_w += float(rises_w[:count].sum())
        self._book.add_overdue(max(self._away_w - self.claimed_w, 0.0))
        self.claimed_w = max(self.claimed_w, self._away_w)
        return at

    def _begin(self, heads: Ints, snapshot: SiteSnapshot) -> Ints:
        """Those of these jobs whose claims now have their room, and whose caps have bitten."""
        if not len(heads := heads[self._unbegun[heads]]):
            return heads
        book, now, at = self._book, snapshot.now, _servers_of(heads, snapshot)
        self._saving_at[at] = now  # A claim that is no longer asked for ends at the next reading.
        writes_w = snapshot.checkpoint_rise_w(at[~self._returning[at]]).sum()
        if book.free_w(now) < self.claimed_w + writes_w and not book.is_clear(now):
            return heads[:0]
        heads = heads[~np.isin(heads, snapshot.units.head[at[self._awaits_cap(at, snapshot)]])]
        at = _servers_of(heads, snapshot)
        self._unbegun[at], self._asked_at[at] = False, now
        return heads

    def _awaits_cap(self, at: Ints, snapshot: SiteSnapshot) -> Mask:
        flags, ceiling_w = snapshot.flags[at], self.ceiling_w[at]
        bitten = (snapshot.top_cap_w[at] <= ceiling_w + 1) & snapshot.verified[at]
        bitten &= flags & leases.OVER_CAP == 0
        hopeless = self._asked_at[at] + CAP_TRIES * snapshot.ratings.cap_check_s < snapshot.now
        return (ceiling_w < NEVER) & ~(bitten | hopeless | (flags & leases.STUCK != 0))

    def _open(self, at: Ints, snapshot: SiteSnapshot) -> None:
        if len(at):
            self._token[at], self._guessed[at] = snapshot.allocations.token[at], False
            self._asked_at[at] = self._saving_at[at] = snapshot.now
            self._away_from[at[self._away_until[at] < snapshot.now - LINGER_S]] = snapshot.now
            self._back_by[at] = NEVER
            self._before_w[at], self.ceiling_w[at] = NEVER, self._fitting_cap_w(at, snapshot)

    def _fitting_cap_w(self, at: Ints, snapshot: SiteSnapshot) -> Floats:
        """The cap under which each one's job comes back within the limit.

        It is infinite if the job needs none, may have none, or would pass the limit under any.
        """
        inventory, units, standing = snapshot.inventory, snapshot.units, self._book.standing
        size, idle_w, least_w = (
            units.size[units.row[at]],
            inventory.idle_w[at],
            snapshot.least_cap_w[at],
        )
        others_w = np.maximum(standing.swings.total_w - size * snapshot.step_w[at], 0)
        beside_w = np.minimum(standing.swings.wild_w, others_w)
        largest_w = ramp_limit.largest_step_w(inventory.site)
        # If no cap leaves room for a swing at the same moment, the return should still fit alone.
        room_w = largest_w - beside_w * (size * (least_w - idle_w) + beside_w <= largest_w)
        helps = size * (least_w - idle_w) <= room_w
        # It may be back at its work while its files are still being sent.
        top_w = np.minimum(snapshot.draws.high_w + inventory.checkpoint_w, inventory.peak_w)[at]
        helps &= room_w < size * (top_w - idle_w)
        cap_w = idle_w + ramp_limit.USABLE * room_w / size
        return np.where(helps, np.maximum(cap_w, least_w), NEVER)

    def _follow(self, at: Ints, snapshot: SiteSnapshot) -> None:
        now, readings = snapshot.now, snapshot.envelope.server_table.readings
        at_work = _at_work(readings["draw_w"][at], snapshot, at, self._before_w[at])
        shown = readings["heard"][at] > self._saving_at[at] + snapshot.ratings.meter_lag_s
        # One that is leaving does not come back, and a paused one only by a raise.
        stays = (snapshot.staying[at] | self._returning[at]) & ~self._holding[at]
        stays &= (snapshot.allocations.token[at] == self._token[at]) & snapshot.top_run[at]
        away = stays & ~(at_work & shown) & (now < self._saving_at[at] + PATIENCE_S)
        self._weigh_words(at[stays], at_work[stays], shown[stays], snapshot)
        back = at[~away]
        self._token[back] = self._returning[back] = self._unbegun[back] = 0
        self.ceiling_w[back] = NEVER
        by_word = (self._back_by[at] <= now) & (self._proof_w > self._book.room_w)
        excused = by_word | (at_work & (now > self._asked_at[at] + PROMPT_S))
        claims = away & (self._unbegun[at] | ~excused)
        until = np.where(claims, NEVER, np.minimum(self._away_until[at], now))
        self._away_until[at] = np.where(stays, until, LONG_AGO)

    def _weigh_words(self, at: Ints, at_work: Mask, shown: Mask, snapshot: SiteSnapshot) -> None:
        """Hold what programs said of their saves' ends to the first readings that can tell."""
        heard, back_by = snapshot.envelope.server_table.readings["heard"][at], self._back_by[at]
        prompt = at[at_work & shown & (back_by < NEVER)]
        late = at[~at_work & (heard > back_by + snapshot.ratings.meter_lag_s)]
        change_w = _rise_w(snapshot, prompt).sum() - LATE_WEIGHT * _rise_w(snapshot, late).sum()
        most_w = PROOF * self._book.room_w
        self._proof_w = float(np.clip(self._proof_w + change_w, -most_w, most_w))
        if len(late):
            late = _servers_of(late, snapshot)
            self._late_token[late], self._back_by[late] = self._token[late], NEVER

    def _take_turns(self, now: LeaseTime) -> None:
        elapsed_s, self._watched_at = now - self._watched_at, now
        if self.claimed_w and self._book.is_held_up_by_overdue(now):
            self._owed_s = min(self._owed_s + RAISES_TURN * elapsed_s, PATIENCE_S)
        else:
            self._owed_s = max(self._owed_s - elapsed_s, 0.0) * self._book.has_waits(now)

    def _inherit(self, snapshot: SiteSnapshot) -> None:
        """Claim room for the jobs that an earlier leader may have asked to save, and that read low.

        Such a job may still be starting again, though its reports no longer say that it saves. The
        log shows that its save has just ended, or else that one was due.
        """
        if not (unsure := self._unsure & snapshot.responsive).any():
            return
        allocations, envelope, now_s = snapshot.allocations, snapshot.envelope, snapshot.calendar_s
        shown_at = self._book.since + snapshot.inventory.site.timing.reach_s
        self._unsure &= envelope.standing.heard < shown_at + snapshot.ratings.meter_lag_s
        at = np.flatnonzero(unsure & snapshot.current & (self._token != allocations.token))
        head = allocations.head[at]
        lately = allocations.saved_s[head] > now_s - PATIENCE_S
        at = at[(lately | (allocations.checkpoint_due[head] < now_s)) & snapshot.running[at]]
        low = at[~_at_work(envelope.mean_w[at], snapshot, at, NEVER)]
        self._open(low, snapshot)
        self._guessed[low] = True

    def _add_up(self, snapshot: SiteSnapshot) -> None:
        """Many jobs read low for reasons of their own, but no leader lets in over its share."""
        at = np.flatnonzero(self._away_until > snapshot.now - LINGER_S)
        rise_w, guessed = _rise_w(snapshot, at).astype(float), self._guessed[at]
        by_job_w = np.bincount(snapshot.units.row[at[guessed]], rise_w[guessed])
        guessed_w = min(by_job_w.sum(), by_job_w.max(initial=0) + WIDEST_SHARE * self._book.room_w)
        at, rise_w = at[~guessed], rise_w[~guessed]
        since, until = self._away_from[at], self._away_until[at]
        self._away_w = float(guessed_w + rise_w[until == NEVER].sum())
        self._brief_w = float(rise_w[until < since + BRIEF_S].sum())
        self.claimed_w = max(float(guessed_w) + _most_at_once_w(rise_w, since, until), self._away_w)

    def _are_brief(self, snapshot: SiteSnapshot) -> bool:
        """Whether the saves that have claims may be expected to give them up soon."""
        now = snapshot.now
        return bool((self._asked_at[self._away_until > now - LINGER_S] > now - PATIENCE_S).all())


def _most_at_once_w(rise_w: Floats, since: Floats, until: Floats) -> float:
    """One that ends as another begins is not away together with it."""
    order = np.argsort(np.concatenate((until, since)), kind="stable")
    return float(np.concatenate((-rise_w, rise_w))[order].cumsum().max(initial=0))


def _servers_of(heads: Ints, snapshot: SiteSnapshot) -> Ints:
    units = snapshot.units
    chosen = np.zeros(units.count, bool)
    chosen[units.row[heads]] = True
    return np.flatnonzero(units.servers(chosen))


def _rise_w(snapshot: SiteSnapshot, at: Ints | slice) -> Floats:
    top_w = np.minimum(snapshot.draws.high_w[at], snapshot.top_cap_w[at])
    return top_w - snapshot.inventory.idle_w[at]


def _at_work(draw_w: Floats, snapshot: SiteSnapshot, at: Ints, before_w: Floats | float) -> Mask:
    usual_w = np.minimum(np.minimum(snapshot.likely.low_w[at], snapshot.cap_w[at]), before_w)
    idle_w, knee_w = snapshot.inventory.idle_w[at], snapshot.inventory.knee_w[at]
    share = snapshot.draws[at].share(snapshot.cap_w[at])
    throttled_w = idle_w + share * (np.minimum(snapshot.likely.low_w[at], knee_w) - idle_w)
    usual_w = np.where(snapshot.throttled[at], np.minimum(usual_w, throttled_w), usual_w)
    return np.greater_equal(draw_w - idle_w, AT_WORK * (usual_w - idle_w))
