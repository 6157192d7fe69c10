"""How many cores a job would keep busy if it were not throttled. Its quota is a share of those.

A share of all the cores that it may use would not slow a job that uses few of them. So they are
counted just before its first quota. The job may want more later, and the count must then rise,
or it would be left far less than its share. journal/cpu-throttle.md has the ways that failed.
"""

import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field

from wattlease.runner.cpu_cgroups import CpuCgroup, CpuUse
from wattlease.system import clock

FIRST_LOOK_S = 0.05
"""For how long a job is watched before it gets its first quota."""
READING_S = 1.0
RETRY_S = 1.0
"""A job that seemed to want more cores, and did not, is not timed again for this long."""
GROWN = 1.3
"""A job has grown if it uses its quota up this many times as quickly as its count would."""
GROWING_S = 1.6
"""Its count then follows the next reading too, since the last may have seen half of the change."""
TIMINGS = 3
"""A job that has grown by less is counted by the mean of this many timings, since one may be of a
burst."""
FIRST_DOUBT, TIMED_DOUBT = 1.1, 1.05
"""The kernel counts CPU time in ticks, so a first look may be out by the first of these, and
timings by the second."""
LOOK_S = 0.001
TIMED_PART = 0.8
"""Of a quota. The rest may be left over on cores whose threads have gone to sleep."""
TIMING_S = 0.21
"""A little over two usual periods: one to wait for a refill, and one to use it up."""


@dataclass
class CpuReading:
    at: float
    use: CpuUse
    cores: float = 1.0
    waiting_cores: float | None = None
    """The mean number on which the quota held it back, between the last two readings."""
    wanted_cores: float = 0.0
    """Those, and the ones on which it ran. It is too many, as helper threads wait too."""
    time_at: float = 0.0
    grows_until: float = 0.0
    timings: deque[float] = field(default_factory=lambda: deque(maxlen=TIMINGS))


class CoreCounts:
    def __init__(self) -> None:
        self._readings: dict[CpuCgroup, CpuReading] = {}

    def follow(self, cgroups: Collection[CpuCgroup], held: Collection[CpuCgroup]) -> None:
        """Forget all others, and count those that are new. Those in `held` have our quota."""
        readings = self._readings = {x: it for x, it in self._readings.items() if x in cgroups}
        new = [each for each in cgroups if each not in readings]
        for cgroup in new:
            with suppress(OSError):
                readings[cgroup] = CpuReading(clock.now(), cgroup.use())
        # A short look at one that has a quota would see only a part of a period.
        if free := set(new).intersection(readings).difference(held):
            time.sleep(FIRST_LOOK_S)
        for cgroup, reading in readings.items():
            if cgroup in free or clock.now() >= reading.at + READING_S:
                with suppress(OSError):
                    _read(cgroup, reading, is_first=cgroup in free)

    def cores(self, cgroup: CpuCgroup, at_least: float) -> float:
        reading = self._readings[cgroup]
        reading.cores = max(reading.cores, at_least)
        return reading.cores

    def is_idle(self, cgroup: CpuCgroup) -> bool:
        """Whether its quota has lately held nothing back."""
        return self._readings[cgroup].waiting_cores == 0

    def recount_one(self, give_up: Callable[[], bool]) -> None:
        """Of those that seem to want more cores. It waits for up to `TIMING_S`."""
        readings = self._readings
        short = [x for x, it in readings.items() if it.wanted_cores > TIMED_DOUBT * it.cores]
        cgroup = min(short, key=lambda each: readings[each].time_at, default=None)
        if cgroup is None or clock.now() < (reading := readings[cgroup]).time_at:
            return
        with suppress(OSError):
            if at_work := _cores_at_work(cgroup, give_up):
                _note_timing(reading, at_work)
        reading.time_at = clock.now() + (0 if give_up() else RETRY_S)


def _first_count(busy_cores: float) -> float:
    """Never rounded down, unless it is within its doubt of a whole number.

    The next whole core would be too much: at 1.25, a share of a half would leave it 80%.
    """
    whole = max(round(busy_cores), 1)
    return whole if busy_cores <= whole * FIRST_DOUBT else busy_cores * TIMED_DOUBT


def _note_timing(reading: CpuReading, at_work: float) -> None:
    """The kernel's ticks make a timing of many cores too low, but it is not raised by helpers."""
    if at_work > GROWN * reading.cores:
        reading.cores = max(reading.cores, round(reading.wanted_cores))
        reading.grows_until = clock.now() + GROWING_S
    reading.timings.append(at_work)
    if len(reading.timings) == TIMINGS:
        timed_cores = TIMED_DOUBT * sum(reading.timings) / TIMINGS
        reading.cores = max(reading.cores, min(timed_cores, reading.wanted_cores))


def _read(cgroup: CpuCgroup, reading: CpuReading, is_first: bool) -> None:
    now, use = clock.now(), cgroup.use()
    ran_cores = (use.ran_s - reading.use.ran_s) / (now - reading.at)
    if is_first:
        reading.cores = _first_count(ran_cores)
    else:
        # The kernel adds this time up at the end of each period.
        span_s = max((use.periods - reading.use.periods) * cgroup.quota_us()[1] / 1e6, READING_S)
        reading.waiting_cores = (use.held_back_s - reading.use.held_back_s) / span_s
        reading.wanted_cores = ran_cores + reading.waiting_cores
        if now < reading.grows_until:
            reading.cores = max(reading.cores, round(reading.wanted_cores))
    reading.at, reading.use = now, use


def _cores_at_work(cgroup: CpuCgroup, give_up: Callable[[], bool]) -> float:
    """How quickly it uses up one quota, since it runs freely until then. 0 if it does not."""
    timed_s, until = TIMED_PART * cgroup.quota_us()[0] / 1e6, clock.now() + TIMING_S
    began, before = clock.now(), cgroup.use()
    while (now := clock.now()) < until and not give_up():
        use = cgroup.use()
        if use.periods == before.periods:
            began, before = now, use
        elif use.ran_s - before.ran_s >= timed_s:
            return (use.ran_s - before.ran_s) / (clock.now() - began)
        time.sleep(LOOK_S)
    return 0.0
