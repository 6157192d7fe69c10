"""A reserve counts each part of the load once: what is away, what has ended, and what is held."""

import pytest
from msgspec.structs import replace

from tests.control.events.test_reserves import book, take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers, wait_until
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.load.table import WARM_UP_S
from wattlease.control.metering.ordinary import STALE_S
from wattlease.model import api
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("first_is", ["over", "cancelled before a failover"])
def test_no_event_is_sold_the_load_that_an_earlier_one_has_yet_to_give_back(first_is):
    jobs = (JobGroup("work", 12, checkpoint_gb=1),)
    slow_boots = (replace(GPU, count=12, boot_s=60),)
    live = LiveSite(12, server_types=slow_boots, jobs=jobs, layout={"halls": 3})
    first = live.take_offer(
        "first", 10, hold_s=10 if first_is == "over" else 99, notice_s=60, hall="0"
    )
    wait_until(live, first.due)
    assert live.status().jobs["parked"] >= 3
    take_offer(live, "r", 0.95, deadline_s=2.5)
    live.wait(11)
    if first_is != "over":
        live.ask(api.CancelEvent("first"))
        live.cluster.leader().kill()
        live.wait(5)
    second = live.event("second", 8, 60, hall="1", drop_mw=0.016)
    assert second.result == "refused" and "reserve 'r'" in second.reason
    assert live.event("later", 8, 60, 900, hall="1", drop_mw=0.016).result == "accepted"
    live.wait(100)
    assert live.event("once back", 8, 60, hall="1", drop_mw=0.016).result == "accepted"
    live.wait(18)
    assert_delivers(live, "r")


@pytest.mark.parametrize(("from_s", "all_move"), [(200, False), (200 + WARM_UP_S, True)])
def test_no_more_jobs_move_than_it_can_spare_while_they_may_be_loading(from_s, all_move):
    live = LiveSite(8, jobs=(JobGroup("work", 4, checkpoint_gb=1),))
    take_offer(live, "r", 0.9, from_s=from_s, deadline_s=2.5)
    live.ask_together([api.DrainNode(x.servers[0]) for x in live.ask(api.ListJobs()).items])
    before_mw, since = live.power_mw(), live.world.calendar()
    live.wait(15)
    dip_mw = before_mw - live.window_mw(since, live.world.calendar()).min()
    assert (dip_mw > 0.012) == all_move


def test_a_firing_does_not_owe_again_what_a_hall_gave_before_the_sites_drop_was_sold():
    live = LiveSite(12, layout={"halls": 3})
    assert live.event("hall", 10, 120, 22, hall="0", drop_mw=0.015).result == "accepted"
    for job in live.ask(api.ListJobs()).items:
        if job.hall == "0":
            live.ask(api.CancelJob(job.id))
    live.wait(22)
    assert live.event("site", 10, 120, drop_mw=0.002).result == "accepted"
    live.wait(22)
    take_offer(live, "r", 0.98, for_s=60, deadline_s=2.5)
    assert_delivers(live, "r")
    live.wait(6)
    assert live.ask(api.GetEvent("r.1")).verdict == "kept"


def test_a_halls_limit_that_has_sunk_the_baseline_is_not_taken_off_it_again():
    live = LiveSite(10, layout={"halls": 2})
    terms = StandingLimitRequest("feed", 0.016, 10, hall="0")
    assert live.ask(api.BookStandingLimit(terms)).result == "accepted"
    mw = take_offer(live, "r", 0.9, for_s=7200, deadline_s=2.5)
    live.ask(api.SetLimit("feed", 1, 0.016))
    live.wait(25)
    for controller in live.cluster.controllers:
        controller.calendar_ahead_s = STALE_S
    live.wait(30)
    assert live.ask(api.GetReserve("r")).left_mw == mw
    assert_delivers(live, "r")


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_load_of_a_cancelled_standing_limit_is_not_sold_before_it_is_back(fails_over):
    live = LiveSite(12, layout={"halls": 3, "ramp_mw_per_min": 0.03})
    terms = StandingLimitRequest("feed", 0.011, 10, hall="0")
    assert live.ask(api.BookStandingLimit(terms)).result == "accepted"
    take_offer(live, "r", 0.95, deadline_s=2.5)
    live.ask(api.SetLimit("feed", 1, 0.011))
    live.wait(25)
    live.ask(api.CancelStandingLimit("feed"))
    live.wait(1)
    if fails_over:
        live.cluster.leader().kill()
        live.wait(4)
    refused = live.event("e", 8, 60, hall="1", drop_mw=0.01)
    assert refused.result == "refused" and "reserve 'r'" in refused.reason


def test_the_load_of_a_firing_that_outlasts_its_period_is_not_sold_before_it_is_back():
    live = LiveSite(12, layout={"halls": 3, "ramp_mw_per_min": 0.03})
    assert book(live, "first", 0.015, for_s=8, deadline_s=2.5, hold_s=20).result == "accepted"
    take_offer(live, "r", 0.95, deadline_s=2.5)
    live.ask(api.CallReserve("first", "c"))
    live.wait(26)
    assert live.ask(api.GetReserve("first")).state == "ended"
    refused = live.event("e", 8, 60, hall="1", drop_mw=0.01)
    assert refused.result == "refused" and "reserve 'r'" in refused.reason
