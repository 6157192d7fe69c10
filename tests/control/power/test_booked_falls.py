"""Bookings that servers keep by their own clocks, and sites that ride through outages."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

RIDING = {"ride_through_s": 90}


def everything(live):
    return [*live.cluster.controllers, *live.cluster.relays]


def kill(processes):
    for each in processes:
        each.kill()


def caps_w(live):
    return [server.oracle.cap_w for server in live.cluster.servers]


@pytest.mark.parametrize("layout", [{}, RIDING, {"ramp_mw_per_min": 0.2}])
@pytest.mark.parametrize(("hall", "dead_s"), [(None, 2), (None, 60), ("1", 2)])
def test_a_booking_is_met_with_every_controller_and_relay_dead(layout, hall, dead_s):
    live = LiveSite(40, layout={"halls": 2} | layout)
    event = live.event("e", 10, 20, notice_s=70, drop_mw=0.05 if hall else 0.11, hall=hall)
    live.wait(dead_s)
    kill(everything(live))
    live.wait(100 - dead_s)
    assert live.window_mw(event.due, event.end, hall).max() < event.target_mw
    assert live.cluster.samples[-1].paused_servers < (18 if hall else 36)


def test_so_is_one_that_was_accepted_half_a_second_before():
    live = LiveSite(20)
    event = live.event("e", 10, 20, notice_s=20, drop_mw=0.06)
    live.wait(0.5)
    kill(everything(live))
    live.wait(50)
    assert live.window_mw(event.due, event.end).max() < event.target_mw


def test_a_booking_is_met_though_every_agent_has_restarted_since():
    live = LiveSite(20)
    event = live.event("e", 10, 20, notice_s=40, drop_mw=0.06)
    live.wait(2)
    kill([*everything(live), *(agents := [x.agent for x in live.cluster.servers])])
    live.wait(10)
    for agent in agents:
        agent.revive()
    live.wait(60)
    assert live.window_mw(event.due, event.end).max() < event.target_mw


def test_a_new_leader_keeps_the_falls_of_a_booking_and_clears_those_of_a_cancelled_one():
    live = LiveSite(20, layout=RIDING)
    live.event("gone", 10, 10, notice_s=20, drop_mw=0.06)
    kept = live.event("kept", 10, 20, notice_s=50, drop_mw=0.06)
    live.wait(2)
    live.ask(api.CancelEvent("gone"))
    live.cluster.leader().kill()
    live.wait(5)
    kill(everything(live))
    before_w = caps_w(live)
    live.wait(42)
    assert caps_w(live) == before_w
    live.wait(32)
    assert live.window_mw(kept.due, kept.end).max() < kept.target_mw


@pytest.mark.parametrize("lost", ["controllers", "relays"])
def test_an_outage_within_the_ride_through_changes_nothing(lost):
    live = LiveSite(20, layout=RIDING)
    before_w, before = caps_w(live), live.ask(api.GetOffer())
    kill(processes := getattr(live.cluster, lost))
    for second in range(85):
        live.wait(1)
        assert caps_w(live) == before_w
        if second == 80:
            for each in processes:
                each.revive()
    after = live.ask(api.GetOffer())
    assert after.baseline_mw == pytest.approx(before.baseline_mw, rel=0.01)
    assert [x.firm_mw for x in after.firm] == [
        pytest.approx(x.firm_mw, rel=0.02) for x in before.firm
    ]


def test_after_the_ride_through_the_site_falls_to_its_safe_caps_within_the_ramp_limit():
    live = LiveSite(40, layout={"ride_through_s": 20, "ramp_mw_per_s": 0.008})
    before_mw, start = live.power_mw(), live.world.calendar(0)
    kill(everything(live))
    live.wait(23)
    assert live.power_mw() == pytest.approx(before_mw, rel=0.005)
    live.wait(30)
    assert set(caps_w(live)) == {4650}
    power_mw = live.window_mw(start, live.world.calendar(0))
    each_second = round(len(power_mw) / 53)
    assert np.max(power_mw[:-each_second] - power_mw[each_second:]) < 0.008


def test_a_ride_through_ends_early_enough_for_a_glide():
    live = LiveSite(40, layout={"ride_through_s": 600, "ramp_mw_per_min": 0.04})
    event = live.event("e", 10, 20, notice_s=300, drop_mw=0.05)
    live.wait(8)
    kill(everything(live))
    live.wait(325)
    assert live.window_mw(event.due, event.end).max() < event.target_mw
    power_mw = live.window_mw(live.world.calendar(-330), event.end)
    seconds = live.cluster.samples[-1].t_s - live.cluster.samples[0].t_s
    each_minute = round(60 * len(live.cluster.samples) / seconds)
    assert np.max(power_mw[:-each_minute] - power_mw[each_minute:]) < 0.04


@pytest.mark.parametrize("back_for_s", [1, 3])
def test_a_leader_that_has_yet_to_hear_its_servers_takes_no_floor_out_of_their_paths(back_for_s):
    live = LiveSite(20)
    event = live.event("e", 10, 20, notice_s=45, drop_mw=0.07)
    live.wait(2)
    kill(everything(live))
    live.wait(3)
    for processes, wait_s in (live.cluster.controllers, 8), (live.cluster.relays, back_for_s):
        for each in processes:
            each.revive()
        live.wait(wait_s)
    kill(everything(live))
    live.wait(65)
    assert live.window_mw(event.due, event.end).max() < event.target_mw


@pytest.mark.parametrize(("layout", "busy_w"), [({"ride_through_s": 600}, 6100), ({}, 4000)])
def test_a_job_that_a_silent_server_has_floored_is_among_those_that_are_lent_time(layout, busy_w):
    work = replace(WORK, busy_w=busy_w)
    live = LiveSite(layout=layout, workloads=(work,), jobs=(JobGroup("work", 20, pause="default"),))
    live.take_offer("e", 2, hold_s=10, notice_s=20)
    live.wait(2)
    live.cluster.network.cut[(deaf := live.cluster.servers[0]).name] += 1
    live.wait(70)
    assert deaf.agent.hardware.share() < 0.5
    [job] = live.ask(api.ListJobs(affected=True)).items
    assert list(job.servers) == [deaf.name] and "silent" in job.why
