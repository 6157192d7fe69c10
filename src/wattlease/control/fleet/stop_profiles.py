"""What to expect of each job's stop: what its own gave, or else what others of its kind gave."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.ledger.records import State
from wattlease.ledger.stops import StopSample, stop_kind
from wattlease.model.site import SILENT_SHARE, Site
from wattlease.model.stop_curves import NO_FALL, READ_EVERY_S, StopMeasure

FIRST_FORMAT = 3
NO_FREEZE = StopMeasure(left=1.0)
"""A freeze takes nothing from it."""
SPREADS = 3.0
"""Jobs that have not been measured count this many standard errors worse than the sample."""
LARGER = 1.5
"""A sample does not stand for a job that is this many times as large as any in it."""
WIDTH_NOISE_S = 0.015
"""The deviation of one slice's measured width. Only many samples can show a smaller overrun."""


def is_sliced(kind: int) -> bool:
    return kind % 2 == 1


def expected(samples: list[StopSample], jobs: float) -> StopMeasure:
    """For the sum of this many jobs like the sample. It is never worse than the worst of that."""
    error = SPREADS * np.sqrt(1 / len(samples) + 1 / max(jobs, 1.0))

    def cautious(values: list[float]) -> float:
        spread = np.std(values, ddof=1) if len(values) > 1 else 0.0
        return float(min(np.mean(values) + error * spread, max(values)))

    # One that never falls is covered by the slices' mean. The rest must all be down in time.
    falling = [sample.measure for sample in samples if sample.measure != NO_FALL] or [NO_FALL]
    # No slice is narrower than its length, so a slow meter's short ones must not hide long ones.
    overruns_s = [max(sample.measure.overrun_s, -READ_EVERY_S) for sample in samples]
    as_rated = max(overruns_s) < READ_EVERY_S
    as_rated &= bool(np.mean(overruns_s) < SPREADS * WIDTH_NOISE_S / np.sqrt(len(samples)))
    return StopMeasure(
        max(measure.lag_s for measure in falling),
        cautious([measure.left for measure in falling]),
        0.0 if as_rated else max(cautious(overruns_s), 0.0),
    )


class StopProfiles:
    """A kind is a workload's sliced jobs, or its other ones. Arguments have one element a job."""

    def __init__(
        self, site: Site, state: State, workload: Ints, sliced: Mask, size: Floats, own: Floats
    ) -> None:
        self._site = site
        self._measurable = state.format >= FIRST_FORMAT
        """Else no stop can be logged, and promises rest on a freeze's rating."""
        self.names = [
            stop_kind(each.server_type, each.name, slices)
            for each in site.workloads
            for slices in (False, True)
        ]
        count = len(self.names)
        self.kinds: Ints = np.minimum(2 * workload + sliced, count)
        """By job. Load that belongs to no known job has one more, the last."""
        self.own: Mask = ~np.isnan(own[0])
        """By job: it has been measured itself."""
        self.samples = [state.stops.get(name, []) for name in self.names]
        self._most_servers = np.array([*(self._reach(x, state) for x in self.samples), np.inf])
        self.unknown: Mask = ~self.own & (size > self._most_servers[self.kinds])
        """By job: nothing that has been measured stands for it."""
        # A few large gangs among many small jobs average out no better than a few jobs do.
        size = size * ~self.own * ~self.unknown
        total, squares = (sum_by(self.kinds, each, count + 1) for each in (size, size * size))
        jobs = total * total / np.maximum(squares, 1)
        self._usual = [self._expected(kind, jobs[kind]) for kind in range(count)]
        usual = np.array([each.values for each in (*self._usual, StopMeasure())]).T
        self.by_job: Floats = np.where(self.own, own, usual[:, self.kinds])
        # One width is a noisy figure, so it stands only where it is clearly not the kind's.
        own_s, usual_s = self.by_job[2], usual[2, self.kinds]
        self.by_job[2] = np.where(abs(own_s - usual_s) > READ_EVERY_S, own_s.clip(0), usual_s)
        unmeasured = np.array([self._unmeasured(kind).values for kind in range(count + 1)]).T
        self.by_job[:, self.unknown] = unmeasured[:, self.kinds[self.unknown]]

    def stop_s(self, ahead_s: float) -> float:
        """The time to allow for stops: for the slowest that is of any use with this notice."""
        settle_s, (lag_s, _, overrun_s) = self._site.ratings.pause_settle_s, self.by_job
        spare_s = ahead_s - self._site.timing.reach_s
        useful = (lag_s < spare_s) & (overrun_s < NO_FALL.overrun_s)
        return max(min(settle_s + float(lag_s[useful].max(initial=0)), spare_s), settle_s)

    def usual(self, kind: int) -> StopMeasure:
        """For a job that has not been measured itself."""
        return self._usual[kind]

    def for_new(self, workload: int, sliced: bool, servers: int) -> StopMeasure:
        kind = 2 * workload + sliced
        return self._unmeasured(kind) if servers > self._most_servers[kind] else self._usual[kind]

    def _reach(self, samples: list[StopSample], state: State) -> float:
        """The most servers of a job that these stand for.

        A mistake about one within the fault budget costs no more than its being cut off.
        """
        sizes = [state.jobs[x.job].spec.servers for x in samples if x.job in state.jobs]
        most = max(LARGER * max(sizes, default=np.inf), SILENT_SHARE * len(self._site.servers))
        return most if samples else 0.0

    def _expected(self, kind: int, jobs: float) -> StopMeasure:
        return expected(self.samples[kind], jobs) if self.samples[kind] else self._unmeasured(kind)

    def _unmeasured(self, kind: int) -> StopMeasure:
        if is_sliced(kind):
            return NO_FALL
        return NO_FREEZE if self._measurable else StopMeasure()
