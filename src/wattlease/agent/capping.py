"""Setting a cap and checking by the meter that it took. The agent and the guard share this."""

from math import inf

from wattlease.model.ports import DeviceError, Power, UnansweredError
from wattlease.model.timing import LeaseTime, Ratings

STUCK_AFTER = 3
REASSERT_S = 30.0
"""Other software can reset a cap, which the meter shows only while the job wants more."""
CALM_S = 60.0
"""A job's swing may take it under a cap that has failed, but not for this long."""
MOVE_S = 5.0
"""Beyond its rated time, a meter has this long to show a change that it should."""
SURE_RAISE = 1.05
"""A raise of this much moves the reading of a job that the cap was holding down."""


class Capper:
    """No evidence is never good evidence, and each kind of failure is undone by its own proof."""

    __slots__ = (
        "_check_s",
        "_failed_at",
        "_failed_w",
        "_failures",
        "_former_w",
        "_least_first_w",
        "_mended_at_w",
        "_move_by",
        "_power",
        "_reached",
        "_reading_w",
        "_reassert_at",
        "_relapsed",
        "_tolerance",
        "_top_w",
        "_unanswered",
        "_unconfirmed",
        "accept_by",
        "cap_w",
        "draw_w",
        "over",
        "settled_at",
        "uncappable",
        "unmetered",
        "unproven",
    )

    def __init__(self, ratings: Ratings, power: Power) -> None:
        self._power = power
        self.rate(ratings)
        self._failures = 0
        """Checks at which the device had taken the cap, and the meter was over it."""
        self._unconfirmed = 0
        """Checks at which the device had not taken it, or there was no reading to show it."""
        self._failed_at = -inf
        self._failed_w = 0.0
        """The reading then. A cap at about that draw looks the same whether it works or not."""
        self._mended_at_w = 0.0
        """The present cap, if it has failed and then seemed to work."""
        self._relapsed = False
        """It failed again after that. A job's trough can lie at the cap, and so look like it."""
        self._reading_w = 0.0
        self._top_w = 0.0
        """The highest reading since the cap was set."""
        self._move_by = inf
        """A meter that still gives `_reading_w` at this time is frozen."""
        self._least_first_w = 0.0
        self._former_w = inf
        """The highest cap before this one that may not have ended its fall."""
        self._reassert_at = 0.0
        self.accept_by = inf
        """A device that has still not accepted a lower cap then is stuck, whatever the meter says.

        The checks until then count nothing against it, since a slow one that works would add up.
        """
        self.cap_w = 0.0
        self.draw_w = 0.0
        """0 while there is no reading."""
        self.settled_at = 0.0
        self.over = False
        self.uncappable = False
        self.unmetered = False
        self._unanswered = False
        self.unproven = False
        """No reading of the job at its full draw has been under this cap."""

    def rate(self, ratings: Ratings) -> None:
        self._check_s = ratings.cap_check_s
        self._tolerance = ratings.meter_tolerance
        self._reached = 0.999 - ratings.meter_bias - ratings.meter_noise

    @property
    def stuck(self) -> bool:
        return self._failures + self._unconfirmed >= STUCK_AFTER

    @property
    def faulty(self) -> bool:
        """Whether the device is known to need mending. One that has yet to answer is not."""
        overdue = self.stuck and self.accept_by < inf
        failing = not self._unanswered and (overdue or self.unmetered or self.uncappable)
        return failing or self._failures >= STUCK_AFTER

    def set(self, cap_w: float, now: LeaseTime) -> None:
        rising = 0 < self.cap_w < cap_w
        pinned = abs(self.draw_w - self.cap_w) < self._tolerance * self.cap_w
        # The leader stops a raise just above what a job wants. A job that never got to that cap
        # is not held down by it, so a steady or coarse meter is right to stay where it is.
        pinned &= self._top_w >= self._reached * self.cap_w
        if pinned and cap_w > SURE_RAISE * self.cap_w:
            self.expect_a_move(now)
        self._former_w = self.loosest_w(inf, now) or inf
        self.cap_w, self._mended_at_w, self._top_w = cap_w, 0.0, self._reading_w
        self.unproven = True
        self._command()
        if rising:
            # No meter can tell an ignored raise from a job that wants no more.
            self._command()
            self.over = False
        pending = not rising and self._power.cap_pending()
        self.accept_by = now + STUCK_AFTER * self._check_s if pending else inf
        # A small step, or one on a paused server, fails unseen: so say it once more regardless.
        self.settled_at = self._reassert_at = now + self._check_s

    def expect_a_move(self, now: LeaseTime) -> None:
        """The draw is about to rise. A reading that stays as it is would then hide that."""
        self._move_by = min(self._move_by, now + self._check_s + MOVE_S)

    def expect_at_least(self, draw_w: float) -> None:
        """A first reading under this may have frozen before we began, so it has to move."""
        self._least_first_w = draw_w

    def loosest_w(self, peak_w: float, now: LeaseTime) -> float:
        """The highest cap that may be in force."""
        if self.over or self._failures or self.uncappable:
            return peak_w
        return min(max(self._former_w, self.cap_w), peak_w) if now < self.settled_at else self.cap_w

    def check(self, now: LeaseTime) -> None:
        self.read(now)
        self.judge(now)

    def judge(self, now: LeaseTime, telling: bool = True) -> None:
        """If the cap has had its time and the last reading shows that it did not take, try again.

        Any reading can show that it failed, and only a `telling` one that it took.
        """
        if self.accept_by < inf:
            self._await_device(now)
        if now < self.settled_at:
            return
        excess = self.draw_w / self.cap_w - 1
        if self.uncappable or excess > self._tolerance or (self.unmetered and self.unproven):
            self._fail(now)
            return
        pinned = abs(excess) <= self._tolerance
        if telling and not self.unmetered:
            self.over = self.unproven = False
            self._unconfirmed = 0
            # A stuck server under its cap may only be idle. One pinned to it has been mended.
            mended = pinned and self.cap_w * (1 + self._tolerance) < self._failed_w
            calm = now > self._failed_at + CALM_S
            if (mended and (calm or not self._relapsed)) or (calm and not self.stuck):
                self._mended_at_w = self.cap_w if self._failures else self._mended_at_w * (not calm)
                self._failures, self._relapsed = 0, False
        if now >= self._reassert_at:
            self._reassert_at = now + REASSERT_S
            self._command()

    def _await_device(self, now: LeaseTime) -> None:
        if not self._power.cap_pending():
            self.accept_by = inf
        elif now >= self.accept_by:
            self.uncappable, self._unconfirmed = True, max(self._unconfirmed, STUCK_AFTER)

    def read(self, now: LeaseTime) -> None:
        try:
            reading_w = self._power.read_w()
        except DeviceError as error:
            self.unmetered, self.draw_w = True, 0.0
            self._unanswered = isinstance(error, UnansweredError)
            return
        self._unanswered = False
        if reading_w != self._reading_w:
            self._reading_w, self._move_by = reading_w, inf
            if reading_w > self._top_w:
                self._top_w = reading_w
            if reading_w < self._least_first_w:
                self.expect_a_move(now)
            self._least_first_w = 0.0
        self.unmetered = now >= self._move_by
        self.draw_w = 0.0 if self.unmetered else reading_w

    def _fail(self, now: LeaseTime) -> None:
        if self.uncappable or self.unmetered or self.accept_by < inf:
            self._unconfirmed += 1
        else:
            self._failures, self._failed_at, self._failed_w = self._failures + 1, now, self.draw_w
            self._relapsed |= self._mended_at_w == self.cap_w
        self.over |= self.uncappable or not self.unmetered
        self.unproven = True
        self.settled_at = self._reassert_at = now + self._check_s
        self._command()

    def _command(self) -> None:
        try:
            self._power.set_cap(self.cap_w)
            self.uncappable = False
        except DeviceError:
            self.uncappable = True
