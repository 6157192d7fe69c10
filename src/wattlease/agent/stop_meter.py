"""Reading the meter quickly through one stop, when the leader asks what a stop gives."""

from wattlease.agent.stop_watch import StopWatch
from wattlease.model.site import ServerType
from wattlease.model.slices import Pattern
from wattlease.model.stop_curves import (
    AS_RATED_S,
    LEAST_WATCH_S,
    MOST_WATCH_S,
    READ_EVERY_S,
    StopMeasure,
    StopReading,
    extra_lag_s,
    has_fallen,
    measure_stop,
    rise_began_s,
)
from wattlease.model.tasks import MeasureStop, StopMeasured
from wattlease.model.timing import LeaseTime, Ratings

GAP_S = 0.3
"""Readings further apart than this could miss most of a slice."""
PATIENCE_S = 20.0
"""The leader repeats a request while it wants the answer. This long after the last, it is over."""
RISE_WATCH_S = 1.0
"""Beyond the meter's rated lag. A rise that comes later than this is late by the job's doing."""


class StopMeter:
    """Answers one request.

    A freeze shows the job's lag and the meter's added together. Queued work cannot put off a
    resume, so that shows the meter's alone, and a second answer then takes it off.
    """

    def __init__(
        self, task: MeasureStop, kind: ServerType, ratings: Ratings, now: LeaseTime
    ) -> None:
        self.task, self.asked_at = task, now
        self._ratings, self._idle_w = ratings, kind.idle_w
        self._span_w = max(task.busy_w - kind.idle_w, 1.0)
        self._top = min(max(min(task.low_w, kind.min_cap_w) - kind.idle_w, 1.0) / self._span_w, 1)
        # Offers already allow for a meter's own error.
        self._misread = (ratings.meter_bias + ratings.meter_noise / 2) * kind.idle_w / self._span_w
        self._readings: list[StopReading] = []
        self._stopped_at: LeaseTime | None = None
        self._resumed_at: LeaseTime | None = None
        self._rise: list[StopReading] = []
        self._read_at = now
        self.answer: StopMeasured | None = None

    def wants_reading(self, token: int, now: LeaseTime) -> bool:
        watching = self.answer is None or self._resumed_at is not None
        return watching and token == self.task.token and now < self.asked_at + PATIENCE_S

    def follow_job(self, running: bool, now: LeaseTime) -> None:
        """The job has just been paused or resumed."""
        if self.answer and self.answer.awaits_resume:
            self._resumed_at, self._read_at = now if running else None, now
            self._rise = [StopReading(-self._ratings.meter_lag_s, self._readings[-1].share)]

    def read(self, draw_w: float, stopped_s: float, watch: StopWatch, now: LeaseTime) -> None:
        """`stopped_s` is negative unless the job is paused, and was last stopped that long ago."""
        pattern = watch.pattern
        if pattern is not None and stopped_s >= 0:
            stopped_s = watch.since_edge_s(now)
        unbroken, self._read_at = now - self._read_at <= GAP_S, now
        share = (draw_w - self._idle_w) / self._span_w
        if self._resumed_at is not None:
            after_s = now - self._resumed_at - self._ratings.meter_lag_s
            self._read_rise(StopReading(after_s, share), unbroken)
            return
        if stopped_s < 0 or not unbroken:
            self._stopped_at = None
        if self._stopped_at is None:
            if pattern is None and stopped_s > GAP_S:
                # Another slice comes in each period, but a freeze that was missed is over.
                self.answer = StopMeasured(self.task.token, self.task.challenge, None)
                return
            if not (0 <= stopped_s <= GAP_S and watch.is_whole(now)):
                self._readings = [StopReading(0.0, share)]
                return
            self._stopped_at = now - stopped_s
            # A meter with no lag may already show the fall, so the reading before it counts too.
            before_s = -self._ratings.meter_lag_s
            self._readings = [StopReading(before_s, last.share) for last in self._readings[-1:]]
        after_s = now - self._stopped_at - self._ratings.meter_lag_s
        self._readings.append(StopReading(after_s, share))
        if self._is_over(after_s, pattern):
            settle_s = self._ratings.pause_settle_s
            measure = measure_stop(self._readings, self._top, settle_s, pattern, self._misread)
            fell = pattern is None and measure is not None and measure.left < 1
            self.answer = StopMeasured(self.task.token, self.task.challenge, measure, fell)
            if measure is not None and pattern is not None:
                watch.note_lag(extra_lag_s(self._readings, self._top, settle_s, pattern))

    def _read_rise(self, reading: StopReading, unbroken: bool) -> None:
        self._rise.append(reading)
        late_s = rise_began_s(self._rise, self._top, self._ratings.pause_settle_s)
        if late_s is not None or reading.after_s > self._ratings.pause_settle_s + RISE_WATCH_S:
            measure = self._freeze(self._lead_s(late_s)) if unbroken else None
            self.answer = StopMeasured(self.task.token, self.task.challenge, measure)
            self._resumed_at = None

    def _lead_s(self, late_s: float | None) -> float:
        """How much quicker than rated a meter may be that showed the resume this late.

        A slow meter shows the stop as late as the resume. If the resume was later still, the job
        was slow to go back to work, and for all that is known the meter has no lag.
        """
        as_rated = self._freeze(0.0)
        if late_s is None or as_rated is None or late_s > as_rated.lag_s + AS_RATED_S:
            return self._ratings.meter_lag_s
        return -late_s if late_s < -READ_EVERY_S else 0.0

    def _freeze(self, lead_s: float) -> StopMeasure | None:
        """What the freeze gave, if the meter is this much quicker than rated."""
        readings = [StopReading(after_s + lead_s, share) for after_s, share in self._readings]
        return measure_stop(readings, self._top, self._ratings.pause_settle_s, None, self._misread)

    def _is_over(self, after_s: float, pattern: Pattern | None) -> bool:
        if pattern is not None:
            return after_s >= pattern.period_s
        fallen = after_s >= LEAST_WATCH_S and has_fallen(self._readings, self._top)
        return fallen or after_s >= MOST_WATCH_S
