"""What a server learns about its job. It lives here so that it outlasts any leader."""

from wattlease.model.timing import LeaseTime

MEMORY_SAMPLES = 30
MIN_SPAN_S = 1.5
MAX_SPAN_S = 30.0


class Gauge:
    __slots__ = ("_mark_at", "_mark_s", "_samples", "_token", "speed", "want_w")

    def __init__(self) -> None:
        self._token = 0
        self._samples = 0
        self._mark_at: LeaseTime | None = None
        self._mark_s = 0.0
        self.want_w = 0.0
        self.speed = -1.0

    def disturb(self, token: int) -> None:
        """The job is not in a steady state, or it is another job."""
        self._mark_at = None
        self.speed = -1.0
        if token != self._token:
            self._token, self._samples, self.want_w = token, 0, 0.0

    def observe(self, free_draw_w: float | None, progress_s: float, now: LeaseTime) -> None:
        if free_draw_w is not None:
            self._samples = min(self._samples + 1, MEMORY_SAMPLES)
            self.want_w += (free_draw_w - self.want_w) / self._samples
        if progress_s < 0:
            return
        if self._mark_at is None or now - self._mark_at > MAX_SPAN_S:
            self._mark_at, self._mark_s = now, progress_s
        elif now - self._mark_at >= MIN_SPAN_S:
            self.speed = (progress_s - self._mark_s) / (now - self._mark_at)
