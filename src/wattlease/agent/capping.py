"""Setting a cap and checking by the meter that it took. The agent and the guard share this."""

from wattlease.model.ports import DeviceError, Power
from wattlease.model.slices import PERIOD_S
from wattlease.model.timing import LeaseTime, Ratings

STUCK_AFTER = 3
REASSERT_S = 30.0
"""Other software can reset a cap, which the meter shows only while the job wants more."""
SLICED_CALM_S = 5 * PERIOD_S
"""A sampled meter can miss a slice's top, so one low reading does not undo a failure."""


class Capper:
    __slots__ = (
        "_check_s",
        "_failures",
        "_power",
        "_reassert_at",
        "_tolerance",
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
        self._reassert_at = 0.0
        self.cap_w = 0.0
        self.draw_w = 0.0
        self.settled_at = 0.0
        self.over = False
        self.uncappable = False
        self.unmetered = False
        self.unproven = False
        """No reading of the job at its full draw has been under this cap."""

    def rate(self, ratings: Ratings) -> None:
        self._check_s = ratings.cap_check_s
        self._tolerance = ratings.meter_bias + 3.5 * ratings.meter_noise + 0.001

    @property
    def stuck(self) -> bool:
        return self._failures >= STUCK_AFTER

    def set(self, cap_w: float, now: LeaseTime) -> None:
        rising = 0 < self.cap_w < cap_w
        self.cap_w = cap_w
        self.unproven = True
        self._command()
        if rising:
            # No meter can tell an ignored raise from a job that wants no more.
            self._command()
            self.over = False
        # A small step, or one on a paused server, fails unseen: so say it once more regardless.
        self.settled_at = self._reassert_at = now + self._check_s

    def check(self, now: LeaseTime, at_top: bool = True, sliced: bool = False) -> None:
        """Read the meter and, if the cap has had its time and did not take, try again.

        Any reading can show that it failed. One from between two slices cannot show that it took.
        """
        try:
            self.draw_w = self._power.read_w()
            self.unmetered = False
        except DeviceError:
            self.unmetered = True
        if now < self.settled_at:
            return
        excess = self.draw_w / self.cap_w - 1
        if self.uncappable or (excess > self._tolerance and not self.unmetered):
            self.over = self.unproven = True
            self._failures += 1
            self.settled_at = self._reassert_at = now + self._check_s
            self._command()
            return
        pinned = excess > -self._tolerance
        missed = sliced and self.over and not pinned and now < self.settled_at + SLICED_CALM_S
        if at_top and not missed:
            self.over = self.unproven = False
            # A stuck server under its cap may only be idle. One pinned to it has been mended.
            if not self.stuck or pinned:
                self._failures = 0
        if now >= self._reassert_at:
            self._reassert_at = now + REASSERT_S
            self._command()

    def _command(self) -> None:
        try:
            self._power.set_cap(self.cap_w)
            self.uncappable = False
        except DeviceError:
            self.uncappable = True
