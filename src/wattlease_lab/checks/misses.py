"""When power was over what was owed, so that a miss can be laid beside the faults of its run."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from wattlease_lab.checks.findings import Miss, MissedSpan, MissKind
from wattlease_lab.checks.means import means_before
from wattlease_lab.promised import ALLOWED_FACTOR
from wattlease_lab.record import Floats

REACHED_S = 4.4
"""A target counts as reached once it has been kept for this long, and not just touched."""


class Owing(NamedTuple):
    """One promise, at each sample of the time for which it was owed."""

    kind: MissKind
    asked_s: float
    t_s: Floats
    power_mw: Floats
    owed_mw: Floats
    allowed_mw: Floats
    """The most at any one moment. `owed_mw` is the most on average."""

    @classmethod
    def of(
        cls, kind: MissKind, asked_s: float, t_s: Floats, power_mw: Floats, owed_mw: Floats | float
    ) -> "Owing":
        """With the 3% that an event allows."""
        owed_mw = owed_mw + np.zeros_like(t_s)
        return cls(kind, asked_s, t_s, power_mw, owed_mw, owed_mw * ALLOWED_FACTOR)

    def peak_miss(self) -> Miss:
        over = self.power_mw > self.allowed_mw
        edges = np.flatnonzero(np.diff(over, prepend=False, append=False)).tolist()
        return self._miss(zip(edges[::2], edges[1::2], strict=True))

    def mean_miss(self) -> Miss:
        """Its one stretch is that in which the most energy was drawn beyond what was owed."""
        debt = np.append(0.0, (self.power_mw - self.owed_mw).cumsum())
        end = max(int((debt - np.minimum.accumulate(debt)).argmax()), 1)
        return self._miss(iter([(int(debt[:end].argmin()), end)]))

    def _miss(self, spans: Iterator[tuple[int, int]]) -> Miss:
        return Miss(self.kind, self.asked_s, tuple(self._stretch(*span) for span in spans))

    def _stretch(self, first: int, end: int) -> MissedSpan:
        deepened = np.flatnonzero(np.diff(self.owed_mw[: first + 1], prepend=np.inf) < 0)
        due, t_s = int(deepened.max(initial=0)), self.t_s
        most_mw = float((self.power_mw - self.allowed_mw)[first:end].max())
        times_s = float(t_s[due]), float(t_s[first]), float(t_s[end - 1])
        return MissedSpan(*times_s, max(most_mw, 0.0), self._was_reached(slice(due, first)))

    def _was_reached(self, during: slice) -> bool:
        t_s, power_mw = self.t_s[during], self.power_mw[during]
        ends_s = t_s[t_s >= t_s[:1] + REACHED_S]
        over = (power_mw > self.allowed_mw[during]).astype(float)
        peaks = means_before(t_s, over, ends_s, REACHED_S)
        means_mw = means_before(t_s, power_mw - self.owed_mw[during], ends_s, REACHED_S)
        return bool(((peaks == 0) & (means_mw <= 0)).any())


def wait(kind: MissKind, sent_s: float, until_s: float) -> Miss:
    """A request that got no answer, or a wrong one, between these times."""
    return Miss(kind, sent_s, (MissedSpan(until_s, until_s, until_s),))
