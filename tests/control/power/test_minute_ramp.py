"""`ramp_mw_per_min` on a small simulated site, judged by its plant's true power."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.checks.minute_ramp import largest_change
from wattlease_lab.record import DrillRecord, MeterTrace
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = pytest.mark.full

LIMIT_MW = 0.02
FULL_MW, SAFE_MW = 0.122, 0.093
"""So the site needs over two minutes to fall to its safe caps."""


def gentle_site(halls=1, mw_per_min=LIMIT_MW, **tables):
    layout = {"ramp_mw_per_min": mw_per_min, "halls": halls}
    live = LiveSite(layout=layout, physics=PhysicsSettings(cap_stuck_share=0), **tables)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
    return live


def largest_change_mw(live):
    meter = MeterTrace.from_rows([sample.values() for sample in live.cluster.samples])
    return largest_change(DrillRecord(meter, []), LIMIT_MW).counted_mw


def kill(processes):
    for process in processes:
        process.kill()


def revive(processes):
    for process in processes:
        process.revive()


@pytest.mark.parametrize("jobs", [JobGroup("work", 20), JobGroup("work", 1, nodes=20)])
def test_with_no_controller_it_falls_as_status_said_and_climbs_back_within_the_limit(jobs):
    live = gentle_site(jobs=(jobs,))
    fall = live.status().leaderless_fall
    kill(live.cluster.controllers)
    live.wait(4 + fall.within_s / 2)
    assert FULL_MW - live.power_mw() == pytest.approx(fall.mw / 2, rel=0.15)
    live.wait(6 + fall.within_s / 2)
    assert live.power_mw() == pytest.approx(SAFE_MW)
    revive(live.cluster.controllers)
    live.wait(150)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
    assert largest_change_mw(live) <= LIMIT_MW


def test_restarting_every_agent_drops_nothing():
    live = gentle_site()
    kill(agents := [server.agent for server in live.cluster.servers])
    live.wait(2)
    revive(agents)
    live.wait(20)
    assert min(x.site_w for x in live.cluster.samples if x.t_s > 0) > 0.99e6 * FULL_MW


def test_a_booked_event_is_spread_over_the_time_that_it_needs_through_a_failover():
    live = gentle_site()
    answer = live.event("e", 10, hold_s=10, notice_s=170, drop_mw=0.025)
    live.wait(35)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
    live.wait(70)
    live.cluster.leader().kill()
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


def test_an_event_with_too_little_time_uses_all_of_it():
    live = gentle_site()
    answer = live.event("e", 54, hold_s=5, drop_mw=0.025)
    live.wait(21)
    assert FULL_MW - live.power_mw() == pytest.approx(0.0125, abs=0.003)
    live.assert_kept(answer)


def test_a_glide_that_ends_in_throttles_keeps_its_pace_to_the_end():
    live = gentle_site(halls=2, jobs=(JobGroup("work", 20, pause="default"),))
    live.assert_kept(live.event("e", 200, hold_s=10, drop_mw=0.04))
    assert largest_change_mw(live) <= 0.88 * LIMIT_MW


def test_two_halls_events_share_the_pace():
    live = gentle_site(halls=2)
    terms = {"hold_s": 10, "notice_s": 130, "drop_mw": 0.012}
    for answer in [live.event(f"e{hall}", 10, hall=hall, **terms) for hall in "01"]:
        live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize(
    ("drop_mw", "hall", "time_s"), [(0.008, None, 45), (0.01, "1", 60), (0.045, None, 230)]
)
def test_a_booked_event_is_met_gently_with_every_controller_dead(drop_mw, hall, time_s):
    live = gentle_site(halls=2)
    answer = live.event("e", time_s, hold_s=10, hall=hall, drop_mw=drop_mw)
    live.wait(5)
    kill(live.cluster.controllers)
    live.wait(time_s + 20)
    assert live.window_mw(answer.due, answer.end, hall).max() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_steep_booking_is_met_with_every_controller_dead_and_takes_little_more():
    live = gentle_site(mw_per_min=0.016)
    answer = live.event("e", 25, hold_s=5, drop_mw=0.015)
    live.wait(2)
    kill(live.cluster.controllers)
    live.wait(30)
    power_mw = live.window_mw(answer.due, answer.end)
    assert answer.target_mw - 0.006 < power_mw.min() <= power_mw.max() <= answer.target_mw


def test_each_leader_counts_a_cut_off_servers_lease_to_its_end():
    live = gentle_site()
    server = live.cluster.servers[int(np.argmax(live.leader.server_table.graces.extra_s))]
    live.cluster.network.cut.update([server.name])
    for second in range(200):
        live.wait(1)
        if second == 30:
            live.cluster.leader().kill()
            live.wait(3)
        if server.oracle.cap_w == server.kind.min_cap_w:
            break
        view = live.leader.view()
        assert view.lapse_at[server.index] > view.now
    assert 110 < second < 135


def test_the_log_allows_for_the_long_leases_until_they_have_ended():
    live = gentle_site(changeable=True)
    longest_s = live.site_in_force().longest_grace_s
    assert live.apply(ramp_mw_per_min=None).applied
    live.wait(longest_s)
    assert live.site_in_force().longest_grace_s == longest_s > 0
    live.wait(20)
    assert live.site_in_force().longest_grace_s == 0
    kill(live.cluster.controllers)
    live.wait(10)
    assert live.power_mw() == pytest.approx(SAFE_MW, rel=0.02)


def test_another_schedulers_starts_wait_for_the_minute_too():
    live = LiveSite(
        sections={"slurm": {}}, layout={"ramp_mw_per_min": LIMIT_MW}, jobs=(JobGroup("work", 5),)
    )
    live.ask(api.ReportOccupancy([]))
    assert live.status().holding_starts
    granted = [live.ask(api.ReserveStart("work", 1)).granted for _ in range(5)]
    assert granted[0] and sum(granted) * 0.0035 < LIMIT_MW / 2


def test_control_off_in_an_event_lets_the_site_go_within_the_limit():
    live = gentle_site(changeable=True)
    live.event("e", 90, hold_s=600, drop_mw=0.015)
    live.wait(95)
    assert live.ask(api.SetControl(False, breaking=("e",))).applied
    live.wait(90)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
    assert largest_change_mw(live) <= LIMIT_MW


def test_maintenance_that_ends_with_no_controller_ends_the_leases_in_turn():
    live = gentle_site()
    live.ask(api.StartMaintenance(live.world.calendar(100)))
    live.wait(3)
    kill(live.cluster.controllers)
    live.wait(95)
    assert live.power_mw() == pytest.approx(FULL_MW, rel=0.01)
    live.wait(140)
    assert live.power_mw() == pytest.approx(SAFE_MW)
    assert largest_change_mw(live) <= LIMIT_MW


def freeze_agents(live, for_s):
    """Servers that are only cut off would keep the booking by their paths."""
    for server in live.cluster.servers:
        server.agent.freeze()
    live.wait(for_s)
    for server in live.cluster.servers:
        server.agent.thaw()


def test_servers_that_come_back_inside_a_window_catch_up_within_the_limit():
    live = gentle_site()
    answer = live.event("e", 230, hold_s=200, drop_mw=0.05)
    live.wait(100)
    freeze_agents(live, 135)
    live.wait(10)
    assert live.status().at_risk
    live.wait(90)
    assert live.power_mw() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW


def test_servers_that_were_only_cut_off_have_nothing_to_catch_up():
    live = gentle_site()
    answer = live.event("e", 230, hold_s=200, drop_mw=0.05)
    live.wait(100)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.wait(135)
    live.cluster.network.cut.clear()
    live.wait(10)
    assert not live.status().at_risk
    live.wait(90)
    assert live.window_mw(answer.due, answer.end).max() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW


def silence_hall(live, hall):
    live.cluster.network.cut.update(x.name for x in live.cluster.site.servers if x.hall == hall)


@pytest.mark.parametrize("in_shadow", [True, False])
def test_a_silent_hall_does_not_hold_back_another_halls_event(in_shadow):
    live = gentle_site(halls=2, changeable=True)
    if in_shadow:
        assert live.ask(api.SetControl(False, hall="0")).applied
        live.wait(8)
    silence_hall(live, "0")
    live.wait(15)
    if not in_shadow:  # Its ending leases take half of the pace.
        assert live.event("quick", 60, hall="1", drop_mw=0.0135).result == "refused"
    live.assert_kept(live.event("e", 60 if in_shadow else 130, hold_s=10, hall="1", drop_mw=0.0135))
    assert largest_change_mw(live) <= LIMIT_MW


def test_nor_does_it_hold_back_a_steep_one():
    live = gentle_site(halls=2)
    silence_hall(live, "0")
    live.wait(15)
    live.assert_kept(live.event("e", 55, hold_s=10, hall="1", drop_mw=0.0135))


def event_with_half_silent(silent_s, failover):
    live = gentle_site(halls=2)
    silence_hall(live, "0")
    live.wait(silent_s)
    answer = live.event("e", 100, hold_s=10, limit_mw=live.power_mw() - 0.02)
    if failover:
        live.wait(20)
        live.cluster.leader().kill()
    return live, answer


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("leases_run", [False, True])
def test_an_event_that_is_accepted_while_many_servers_are_silent_is_kept(leases_run, failover):
    live, answer = event_with_half_silent(15 if leases_run else 200, failover)
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


def silence_all(live, for_s):
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.wait(for_s)
    live.cluster.network.cut.clear()


@pytest.mark.parametrize("before_due_s", [13, 25])
def test_servers_that_come_back_late_in_a_glide_catch_up_within_the_limit(before_due_s):
    live = gentle_site()
    answer = live.event("e", 10, hold_s=200, notice_s=220, drop_mw=0.05)
    live.wait(100)
    silence_all(live, 130 - before_due_s)
    live.wait(120)
    assert live.power_mw() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_short_silence_in_a_glide_costs_no_target():
    live = gentle_site()
    answer = live.event("e", 10, hold_s=10, notice_s=120, drop_mw=0.025)
    live.wait(60)
    silence_all(live, 8)
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_raise_just_before_every_controller_is_lost_does_not_put_off_the_fall():
    live = gentle_site()
    answer = live.event("e", 70, hold_s=20, drop_mw=0.012)
    live.wait(live.seconds(answer.end) - live.world.t_s)
    held_mw, table = live.power_mw(), live.leader.server_table
    while not table.rise_cap_w.any():
        live.wait(0.01)
    live.wait(0.05)
    kill(live.cluster.controllers)
    live.wait(15)
    assert live.power_mw() <= held_mw - LIMIT_MW / 2 * 5 / 60


def test_a_throttle_makes_room_for_a_rise_only_once_it_has_landed():
    jobs = (JobGroup("work", 20, pause="step", pause_s=8),)
    live = gentle_site(mw_per_min=0.04, jobs=jobs)
    live.wait(80)
    minute, view = live.leader.ramp.book.minute, live.snapshot()
    minute.follow(view)
    room_w = minute.room_w(0.0, view.now)
    live.leader.server_table.order(np.arange(3), view.floor_w[:3], np.ones(3, bool), view.now)
    minute.follow(view := live.snapshot())
    # The three count as modelled now, and no longer as read. Their fall would be over 13 kW.
    misread_w = abs(view.estimate_w[:3].sum() - view.likely.running_w(view.most_cap_w)[:3].sum())
    assert minute.room_w(0.0, view.now) == pytest.approx(room_w, abs=float(misread_w) + 10)


def on_first_throttle(live, fault):
    """Strike once the leader has ordered a throttle, and before any server has heard of it."""
    if not live.leader.server_table.throttled.any():
        live.world.after(2e-5, on_first_throttle, live, fault)
    else:
        fault()


def fall_of_a_refused_request_mw(drop_mw):
    """One of two halls is cut off between the roll call and the orders, until the refusal."""
    live = gentle_site(halls=2)
    before_mw = live.power_mw()
    on_first_throttle(live, lambda: silence_hall(live, "0"))
    assert live.event("e", 1, drop_mw=drop_mw).result == "refused"
    live.cluster.network.cut.clear()
    live.wait(15)
    return before_mw - min(x.site_w for x in live.cluster.samples if x.t_s > 0) / 1e6


def test_a_deep_request_that_is_refused_after_its_roll_call_falls_no_further_than_it_asked():
    assert fall_of_a_refused_request_mw(0.07) <= 0.07 + LIMIT_MW / 2


def test_orders_that_nobody_answers_are_not_made_up_for_with_more():
    live = gentle_site()
    on_first_throttle(live, lambda: silence_hall(live, "0"))
    live.send(api.SubmitEvent(api.EventRequest("e", 1.5, 30, drop_mw=0.006)))
    live.wait(0.3)
    throttled = live.leader.server_table.throttled.sum()
    live.wait(3)
    assert 1 < throttled == live.leader.server_table.throttled.sum()
