"""Promises that rest on something which can change after they are made, or was never so."""

import pytest

from tests.control.events import test_reserve_timing as timing
from tests.control.events.test_frequency_sensors import GRID
from tests.control.events.test_rearming import beside_another, call_while_recovering
from tests.control.events.test_reserves import book, take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from tests.known.marks import known, setting_up
from wattlease.model import api
from wattlease_lab.plant import server as plant_server
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("its load is not back")
def test_a_reserve_is_whole_while_it_recovers():
    live = LiveSite(layout={"ramp_mw_per_s": 0.02})
    with setting_up():
        take_offer(live, "r", hold_s=12)
        live.wait(2)
        assert_delivers(live, "r")
        live.wait(2)
        assert live.ask(api.GetReserve("r")).state == "recovering"
    assert_delivers(live, "r")


def test_one_that_follows_the_frequency_leaves_another_whole_while_it_recovers():
    with setting_up():
        live = beside_another(GRID, trigger_hz=49.8, full_hz=49.5)
        call_while_recovering(live, 1)
        live.wait(12)
    assert_delivers(live, "other")


def test_a_reserve_is_in_time_though_the_relays_have_slowed():
    live = LiveSite()
    with setting_up():
        mw = take_offer(live, "r", deadline_s=0.5)
        timing.delay_orders(live, 0.4)
    timing.assert_delivers(live, mw, 0.5)


@known("no reading shows in time how slowly fans follow a cap")
def test_a_whole_offer_by_caps_is_kept_though_fans_lag():
    physics = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0, true_tail_share=0.2)
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),), physics=physics)
    with setting_up():
        live.wait(30)
        event = live.take_offer("e", 5, hold_s=10)
    live.wait(16)
    assert live.window_mw(event.due, event.end).mean() <= event.target_mw


@known("a silent server counts at its safe cap")
def test_an_offer_is_kept_though_a_server_was_released_by_force():
    physics = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0)
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),), physics=physics)
    with setting_up():
        released = live.cluster.servers[0]
        released.agent.kill()
        released.guard.kill()
        released.oracle.check = lambda *_: None  # No lease binds it any more.
        live.cluster.plant.physics.reset(0)
        live.wait(30)
        event = live.take_floor("e", 20, hold_s=10)
    live.wait(31)
    assert live.window_mw(event.due, event.end).mean() <= event.target_mw


@known("only a first checkpoint is held back")
def test_a_checkpoint_that_grows_leaves_the_room_that_promised_parking_needs(monkeypatch):
    jobs, content = (JobGroup("work", 8, checkpoint_gb=10),), plant_server.shard_content

    def grown(job, rank, progress_s, size):
        is_growing = job == live.leader.ledger.job_named["growing"].number
        return content(job, rank, progress_s, 800 if is_growing else size)  # 10 bytes are 1 GB.

    live = LiveSite(9, layout={"byte_scale": 1e-8}, jobs=jobs)
    with setting_up():
        live.submit("growing", checkpoint="api", checkpoint_gb=1, pause="never")
        live.wait(30)
        live.ask(api.CheckpointJob("growing"))
        live.wait(10)
        for disk in (store.disk for store in live.cluster.stores):
            disk.capacity_bytes = disk.used_bytes() + round(85 * disk.bytes_per_gb)
        live.wait(5)
        taken = live.take_offer("e", 120)
        monkeypatch.setattr(plant_server, "shard_content", grown)
        live.ask(api.CheckpointJob("growing"))
    live.assert_kept(taken)


@known("room is kept only for a firing's least hold")
def test_a_later_reserve_is_whole_though_calls_prolong_a_firing_that_began_in_an_event():
    live = LiveSite(10)
    with setting_up():
        assert book(live, "long", 0.006, hold_s=20).result == "accepted"
        assert live.event("e", 10, 15, drop_mw=0.018).result == "accepted"
        take_offer(live, "later", 0.95, from_s=180)
        live.wait(22)
        for number in range(11):
            live.ask(api.CallReserve("long", f"call {number}"))
            live.wait(15)
    assert_delivers(live, "later")
