"""A raise must move the reading of a job that its cap held down, and of no other."""

from types import SimpleNamespace

import pytest

from wattlease.agent.capping import Capper
from wattlease.model.timing import Ratings


@pytest.mark.parametrize(("stays_at_w", "is_frozen"), [(1000, False), (1020, True), (1030, True)])
def test_a_reading_that_stopped_short_of_the_last_raise_need_not_follow_the_next(
    stays_at_w, is_frozen
):
    """The leader lifts a cap in two steps, and the first ends 3% above what the job draws."""
    power = SimpleNamespace(set_cap=lambda _: None, cap_pending=lambda: False)
    power.read_w = lambda: min(capper.cap_w, stays_at_w)
    capper = Capper(Ratings(), power)
    for since_s, cap_w in ((0, 400), (20, 1030), (40, 1200)):
        capper.set(cap_w, since_s)
        for now in range(since_s, since_s + 20):
            capper.check(now)
    assert capper.unmetered == is_frozen
