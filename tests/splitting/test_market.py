"""The split is the cheapest that meets its target with any one site's controllers lost."""

from itertools import product
from math import log

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from wattlease.splitting.market import Bid, SiteMarket, least_w


def bid(load_w, weight=1.0, firm=0.5, safe=0.0):
    """Each watt costs a little more than the one before."""
    prices = [(log(weight * (0.1 + cut)), load_w * (1 - cut)) for cut in np.linspace(0, 0.9, 20)]
    return Bid(load_w * (1 - firm), 1.2 * load_w, safe * load_w, prices)


def worst_w(bids, limits_w):
    lost = (max(limit_w, it.safe_w) - limit_w for it, limit_w in zip(bids, limits_w, strict=True))
    return sum(limits_w) + max(lost)


BIDS = st.builds(
    bid, st.floats(1e4, 1e9), st.floats(0.1, 50), st.floats(0, 0.8), st.sampled_from([0, 0.78, 1.1])
)


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(BIDS, min_size=1, max_size=8), st.floats(0.9, 2).filter(lambda x: abs(x - 1) > 1e-6)
)
def test_a_split_is_found_whenever_one_exists_and_survives_any_one_loss(bids, share):
    target_w = share * least_w(bids)
    limits_w = SiteMarket(bids).cheapest(target_w)
    assert (limits_w is None) == (share < 1)
    if limits_w:
        assert worst_w(bids, limits_w) <= target_w
        for it, limit_w in zip(bids, limits_w, strict=True):
            assert it.floor_w <= limit_w <= it.top_w * (1 + 1e-12)


@pytest.mark.parametrize("safe", [0, 0.78])
@pytest.mark.parametrize("target_w", [125, 140, 160])
def test_no_split_on_a_grid_is_much_cheaper(safe, target_w):
    bids = [bid(100, 1, safe=safe), bid(50, 2, safe=safe), bid(30, 5, safe=safe)]
    market = SiteMarket(bids)
    grid = product(*(np.linspace(it.floor_w, it.top_w / 1.2, 16) for it in bids))
    best = min(market.cost(limits_w) for limits_w in grid if worst_w(bids, limits_w) <= target_w)
    assert market.cost(market.cheapest(target_w)) <= 1.01 * best


def test_a_site_with_one_possible_limit_gets_that_one():
    assert SiteMarket([Bid(70, 70), bid(100)]).cheapest(150) == pytest.approx([70, 80])
