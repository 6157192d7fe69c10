"""A fleet's events, from the offer to the verdict, over real sites in virtual time."""

from datetime import timedelta

import pytest

from tests.fleet.live import LOAD_MW, PEAK_MW, LiveFleet
from wattlease.model import api


@pytest.fixture
def fleet():
    return LiveFleet()


@pytest.mark.main_job
def test_one_event_has_one_baseline_one_verdict_and_one_trace(fleet):
    asked_s = fleet.world.t_s
    answer = fleet.accepted(drop_mw=0.06)
    assert fleet.world.t_s - asked_s < 0.4
    assert answer.baseline_mw == pytest.approx(3 * LOAD_MW, rel=0.02)
    assert fleet.held_mw(answer.due) <= answer.target_mw
    fleet.assert_kept()
    fleet.wait(20)
    trace = fleet.ask(api.GetTrace("e"))
    true_mw = fleet.power_mw(answer.due, answer.end).mean()
    assert trace.complete and trace.figures.mean_mw == pytest.approx(true_mw, rel=0.01)
    assert trace.figures.unsampled_s == 0 and 0.05 < trace.figures.work_lost < 0.5
    assert [share.site for share in trace.shares] == ["site-0", "site-1", "site-2"]


def test_power_is_taken_where_it_costs_the_least_work():
    fleet = LiveFleet(weights=(20, 1))
    fleet.accepted(drop_mw=0.015)
    dear_mw, cheap_mw = fleet.limits_mw()
    assert dear_mw > 0.98 * LOAD_MW and cheap_mw < 0.8 * LOAD_MW


@pytest.mark.parametrize(("deadline_s", "notice_s"), [(2, 0), (10, 0), (10, 30), (60, 0)])
def test_a_refusal_sheds_nothing_and_states_an_amount_that_is_accepted(fleet, deadline_s, notice_s):
    refusal = fleet.event("no", deadline_s, notice_s=notice_s, drop_mw=0.19)
    assert refusal.result == "refused" and not any(map(fleet.holds, range(3)))
    fleet.accepted("e", deadline_s, notice_s=notice_s, drop_mw=refusal.feasible_mw)
    fleet.assert_kept()


def test_the_offer_and_a_preview_say_what_a_request_then_gets(fleet):
    [firm_mw] = [it.firm_mw for it in fleet.ask(api.GetOffer()).firm if it.deadline_s == 10]
    all_three_mw = firm_mw + PEAK_MW - (LOAD_MW - fleet.ask(api.GetStatus()).sites[0].firm_mw)
    previews = [
        fleet.ask(api.PreviewEvent(fleet.request(drop_mw=drop_mw).event))
        for drop_mw in (0.3 * firm_mw, 0.99 * all_three_mw, 1.1 * all_three_mw)
    ]
    assert [preview.accepted for preview in previews] == [True, True, False]
    assert 0 < previews[0].work_lost < previews[1].work_lost
    assert not any(map(fleet.holds, range(3)))
    fleet.accepted(drop_mw=firm_mw)


def test_a_silent_site_counts_at_its_peak_and_takes_its_part_once_it_is_back(fleet):
    fleet.cut(1)
    answer = fleet.accepted(drop_mw=0.04, hold_s=50)
    first_mw, none, last_mw = fleet.limits_mw()
    assert none is None and first_mw + PEAK_MW + last_mw <= answer.target_mw
    fleet.wait(12)
    fleet.heal()
    fleet.wait(20)
    assert all(fleet.limits_mw()) and fleet.limits_mw()[0] > first_mw + 0.005
    fleet.assert_kept()


def test_a_site_that_is_cut_off_keeps_its_share_and_only_the_verdict_waits(fleet):
    fleet.accepted(drop_mw=0.06)
    fleet.cut(0)
    fleet.assert_met()
    fleet.wait(20)
    assert fleet.ask(api.GetEvent("e")).verdict == "pending"
    fleet.fleet.leader().kill()
    fleet.heal()
    fleet.assert_kept()


def book_all(fleet, hold_s):
    drop_mw = fleet.deepest_mw(hold_s=hold_s, notice_s=25)
    return fleet.accepted(hold_s=hold_s, notice_s=25, drop_mw=drop_mw)


def test_the_others_cover_for_a_site_that_loses_every_controller_and_relay(fleet):
    book_all(fleet, 15)
    for process in (*fleet.sites[0].controllers, *fleet.sites[0].relays):
        process.kill()
    fleet.assert_met()


def test_cover_is_given_back_once_every_site_has_shed(fleet):
    answer = book_all(fleet, 40)
    assert sum(fleet.limits_mw()) < answer.target_mw - 0.02
    fleet.wait(35 + 8)
    assert sum(fleet.limits_mw()) == pytest.approx(answer.target_mw, rel=0.01)
    assert [len(fleet.holds(site)) for site in range(3)] == [1, 1, 1]
    fleet.assert_kept()


@pytest.mark.parametrize("after_s", [1, 14])
@pytest.mark.parametrize(
    "change",
    [
        {"drop_mw": 0.09, "within_s": 5},
        {"drop_mw": 0.02, "within_s": 1},
        {"hold_s": 45},
        {"hold_s": 8},
        {"drop_mw": 0.09, "within_s": 35, "hold_s": 50},
    ],
)
def test_an_amendment_is_kept_and_leaves_no_hold_behind(fleet, after_s, change):
    fleet.accepted(drop_mw=0.05, hold_s=30)
    fleet.wait(after_s)
    amendment = fleet.ask(api.AmendEvent("e", 1, **change))
    assert amendment.accepted, amendment.reason
    fleet.assert_met()
    fleet.wait(2)
    assert not any(map(fleet.holds, range(3)))
    fleet.assert_kept()


def test_a_refused_amendment_leaves_the_event_as_it_was(fleet):
    fleet.accepted(drop_mw=0.05, hold_s=30)
    before_mw = fleet.limits_mw()
    refusal = fleet.ask(api.AmendEvent("e", 1, drop_mw=0.19))
    assert not refusal.accepted and refusal.feasible_mw > 0.05
    assert fleet.limits_mw() == before_mw
    fleet.assert_kept()


def test_status_names_the_sites_that_have_not_heard_of_a_cancel(fleet):
    fleet.accepted(drop_mw=0.06, hold_s=600)
    fleet.cut(2)
    fleet.ask(api.CancelEvent("e"))
    fleet.wait(4)
    assert [site.unreleased for site in fleet.ask(api.GetStatus()).sites] == [[], [], ["e"]]
    assert [len(fleet.holds(site)) for site in range(3)] == [0, 0, 1]
    fleet.heal()
    fleet.wait(3)
    assert not fleet.holds(2)


def test_holds_that_a_dead_leader_left_undecided_are_released(fleet):
    fleet.send(fleet.request(drop_mw=0.06, hold_s=600))
    fleet.wait(0.06)
    fleet.fleet.leader().kill()
    fleet.wait(1)
    assert all(map(fleet.holds, range(3)))
    fleet.wait(7)
    assert not any(map(fleet.holds, range(3)))
    assert fleet.ask(api.GetEvent("e")).code == "not_found"


def test_shares_move_when_a_sites_jobs_end(fleet):
    fleet.accepted(drop_mw=0.05, hold_s=70)
    before_mw = fleet.limits_mw()
    fleet.wait(12)
    for job in fleet.sites[0].genesis.running[:6]:
        fleet.ask(api.CancelJob(job.id), site=0)
    fleet.wait(35)
    after_mw = fleet.limits_mw()
    assert after_mw[0] < before_mw[0] - 0.01 and after_mw[1] > before_mw[1] + 0.005
    fleet.assert_kept()


def test_the_grid_sees_the_sites_but_not_what_they_say(fleet):
    fleet.accepted(drop_mw=0.05)
    fleet.fleet.leader().core.leader.sites.contacts["site-0"].error = "a secret"
    fleet.cut(0)
    [first, *_] = fleet.ask(api.GetStatus(), role="grid").sites
    assert (first.site, first.fault) == ("site-0", "(hidden)")
    assert fleet.ask(api.GetSplit("e"), role="grid") == fleet.ask(api.GetSplit("e"))


def test_what_only_a_site_has_is_turned_away(fleet):
    for request in (api.ListJobs(), api.GetTie(), fleet.request(drop_mw=0.01, hall="0")):
        assert fleet.ask(request).code == "invalid"


def test_a_booking_that_has_no_cover_since_a_site_is_silent_is_not_eased_to_get_some():
    fleet = LiveFleet((1, 1), sizes=(16, 4))
    fleet.cut(1)
    answer = fleet.accepted(limit_mw=0.06, notice_s=40)
    for _ in range(10):
        fleet.wait(1)
        assert fleet.limits_mw()[0] + 0.4 * PEAK_MW <= answer.target_mw
    assert not fleet.ask(api.GetStatus()).at_risk


def test_an_offer_stands_though_the_baseline_slips_before_it_is_taken(fleet):
    refusal = fleet.event("no", drop_mw=0.19)
    fleet.accepted(drop_mw=refusal.feasible_mw, baseline_mw=0.996 * refusal.baseline_mw)
    fleet.assert_met()


@pytest.mark.parametrize("cut_off", [False, True])
def test_a_new_log_releases_no_hold_that_a_lost_one_promised(fleet, cut_off):
    request, hold = (
        fleet.request(drop_mw=0.02),
        fleet.request("fleet:e:1-1-1", 10, 600, limit_mw=0.05),
    )
    earlier = api.SetShare(fleet.fleet.site.name, "site-0", "e", (1, 1, 1), (hold.event,))
    if cut_off:
        fleet.cut(0)
        fleet.wait(4)
    fleet.ask(earlier, site=0, role="fleet")
    fleet.wait(2)
    answer = fleet.ask(request)
    fleet.heal()
    fleet.wait(8)
    assert [it.request for it in fleet.holds(0)] == [hold.event]
    assert cut_off or answer.code == "conflict"


def test_a_new_leader_knows_from_the_log_that_a_silent_site_may_still_shed(fleet):
    fleet.accepted(drop_mw=0.06, hold_s=600)
    fleet.cut(2)
    fleet.ask(api.CancelEvent("e"))
    fleet.wait(3)
    fleet.fleet.leader().kill()
    fleet.wait(12)
    status = fleet.ask(api.GetStatus())
    assert [site.unreleased for site in status.sites] == [[], [], ["e"]]
    assert status.power_mw == pytest.approx(3 * LOAD_MW - 0.02, rel=0.02)


def test_a_booking_that_is_put_off_with_the_same_end_sheds_nothing_at_the_old_time(fleet):
    answer = fleet.accepted(drop_mw=0.02, notice_s=30, hold_s=900)
    later = api.AmendEvent("e", 1, hold_s=300, start=answer.start + timedelta(seconds=600))
    assert fleet.ask(later).accepted
    fleet.wait(3)
    assert fleet.held_mw(answer.due) == pytest.approx(3 * PEAK_MW)
