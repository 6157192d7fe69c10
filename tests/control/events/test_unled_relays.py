"""A relay that has lost the leader fires what is owed, and more only if no relay knows better."""

import pytest

from tests.control.events.test_reserves import book, highest_mw, kill_controllers
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from wattlease.model import api
from wattlease.model.triggers import Trigger

SMALL_MW, LARGE_MW = 0.01, 0.05


@pytest.fixture
def live():
    live = LiveSite(21)  # The fewest that can sell both.
    for name, mw in (("small", SMALL_MW), ("large", LARGE_MW)):
        assert book(live, name, mw, hold_s=5).result == "accepted"
    live.wait(2)
    return live


def cut_from_controllers(live, relay):
    for controller in live.cluster.controllers:
        ways = (relay.name, controller.name), (controller.name, relay.name)
        live.cluster.network.blocked.update(ways)
    live.wait(8)


def trigger_at(live, relay):
    """The small reserve's trigger reaches only this relay."""
    arm = min(relay.core.arms(now := relay.clock.read()), key=lambda arm: arm.full_w)
    trigger = Trigger(arm.reserve, arm.firing, 1.0, live.world.calendar().timestamp())
    relay.call(relay.life, relay.core.receive, relay.name, trigger, now)


def deepest_fall_mw(live, for_s):
    before_mw, since = live.power_mw(), live.world.calendar()
    live.wait(for_s)
    return before_mw - live.window_mw(since, live.world.calendar()).min()


@pytest.mark.parametrize("heals", [False, True])
def test_one_that_is_cut_off_leaves_the_next_reserve_its_load(live, heals):
    cut_from_controllers(live, live.cluster.relays[1])
    before_mw, since = live.power_mw(), live.world.calendar()
    live.ask(api.CallReserve("small", "c"))
    if heals:
        live.cluster.network.blocked.clear()
    live.wait(5)
    assert SMALL_MW < before_mw - live.window_mw(since, live.world.calendar()).min() < 3 * SMALL_MW
    assert_delivers(live, "large")


def test_one_that_wakes_to_the_trigger_of_a_released_firing_lowers_nothing(live):
    stalled = live.cluster.relays[1]
    live.cluster.network.cut[stalled.name] += 1
    live.ask(api.CallReserve("small", "c"))
    live.wait(9)
    assert live.ask(api.GetReserve("small")).firings[0].released_at
    live.cluster.network.cut.clear()
    trigger_at(live, stalled)
    assert deepest_fall_mw(live, 4) < 0.1 * SMALL_MW


def test_a_trigger_that_only_the_cut_off_one_gets_is_delivered_by_the_other(live):
    cut_from_controllers(live, live.cluster.relays[1])
    before_mw = live.power_mw()
    trigger_at(live, live.cluster.relays[1])
    assert deepest_fall_mw(live, 0.35) > SMALL_MW
    assert highest_mw(live, 5) < before_mw - 0.95 * SMALL_MW
    assert live.power_mw() > before_mw - 3 * SMALL_MW


@pytest.mark.parametrize(("lost", "within_s"), [("the other relay", 0.8), ("the leader", 0.3)])
def test_it_fires_every_rung_if_nobody_knows_better(live, lost, within_s):
    cut_from_controllers(live, live.cluster.relays[1])
    if lost == "the leader":
        kill_controllers(live)
        live.wait(4)
    else:
        live.cluster.relays[0].kill()
    trigger_at(live, live.cluster.relays[1])
    assert deepest_fall_mw(live, within_s) > SMALL_MW + LARGE_MW


def restart_relays_with_no_leader(live):
    kill_controllers(live)
    for relay in live.cluster.relays:
        relay.kill()
        relay.revive()
    live.wait(2)


def test_relays_that_restart_with_no_leader_still_fire(live):
    restart_relays_with_no_leader(live)
    for relay in live.cluster.relays:
        trigger_at(live, relay)
    assert deepest_fall_mw(live, 0.8) > SMALL_MW + LARGE_MW


@pytest.mark.parametrize("cancelled", [False, True])
def test_and_still_meet_a_booking_that_stands(cancelled):
    live = LiveSite()
    event = live.event("e", 2, 5, notice_s=20, drop_mw=0.06)
    live.wait(1)
    if cancelled:
        live.ask(api.CancelEvent("e"))
    live.wait(1)
    restart_relays_with_no_leader(live)
    live.wait(24)
    assert (live.window_mw(event.due, event.end).max() <= event.target_mw) != cancelled
    assert bool(live.cluster.samples[-1].paused_servers) != cancelled
