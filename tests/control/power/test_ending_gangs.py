"""A site of gangs keeps what it has promised, and its ramp limit, when its other jobs end."""

import numpy as np
import pytest

from tests.control.events.test_reserves import book
from tests.control.ramp.sites import (
    crash,
    jobs_of,
    site_of_gangs,
    steepest_after_w,
    throttled_servers,
)
from wattlease.control.bounds.bound import FaultBudget, bound
from wattlease.control.bounds.leaderless import LowestCaps
from wattlease.control.power.ladder import Ladder
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api

RAMP_W = 35_000
PART_WAY_MW = 0.823
"""Caps alone do not reach this, and few jobs need be throttled."""
pytestmark = pytest.mark.full


def cancel(live, jobs):
    live.ask_together([api.CancelJob(job.id) for job in jobs])


def lone_jobs(live):
    return [job for job in jobs_of(live) if len(job.servers) == 1]


def some_gangs(live):
    return [job for job in jobs_of(live) if len(job.servers) == 2][:12]


def assert_relays_keep(live, event):
    assert event.result == "accepted", event.reason
    live.wait(5)
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(live.seconds(event.end) - live.world.t_s)
    power_mw = live.window_mw(event.due, event.end, event.request.hall)
    assert power_mw.mean() <= event.target_mw and power_mw.max() <= 1.03 * event.target_mw


def test_no_floor_rises_as_the_one_server_jobs_go():
    cache = site_of_gangs().agenda().floor_cache
    view = cache.snapshot
    lone = view.units.servers(view.units.size == 1)
    for left_s in (1, 10):
        caches = (cache.beside([], lone & (np.cumsum(lone) <= gone)) for gone in range(13))
        floors_w = np.array([x.floor(WHOLE_SITE, True, left_s).power_w for x in caches])
        assert floors_w.max() - floors_w[0] < 10  # The covers for meters and caps move by watts.


@pytest.mark.parametrize("limit_mw", [PART_WAY_MW, None], ids=["part way", "the whole offer"])
@pytest.mark.parametrize("ending", [lone_jobs, some_gangs])
def test_a_booking_and_the_ramp_limit_are_kept_though_jobs_end_first(ending, limit_mw):
    live, terms = site_of_gangs(ramp_w=RAMP_W), {"notice_s": 8, "hold_s": 25}
    if limit_mw:
        event = live.event("e", 14, limit_mw=limit_mw, **terms)
    else:
        event = live.take_floor("e", 14, **terms)
    cancel(live, ending(live))
    since_s = live.world.t_s
    live.assert_kept(event)
    assert steepest_after_w(live, since_s) <= RAMP_W


@pytest.mark.parametrize("ending", [lone_jobs, some_gangs])
def test_the_relays_keep_such_a_booking_with_no_leader(ending):
    live = site_of_gangs(ramp_w=RAMP_W)
    event = live.take_floor("e", 10, notice_s=12, hold_s=10)
    cancel(live, ending(live))
    since_s = live.world.t_s
    assert_relays_keep(live, event)
    assert steepest_after_w(live, since_s) <= RAMP_W


def test_the_relays_keep_the_whole_offer_of_the_last_hall():
    live = site_of_gangs(pairs=96, lone=0, halls=4)
    ladder, cache = Ladder(live.snapshot()), live.agenda().floor_cache
    assert ladder.rungs[:, 0].all()
    capped = bound(view := cache.snapshot, LowestCaps(), view.now + 10, FaultBudget.WHOLE)
    for hall in range(4):
        # A ladder counts on no lapse, and on no throttle to narrow a failed cap. So it errs deep.
        curve, covers_w = ladder.from_caps(hall, 10), capped[hall].mean_w - capped[hall].levels_w
        assert curve.from_w - curve.mean_w.max() <= cache.floor(hall, True, 10).power_w + covers_w
    assert_relays_keep(live, live.take_offer("e", 10, notice_s=10, hold_s=10, hall="3"))


def test_a_firing_can_reach_the_floor_of_a_site_of_gangs():
    live = site_of_gangs(pairs=100, lone=0)
    floor = live.agenda().floor_cache.floor(WHOLE_SITE, True, 2)
    curve = Ladder(live.snapshot()).from_now(2)
    assert curve.from_w - curve.instant_w.max() <= floor.power_w < 0.7 * curve.from_w


@pytest.mark.parametrize(
    ("pairs", "deadline_s", "notice_s"), [(94, 10, 8), (80, 1, 0)], ids=["booked", "urgent"]
)
def test_ten_servers_lose_power_once_the_one_server_jobs_have_gone(pairs, deadline_s, notice_s):
    live = site_of_gangs(pairs, lone=200 - 2 * pairs, ramp_w=25_000)
    event = live.take_floor("e", deadline_s, notice_s=notice_s, hold_s=50)
    live.wait(2)
    since_s = live.world.t_s
    cancel(live, lone_jobs(live))
    live.wait(24)
    crash(live, throttled_servers(live)[40:50])
    live.wait(19)
    assert steepest_after_w(live, since_s) <= 25_000
    assert live.window_mw(event.due, event.end).max() <= 1.03 * event.target_mw


def test_a_reserve_can_be_booked_down_to_the_floor_of_its_deadline():
    live = site_of_gangs(pairs=80, lone=40, ramp_w=25_000)
    level_mw = live.agenda().floor_cache.floor(WHOLE_SITE, True, 1).power_w / 1e6
    assert book(live, "r", 0.95 * (live.power_mw() - level_mw)).result == "accepted"
