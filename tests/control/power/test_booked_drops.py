"""A booked drop's target is fixed when it is accepted, whatever the load does until its start."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import DAY_S, LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup

JOB_MW = 0.00495


def lighten(live, count, by_w=4000):
    """These jobs go on to a phase that draws less."""
    physics = live.cluster.plant.physics
    at = np.flatnonzero(physics.running)[:count]
    physics._high_w[at] -= by_w
    physics._low_w[at] -= by_w


def restart_controllers(live):
    for controller in live.cluster.controllers:
        controller.kill()
    for controller in live.cluster.controllers:
        controller.revive()


def test_jobs_that_end_while_servers_are_already_asleep_for_it_leave_its_target():
    live = LiveSite(24, jobs=(JobGroup("work", 20),))
    event = live.event("e", 10, hold_s=30, notice_s=150, drop_mw=0.095)
    live.wait(110)
    assert live.ask(api.GetEvent("e")).state == "shedding"
    live.end_jobs(8)
    live.assert_kept(event)


def test_a_whole_offer_is_kept_although_most_jobs_finish_before_its_start():
    live = LiveSite()
    event = live.take_offer("e", 10, hold_s=10, notice_s=30)
    live.end_jobs(12)
    live.assert_kept(event)


def test_a_whole_offer_is_kept_though_every_lease_lapsed_just_before_its_start():
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    event = live.take_offer("e", 10, hold_s=10, notice_s=25)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.wait(20)
    live.cluster.network.cut.clear()
    live.assert_kept(event)


def test_a_job_that_starts_capped_in_an_earlier_event_does_not_move_the_target():
    odd = replace(WORK, name="odd", busy_w=3000, true_busy_w=WORK.busy_w)
    live = LiveSite(8, workloads=(WORK, odd), jobs=(JobGroup("work", 8),))
    live.wait(15)
    event = live.event("e", 5, hold_s=5, notice_s=45, drop_mw=0.002)
    assert live.event("first", 5, hold_s=60, drop_mw=0.001).result == "accepted"
    live.end_jobs(2)
    live.wait(5)
    live.ask(api.SubmitJob("new", JobSpec("odd", pause="freeze")))
    live.wait(45)
    assert live.status().jobs["running"] == 7
    live.assert_kept(event)


def test_a_fall_between_its_start_and_its_deadline_does_not_move_the_target():
    live = LiveSite()
    event = live.event("e", 400, notice_s=20, drop_mw=0.02)
    live.wait(30)
    live.end_jobs(16)
    live.assert_kept(event)


def test_an_amendment_counts_from_the_stated_baseline():
    live = LiveSite()
    booked = live.event("e", 10, notice_s=3000, drop_mw=0.02)
    live.end_jobs(8)
    live.wait(30)
    refused = live.ask(api.AmendEvent("e", 1, drop_mw=99))
    fresh = live.event("fresh", 10, notice_s=2970, drop_mw=99)
    assert not refused.accepted
    assert booked.baseline_mw - refused.feasible_mw == pytest.approx(
        fresh.baseline_mw - fresh.feasible_mw, abs=0.003 * booked.baseline_mw
    )


@pytest.mark.parametrize("ended", [9, 20])
def test_a_whole_offer_booked_a_day_ahead_is_kept_however_many_jobs_finish(ended):
    live = LiveSite()
    booked = live.take_offer("e", 10, notice_s=DAY_S)
    live.end_jobs(ended)
    live.wait(15)
    assert not live.status().at_risk
    moved = live.ask(api.AmendEvent("e", 1, start=live.world.calendar(100), hold_s=10))
    assert moved.accepted and moved.event.target_mw == booked.target_mw
    live.assert_kept(moved.event)


def test_a_drop_is_offered_as_much_as_a_limit_or_a_drop_from_the_grids_baseline():
    live = LiveSite()
    ways = {"drop_mw": 99}, {"limit_mw": 1e-6}, {"drop_mw": 99, **live.fixed()}
    offers_mw = [
        live.event(f"?{number}", 10, notice_s=DAY_S, **terms).feasible_mw
        for number, terms in enumerate(ways)
    ]
    assert offers_mw == pytest.approx([offers_mw[1]] * 3, rel=0.01)
    assert live.event("e", 10, notice_s=DAY_S, drop_mw=offers_mw[0]).result == "accepted"


@pytest.mark.parametrize("waiting", [False, True])
def test_a_drop_is_kept_when_time_limits_end_its_load_first(waiting):
    live = LiveSite(jobs=(JobGroup("work", 0),), layout={"ramp_mw_per_s": 0.1})
    live.submit("job", servers=20, pause="freeze", time_limit_s=100)
    if waiting:
        live.submit("waiting", servers=20, pause="never")
    live.settle(at_least_s=25)
    live.assert_kept(live.event("later", 10, notice_s=300, drop_mw=0.08))


def test_moves_for_one_event_leave_a_halls_later_drop_as_it_was():
    live = LiveSite(40, layout={"halls": 2}, jobs=(JobGroup("work", 20),))
    later = live.take_offer("later", 10, notice_s=200, hall="0")
    live.event("now", 30, hold_s=60, hall="0", drop_mw=0.03)
    live.assert_kept(later)


def test_a_limit_that_holds_nothing_back_does_not_freeze_the_baseline():
    live = LiveSite()
    live.event("week", 10, hold_s=7 * 86_400, limit_mw=1)
    live.wait(20)
    live.end_jobs(8)
    live.wait(30)
    load_mw = live.power_mw()
    assert live.event("e", 10, drop_mw=0.03).baseline_mw == pytest.approx(load_mw, rel=0.01)


@pytest.mark.parametrize("amount", ["limit_mw", "drop_mw"])
def test_a_job_may_leave_a_hall_that_has_a_booking(amount):
    live = LiveSite(16, layout={"halls": 2}, jobs=(JobGroup("work", 8),))
    refusal = live.event("?", 10, notice_s=DAY_S, hall="0", limit_mw=1e-6)
    whole = {"drop_mw": refusal.feasible_mw, "limit_mw": refusal.baseline_mw - refusal.feasible_mw}
    event = live.event("e", 10, notice_s=DAY_S, hall="0", **{amount: whole[amount]})
    assert event.result == "accepted"
    job = next(job for job in live.ask(api.ListJobs()).items if job.hall == "0")
    assert getattr(live.ask(api.MoveJob(job.id, "1")), "state", None) == "leaving"


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("cut_first", [False, True])
def test_servers_that_cap_themselves_do_not_move_the_target(cut_first, failover):
    live = LiveSite(40)

    def cut():
        live.cluster.network.cut.update(server.name for server in live.cluster.servers[-2:])
        live.wait(20)

    if cut_first:
        cut()
    event = live.event("e", 10, hold_s=20, notice_s=60, drop_mw=0.05)
    live.end_jobs(1)
    live.wait(20) if cut_first else cut()
    live.wait(37)
    if failover:
        live.cluster.leader().kill()
    live.assert_kept(event)


def test_a_whole_offer_is_delivered_though_servers_cap_themselves_before_its_start():
    live = LiveSite(40, jobs=(JobGroup("work", 40, pausable=False),))
    event = live.take_offer("e", 10, notice_s=30)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers[-2:])
    live.assert_kept(event)


def test_load_that_ends_puts_no_booking_at_risk_and_waiting_jobs_may_replace_it():
    live = LiveSite()
    assert live.event("e", 10, notice_s=600, drop_mw=0.09).result == "accepted"
    live.end_jobs(6)
    live.wait(15)
    assert not live.status().at_risk
    for number in range(6):
        live.submit(f"new{number}", pause="freeze")
    live.wait(20)
    assert live.status().jobs["running"] == 20
    assert not live.status().at_risk


def test_jobs_that_would_restore_the_load_stay_out_if_the_stated_target_cannot_bear_them():
    live = LiveSite()
    event = live.event("e", 10, notice_s=600, drop_mw=0.09)
    live.end_jobs(10)
    live.wait(15)
    for number in range(10):
        live.submit(f"new{number}", pause="never")
    live.wait(20)
    assert live.status().jobs["queued"] > 0
    assert live.agenda().floor_cache.floor(-1, True).parking.power_w.min() <= event.target_mw * 1e6


def test_a_booking_that_is_brought_forward_is_confirmed():
    live = LiveSite()
    booked = live.event("e", 1, notice_s=3000, drop_mw=0.02 + 6 * JOB_MW)
    live.end_jobs(6)
    live.wait(15)
    assert live.ask(api.AmendEvent("e", 1, start=live.world.calendar(0))).accepted
    live.cluster.leader().kill()
    live.wait(0.6)
    assert live.power_mw() <= 1.03 * booked.target_mw


def test_jobs_moved_out_for_it_just_before_a_failover_are_no_fall_in_load():
    live = LiveSite(40, layout={"halls": 2}, jobs=(JobGroup("work", 20, checkpoint_gb=1),))
    live.event("e", 10, hold_s=600, notice_s=30, hall="0", drop_mw=0.04)
    while not live.leader.arrivals.placing:
        live.wait(0.001)
    live.wait(0.05)
    live.cluster.leader().kill()
    live.wait(35)
    assert live.status().halls[1].power_mw > 0.09
    assert live.fallen_mw(hall="0") < 0.001


@pytest.mark.parametrize("same_event", [False, True])
def test_a_hall_whose_load_has_moved_out_keeps_what_it_is_then_booked_for(same_event):
    live = LiveSite(40, layout={"halls": 2}, jobs=(JobGroup("work", 20, checkpoint_gb=1),))
    live.event("e", 10, hold_s=60, notice_s=30, hall="0", drop_mw=0.05)
    live.wait(15)
    assert live.status().halls[1].power_mw > 0.09
    if same_event:
        event = live.ask(api.AmendEvent("e", 1, start=live.world.calendar(300))).event
    else:
        event = live.event("later", 10, notice_s=300, hall="0", drop_mw=0.05)
    live.assert_kept(event)


def test_a_leader_that_has_just_been_elected_offers_no_load_that_has_ended():
    live = LiveSite()
    live.event("now", 5, hold_s=100, drop_mw=0.01)
    live.wait(6)
    full_mw = live.event("full", 10, notice_s=3000, drop_mw=99).feasible_mw
    live.end_jobs(8)
    live.wait(5)
    before_mw = live.event("before", 10, notice_s=3000, drop_mw=99).feasible_mw
    live.cluster.leader().kill()
    after_mw = live.event("after", 10, notice_s=3000, drop_mw=99).feasible_mw
    assert not live.leader.settled
    assert after_mw < before_mw + JOB_MW < full_mw - 6 * JOB_MW


def emptied_hall(**site):
    jobs = (JobGroup("work", 20, checkpoint_gb=1),)
    live = LiveSite(40, layout={"halls": 2}, jobs=jobs, **site)
    live.event("e", 10, hold_s=20, notice_s=100, hall="0", drop_mw=0.02)
    live.wait(20)
    assert live.status().halls[1].power_mw > 0.08
    return live


def test_a_new_leader_goes_on_holding_a_hall_whose_jobs_have_left_for_its_drop():
    live = emptied_hall()
    live.cluster.leader().kill()
    live.wait(85)
    trace = live.ask(api.GetTrace("e"))
    [period] = trace.start_periods
    assert period.power_mw == pytest.approx(trace.event.baseline_mw, abs=0.001)


def test_a_corrected_rating_of_jobs_that_have_moved_out_is_no_fall_in_load():
    live = emptied_hall(changeable=True)
    [workload] = live.site_in_force().workloads
    assert live.apply(workloads=(replace(workload, busy_w=5000.0),)).applied
    live.wait(85)
    assert live.fallen_mw(hall="0") < 0.001


@pytest.mark.parametrize("after_s", [0, 0.5])
def test_jobs_that_have_moved_out_of_a_hall_that_is_let_go_count_once(after_s):
    live = emptied_hall()
    live.wait(after_s)
    live.ask(api.CancelEvent("e"))
    history = live.leader.power_recorder.history
    while history.held[0]:
        live.wait(0.1)
    live.wait(2)
    assert live.load_w(0) / 1e6 == pytest.approx(live.status().halls[0].power_mw, rel=0.01)


def test_a_booking_is_kept_though_every_controller_restarted_in_an_event():
    live = LiveSite()
    live.event("first", 5, hold_s=40, drop_mw=0.01)
    event = live.event("next", 5, notice_s=40, drop_mw=0.02)
    live.wait(20)
    live.end_jobs(6)
    restart_controllers(live)
    live.assert_kept(event)


@pytest.mark.parametrize("asked", [{"drop_mw": 99}, {"limit_mw": 1e-6}, None])
def test_a_drop_just_after_an_event_is_owed_without_the_jobs_that_ended_in_it(asked):
    live = LiveSite()
    live.event("first", 2, hold_s=10, drop_mw=0.03)
    live.wait(5)
    live.end_jobs(6)
    live.wait(9)
    if asked:
        offer_mw = live.event("?", 10, **asked).feasible_mw
    else:
        offer_mw = live.ask(api.GetOffer()).firm[2].firm_mw
    event = live.event("e", 10, drop_mw=offer_mw)
    assert event.result == "accepted"
    assert event.fallen_mw == pytest.approx(6 * JOB_MW, rel=0.03)


def test_a_waiting_job_names_the_booking_that_could_not_bear_it():
    live = LiveSite(jobs=(JobGroup("work", 10),))
    live.take_offer("far", 10, notice_s=2000)
    live.submit("job", servers=5, pause="never")
    live.wait(3)
    assert "event far" in live.ask(api.GetJob("job")).why


def test_a_drop_that_is_moved_keeps_the_fall_that_it_was_accepted_with():
    live = LiveSite()
    live.event("first", 2, hold_s=10, drop_mw=0.03)
    live.wait(5)
    live.end_jobs(6)
    live.wait(5)
    event = live.event("e", 10, notice_s=3000, drop_mw=0.02)
    moved = live.ask(api.AmendEvent("e", 1, start=live.world.calendar(40))).event
    assert moved.fallen_mw == event.fallen_mw == pytest.approx(6 * JOB_MW, rel=0.03)
    live.assert_kept(moved)


def test_a_short_dip_in_load_does_not_stay_in_a_drop_that_nothing_can_be_parked_for():
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    event = live.take_offer("e", 10, notice_s=60)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    live.wait(15)
    live.cluster.network.cut.clear()
    live.assert_kept(event)


@pytest.mark.full
def test_a_deep_drop_is_kept_while_throttled_jobs_end_and_are_replaced_from_the_queue():
    live = LiveSite(100, jobs=(JobGroup("work", 0),), layout={"ramp_mw_per_s": 0.2})
    live.submit("gang", 55, servers=8)
    for number in range(92):
        live.submit(f"single{number}", 58 + number if number < 20 else None)
    live.wait(5)
    live.submit("next-gang", servers=8)
    for number in range(20):
        live.submit(f"next{number}")
    live.wait(40)
    drop_mw = 0.95 * live.event("?", 10, notice_s=65, drop_mw=99).feasible_mw
    assert live.event("e", 10, hold_s=10, notice_s=65, drop_mw=drop_mw).result == "accepted"
    live.wait(90)
    assert "queued" not in live.status().jobs
    assert live.ask(api.GetEvent("e")).verdict == "kept"


def test_a_report_shows_the_metered_load_at_the_start_beside_the_baseline():
    live = LiveSite()
    event = live.event("e", 10, notice_s=45, drop_mw=0.03)
    live.wait(15)
    lighten(live, 5)
    live.assert_kept(event)
    trace = live.ask(api.GetTrace("e"))
    assert trace.figures.counted_from_mw == event.baseline_mw
    assert trace.start_periods[0].power_mw == pytest.approx(event.baseline_mw - 0.02, rel=0.01)


def test_a_start_that_is_moved_to_now_keeps_its_target():
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    booked = live.event("e", 500, drop_mw=0.01)
    live.end_jobs(4)
    live.wait(20)
    moved = live.ask(api.AmendEvent("e", 1, start=live.world.calendar(0), deadline_s=10))
    assert moved.accepted and moved.event.target_mw == booked.target_mw
    live.assert_kept(moved.event)


@pytest.mark.parametrize("grids_mw", [None, 0.15])
def test_after_every_controller_restarted_in_an_event_a_drop_is_from_the_jobs_there_are(grids_mw):
    live = LiveSite()
    full_mw = live.power_mw()
    live.event("first", 5, hold_s=60, drop_mw=0.04, baseline_mw=grids_mw)
    live.wait(10)
    live.end_jobs(6)
    restart_controllers(live)
    live.wait(10)
    event = live.event("next", 10, drop_mw=0.02)
    assert event.targets[0].target_mw == pytest.approx(full_mw - 6 * JOB_MW - 0.02, rel=0.01)


def test_a_new_leader_has_the_baseline_of_a_start_that_is_past():
    live = LiveSite()
    live.end_jobs(6)
    live.wait(15)
    load_mw, start_s = live.power_mw(), live.world.t_s
    for number in range(6):
        live.submit(f"new{number}", pause="freeze")
    live.wait(30)
    live.cluster.leader().kill()
    live.wait(5)
    event = live.event("e", 60, notice_s=start_s - live.world.t_s, drop_mw=0.02)
    assert event.baseline_mw == pytest.approx(load_mw, rel=0.01)


@pytest.mark.parametrize("notice_s", [0, 0.5, 0.9, 1.1, 5])
def test_a_drop_counts_from_the_mean_of_ten_seconds_though_jobs_have_just_ended(notice_s):
    live = LiveSite()
    live.end_jobs(5)
    live.wait(3)
    true_mw = live.window_mw(live.world.calendar(-10), live.world.calendar(0)).mean()
    event = live.event("e", 10, hold_s=10, notice_s=notice_s, drop_mw=0.04)
    assert live.power_mw() < true_mw - 3 * JOB_MW
    assert event.target_mw - event.fallen_mw == pytest.approx(true_mw - 0.04, abs=JOB_MW)
    live.assert_kept(event)
