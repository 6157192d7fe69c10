import numpy as np

from tests.control.bounds.test_failed_caps import EXTRAS_W, chance_of_more
from tests.known.marks import known
from wattlease.control.bounds.failed_caps import RiskSums

BEYOND_FOUR_DEVIATIONS = 3.2e-5


@known("a small site covers only the failures that are likelier than one in a thousand")
def test_the_cover_for_stuck_caps_is_as_sure_on_a_small_site_as_on_a_large_one():
    extra_w, chance = EXTRAS_W["all alike"], 0.005
    risk = RiskSums().plus(np.array(extra_w, float), chance)
    covered_w = chance * sum(extra_w) + max(risk.deviations_w, risk.whole_failures_w)
    assert chance_of_more(extra_w, chance, covered_w) <= BEYOND_FOUR_DEVIATIONS
