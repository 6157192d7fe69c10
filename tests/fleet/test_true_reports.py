"""A fleet gives what it sold, and claims no more, whatever else its sites are doing."""

import pytest

from tests.control.events.test_reserves import terms
from tests.fleet.live import LOAD_MW, LiveFleet
from wattlease.model import api
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.fleet.run import Restorer


def claimed_mw(fleet, name, site=None):
    figures = fleet.ask(api.GetTrace(name), site=site).figures
    return figures.delivered_mwh * 3600 / figures.window_s


@pytest.mark.parametrize("programme", ["local", None])
@pytest.mark.parametrize("first", ["site", "fleet"])
def test_a_sites_own_drop_and_its_share_add_up(first, programme):
    fleet = LiveFleet((1, 20))
    own = fleet.request("own", hold_s=70, drop_mw=0.015, programme=programme)
    for asked in sorted(("site", "fleet"), key=lambda each: each != first):
        if asked == "site":
            assert fleet.ask(own, site=0).result == "accepted"
        else:
            answer = fleet.accepted(drop_mw=0.015, hold_s=60)
    fleet.assert_kept()
    fleet.wait(15)
    given_mw = 2 * LOAD_MW - fleet.power_mw(answer.due, answer.end).mean()
    assert given_mw >= 0.03
    assert claimed_mw(fleet, "e") == pytest.approx(given_mw - 0.015, rel=0.05)


def test_a_sites_statement_does_not_put_its_share_among_its_plain_events():
    fleet = LiveFleet((1,))
    answer = fleet.accepted(drop_mw=0.01, deadline_s=3)
    fleet.ask(fleet.request("own", 3, drop_mw=0.01), site=0)
    fleet.wait(5)
    terms = fleet.ask(api.GetStatement(f"{answer.due:%Y-%m}", terms=True), site=0).terms
    assert [it.id for it in terms if it.programme is None] == ["own"]
    assert {it.programme for it in terms} == {None, "fleet:"}
    assert [it.parts[0].drop_mw for it in terms] == pytest.approx([0.01] * len(terms), rel=0.05)


def test_a_share_still_adds_up_after_its_site_is_restored():
    fleet = LiveFleet((1, 20))
    own = fleet.request("own", hold_s=150, drop_mw=0.015, programme="local")
    assert fleet.ask(own, site=0).result == "accepted"
    cluster = fleet.sites[0]
    faults = ScenarioFaults(cluster, DiskFaults(cluster, False))
    restorer = Restorer(cluster, faults, fleet.run._site_clients[0])
    backup = restorer.back_up()
    fleet.accepted(drop_mw=0.015, hold_s=90)
    fleet.wait(12)
    restorer.restore(backup)
    fleet.wait(60)
    assert 2 * LOAD_MW - sum(site.samples[-1].site_w for site in fleet.sites) / 1e6 >= 0.03


def test_a_limit_that_is_amended_to_a_drop_adds_up_from_then_on():
    fleet = LiveFleet((1, 20))
    limit = fleet.accepted(limit_mw=2 * LOAD_MW - 0.016, hold_s=90)
    fleet.wait(15)
    drop_mw = limit.baseline_mw - limit.target_mw - 1e-5
    assert fleet.ask(api.AmendEvent("e", 1, drop_mw=drop_mw)).accepted
    fleet.wait(10)
    own = fleet.ask(fleet.request("own", hold_s=20, drop_mw=0.015, programme="local"), site=0)
    fleet.wait(32)
    assert limit.baseline_mw - fleet.power_mw(own.due, own.end).mean() >= drop_mw + 0.015


def test_a_fleet_is_offered_only_what_its_sites_have_not_sold():
    fleet = LiveFleet((1, 1))
    whole_mw = fleet.event("all", drop_mw=0.12).feasible_mw
    own = fleet.request("own", hold_s=70, drop_mw=0.015, programme="local")
    assert fleet.ask(own, site=0).result == "accepted"
    fleet.wait(3)
    rest_mw = fleet.event("rest", drop_mw=0.12).feasible_mw
    assert whole_mw - rest_mw == pytest.approx(0.015, rel=0.1)
    fleet.accepted(drop_mw=rest_mw)
    fleet.assert_kept()


def test_a_fleets_limit_does_not_go_on_top_of_its_sites_drops():
    fleet = LiveFleet((1, 1))
    own = fleet.request("own", hold_s=100, drop_mw=0.035, programme="local")
    assert [fleet.ask(own, site).result for site in (0, 1)] == ["accepted"] * 2
    fleet.wait(12)
    answer = fleet.accepted(limit_mw=0.07)
    fleet.assert_kept()
    assert fleet.power_mw(answer.due, answer.end).mean() > 0.05


@pytest.mark.parametrize("notice_s", [3600, 10_800], ids=["before", "after"])
def test_nor_does_a_drop_whose_window_only_touches_theirs(notice_s):
    fleet = LiveFleet((1, 1))
    own = fleet.request("own", 60, 3600, 7200, drop_mw=0.03, programme="local")
    touching = fleet.request("e", 60, 3600, notice_s, drop_mw=0.05)
    assert [fleet.ask(own, site).result for site in (0, 1)] == ["accepted"] * 2
    assert fleet.ask(touching).result == "accepted"
    assert {hold.stacked_w for site in (0, 1) for hold in fleet.holds(site)} == {0}


def test_a_firing_adds_to_a_share_that_comes_later():
    fleet = LiveFleet((1, 20), sizes=(20, 10))
    booking = api.BookReserve(terms(fleet, "r", 0.015, deadline_s=2, hold_s=70))
    assert fleet.ask(booking, site=0).result == "accepted"
    fleet.ask(api.CallReserve("r", "call"), site=0)
    fleet.wait(5)
    answer = fleet.accepted(drop_mw=0.015, hold_s=40)
    fleet.assert_kept()
    given_mw = 3 * LOAD_MW - fleet.power_mw(answer.due, answer.end).mean()
    assert given_mw >= 0.03
    assert claimed_mw(fleet, "e") == pytest.approx(given_mw - 0.015, rel=0.05)


def test_events_of_different_sites_claim_each_watt_hour_once():
    fleet = LiveFleet((1, 1))
    joining = fleet.fleet.leader().core.state.sites["site-1"].credentials
    fleet.ask(api.LeaveSite("site-1"))
    fleet.wait(5)
    first = fleet.accepted("first", notice_s=25, hold_s=30, drop_mw=0.01)
    fleet.ask(joining)
    fleet.wait(5)
    notice_s = fleet.seconds(first.start) - fleet.world.t_s
    fleet.accepted("second", notice_s=notice_s, hold_s=30, drop_mw=0.015)
    fleet.assert_kept("second")
    given_mw = 2 * LOAD_MW - fleet.power_mw(first.due, first.end).mean()
    both_mw = claimed_mw(fleet, "first") + claimed_mw(fleet, "second")
    assert both_mw == pytest.approx(given_mw, rel=0.05)


def test_a_site_that_was_cut_off_in_its_share_is_back_at_its_load_afterwards():
    fleet = LiveFleet((1, 20))
    fleet.accepted("first", 3, 10, drop_mw=0.035)
    fleet.wait(8)
    fleet.cut(0)
    fleet.wait(30)
    assert fleet.ask(api.GetStatus()).power_mw == pytest.approx(2 * LOAD_MW, rel=0.02)
    answer = fleet.accepted(drop_mw=0.015)
    fleet.assert_kept()
    given_mw = 2 * LOAD_MW - fleet.power_mw(answer.due, answer.end).mean()
    assert claimed_mw(fleet, "e") == pytest.approx(given_mw, rel=0.05)


def test_parked_jobs_have_lost_their_work():
    fleet = LiveFleet((1, 1), pause="default", checkpoint_gb=1, byte_scale=1e-8)
    offer = fleet.ask(api.GetOffer(), site=0)
    firm_mw = next(it.firm_mw for it in offer.firm if it.deadline_s == 60)
    fleet.ask(fleet.request(deadline_s=60, drop_mw=0.99 * firm_mw), site=0)
    fleet.wait(72)
    status, sites = fleet.ask(api.GetStatus()), [fleet.ask(api.GetStatus(), n) for n in (0, 1)]
    assert status.jobs["parked"]
    assert status.work_share == pytest.approx(sum(it.work_share for it in sites) / 2, abs=0.02)


def test_power_that_a_site_calls_estimated_is_not_called_measured():
    fleet = LiveFleet((1, 1), sizes=(20, 5))
    fleet.sites[0].network.cut.update([fleet.sites[0].servers[0].name])
    fleet.wait(12)
    fleet.accepted(limit_mw=0.14)
    fleet.assert_kept()
    hold = fleet.ask(api.ListEvents(), site=0).items[0].id
    own, whole = fleet.ask(api.GetTrace(hold), site=0), fleet.ask(api.GetTrace("e"))
    own_mw, whole_mw = (it.figures.estimated_share * it.figures.mean_mw for it in (own, whole))
    assert own_mw > 0.004 and whole_mw == pytest.approx(own_mw, rel=0.05)


def test_nor_is_a_reading_that_has_missed_a_poll():
    fleet = LiveFleet((1, 1))
    fleet.cut(0)
    fleet.wait(1.7)
    assert fleet.ask(api.GetStatus()).estimated_mw == pytest.approx(LOAD_MW, rel=0.05)
