"""An offer's table adds up to its baseline, and an offer of 0 names its true cause."""

from datetime import timedelta

import pytest
from rich.console import Console

from tests.control.live import LiveSite
from wattlease.cli.offer import render
from wattlease.cli.wording import power
from wattlease.control.power import hindrances
from wattlease.model import api
from wattlease.model.privacy import visible
from wattlease.model.reserves import ReserveRequest
from wattlease.model.rollout import Rollout
from wattlease_lab.scenario.schema import JobGroup

HOUR = timedelta(hours=1)


def parts_mw(offer, deadline_s=10):
    """Checks every deadline's table, and gives one by cause."""
    for firm in (*offer.firm, *offer.rehearsal):
        sizes = [limit.mw for limit in firm.limits]
        assert firm.firm_mw + sum(sizes) == pytest.approx(offer.baseline_mw, abs=2e-5)
        ranked = [x.mw for x in firm.limits if x.cause != "beyond_baseline"]
        assert ranked == sorted(ranked, reverse=True)
        assert {x.cause for x in firm.limits if x.mw < 0} <= {
            "parked",
            "to_come",
            "beyond_baseline",
        }
        assert all(limit.what and limit.remedy for limit in firm.limits)
    [firm] = (each for each in offer.firm if each.deadline_s == deadline_s)
    return {limit.cause: limit.mw for limit in firm.limits}


def both(live):
    return live.ask(api.GetOffer()), live.ask(api.GetReserveOffer())


@pytest.mark.parametrize(
    ("job", "cause"),
    [({}, "least_run"), ({"pausable": False}, "only_caps"), ({"least_speed": 0.9}, "least_speed")],
)
def test_jobs_count_under_what_holds_them_up(job, cause):
    live = LiveSite(20, jobs=(JobGroup("work", 20, **job),))
    for offer in both(live):
        found_mw = parts_mw(offer)
        assert found_mw.keys() & {"least_run", "only_caps", "least_speed"} == {cause}
        assert found_mw["idle"] == pytest.approx(live.snapshot().inventory.idle_w.sum() / 1e6, 0.02)
        assert "booked" not in found_mw


def test_a_longer_deadline_frees_the_part_that_it_is_said_to():
    offer = LiveSite(20).ask(api.GetOffer())
    soon_mw, later_mw = parts_mw(offer, 1), parts_mw(offer, 10)
    assert later_mw.get("deadline", 0) < 0.05 * soon_mw["deadline"]
    assert parts_mw(offer, 600)["parked"] < 0


def test_a_hall_and_a_rack_add_up_too():
    live = LiveSite(20)
    node = live.ask(api.ListNodes()).items[0]
    for request in api.GetOffer(node.hall), api.GetOffer(node.hall, rack=node.rack):
        assert parts_mw(live.ask(request))["idle"] > 0


def test_a_reserve_blames_other_bookings_only_if_there_are_any():
    live = LiveSite(20)
    offer = live.ask(api.GetReserveOffer())
    assert parts_mw(offer)["dips"] > 0
    assert not any("other events" in firm.limited_by for firm in offer.firm)
    start = live.world.calendar(0)
    reserve = ReserveRequest("fast", offer.firm[-1].firm_mw / 2, start, start + HOUR, 10, 60)
    assert live.ask(api.BookReserve(reserve)).result == "accepted"
    for offer in both(live):
        assert parts_mw(offer)["booked"] >= reserve.mw
    assert "other events or reserves" in offer.firm[-1].limited_by


def test_after_an_event_a_reserve_waits_for_its_load():
    live = LiveSite(20)
    live.assert_kept(live.take_offer("past", 10, hold_s=20))
    offer = live.ask(api.GetReserveOffer())
    assert parts_mw(offer)["returning"] > 0
    assert hindrances.RETURNING.remedy in offer.firm[-1].limited_by
    assert "other events" not in offer.firm[-1].limited_by


def test_another_programmes_drop_is_a_part():
    live = LiveSite(20)
    drop_mw = live.ask(api.GetOffer()).firm[2].firm_mw / 4
    assert live.event("a", 10, hold_s=600, drop_mw=drop_mw, programme="a").result == "accepted"
    assert parts_mw(live.ask(api.GetOffer(programme="b")))["programmes"] == pytest.approx(drop_mw)


@pytest.mark.parametrize(
    ("terms", "chief"),
    [
        ({"jobs": ()}, hindrances.NO_JOBS),
        ({"jobs": (JobGroup("work", 20, least_speed=1.0),)}, hindrances.LEAST_SPEED),
        ({"changeable": True, "control": Rollout()}, hindrances.SHADOW),
    ],
)
def test_nothing_on_offer_begins_with_its_chief_cause(terms, chief):
    live = LiveSite(20, **terms)
    for offer in both(live):
        [firm] = (each for each in offer.firm if each.deadline_s == 10)
        assert firm.firm_mw == 0 and parts_mw(offer)[chief.cause] > 0
        assert firm.limited_by.startswith(chief.remedy.before(f"the chief cause is {chief.what}"))
    assert live.event("any", 10, drop_mw=0.01).reason.startswith(chief.remedy.before("within"))


def test_the_command_and_the_grid_are_shown_the_table():
    offer = LiveSite(20).ask(api.GetOffer())
    assert visible(offer, "grid").firm[0].limits == offer.firm[0].limits
    console = Console(width=300, record=True)
    console.print(render(offer))
    lines = console.export_text().splitlines()
    for limit in offer.firm[0].limits:
        assert any(limit.what in x and power(limit.mw) in x and limit.remedy in x for x in lines)
