"""Shares follow an event's present target, and the fleet's own moves are gentle on its sites."""

import pytest

from tests.fleet.live import LOAD_MW, LiveFleet
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.run import record_of
from wattlease_lab.checks.minute_ramp import largest_change
from wattlease_lab.record import DrillRecord

MW_PER_MIN = 0.03


def jobs(fleet):
    return fleet.ask(api.GetStatus()).jobs


def test_an_eased_limit_starts_the_jobs_that_queued_behind_it():
    fleet = LiveFleet((1, 1), sizes=(5, 5), idle=4)
    fleet.accepted(limit_mw=0.024, deadline_s=3, hold_s=3600)
    fleet.wait(5)
    for site in (0, 1):
        fleet.ask(api.SubmitJob("late", JobSpec("work", servers=4, weight=1e-3)), site)
    fleet.wait(10)
    assert jobs(fleet)["queued"] == 2
    assert fleet.ask(api.AmendEvent("e", 1, limit_mw=0.073)).accepted
    fleet.wait(25)
    assert not jobs(fleet).get("queued")


def test_an_easing_brings_parked_jobs_back():
    fleet = LiveFleet((1, 1), sizes=(5, 5), pause="default", checkpoint_gb=1, byte_scale=1e-8)
    fleet.accepted(limit_mw=0.03, deadline_s=60, hold_s=3600)
    fleet.wait(75)
    assert sum(fleet.limits_mw()) == pytest.approx(0.03, rel=0.02), "cover is given back"
    assert fleet.ask(api.AmendEvent("e", 1, limit_mw=0.07)).accepted
    fleet.wait(15)
    assert sum(fleet.limits_mw()) == pytest.approx(0.07, rel=0.01)


def test_an_easing_does_not_wait_for_the_deeper_step_that_it_drops():
    fleet = LiveFleet((1, 1))
    fleet.accepted(drop_mw=0.04, deadline_s=3, hold_s=7200)
    fleet.wait(6)
    assert fleet.ask(api.AmendEvent("e", 1, drop_mw=0.05, within_s=3600)).accepted
    assert fleet.ask(api.AmendEvent("e", 2, drop_mw=0.005)).accepted
    fleet.wait(25)
    assert 2 * LOAD_MW - sum(site.samples[-1].site_w for site in fleet.sites) / 1e6 < 0.01
    assert [len(fleet.holds(site)) for site in (0, 1)] == [1, 1]
    assert not fleet.ask(api.GetStatus()).at_risk


def first_sites_change_mw(fleet):
    meter = record_of(fleet.sites[0], fleet.run._site_clients[0]).meter
    return largest_change(DrillRecord(meter, []), MW_PER_MIN).counted_mw


@pytest.mark.parametrize("notice_s", [0, 20], ids=["as it is split", "once its cover has gone"])
def test_cheap_work_at_a_site_with_a_minutes_ramp_is_no_reason_for_a_steep_fall(notice_s):
    fleet = LiveFleet((1, 20), sizes=(10, 20), mw_per_min=(MW_PER_MIN, None))
    fleet.accepted(drop_mw=0.04, notice_s=notice_s, hold_s=45)
    fleet.assert_met()
    assert first_sites_change_mw(fleet) <= MW_PER_MIN


def test_but_a_target_that_needs_one_gets_it():
    fleet = LiveFleet((1, 20), sizes=(10, 3), mw_per_min=(MW_PER_MIN, None))
    fleet.accepted(drop_mw=0.03)
    fleet.assert_kept()
