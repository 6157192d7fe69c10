"""A fleet's baseline is the sum of its sites' newest, with their doubts, under a site's rule."""

import pytest

from tests.control.metering.test_baseline_range import assert_inside
from tests.fleet.live import LOAD_MW, PEAK_MW, LiveFleet
from tests.fleet.test_offers import preview_mw, standing_mw
from tests.fleet.test_sites import restored_while_cut_off
from wattlease.model import api


def true_mw(fleet):
    return float(fleet.power_mw(fleet.world.calendar(-10), fleet.world.calendar()).mean())


def end_last_jobs(fleet, count):
    for job in fleet.sites[0].genesis.running[-count:]:
        fleet.ask(api.CancelJob(job.id), site=0)


def jobs_end_beside_silent_servers(silent):
    fleet = LiveFleet(weights=(1, 1), sizes=(20, 10))
    fleet.sites[0].network.cut.update(each.name for each in fleet.sites[0].servers[:silent])
    fleet.wait(20)
    end_last_jobs(fleet, 8)
    fleet.wait(20)
    return fleet


def test_no_drop_counts_from_a_baseline_with_too_many_unread_servers():
    fleet = jobs_end_beside_silent_servers(5)
    truth_mw, refusal = true_mw(fleet), fleet.event(drop_mw=0.02)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert refusal.reason.startswith("at site-0, too many servers are unread")
    assert_inside(truth_mw, refusal)
    assert standing_mw(fleet) == preview_mw(fleet, drop_mw=0.02) == 0
    fleet.accepted("limit", limit_mw=truth_mw)
    fleet.accepted("own", drop_mw=0.005, baseline_mw=truth_mw)


def test_a_few_unread_servers_only_give_it_a_range():
    fleet = jobs_end_beside_silent_servers(2)
    truth_mw = true_mw(fleet)
    reads = fleet.ask(api.GetStatus()), fleet.ask(api.GetOffer())
    for view in (*reads, fleet.accepted(drop_mw=0.005)):
        assert_inside(truth_mw, view)
        assert view.baseline_mw == pytest.approx(truth_mw, rel=0.02)


def test_a_site_that_is_out_of_reach_gives_it_a_range():
    fleet = LiveFleet()
    assert fleet.ask(api.GetOffer()).baseline_range_mw is None
    fleet.cut(0)
    end_last_jobs(fleet, 5)
    fleet.wait(15)
    assert_inside(true_mw(fleet), fleet.accepted(drop_mw=0.02))


def test_load_that_had_ended_unseen_is_no_share_when_its_site_comes_back():
    fleet = LiveFleet()
    fleet.cut(0)
    end_last_jobs(fleet, 6)
    fleet.wait(20)
    before_mw, answer = true_mw(fleet), fleet.accepted(drop_mw=0.025, hold_s=60)
    fleet.wait(15)
    fleet.heal()
    fleet.wait(fleet.seconds(answer.end) - fleet.world.t_s)
    assert before_mw - true_mw(fleet) >= 0.025


def test_a_restored_site_does_not_take_its_share_for_its_baseline():
    fleet = LiveFleet()
    restored_while_cut_off(fleet)
    fleet.heal()
    fleet.wait(10)
    refusal = fleet.event("second", drop_mw=0.01)
    assert refusal.result == "refused" and "not on record" in refusal.reason
    assert_inside(3 * LOAD_MW, refusal)
    fleet.wait(60)
    later = fleet.accepted("third", drop_mw=0.01)
    assert later.baseline_mw == pytest.approx(3 * LOAD_MW, rel=0.01)


def test_an_offer_stands_though_a_lost_site_comes_back_unsure_of_its_baseline():
    fleet = LiveFleet()
    restored_while_cut_off(fleet)
    drop_mw = preview_mw(fleet, drop_mw=0.19)
    fleet.heal()
    fleet.wait(1.5)
    assert standing_mw(fleet) == 0
    answer = fleet.accepted("second", drop_mw=drop_mw, hold_s=30)
    fleet.wait(25)
    own_mw, *others_mw = fleet.limits_mw("second")
    assert own_mw is None and PEAK_MW + sum(others_mw) <= answer.target_mw


def test_a_site_that_was_unsure_as_a_drop_was_accepted_takes_a_share_once_it_is_sure():
    fleet = LiveFleet((1, 20), sizes=(20, 10))
    fleet.sites[0].network.cut.update(each.name for each in fleet.sites[0].servers[:6])
    while fleet.ask(api.GetOffer(indicative=True)).firm[0].firm_mw:
        fleet.wait(0.2)
    fleet.accepted(drop_mw=0.01, hold_s=600)
    assert fleet.limits_mw()[0] is None
    fleet.sites[0].network.cut.clear()
    fleet.wait(30)
    assert fleet.ask(api.AmendEvent("e", 1, drop_mw=0.06)).accepted


def test_a_drop_is_answered_though_a_site_is_forced_out_while_it_is_being_refused():
    fleet = LiveFleet()
    fleet.cut(0)
    fleet.wait(15)
    fleet.cut(1)
    outcomes = fleet.send(fleet.request(drop_mw=0.15))
    fleet.wait(0.1)
    fleet.ask(api.LeaveSite("site-1", force=True))
    assert not outcomes
    fleet.wait(10)
    answer = fleet.ask(api.GetEvent("e"))
    assert answer.result == "refused" and answer.baseline_range_mw
    assert isinstance(outcomes[0], bytes)
