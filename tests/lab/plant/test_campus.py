"""What the feeds draw, and what their meters show."""

import struct
from math import exp

import numpy as np
from pytest import approx

from tests.lab.plant.test_batteries import REGISTER
from tests.lab.scenario.test_schema import BASE
from wattlease_lab.plant.campus import Campus
from wattlease_lab.scenario.campus import campus_of
from wattlease_lab.scenario.schema import parse

FEEDS = """
[[feeds]]
halls = [0, 2]
[[feeds]]
halls = [1]
[[batteries]]
feed = 1
count = 2
mw = 1
mwh = 1
"""
LOAD = "[[other_loads]]\nfeed = 0\nat_s = 5\nmw = 1.5\nfor_s = 2\n"


class Site:
    def __init__(self, more="", zero=0.0):
        self.now, self.campus = 0.0, Campus(campus_of(parse(BASE + FEEDS + more)), 0.0)
        self.campus.halls_w[:], self.campus.zero = [1e6, 2e6, 4e6], zero

    def feeds_mw(self, after_s):
        began = self.now
        for step in range(round(after_s * 50) + 1):
            self.now = began + step / 50
            feeds_w = self.campus.step(self.now)
        return list(feeds_w / 1e6)

    def shown_mw(self):
        return struct.unpack(">f", self.campus.meters["feed-0"].read(0, 2, self.now))[0] / 1e6


def test_a_feed_draws_its_halls_and_other_loads_less_its_batteries():
    site = Site(LOAD)
    order = struct.pack(">HHi", 1, 1, 750_000)
    site.campus.blocks["battery-1"].write(REGISTER["WSetEna"], order, 0)
    seen = [site.feeds_mw(after_s) for after_s in (4.9, 0.2, 2)]
    assert seen == [approx([5, 1.25]), approx([6.5, 1.25]), approx([5, 1.25])]


def test_cooling_follows_the_servers_with_its_lag():
    site = Site("[physics]\ncooling_share = 0.3\ncooling_s = 10")
    assert site.feeds_mw(1) == approx([6.5, 2.6])
    site.campus.halls_w[1] = 1e6
    assert site.feeds_mw(10) == approx([6.5, 1.3 + 0.3 * exp(-1)])


def test_cooling_is_settled_at_time_0_and_no_quicker_before():
    site = Site("[physics]\ncooling_share = 0.3", zero=10)
    site.feeds_mw(1)
    site.campus.halls_w[1] = 1e6
    assert [site.feeds_mw(8)[1], site.feeds_mw(2)[1]] == approx([1.6, 1.3])


def test_a_meter_lags_by_the_true_lag_and_has_noise_of_a_fifth_of_a_percent():
    site = Site(LOAD + "[physics]\ntrue_meter_lag_s = 0.8")
    shown_mw = [site.feeds_mw(0.02) and site.shown_mw() for _ in range(350)]
    assert np.mean(shown_mw[:280]) == approx(5, rel=0.0005)
    assert np.std(shown_mw[:280]) == approx(5 * 0.002, rel=0.15)
    assert (np.argmax(np.array(shown_mw) > 6) + 1) * 0.02 == approx(5.8, abs=0.021)
