"""Sensors that are slow or silent make no firing late, and repeat none."""

from copy import deepcopy

from tests.control.events.test_recovery_hold import until
from tests.control.events.test_reserves import book, highest_mw
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import GridSettings

MW, FALL_S, BACK_S = 0.02, 5, 30
GRID = GridSettings(
    frequency=((FALL_S, 50), (FALL_S + 0.5, 49.7), (BACK_S - 0.1, 49.7), (BACK_S + 0.2, 50))
)


def silence(live, monkeypatch):
    for meter in live.cluster.sensors.meters.values():
        monkeypatch.setattr(meter, "read_hz", lambda _: None)


def fired_and_then_unread(monkeypatch, **terms):
    live = LiveSite(grid=GRID)
    assert book(live, "r", MW, hold_s=5, trigger_hz=49.8, **terms).result == "accepted"
    before_mw = live.power_mw()
    until(live, FALL_S + 3)
    silence(live, monkeypatch)
    return live, before_mw - 0.95 * MW


def test_a_fall_that_goes_unread_for_a_while_is_one_firing(monkeypatch):
    live, most_mw = fired_and_then_unread(monkeypatch)
    assert highest_mw(live, 12) < most_mw
    monkeypatch.undo()
    assert highest_mw(live, BACK_S - live.world.t_s) < most_mw
    live.wait(3)
    [firing] = live.ask(api.GetReserve("r")).firings
    assert firing.released_at


def test_the_hold_after_an_unread_recovery_counts_from_the_first_good_reading(monkeypatch):
    live, most_mw = fired_and_then_unread(monkeypatch, recovered_s=10)
    until(live, BACK_S + 1)
    monkeypatch.undo()
    assert highest_mw(live, 10) < most_mw
    live.wait(3)
    assert live.ask(api.GetReserve("r")).firings[0].released_at


def test_a_new_leader_holds_an_unread_fall_too(monkeypatch):
    live, most_mw = fired_and_then_unread(monkeypatch)
    for node in (*live.cluster.relays, live.cluster.leader()):
        node.kill()
        node.revive()
    assert highest_mw(live, BACK_S - live.world.t_s) < most_mw


def test_sensors_that_stay_dead_do_not_hold_the_site_down_for_ever(monkeypatch):
    monkeypatch.setattr("wattlease.control.events.low_frequency.UNREAD_S", 20.0)
    live, _ = fired_and_then_unread(monkeypatch)
    live.wait(25)
    assert live.ask(api.GetReserve("r")).firings[0].released_at


def test_no_reserve_is_sold_that_its_slowest_sensor_would_fire_late():
    sections = deepcopy(LiveSite(2, grid=GRID).cluster.site.sections)
    next(iter(sections["devices"]["frequency"]["meters"].values()))["refresh_s"] = 0.5
    live = LiveSite(sections=sections, grid=GRID)
    refused = book(live, "quick", MW, trigger_hz=49.8)
    assert (refused.result, refused.feasible_mw) == ("refused", 0) and "sensor" in refused.reason
    assert book(live, "slower", MW, deadline_s=2.5, trigger_hz=49.8).result == "accepted"
    assert book(live, "called", MW).result == "accepted"
