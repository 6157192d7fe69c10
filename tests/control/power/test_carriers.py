"""The arrays that prolong footprints, against the same rule taken one period at a time."""

import numpy as np
import pytest

from wattlease.control.power.reserve_times import Carriers, Spans


@pytest.mark.parametrize("seed", range(20))
def test_a_span_lasts_until_the_last_firing_that_can_begin_in_it_is_back(seed):
    rng = np.random.default_rng(seed)
    periods = [np.sort(rng.choice(200, 6, replace=False)).reshape(3, 2) * 1.0 for _ in range(3)]
    lasts_s = rng.uniform(1, 60, 3)
    spans = np.vstack([rng.integers(-20, 220, (50, 2)), [(30, np.inf)]])

    def until_of(since, until):
        backs = (
            min(end, until) + its_s
            for its, its_s in zip(periods, lasts_s, strict=True)
            for start, end in its
            if max(start, since) < min(end, until)
        )
        return max([until, *backs])

    prolonged = Carriers(Spans.of(periods), lasts_s).prolong(spans)
    assert prolonged.tolist() == [[since, until_of(since, until)] for since, until in spans]
