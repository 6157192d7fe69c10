"""Under `ramp_mw_per_min`, orders that cannot be counted on go only as far as the excess."""

from dataclasses import replace

import numpy as np
import pytest

from tests.control.power.test_minute_ramp import gentle_site, silence_hall
from wattlease.control.limits import Limit
from wattlease.control.plan.levels import levels
from wattlease.control.plan.shedding import Shed
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.full


@pytest.fixture(scope="module")
def view():
    """Hall 1 is silent, and no throttle is sure to land within the 6 s that are left."""
    jobs = (JobGroup("work", 20, pause="step", pause_s=8),)
    live = gentle_site(halls=2, mw_per_min=0.04, jobs=jobs)
    silence_hall(live, "1")
    live.wait(4)
    view = live.snapshot()
    return replace(view, draws=replace(view.draws, lag_s=view.draws.lag_s + 8))


def bridged(view, hall, past_caps_w):
    """The orders of several rounds, for a ceiling that is this far under what caps give."""
    limit = Limit("e", 0, hall, 46_000, 61_000, view.now, view.now + 6, view.now + 60)
    its, capped, shed = levels(limit, view), Shed(view), Shed(view)
    capped.cap(view.controlled)
    its = replace(its, ceiling_w=its.ceiling_w + capped.excess_w(its) - past_caps_w)
    for _ in range(3):
        shed.bridge(its, np.zeros_like(view.run))
    return shed


@pytest.mark.parametrize(("past_caps_w", "count"), [(20, 1), (9000, 3), (90_000, 10)])
def test_throttles_that_may_be_too_late_cover_what_caps_leave_and_no_more(view, past_caps_w, count):
    assert (bridged(view, 0, past_caps_w).cap_w < view.inventory.knee_w).sum() == count


def test_silent_servers_are_left_no_orders_to_obey_when_they_return(view):
    shed = bridged(view, 1, 600)
    assert shed.run.all() and (shed.cap_w == view.cap_w).all()
