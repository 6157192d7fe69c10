"""The cells' terms add up to a cover for the worst servers of the whole site."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from tests.lab.backends.simulated.sites import GPU, site
from wattlease.splitting.cover import STEPS, Thresholds
from wattlease_lab.scenario.genesis import site_of

THRESHOLDS = Thresholds(site_of(site()))
cells = st.lists(st.lists(st.floats(0, GPU.peak_w), max_size=30), min_size=1, max_size=5)


def summed_w(losses_w, count, threshold_w=None):
    excesses = [THRESHOLDS.excess(np.array(each, float)) for each in losses_w]
    if threshold_w is None:
        threshold_w = THRESHOLDS.cheapest(excesses, count)
    return count * threshold_w + sum(THRESHOLDS.excess_w(x, threshold_w) for x in excesses)


def worst_w(losses_w, count):
    return sum(sorted((w for each in losses_w for w in each), reverse=True)[:count])


@given(cells, st.integers(0, 20), st.sampled_from(THRESHOLDS.each_w.tolist()))
def test_any_threshold_covers_the_worst_servers_wherever_they_are(losses_w, count, threshold_w):
    assert summed_w(losses_w, count, threshold_w) >= worst_w(losses_w, count) - 1e-6


@given(cells, st.integers(0, 20))
def test_the_cheapest_is_too_high_by_at_most_a_step_for_each_server(losses_w, count):
    most_w = worst_w(losses_w, count) + count * GPU.peak_w / STEPS
    assert summed_w(losses_w, count) <= most_w + 1e-6


def test_each_cells_own_share_of_the_budget_would_not_do():
    losses_w = [[5000.0] * 20, [500.0] * 20]
    own_w = sum(worst_w([each], 1) for each in losses_w)
    assert own_w < worst_w(losses_w, 2) <= summed_w(losses_w, 2)
