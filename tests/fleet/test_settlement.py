"""A fleet claims the energy that a site would claim for the same requests."""

import pytest

from tests.fleet.live import LOAD_MW, LiveFleet
from wattlease.model import api


@pytest.mark.parametrize("later_s", [0, 0.5])
def test_overlapping_events_claim_each_watt_hour_once(later_s):
    """Warming up takes whole half seconds, so in one case the windows end exactly on a sample."""
    fleet = LiveFleet((1, 1))
    fleet.wait(later_s)
    requests = [fleet.request(name, drop_mw=mw) for name, mw in (("a", 0.02), ("b", 0.03))]
    answer, _ = map(fleet.ask, requests)
    fleet.wait(37)
    first, second = (fleet.ask(api.GetTrace(name)).figures.delivered_mwh for name in "ab")
    true_mw = answer.baseline_mw - fleet.power_mw(answer.due, answer.end).mean()
    assert first == pytest.approx(0.02 * 15 / 3600, rel=0.02)
    assert first + second == pytest.approx(true_mw * 15 / 3600, rel=0.02)


def test_a_limit_claims_nothing_for_load_that_had_ended_before_its_start():
    fleet = LiveFleet((1, 1))
    fleet.accepted(limit_mw=0.11, notice_s=25, hold_s=5)
    for job in fleet.sites[0].genesis.running[:5]:
        for site in (0, 1):
            fleet.ask(api.CancelJob(job.id), site=site)
    fleet.wait(52)
    figures = fleet.ask(api.GetTrace("e")).figures
    assert figures.mean_mw < 1.3 * LOAD_MW
    assert figures.counted_from_mw == pytest.approx(figures.mean_mw, rel=0.02)


def lose_the_fleets_controllers(fleet):
    for controller in fleet.fleet.controllers:
        controller.kill()
        fleet.world.after(42, controller.revive)


def cut_the_site_off(fleet):
    fleet.cut(0)
    fleet.world.after(42, fleet.heal)


@pytest.mark.parametrize("blind", [lose_the_fleets_controllers, cut_the_site_off])
def test_nor_does_it_if_the_fleet_could_not_see_that_load_end(blind):
    fleet = LiveFleet((1,))
    fleet.accepted(limit_mw=0.06, notice_s=25, hold_s=5)
    for job in fleet.sites[0].genesis.running[:5]:
        fleet.ask(api.CancelJob(job.id), site=0)
    blind(fleet)
    fleet.wait(55)
    figures = fleet.ask(api.GetTrace("e")).figures
    assert figures.counted_from_mw == pytest.approx(figures.mean_mw, rel=0.02)


def test_nor_for_a_site_that_took_no_share_and_was_out_of_reach_at_the_start():
    fleet = LiveFleet((1, 1))
    fleet.cut(0)
    fleet.accepted(limit_mw=0.13, notice_s=25, hold_s=5)
    for job in fleet.sites[0].genesis.running[:5]:
        fleet.ask(api.CancelJob(job.id), site=0)
    fleet.world.after(30, fleet.heal)
    fleet.wait(65)
    left_mw = fleet.power_mw(fleet.world.calendar(-2), fleet.world.calendar()).mean()
    assert fleet.ask(api.GetTrace("e")).figures.counted_from_mw == pytest.approx(left_mw, rel=0.02)


@pytest.mark.parametrize("cut", [False, True], ids=["with_a_share", "with_none"])
def test_nor_for_load_that_ended_while_a_sites_own_event_held_it_down(cut):
    fleet = LiveFleet((1, 1))
    own = api.EventRequest("own", 10, 22, drop_mw=0.003)
    assert fleet.ask(api.SubmitEvent(own), site=0).result == "accepted"
    if cut:
        fleet.cut(0)
    fleet.accepted(limit_mw=0.13, notice_s=25, hold_s=5)
    fleet.heal()
    for job in fleet.sites[0].genesis.running[:5]:
        fleet.ask(api.CancelJob(job.id), site=0)
    fleet.wait(65)
    left_mw = fleet.power_mw(fleet.world.calendar(-2), fleet.world.calendar()).mean()
    assert fleet.ask(api.GetTrace("e")).figures.counted_from_mw == pytest.approx(left_mw, rel=0.02)
