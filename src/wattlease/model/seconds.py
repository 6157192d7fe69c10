"""What is known of a scope's power in each second of an event. Verdicts rest on this."""

from msgspec import Struct

SAMPLE_S = 1.0
"""A sample is the mean of the leader's readings in one whole second of the calendar."""
READING_AGE_S = 1.0
"""A sample's readings are about this old."""
UNWATCHED_S = 5.0
"""A gap no longer than this is bridged: it covers a failover, in which nothing can be raised."""
LEAST_SHOWN = 0.5
"""Readings must show the target met for this share of a window, however short it is."""


class SecondsRun(Struct, frozen=True, array_like=True, gc=False):
    """Seconds in a row, in each of which power was between `low_w` and `high_w`."""

    first_s: int
    """When the first of them begins, in Unix time."""
    count: int
    low_w: float
    likely_w: float
    """The best estimate of their mean."""
    high_w: float | None
    """None where too few meters were read to bound it."""


class EventSeconds(Struct, frozen=True):
    """One page of an event's logged seconds, in order. A second that nobody saw is in no run."""

    runs: list[SecondsRun]
    next_s: int
    """The `since_s` with which to ask for what follows."""
    complete: bool
    """Nothing follows, and nothing ever will."""

    def without_bounds(self) -> "EventSeconds":
        """For seconds that may bear the wrong times, and so prove nothing."""
        runs = [SecondsRun(run.first_s, run.count, 0.0, run.likely_w, None) for run in self.runs]
        return EventSeconds(runs, self.next_s, self.complete)
