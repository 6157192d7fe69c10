"""A round of planning is a pure function, and keeps its prices only while they fit."""

import pickle
from dataclasses import replace

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.limits import Limit
from wattlease.control.plan.aiming import LONGEST_KEPT_S
from wattlease.control.plan.round import Carried, ParkingNeeds, PlanInput, plan
from wattlease.control.scopes import WHOLE_SITE

SERVERS = 20


@pytest.fixture(scope="module")
def given():
    view, nobody = LiveSite(SERVERS).snapshot(), np.zeros(SERVERS, bool)
    limit = Limit("e", 0, WHOLE_SITE, 85_000, 122_000, view.now, view.now + 10, view.now + 60)
    carried = Carried.first(view.inventory, view.now)
    return PlanInput(view, [limit], ParkingNeeds(nobody, nobody), nobody, nobody, 4e4, carried)


def orders_of(planned):
    return [column.tolist() for column in (*planned.falls, *planned.backstops)]


def test_the_same_input_gives_the_same_orders_again_and_in_a_copy(given):
    before = pickle.dumps((given.limits, given.carried))
    orders = orders_of(plan(given))
    assert orders[0] and pickle.dumps((given.limits, given.carried)) == before
    assert orders == orders_of(plan(given)) == orders_of(plan(pickle.loads(pickle.dumps(given))))


def deeper(given):
    return replace(given, limits=[replace(given.limits[0], target_w=83_000)])


def with_a_failed_cap(given):
    draws = replace(given.view.draws, capless=np.arange(SERVERS) == 3)
    return replace(given, view=replace(given.view, draws=draws))


def with_a_job_to_park(given):
    return replace(given, parking=given.parking._replace(spared=np.arange(SERVERS) == 3))


def later(given):
    return replace(given, view=replace(given.view, now=given.view.now + LONGEST_KEPT_S + 0.1))


@pytest.mark.parametrize("change", [deeper, with_a_failed_cap, with_a_job_to_park, later])
def test_prices_are_kept_until_something_that_they_rest_on_changes(given, change):
    again = replace(given, carried=plan(given).carried)
    assert plan(again).carried.chosen is again.carried.chosen
    assert plan(change(again)).carried.chosen is not again.carried.chosen
