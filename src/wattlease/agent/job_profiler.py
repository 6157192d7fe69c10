"""What a server learns about its job. It lives here so that it outlasts any leader."""

from wattlease.model.leases import MEAN_SAMPLES
from wattlease.model.timing import LeaseTime

RECENT_SAMPLES = 3
"""A peak is the mean of about this many readings, so that one noisy reading is none."""
MIN_SPAN_S = 1.5
MAX_SPAN_S = 30.0
MOST_SPEED = 1e6
"""Any more is progress in another unit, and would make a relay drop the whole report."""


class JobProfiler:
    __slots__ = (
        "_free_since",
        "_mark_at",
        "_mark_s",
        "_recent_w",
        "_samples",
        "_token",
        "peak_w",
        "speed",
        "want_w",
        "watched_s",
    )

    def __init__(self) -> None:
        self._token = 0
        self._samples = 0
        self._mark_at: LeaseTime | None = None
        self._free_since: LeaseTime | None = None
        self._mark_s = 0.0
        self.want_w = self.peak_w = self._recent_w = self.watched_s = 0.0
        self.speed = -1.0

    def disturb(self, token: int) -> None:
        """The job is not in a steady state, or it is another job."""
        self._mark_at = self._free_since = None
        self.speed = -1.0
        if token != self._token:
            self._token, self._samples = token, 0
            self.want_w = self.peak_w = self.watched_s = 0.0

    def observe(self, free_draw_w: float | None, progress_s: float, now: LeaseTime) -> None:
        if free_draw_w is None:
            self._free_since = None
        else:
            self._samples = min(self._samples + 1, MEAN_SAMPLES)
            self.want_w += (free_draw_w - self.want_w) / self._samples
            self._recent_w += (free_draw_w - self._recent_w) / min(self._samples, RECENT_SAMPLES)
            self.peak_w = max(self.peak_w, self._recent_w)
            self._free_since = now if self._free_since is None else self._free_since
            self.watched_s = max(self.watched_s, now - self._free_since)
        if progress_s < 0:
            return
        if self._mark_at is None or now - self._mark_at > MAX_SPAN_S:
            self._mark_at, self._mark_s = now, progress_s
        elif now - self._mark_at >= MIN_SPAN_S:
            speed = (progress_s - self._mark_s) / (now - self._mark_at)
            self.speed = speed if abs(speed) < MOST_SPEED else -1.0
