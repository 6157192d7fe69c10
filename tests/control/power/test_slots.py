"""An offer is worked out for harder terms than are then asked for, so easier ones must fit too."""

from types import SimpleNamespace

import numpy as np
import pytest

from wattlease.control.limits import Limit
from wattlease.control.power.slots import Need, SlotFinder
from wattlease.control.scopes import WHOLE_SITE


def need(due, heads, count):
    """Each job takes 10 s to park, and 50 s more if it has to be resumed first."""
    jobs = np.arange(len(heads) + 1)
    parking = SimpleNamespace(
        heads=np.array(heads),
        sure=len(heads),
        work_s=10 * jobs,
        resume_s=0 * jobs,
        resume_all_s=50 * jobs,
    )
    limit = Limit(f"due at {due}", 0, WHOLE_SITE, 0.0, 1.0, due, due, due + 10)
    return Need(limit, SimpleNamespace(parking=parking), count)


@pytest.mark.parametrize("paused_until", [150, 199, 201])
def test_jobs_that_park_before_an_earlier_window_need_no_resuming_whenever_it_ends(paused_until):
    slot = SlotFinder(0.0).place(need(230, [1, 2], 2), 200, [(30, paused_until)])
    assert (slot.since, slot.until) == (10, 30)


def test_jobs_that_park_after_an_earlier_window_are_resumed_first():
    slot = SlotFinder(0.0).place(need(230, [1, 2], 2), 200, [(30, 70)])
    assert (slot.since, slot.until) == (80, 200)


@pytest.mark.parametrize(("needed", "parked"), [(4, 4), (3, 4), (2, 2)])
def test_a_window_parks_more_than_it_needs_only_if_it_must_share_the_storage(needed, parked):
    finder, paused = SlotFinder(0.0), [(45, 210)]
    finder.place(need(230, [3, 4], 2), 200, paused)
    slot = finder.place(need(75, [1, 2, 3, 4, 5], needed), 45, paused)
    assert slot.late_s <= 0 and slot.need.count == parked
