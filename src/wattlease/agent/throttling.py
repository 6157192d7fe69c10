"""Taking a server under its lowest cap, and checking by the meter that the throttle took.

A throttle is tightened at once. It is loosened only when the leader says so, along a slope. The one
exception is the return from a dip, whose pace the leader knows and keeps room for.
"""

from math import inf

from wattlease.agent.throttle_timer import ThrottleTimer
from wattlease.model import leases, lever
from wattlease.model.ports import DeviceError, Rank, Throttle
from wattlease.model.site import ServerType
from wattlease.model.timing import LeaseTime, Ratings

TAKEN = 0.5
"""A throttle has taken if it gives this much of what it should. The leader learns of the rest."""
GIVES_UP_AFTER, GIVES_UP_FOR_S = 4, 600.0
"""After so many failed checks in a row, the server says for this long that it has no throttle."""
REASSERT_S = 30.0
NEEDLESS_AFTER = 12
"""After so many checks under its level, what the meter made it take is no longer needed. They last
30 s by default, which is longer than a job's swing."""
STEP_S = lever.SLOPE_S / lever.SLOPE_STEPS
LATE_DIP_S = 3.0
LATE_SLOPE_S = 0.12
"""A slope ends this long after its last step was due, wherever it has got to. Steps that came any
later would land on top of the next servers' slopes."""
DIP_STEP_S = 0.5
"""A dip returns in steps of this time, so that no second has more than its own share of them."""


class Throttler:
    __slots__ = (
        "_asked",
        "_before_w",
        "_capped_at",
        "_check_at",
        "_device",
        "_dip_ends_by",
        "_dip_factor",
        "_dip_shows",
        "_failures",
        "_given_up_until",
        "_goal",
        "_kind",
        "_least",
        "_lifts_at",
        "_low_readings_w",
        "_over_level",
        "_pace",
        "_ratings",
        "_repeat_at",
        "_shared",
        "_slope_ends_at",
        "_stepped_at",
        "_traits",
        "level_w",
        "timer",
    )

    def __init__(
        self, kind: ServerType, ratings: Ratings, device: Throttle | None, now: LeaseTime
    ) -> None:
        self._device, self._kind, self._ratings, self._dip_factor = device, kind, ratings, 1.0
        self.level_w = 0.0
        """0 while there is no throttle, so that the server's level is its cap."""
        self._asked = self._goal = self._least = 1.0
        """The share of the last command; the one that it is on its way to; its job's least."""
        self._pace = 0.0
        """Of that way: the share that it gains in a second."""
        self._stepped_at = self._capped_at = now
        self._slope_ends_at = self._given_up_until = self._dip_ends_by = -inf
        self._check_at = self._repeat_at = self._lifts_at = inf
        self._before_w = 0.0
        """The most that the server can draw with no throttle, until its cap has bitten."""
        self._failures = self._traits = 0
        self._over_level = self._shared = False
        self._low_readings_w: tuple[float, ...] = ()
        """Those in a row that were well under its level, since it tightened its own throttle."""
        self._dip_shows = False
        """A dip is over, but the meter has yet to show that."""
        self.timer = ThrottleTimer()

    @property
    def floor_w(self) -> float:
        """The lowest level that it may be given now."""
        ready = not self._traits & leases.NO_THROTTLE
        return lever.floor_w(self._kind, self._least if ready else 1.0)

    @property
    def flags(self) -> int:
        if not self.level_w:
            return self._traits
        over = leases.OVER_THROTTLE if self._failures else 0
        dipping = self._is_dipping or self._dip_shows
        return self._traits + over + (leases.DIPPING if dipping else 0)

    @property
    def wake_at(self) -> LeaseTime:
        step_at = self._stepped_at + self._step_s if self._asked < self._goal else inf
        return min(step_at, self._repeat_at, self.timer.read_at)

    def rate(self, kind: ServerType, ratings: Ratings, dip_factor: float) -> None:
        """The share stays as it is, so a level follows a change of the lowest cap."""
        share = self._share_of(self.level_w)
        moved = (kind.idle_w, kind.min_cap_w) != (self._kind.idle_w, self._kind.min_cap_w)
        self._kind, self._ratings, self._dip_factor = kind, ratings, dip_factor
        if self.level_w and moved:
            self.level_w = lever.floor_w(kind, share)

    def follow(self, rank: Rank | None, now: LeaseTime) -> bool:
        """Take up the job that is here, and any throttle that another process has set.

        Returns whether that has changed the level.
        """
        device, was_w = self._device, self.level_w
        if device is None:
            self._traits = leases.NO_THROTTLE
            return False
        ready = device.is_ready() and now >= self._given_up_until
        self._traits = leases.NO_THROTTLE * (not ready) + leases.PULSES * device.pulses()
        self._traits += leases.STOPS * bool(rank and rank.throttle_stops)
        self._least, self._shared = (rank.least_share, rank.shared) if rank else (1.0, False)
        try:
            found = device.share()
        except DeviceError:
            found = self._asked
        if min(found, self._asked) < 1 and (self._least >= 1 or self._lifts_at < inf):
            self._lift(now, at_once=rank is not None)
        elif found < self._asked - 1e-3:
            level_w = lever.floor_w(self._kind, max(found, self._least))
            self._before_w, self._capped_at = self._kind.peak_w, now + self._ratings.cap_check_s
            self._head_for(level_w, found, now)
        elif found > self._asked + 1e-3 and self._is_dipping:  # The guard has been ending it.
            self._head_for(self.level_w, min(found, self._goal), now)
        return self.level_w != was_w

    def lower(self, level_w: float, loosest_cap_w: float, now: LeaseTime) -> None:
        """`loosest_cap_w` is the highest cap that may still be in force."""
        kind, share = self._kind, self._share_of(level_w)
        if level_w <= self.floor_w + 1 and lever.may_dip(self._least):
            to_come = (kind.min_cap_w - kind.idle_w) / max(loosest_cap_w - kind.idle_w, 1.0)
            share = max(share * min(max(to_come, self._dip_factor), 1.0), lever.LEAST_SHARE)
        self._before_w = loosest_cap_w
        self._capped_at = now + self._ratings.cap_check_s
        self.timer.give_up()
        self._head_for(level_w, min(share, self._asked), now)

    def time_fall(self, from_w: float, now: LeaseTime) -> None:
        """It has just been lowered from this steady draw, with no throttle before."""
        if from_w:
            if self._goal <= max(lever.TIMED_SHARE, self._least) + 0.01:
                self.timer.begin(self._kind, self._ratings, from_w, self._asked, self._goal, now)
            self._before_w = min(self._before_w, max(from_w, self._kind.min_cap_w))

    def loosen(self, level_w: float, now: LeaseTime) -> None:
        """Begin the slope to a higher level. From the lowest cap on, that leaves no throttle."""
        kept = self._goal / self._share_of(self.level_w)  # What the meter has made it take more.
        if kept < 0.99 and level_w >= self._kind.min_cap_w - 0.5:
            # The leader has room only for the rise that it ordered. It learns here of the rest.
            share = self._goal + 1 - self._share_of(self.level_w)
            level_w, kept = lever.floor_w(self._kind, share), 1.0
        self.level_w = level_w if level_w < self._kind.min_cap_w - 0.5 else 0.0
        self._goal = self._share_of(self.level_w) * (kept if self.level_w else 1.0)
        self._pace = (self._goal - self._asked) / lever.SLOPE_S
        self._stepped_at = now - STEP_S
        self._slope_ends_at = self._stepped_at + lever.SLOPE_S + LATE_SLOPE_S
        self._check_at, self._repeat_at, self._failures, self._low_readings_w = inf, inf, 0, ()
        self.timer.give_up()
        self._step(now)

    def tick(self, draw_w: float, now: LeaseTime) -> bool:
        """`draw_w` is a fresh reading, or 0. Returns whether its level has changed."""
        was_w = self.level_w
        if now > self._slope_ends_at > -inf:
            level_w = lever.floor_w(self._kind, max(self._asked, self._least))
            self._head_for(level_w, self._asked, now)
            return True
        if now >= self.timer.read_at:
            self.timer.read(draw_w, now)
        if now >= self._check_at:
            self._dip_shows = False
            self._check(draw_w, now)
            self._own_up(draw_w)
        if self._asked < self._goal:
            self._step(now)
        if now >= self._repeat_at:
            self._repeat_at = now + REASSERT_S if self.level_w else inf
            self._command(self._asked)
        return self.level_w != was_w

    def shows_the_cap(self, draw_w: float) -> bool:
        """Whether a reading this low shows that the cap works. A throttle hides one that fails."""
        if self._asked < self._goal:
            return False
        return not self.level_w or draw_w <= self.level_w * (1 + self._ratings.meter_tolerance)

    @property
    def is_loose(self) -> bool:
        return self._asked >= 1

    @property
    def _is_dipping(self) -> bool:
        return self._asked < self._goal and self._slope_ends_at == -inf

    @property
    def _step_s(self) -> float:
        return DIP_STEP_S if self._slope_ends_at == -inf else STEP_S

    def _share_of(self, level_w: float) -> float:
        kind = self._kind
        return (level_w - kind.idle_w) / (kind.min_cap_w - kind.idle_w) if level_w else 1.0

    def _lift(self, now: LeaseTime, at_once: bool) -> None:
        """Its job has gone. What that still draws would leap if it were let go before it fell."""
        self._lifts_at = min(self._lifts_at, now + self._ratings.throttle_check_s)
        if at_once or now >= self._lifts_at:
            self._head_for(0.0, 1.0, now)
        else:
            self.level_w, self._goal, self._slope_ends_at = 0.0, self._asked, -inf
            self._check_at, self._failures = inf, 0
            self.timer.give_up()

    def _head_for(self, level_w: float, share: float, now: LeaseTime) -> None:
        """Set this share now, and return to the level's own if that is higher."""
        if share < self._least and level_w > self.floor_w + 1:
            level_w = self.floor_w  # A slope out of a dip ends here, and a dip ends at the floor.
        self.level_w, self._goal = level_w, self._share_of(level_w)
        if share < min(self._least, self._goal):
            self._pace = (self._goal - share) / lever.DIP_RETURN_S
            self._dip_ends_by = now + lever.DIP_HOLD_S + lever.DIP_RETURN_S + LATE_DIP_S
        elif share < self._goal - 1e-3:  # It was on a slope, which ends here.
            self.level_w = lever.floor_w(self._kind, share)
            self._goal = share
        else:
            self._goal = share
        self._stepped_at, self._slope_ends_at = now + lever.DIP_HOLD_S, -inf
        self._failures, self._over_level, self._lifts_at = 0, False, inf
        self._low_readings_w = ()
        self._command(share)
        if share >= 1:  # Nothing checks a lift, and the next job may allow no throttle.
            self._command(share)
        self._await_check(now)

    def _step(self, now: LeaseTime) -> None:
        """A late tick takes no larger step, since the ramp has room only for even ones.

        But a dip that drags on could kill its job, so that never trails by over `LATE_DIP_S`.
        """
        if now < self._stepped_at + (step_s := self._step_s) - 1e-6:
            return
        self._stepped_at = max(self._stepped_at + step_s, now - step_s / 2)
        share = self._asked + self._pace * step_s
        if self._is_dipping:
            share = max(share, self._goal - self._pace * (self._dip_ends_by - now))
        self._command(self._goal if share > self._goal - 1e-6 else share)
        if self._asked == self._goal or self._slope_ends_at > -inf:
            # No meter can tell an ignored loosening from a job that wants no more.
            self._command(self._asked)
        if self._asked == self._goal:
            self._dip_shows, self._slope_ends_at = self._slope_ends_at == -inf, -inf
            self._await_check(now)
            self.timer.await_end(self._ratings, now)

    def _await_check(self, now: LeaseTime) -> None:
        """A small step fails unseen, so each is given once more regardless."""
        self._repeat_at = now + self._ratings.throttle_check_s
        self._check_at = self._repeat_at if self.level_w else inf

    def _check(self, draw_w: float, now: LeaseTime) -> None:
        kind, ratings = self._kind, self._ratings
        tolerance, capped = 1 + ratings.meter_tolerance, now >= self._capped_at
        self._check_at = max(self._capped_at, now + ratings.cap_check_s * capped)
        if self._shared or not draw_w:
            return
        span_w = (kind.min_cap_w if capped else self._before_w) - kind.idle_w
        if draw_w > (kind.idle_w + (1 - TAKEN * (1 - self._goal)) * span_w) * tolerance:
            # A reading over the cap is the cap's failure, and then the throttle is all there is.
            over_cap = capped and draw_w > kind.min_cap_w * tolerance
            self._failures = 1 if over_cap else self._failures + 1
            if self._failures >= GIVES_UP_AFTER:
                self._given_up_until = now + GIVES_UP_FOR_S
            else:
                self._await_check(now)
            self._command(self._asked)
            return
        self._failures = 0
        was_over = self._over_level
        self._over_level = capped and not self._is_dipping and draw_w > self.level_w * tolerance
        if was_over and self._over_level:
            wanted = (self.level_w - kind.idle_w) / (draw_w - kind.idle_w)
            self._goal, self._over_level = max(self._goal * wanted, self._least), False
            self._command(self._goal)

    def _own_up(self, draw_w: float) -> None:
        """Report the lower level to which it has needlessly throttled itself.

        To loosen would be a rise that nobody has room for. This way, the leader orders that rise.
        """
        tightened = self._goal < 0.99 * self._share_of(self.level_w)
        low = tightened and 0 < draw_w * (1 + self._ratings.meter_tolerance) < self.level_w
        self._low_readings_w = (*self._low_readings_w, draw_w) if low else ()
        if len(self._low_readings_w) >= NEEDLESS_AFTER:
            share = max(self._goal, self._share_of(max(self._low_readings_w)))
            self.level_w, self._low_readings_w = lever.floor_w(self._kind, share), ()

    def _command(self, share: float) -> None:
        self._asked = share
        try:
            if self._device is not None:
                self._device.set_share(share)
        except DeviceError:
            self._failures = max(self._failures, 1)
