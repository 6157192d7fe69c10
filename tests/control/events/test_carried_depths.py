"""A firing counts from whatever held the site down as it began, and keeps that depth to its end."""

import pytest

from tests.control.events.test_reserves import book, take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from wattlease.model import api


def wait_to(live, t_s):
    live.wait(t_s - live.world.t_s)


@pytest.mark.parametrize("booked_s", [1, 98])
def test_a_later_reserve_is_not_sold_what_a_firing_may_keep_of_an_event(booked_s):
    live = LiveSite()
    assert book(live, "long", 0.012, hold_s=200).result == "accepted"
    assert live.event("e", 10, 20, drop_mw=0.025).result == "accepted"
    live.wait(1)
    if booked_s < 25:
        take_offer(live, "later", 0.95, from_s=185)
    wait_to(live, 25)
    live.ask(api.CallReserve("long", "in the window"))
    if booked_s > 25:
        wait_to(live, booked_s)
        take_offer(live, "later", 0.95, from_s=185 - booked_s)
    wait_to(live, 190)
    assert_delivers(live, "later")


def test_nor_what_it_may_keep_of_another_firing():
    live = LiveSite()
    assert book(live, "long", 0.012, hold_s=200).result == "accepted"
    assert book(live, "first", 0.035, for_s=10, hold_s=20).result == "accepted"
    take_offer(live, "later", 0.95, from_s=110)
    live.ask(api.CallReserve("first", "one"))
    live.wait(15)
    live.ask(api.CallReserve("long", "two"))
    wait_to(live, 115)
    assert_delivers(live, "later")


def test_a_reserve_that_begins_after_such_a_firing_loses_nothing_to_the_event():
    live = LiveSite()
    assert book(live, "long", 0.012, hold_s=200).result == "accepted"
    alone_mw = book(live, "?", 99, from_s=400).feasible_mw
    assert live.event("e", 10, 20, notice_s=30, drop_mw=0.035).result == "accepted"
    assert book(live, "??", 99, from_s=400).feasible_mw == pytest.approx(alone_mw, rel=0.02)


def test_a_firing_from_full_load_counts_once_against_a_later_reserve():
    live = LiveSite()
    assert book(live, "long", 0.03, hold_s=1800).result == "accepted"
    before_mw = book(live, "?", 99, from_s=330).feasible_mw
    live.ask(api.CallReserve("long", "one"))
    live.wait(30)
    assert book(live, "??", 99, from_s=300).feasible_mw == pytest.approx(before_mw, rel=0.05)
