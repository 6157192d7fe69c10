"""Setting a cap and checking by the meter that it took. The agent and the guard share this."""

from wattlease.model.ports import DeviceError, Power
from wattlease.model.timing import LeaseTime, Ratings

STUCK_AFTER = 3
REASSERT_S = 30.0
"""Other software can reset a cap, which the meter shows only while the job wants more."""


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

    def rate(self, ratings: Ratings) -> None:
        self._check_s = ratings.cap_check_s
        self._tolerance = ratings.meter_bias + 3.5 * ratings.meter_noise + 0.001

    @property
    def stuck(self) -> bool:
        return self._failures >= STUCK_AFTER

    def set(self, cap_w: float, now: LeaseTime) -> None:
        rising = 0 < self.cap_w < cap_w
        self.cap_w = cap_w
        self._command()
        if rising:
            # No meter can tell an ignored raise from a job that wants no more.
            self._command()
            self.over = False
        # A small step, or one on a paused server, fails unseen: so say it once more regardless.
        self.settled_at = self._reassert_at = now + self._check_s

    def check(self, now: LeaseTime) -> None:
        """Read the meter and, if the cap has had its time and did not take, try again."""
        try:
            self.draw_w = self._power.read_w()
            self.unmetered = False
        except DeviceError:
            self.unmetered = True
        if now < self.settled_at:
            return
        excess = self.draw_w / self.cap_w - 1
        self.over = self.uncappable or (excess > self._tolerance and not self.unmetered)
        if self.over:
            self._failures += 1
            self.settled_at = self._reassert_at = now + self._check_s
            self._command()
            return
        # A stuck server under its cap may only be idle. One pinned to it has been mended.
        if not self.stuck or excess > -self._tolerance:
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
