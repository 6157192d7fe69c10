"""The cover for failed caps, against the exact chance that they add up to more."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.bounds.failed_caps import RARE, CapRisk, RiskSums
from wattlease.control.scopes import WHOLE_SITE

EXTRAS_W = {
    "two unlike": [2274, 767],
    "one large": [2000] + [200] * 10,
    "a few large": [2000] * 3 + [500] * 27,
    "a few large among hundreds": [2000] * 3 + [100] * 500,
    "evenly spread": list(range(100, 2000, 160)),
    "all alike": [1450] * 20,
}


def chance_of_more(extra_w, chance, than_w):
    by_watt = np.zeros(sum(extra_w) + 1)
    by_watt[0] = 1.0
    for each_w in extra_w:
        by_watt = by_watt * (1 - chance) + np.roll(by_watt, each_w) * chance
    return by_watt[round(than_w) + 1 :].sum()


@pytest.mark.parametrize("chance", [0.003, 0.03])
@pytest.mark.parametrize("caps", EXTRAS_W)
def test_failed_caps_only_rarely_add_more_than_their_cover(caps, chance):
    extra_w = EXTRAS_W[caps]
    risk = RiskSums().plus(np.array(extra_w, float), chance)
    covered_w = chance * sum(extra_w) + max(risk.deviations_w, risk.whole_failures_w)
    assert chance_of_more(extra_w, chance, covered_w) <= RARE


def test_a_scope_covers_its_own_two_caps_though_they_are_unlike():
    scopes = LiveSite(12).snapshot().inventory.scopes
    extra_w = np.zeros(12)
    extra_w[np.flatnonzero(scopes.within(0))[:2]] = EXTRAS_W["two unlike"]
    risks = [CapRisk(scopes, extra_w, 0.03)]
    for scope in 0, WHOLE_SITE:
        assert RiskSums.of(risks, scope).whole_failures_w == pytest.approx(0.97 * extra_w.sum())
