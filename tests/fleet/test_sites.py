"""Each site stays safe alone, and sites come and go."""

from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from tests.fleet.live import LOAD_MW, LiveFleet
from wattlease.model import api
from wattlease.model.calls import Call
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.fleet.run import Restorer

NEWEST = (2**40, 1, 1)


@pytest.fixture
def fleet():
    return LiveFleet()


def share(fleet, *holds, version=NEWEST, **fields):
    names = fleet.fleet.site.name, "site-0"
    return fleet.ask(api.SetShare(*names, "x", version, holds, **fields), site=0, role="fleet")


def hold(fleet, name="fleet:x", limit_mw=0.05):
    return fleet.request(name, hold_s=600, limit_mw=limit_mw).event


def test_a_fleet_says_that_a_standing_limit_is_booked_at_a_site(fleet):
    booking = api.BookStandingLimit(StandingLimitRequest("feed", LOAD_MW, 4))
    for request in (booking, api.SetLimit("feed", 1, LOAD_MW), api.GetStandingLimit("feed")):
        problem = fleet.ask(request)
        assert problem.code == "invalid" and "book one at each of its sites" in problem.message
    assert fleet.ask(api.ListStandingLimits()).total == 0
    assert fleet.ask(booking, site=0).result == "accepted"


def test_a_fleets_token_can_do_nothing_else_at_a_site(fleet):
    own = fleet.ask(fleet.request("own", hold_s=600, limit_mw=0.06), site=0)
    for request in (api.GetStatus(), api.CancelEvent("own"), api.ListJobs(), api.WithdrawShare()):
        assert fleet.ask(request, site=0, role="fleet").code == "unauthorized"
    assert share(fleet, own.request).code == "invalid"
    too_deep = hold(fleet, limit_mw=0.001)
    assert too_deep.id in share(fleet, too_deep, promised=(too_deep.id,)).refused
    assert fleet.ask(api.GetOutlook("another", "site-0"), site=0, role="fleet").code == "conflict"


@pytest.mark.parametrize(
    "terms",
    [
        {"mandatory": True, "limit_mw": 0.001},
        {"programme": "another"},
        {"baseline_mw": 0.1},
        {"start": datetime(9999, 12, 31, tzinfo=UTC)},
        {"start": datetime(1, 1, 1, tzinfo=UTC)},
    ],
    ids=["mandatory", "programme", "baseline", "last day", "first day"],
)
def test_a_hold_with_any_other_term_is_refused_before_it_is_logged(fleet, terms):
    assert share(fleet, replace(hold(fleet), **terms)).code == "invalid"
    assert not fleet.sites[0].leader().core.state.fleet.shares


def test_a_release_that_overtakes_its_hold_is_remembered(fleet):
    share(fleet, version=(2**40, 1, 2))
    assert share(fleet, hold(fleet)).held == {}
    assert not fleet.holds(0)


def test_a_site_takes_its_own_events_beside_a_share_but_cannot_change_that(fleet):
    fleet.accepted(drop_mw=0.03, hold_s=30)
    [name] = [it.request.id for it in fleet.holds(0)]
    for request in (api.CancelEvent(name), api.AmendEvent(name, 1, hold_s=1)):
        assert fleet.ask(request, site=0).code == "conflict"
    assert fleet.ask(fleet.request("own", limit_mw=0.03), site=0).result == "accepted"
    fleet.assert_kept()
    assert fleet.ask(api.GetEvent("own"), site=0).verdict == "kept"


def test_a_site_bounds_what_the_fleet_may_ask(fleet):
    fleet.ask(api.BoundFleet(lowest_mw=0.06), site=0)
    fleet.ask(api.BoundFleet(longest_s=5), site=1)
    fleet.accepted(drop_mw=0.03)
    bounded_mw, none, _ = fleet.limits_mw()
    assert bounded_mw >= 0.06 and none is None
    fleet.assert_kept()


def test_a_withdrawal_is_audited_and_the_other_sites_make_it_up(fleet):
    answer = fleet.accepted(drop_mw=0.04, hold_s=600)
    fleet.wait(12)
    [withdrawn] = fleet.ask(api.WithdrawShare("e"), site=0).shares
    assert (withdrawn.holds, withdrawn.withdrawn_by) == ([], "operator")
    assert fleet.ask(api.ListAudit(), site=0).items[0].action == "share withdrawn"
    fleet.wait(15)
    assert "share lost" in [line.action for line in fleet.ask(api.ListAudit()).items]
    assert not fleet.holds(0) and fleet.held_mw(fleet.world.calendar()) <= answer.target_mw


def test_an_event_is_at_risk_once_the_others_cannot_make_a_withdrawal_up(fleet):
    fleet.accepted(drop_mw=0.12, hold_s=600)
    fleet.ask(api.WithdrawShare(), site=0)
    fleet.wait(6)
    assert "e" in [risk.id for risk in fleet.ask(api.GetStatus()).risks]


def test_a_site_that_has_just_withdrawn_from_everything_adds_nothing_to_an_offer(fleet):
    fleet.ask(api.WithdrawShare(), site=0)
    refusal = fleet.event("too much", drop_mw=0.19)
    fleet.accepted(drop_mw=refusal.feasible_mw)


def restored_while_cut_off(fleet):
    cluster = fleet.sites[0]
    faults = ScenarioFaults(cluster, DiskFaults(cluster, False))
    restorer = Restorer(cluster, faults, fleet.run._site_clients[0])
    backup = restorer.back_up()
    fleet.accepted(drop_mw=0.1, hold_s=90)
    fleet.wait(12)
    fleet.cut(0)
    restorer.restore_or_override(backup)
    fleet.wait(50)
    assert fleet.ask(api.GetTie(), site=0).awaits_shares


def test_a_restored_site_raises_nothing_until_it_has_its_shares_again(fleet):
    restored_while_cut_off(fleet)
    fleet.heal()
    fleet.wait(6)
    assert fleet.holds(0) and not fleet.ask(api.GetTie(), site=0).awaits_shares
    fleet.assert_met()


def test_meanwhile_it_lets_no_other_scheduler_start_a_job_and_no_pause_run_out(fleet):
    restored_while_cut_off(fleet)
    assert fleet.ask(api.GetStatus(), site=0).holding_starts
    assert not fleet.ask(api.ReserveStart("work", 1), site=0).granted
    assert all(server.agent._core.release_terms[0] for server in fleet.sites[0].servers)


def test_its_operator_can_end_that_wait(fleet):
    restored_while_cut_off(fleet)
    fleet.ask(api.WithdrawShare(), site=0)
    fleet.wait(25)
    assert fleet.sites[0].samples[-1].site_w / 1e6 > 0.9 * LOAD_MW


def test_a_site_leaves_once_its_events_are_over_and_can_join_again(fleet):
    joining = fleet.fleet.leader().core.state.sites["site-2"].credentials
    assert fleet.ask(replace(joining, name="twice")).code == "conflict"
    answer = fleet.accepted(drop_mw=0.06)
    assert fleet.ask(api.LeaveSite("site-2"))[2].state == "leaving"
    later = fleet.accepted("later", notice_s=3600, drop_mw=0.01)
    assert later.baseline_mw == pytest.approx(2 * LOAD_MW, rel=0.02)
    fleet.wait(5)
    assert fleet.held_mw(answer.end - timedelta(seconds=1)) <= answer.target_mw
    fleet.assert_kept()
    fleet.wait(20)
    assert len(fleet.ask(api.GetStatus()).sites) == 2
    assert fleet.ask(api.GetTie(), site=2).fleet is None
    fleet.ask(joining)
    fleet.wait(5)
    assert fleet.ask(api.GetOffer()).baseline_mw == pytest.approx(3 * LOAD_MW, rel=0.02)
    assert len(fleet.limits_mw("later")) == 2


def test_a_site_that_is_forced_out_counts_at_its_peak(fleet):
    fleet.accepted(drop_mw=0.04, hold_s=30)
    fleet.ask(api.LeaveSite("site-1", force=True))
    fleet.wait(3)
    first_mw, none, _ = fleet.limits_mw()
    assert none is None and first_mw < LOAD_MW - 0.02
    fleet.assert_kept()


def set_calendars(fleet, ahead_s):
    fleet.set_calendars(0, ahead_s)
    fleet.wait(5)


@pytest.mark.parametrize("ahead_s", [-0.4, 0.4])
def test_a_hold_is_widened_by_the_difference_between_calendars(fleet, ahead_s):
    set_calendars(fleet, ahead_s)
    answer, ahead = fleet.accepted(drop_mw=0.06), timedelta(seconds=ahead_s)
    [held] = fleet.holds(0)
    assert held.due - ahead <= answer.due and answer.end <= held.end - ahead


def test_a_site_whose_clock_is_far_off_takes_no_share(fleet):
    set_calendars(fleet, 2.0)
    fleet.accepted(drop_mw=0.03)
    assert fleet.limits_mw()[0] is None
    assert "clock" in fleet.ask(api.GetStatus()).sites[0].fault


def test_no_verdict_waits_for_a_site_that_was_forced_out_during_an_amendment(fleet):
    fleet.accepted(drop_mw=0.02, hold_s=30)
    fleet.wait(12)
    fleet.cut(1)
    amending = fleet.send(api.AmendEvent("e", 1, drop_mw=0.04))
    fleet.wait(0.3)
    fleet.ask(api.LeaveSite("site-1", force=True))
    fleet.wait(45)
    event = fleet.ask(api.GetEvent("e"))
    assert amending and event.revision == 1 and event.verdict != "pending"


def test_a_late_copy_neither_brings_a_site_back_nor_removes_it_again(fleet):
    joining = fleet.fleet.leader().core.state.sites["site-2"].credentials
    leaving = api.LeaveSite("site-2", force=True)

    def sites_after(request, key):
        fleet.send(request, call=Call(key, fleet.world.calendar(60).timestamp()))
        fleet.wait(0.5)
        return len(fleet.ask(api.GetStatus()).sites)

    steps = (leaving, "a"), (joining, "b"), (leaving, "a"), (leaving, "c"), (joining, "b")
    assert [sites_after(*step) for step in steps] == [2, 3, 3, 2, 2]


def test_a_late_message_does_not_untie_a_site(fleet):
    late = api.TieSite(fleet.fleet.site.name, "site-0", (0, 0, 0), 0, tied=False)
    assert fleet.ask(late, site=0, role="fleet").fleet == fleet.fleet.site.name


def test_a_withdrawal_does_not_bind_a_later_log_of_the_fleet(fleet):
    earlier = hold(fleet, "fleet:of-a-lost-log")
    assert earlier.id in share(fleet, earlier, version=(1, 1, 1)).held
    fleet.ask(api.WithdrawShare("x"), site=0)
    assert share(fleet, hold(fleet), version=(1, 1, 2)).withdrawn
    fleet.wait(2)
    fleet.accepted("x", drop_mw=0.06)
    assert all(fleet.limits_mw("x"))


def test_nor_the_next_fleet_that_the_site_joins(fleet):
    share(fleet, hold(fleet))
    fleet.cut(0)
    fleet.ask(api.WithdrawShare(), site=0)
    fleet.ask(api.TieSite("next", "east", (1, 1, 1), 0, True), site=0, role="fleet")
    request = api.SetShare("next", "east", "x", (1, 1, 2), (hold(fleet, "fleet:next"),))
    assert "fleet:next" in fleet.ask(request, site=0, role="fleet").held
