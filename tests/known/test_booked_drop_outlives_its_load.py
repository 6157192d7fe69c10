import pytest

from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import emptied_hall, fallen_mw, lighten
from tests.known.marks import known, setting_up
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="more finish than it allows for")
def test_an_accepted_drop_is_kept_although_jobs_finish_before_its_start():
    live = LiveSite()
    offer_mw = live.event("?", 10, notice_s=30, drop_mw=99).feasible_mw
    if live.event("e", 10, hold_s=10, notice_s=30, drop_mw=offer_mw).result != "accepted":
        raise RuntimeError("the offer was refused")
    live.end_jobs(12)
    live.wait(65)
    assert live.ask(api.GetEvent("e")).verdict == "kept"


@known("a hall's readings count for no baseline once jobs have been moved out of it")
def test_a_drop_follows_the_meter_after_jobs_have_been_moved_for_it():
    with setting_up():
        live = emptied_hall()
    lighten(live, 2)
    live.wait(85)
    assert fallen_mw(live, "e") == pytest.approx(0.008, rel=0.1)


@known("servers are switched off for the dip, and no later second is free")
def test_a_dip_that_is_over_before_the_start_is_no_fall_in_load():
    live = LiveSite(21, jobs=(JobGroup("work", 20),))
    with setting_up():
        offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
        assert live.event("e", 10, notice_s=60, drop_mw=0.95 * offer_mw).result == "accepted"
    lighten(live, 2)
    live.wait(15)
    lighten(live, 2, by_w=-4000)
    live.wait(50)
    assert fallen_mw(live, "e") < 0.001
