"""One verdict on the sum of several sites' seconds. The target is 100 W, from 10 s to 30 s."""

import pytest

from tests.ledger.test_ledger import NOON
from tests.ledger.test_verdicts import accepted
from wattlease.judging.judge import Judge
from wattlease.judging.sums import summed_points
from wattlease.model.seconds import SecondsRun

NOON_S = int(NOON.timestamp())


def steady(since_s, until_s, power_w):
    return SecondsRun(NOON_S + since_s, until_s - since_s, power_w - 0.25, power_w, power_w + 0.25)


def around(since_s, until_s, power_w):
    return [steady(0, since_s, power_w), steady(until_s, 40, power_w)]


@pytest.mark.parametrize(
    ("sites", "expected"),
    [
        ([[steady(0, 40, 70)], [steady(0, 40, 29)]], "kept"),
        ([[steady(0, 40, 70)], [steady(0, 20, 29), steady(20, 40, 35)]], "missed"),
        ([around(14, 18, 70), around(18, 22, 29)], "kept"),
        ([around(14, 22, 70), [steady(0, 40, 29)]], "unknown"),
        ([[steady(0, 40, 70)], [steady(0, 20, 29)]], "unknown"),
        ([[steady(0, 40, 70)], []], "unknown"),
        ([[steady(0, 40, 110)], []], "missed"),
    ],
    ids=["under", "over", "two failovers", "an outage", "cut off", "unheard", "over without it"],
)
def test_the_sum_is_judged_once(sites, expected):
    points = summed_points(sites, NOON, NOON_S, NOON_S + 35)
    ruling = Judge(accepted().event).weigh(points, last=True)
    assert ("missed" if ruling.missed else "unknown" if ruling.unwatched else "kept") == expected


def test_seconds_can_be_summed_a_few_at_a_time():
    sites = [around(14, 18, 70), around(3, 22, 29)]
    steps = (summed_points(sites, NOON, NOON_S + s, NOON_S + s + 4) for s in range(0, 36, 4))
    assert [x for step in steps for x in step] == summed_points(sites, NOON, NOON_S, NOON_S + 36)
