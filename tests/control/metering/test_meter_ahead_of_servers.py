"""The site's meter can show a step in the load a second or two before the servers report it."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.metering.history import History, Second
from wattlease.control.metering.site_meter import Servers, SiteMeterValidator

COOLING_W = 10e3
REPORTED_AFTER_S = 1.4


@pytest.fixture(scope="module")
def view():
    return LiveSite(4, sections={"devices": {"site_meter": {}}}).snapshot()


def watch(view, load_w, silent_from_s=np.inf):
    """For each round: its time, the site's power as it is recorded, and the meter's fault."""
    validator = SiteMeterValidator(view.inventory, History(halls=1))
    validator.take_over(0.0)
    for step in range(200):
        now = step / 5
        known_w = load_w(now - REPORTED_AFTER_S)
        validator.compare_with(Servers(now, known_w, known_w, known_w, unread_w=0.0))
        if step % 5 == 0 and now < silent_from_s:
            validator.read(load_w(now) + COOLING_W + step % 7, view, now)
        sample = Second(now, [known_w] * 2, [0.0] * 2, 1.0, [known_w] * 2, [known_w] * 2)
        validator.correct(sample, now)
        yield now, sample.power_w[-1], validator.fault(now)


def test_a_rise_is_not_counted_twice(view):
    rounds = watch(view, lambda at_s: 80e3 if at_s < 20 else 95e3)
    assert max(power_w for _, power_w, _ in rounds) == pytest.approx(95e3 + COOLING_W, abs=20)


def test_a_rise_is_not_taken_for_overhead_once_the_meter_is_silent(view):
    *_, (_, power_w, _) = watch(view, lambda at_s: 80e3 if at_s < 20 else 95e3, silent_from_s=23)
    assert power_w == pytest.approx(95e3 + COOLING_W, abs=20)


def test_a_fall_puts_the_meter_in_doubt_only_until_the_servers_report_it(view):
    rounds = watch(view, lambda at_s: 95e3 if at_s < 20 else 80e3)
    assert max(now for now, _, fault in rounds if fault) <= 20 + REPORTED_AFTER_S
