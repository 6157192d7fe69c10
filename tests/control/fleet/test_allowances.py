"""The cover for failed caps, against the exact chance that more fail than it allows."""

from math import comb, floor

import numpy as np
import pytest

from wattlease.control.fleet.allowances import Risks

DROP_W, CHANCE = 1500.0, 0.035


def covered_w(count, extra_w=DROP_W):
    risks = Risks.of(np.full(count, extra_w), CHANCE, np.full(count, DROP_W))
    return risks.expected_w.sum() + risks.margin_w(np.ones(count, bool))


@pytest.mark.parametrize("duty", [1, 0.25], ids=["capped", "sliced"])
@pytest.mark.parametrize("count", [1, 2, 3, 5, 10, 20, 44, 100, 1000])
def test_more_caps_fail_than_are_covered_less_than_once_in_ten_thousand(count, duty):
    most, chance = floor(covered_w(count, DROP_W * duty) / DROP_W + 1e-6), CHANCE * duty
    within = sum(comb(count, n) * chance**n * (1 - chance) ** (count - n) for n in range(most + 1))
    assert 1 - within < 1e-4


def test_the_cover_is_never_more_than_every_cap_failing():
    assert covered_w(3) == pytest.approx(3 * DROP_W)


@pytest.mark.parametrize("count", [1, 5, 10])
def test_one_stuck_cap_is_covered_on_the_smallest_site(count):
    risks = Risks.of(np.full(count, DROP_W), 0.005, np.full(count, DROP_W))
    assert risks.expected_w.sum() + risks.margin_w(np.ones(count, bool)) >= DROP_W - 1e-6
