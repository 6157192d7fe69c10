"""Puts each spread job together again, from the parts that several machines' plants ran.

No plant can know that another machine has stopped or capped the job. So each writes down its own
part's stops and speed, and the job's one stall and one speed are worked out here afterwards.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from wattlease_lab.plant.hardware import Hardware, Running
from wattlease_lab.plant.record import PartialJob
from wattlease_lab.plant.stalls import Stalls
from wattlease_lab.record import Floats, InstanceStart, InstanceStop, Line, SpreadRankLost, merge


class _WholeJob:
    def __init__(
        self, first: Running, hardware: Hardware, parts: list[list[PartialJob]], start: float
    ) -> None:
        """`first` is its first registered part, and `parts` has each plant's steps."""
        self.value = first.spec.weight * (first.spread or first.spec).servers
        self._first, self._parts = first, parts
        edges = [edge for steps in parts for step in steps for edge in step.edges]
        times_s = np.array([at - start for at, _ in edges])
        stops = np.array([stopped for _, stopped in edges], bool)
        stalls = Stalls(1, hardware.resume_cost_s)
        stalls.reset(0, hardware.programs[first.spec.workload])
        self._turns_s, self._works_from_s = [-np.inf], [-np.inf]
        throttles = deque(self._throttles())

        def throttle_until(until_s: float) -> None:
            while throttles and throttles[0][0] <= until_s:
                t_s, share = throttles.popleft()
                stalls.throttle(np.array([share]), t_s)

        for rows, stopped, at_s in stalls.gang_edges(np.zeros(len(edges), np.intp), stops, times_s):
            throttle_until(at_s[0])
            stalls.follow(rows, stopped, at_s)
            self._turns_s.append(at_s[0])
            self._works_from_s.append(stalls.works_from[0])
        throttle_until(np.inf)
        self._fails_s = max(0.0, float(stalls.fails_at[0]))

    def _throttles(self) -> Iterator[tuple[float, float]]:
        """Whenever a plant's least throttle changes: the time, and the least on all plants."""
        shares = [1.0] * len(self._parts)
        steps = [(step.t_s, n, step.throttle) for n, own in enumerate(self._parts) for step in own]
        for t_s, plant, share in sorted(steps):
            if share != shares[plant]:
                shares[plant] = share
                yield t_s, min(shares)

    def speed(self, t_s: Floats) -> Floats:
        speeds = [
            np.interp(t_s, [step.t_s for step in steps], [step.speed for step in steps])
            for steps in self._parts
        ]
        works_from_s = np.take(self._works_from_s, np.searchsorted(self._turns_s, t_s, "right") - 1)
        speed: Floats = np.min(speeds, 0) * (works_from_s <= t_s) * (t_s < self._fails_s)
        return speed

    def timeouts(self, t_s: Floats) -> Iterator[InstanceStop]:
        """One line, if it failed by the last of the meter's times."""
        if self._fails_s <= t_s[-1]:
            progress_s = float(self.speed(t_s[1:]) @ np.diff(t_s))
            yield InstanceStop(
                self._fails_s, self._first.id, self._first.token, progress_s, "timeout"
            )


class WholeJobs:
    def __init__(
        self,
        running: Sequence[Running],
        hardware: Hardware,
        plants: Iterable[list[PartialJob]],
        start: float,
    ) -> None:
        """`start` is time 0, in seconds since 1970.

        Pauses are dated by each machine's own calendar, which is taken as true here.
        """
        parts: defaultdict[str, list[list[PartialJob]]] = defaultdict(list)
        for steps in plants:
            for name in dict.fromkeys(step.job for step in steps):
                parts[name].append([step for step in steps if step.job == name])
        self._jobs: dict[str | int, _WholeJob] = {
            job.id: _WholeJob(job, hardware, parts[job.id], start)
            for job in running
            if job.id in parts
        }

    def work_rate(self, t_s: Floats) -> Floats:
        return sum((job.value * job.speed(t_s) for job in self._jobs.values()), np.zeros_like(t_s))

    def history(self, plants_lines: Iterable[Line], t_s: Floats) -> Iterator[Line]:
        """The plants' lines, as a single plant would have written them."""
        timeouts = [line for job in self._jobs.values() for line in job.timeouts(t_s)]
        seen: set[tuple[type, str | int]] = set()
        for line in merge(plants_lines, timeouts):
            if (
                not isinstance(line, InstanceStart | InstanceStop | SpreadRankLost)
                or line.job not in self._jobs
            ):
                yield line
            elif (type(line), line.job) not in seen:
                seen.add((type(line), line.job))
                starts = isinstance(line, InstanceStart)
                yield replace(line, value=self._jobs[line.job].value) if starts else line
