"""Random runs in which one job has much of the site, and is smoothed."""

import pytest

from wattlease_lab.backends.simulated.large_draw import draw_large
from wattlease_lab.backends.simulated.run import Run


def test_every_seed_gives_a_plan():
    plans = [draw_large(seed) for seed in range(1, 201)]
    assert all(plan.scenario.site.smooth for plan in plans)
    assert 100 < sum("deep_caps" in plan.kinds for plan in plans) < 170


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3, 4, 91, 198])
def test_no_promise_breaks(seed):
    assert Run(draw_large(seed)).play().violations == []
