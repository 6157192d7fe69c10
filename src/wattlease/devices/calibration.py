"""Measures a server's range and speed of response, by its cap, its throttle and a freeze."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from statistics import fmean, pstdev
from typing import Protocol

from msgspec import Struct

from wattlease.devices.control import Control, Limits, TimeSource, restoring
from wattlease.model.ports import DeviceError

READS_PER_SAMPLE = 5
STEPS_PER_ROUND = 4
"""Of the caps, and as many again of the throttle."""
TRIED_SHARE = 0.25
"""What a job's `least_run` leaves it by default."""
DEEPEST_SHARE = 0.1
TAIL_SHARE = 0.3
"""The level after a step is the mean of this last share of its readings."""
BAND_SHARE = 0.05
"""A step has settled once the readings stay within this share of it, or within their noise."""
LEAST_STEP_SHARE = 0.05
NOISE_DEVIATIONS = 4

Readings = list[tuple[float, float]]
"""Seconds since a step, and watts."""


class CalibrationLoad(Protocol):
    """A steady job that draws all it can."""

    def freeze(self) -> None: ...

    def thaw(self) -> None: ...


SetShare = Callable[[float], None]
"""A throttle's `set_share`."""


class ThrottleFigures(Struct, frozen=True):
    first_share: float
    """What it left of the draw above idle, when asked for `TRIED_SHARE` at full power."""
    settle_s: float | None
    """Of that step. None if it had no effect."""
    deepest_w: float
    """At its least share, under the lowest cap."""


class Calibration(Struct, frozen=True):
    idle_w: float
    min_cap_w: float
    busy_w: float
    peak_w: float
    cap_settle_s: float
    pause_settle_s: float
    meter_lag_s: float
    meter_noise: float
    throttle: ThrottleFigures | None = None


class CalibrationStep(Struct, frozen=True):
    before_w: float
    after_w: float
    noise_w: float
    began_s: float
    settled_s: float

    @property
    def fell(self) -> bool:
        return self.before_w - self.after_w >= LEAST_STEP_SHARE * self.before_w

    def told(self, cause: str) -> str:
        return f"{cause} took the server from {self.before_w:.0f} to {self.after_w:.0f} W"


def calibrate(
    control: Control,
    load: CalibrationLoad,
    clock: TimeSource,
    fallback_range_w: tuple[float, float],
    *,
    watch_s: float,
    rounds: int,
) -> Calibration:
    """Each time is the worst of the rounds. `fallback_range_w` serves if the BMC states none."""
    control.draw_w()
    lowest_w, highest_w = control.range_w() or fallback_range_w
    bench = _Bench(control, clock, watch_s)
    caps, pauses = [], []
    with restoring(control):
        bench.step(lambda: control.set_cap(highest_w))
        # Parts that are only metered draw more under the load, which moves the range.
        lowest_w, highest_w = control.range_w() or fallback_range_w
        for _ in range(rounds):
            caps.append(bench.fall("the lowest cap", lambda: control.set_cap(lowest_w)))
            bench.step(lambda: control.set_cap(highest_w))
            pauses.append(bench.fall("freezing the load", load.freeze))
            bench.step(load.thaw)
    # Processes freeze within milliseconds, so the time until the meter first moves is its lag.
    lag_s = min(step.began_s for step in pauses)
    busy_w = max(step.before_w for step in caps)
    return Calibration(
        idle_w=max(step.after_w for step in pauses),
        min_cap_w=max(lowest_w, *(step.after_w for step in caps)),
        busy_w=busy_w,
        peak_w=max(highest_w, busy_w),
        cap_settle_s=max(bench.period_s, *(step.settled_s - lag_s for step in caps)),
        pause_settle_s=max(bench.period_s, *(step.settled_s - lag_s for step in pauses)),
        # The agent's readings are up to one sample old.
        meter_lag_s=lag_s + control.sample_s,
        meter_noise=max(step.noise_w / step.after_w for step in caps),
    )


def calibrate_throttle(
    control: Control,
    set_share: SetShare,
    clock: TimeSource,
    found: Calibration,
    *,
    watch_s: float,
    rounds: int,
) -> ThrottleFigures:
    """The first step of an event, and the deepest that the server goes. A load must be running."""

    def move(cap_w: float, share: float) -> None:
        set_share(share)
        control.set_cap(cap_w)

    bench, firsts, deepest = _Bench(control, clock, watch_s), [], []
    with restoring(control), ExitStack() as undoing:
        undoing.callback(set_share, 1.0)
        for _ in range(rounds):
            free = bench.step(partial(move, found.peak_w, 1.0))
            if free.after_w < (found.idle_w + found.busy_w) / 2:
                raise DeviceError(f"the load drew {free.after_w:.0f} W, far less than before")
            firsts.append(first := bench.step(partial(set_share, TRIED_SHARE)))
            if first.fell:
                bench.require_settled("the throttle", first)
            bench.step(partial(move, found.min_cap_w, 1.0))
            deepest.append(bench.step(partial(set_share, DEEPEST_SHARE)))
    idle_w, lag_s = found.idle_w, found.meter_lag_s - control.sample_s
    settle_s = max(bench.period_s, *(step.settled_s - lag_s for step in firsts))
    return ThrottleFigures(
        first_share=max((step.after_w - idle_w) / (step.before_w - idle_w) for step in firsts),
        settle_s=settle_s if all(step.fell for step in firsts) else None,
        deepest_w=max(step.after_w for step in deepest),
    )


class _Bench:
    def __init__(self, control: Control, clock: TimeSource, watch_s: float) -> None:
        self._control = control
        self._clock = clock
        self._watch_s = watch_s
        self.period_s = control.sample_s / READS_PER_SAMPLE
        self._level_w = 0.0

    def step(self, act: Callable[[], None]) -> CalibrationStep:
        began = self._clock.monotonic()
        act()
        limits = self._control.limits()
        readings: Readings = []
        while self._clock.monotonic() - began < self._watch_s or not readings:
            draw_w = self._control.draw_w()
            readings.append((self._clock.monotonic() - began, draw_w))
            self._clock.sleep(self.period_s)
        self._require_untouched(limits)
        step = _analyse(self._level_w, readings)
        self._level_w = step.after_w
        return step

    def fall(self, cause: str, act: Callable[[], None]) -> CalibrationStep:
        step = self.step(act)
        if not step.fell:
            raise DeviceError(f"{step.told(cause)}: the load is too light, or this has no effect")
        self.require_settled(cause, step)
        return step

    def require_settled(self, cause: str, step: CalibrationStep) -> None:
        if step.settled_s > self._watch_s / 2:
            raise DeviceError(
                f"{step.told(cause)} but did not settle: use a steadier load or watch longer"
            )

    def _require_untouched(self, limits: Limits) -> None:
        if self._control.limits() != limits:
            raise DeviceError("something else changed the limits: stop the agent and the guard")


def _analyse(before_w: float, readings: Readings) -> CalibrationStep:
    tail_w = [draw_w for _, draw_w in readings[int(len(readings) * (1 - TAIL_SHARE)) :]]
    after_w, noise_w = fmean(tail_w), pstdev(tail_w)
    size_w = abs(before_w - after_w)
    # Bounded, or a level that still drifts or swings would pass for noise.
    band_w = min(max(BAND_SHARE * size_w, NOISE_DEVIATIONS * noise_w), 4 * BAND_SHARE * size_w)
    last_s = readings[-1][0]
    # Half way first, since noise can leave the band before the step has begun.
    half_s = next((at_s for at_s, draw_w in readings if abs(draw_w - after_w) < size_w / 2), last_s)
    still = [
        at_s for at_s, draw_w in readings if at_s < half_s and abs(draw_w - before_w) <= band_w
    ]
    unsettled = [at_s for at_s, draw_w in readings if abs(draw_w - after_w) > band_w]
    settled_s = next((at_s for at_s, _ in readings if at_s > max(unsettled, default=-1)), last_s)
    return CalibrationStep(before_w, after_w, noise_w, max(still, default=0.0), settled_s)
