"""The meter of a rehearsal's server."""

from statistics import fmean

import pytest

from wattlease.devices.simulated import shown_share
from wattlease.model.slices import Pattern
from wattlease.model.timing import Ratings

PATTERN = Pattern(period_s=2.2, run_s=0.6, phase_s=0.0)


@pytest.mark.parametrize("lag_s", [0.1, 0.5, 1.0])
def test_it_shows_a_slice_as_late_and_as_slowly_as_is_rated(lag_s):
    ratings = Ratings(meter_lag_s=lag_s)
    shown = [shown_share(PATTERN, ratings, lag_s + at_s) for at_s in (0, 0.1, 0.2, 0.6, 0.7, 0.8)]
    assert shown == [0, 0.5, 1, 1, 0.5, 0]
    period = (shown_share(PATTERN, ratings, tick / 1000) for tick in range(2200))
    assert fmean(period) == pytest.approx(PATTERN.duty, abs=0.001)
