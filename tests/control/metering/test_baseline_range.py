"""What no meter shows is a range, and the true load lies inside it."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.servers.changes import FROZEN_S
from wattlease.model import api
from wattlease.reports.event_report import EventReport
from wattlease_lab.scenario.schema import JobGroup

METERS = 0.01
"""The meters' rated error, which the range leaves out."""


def true_mw(live, since_s=None, until_s=np.inf):
    since_s = live.world.t_s - 10 if since_s is None else since_s
    return np.mean([x.site_w for x in live.cluster.samples if since_s < x.t_s <= until_s]) / 1e6


def assert_inside(truth_mw, view):
    least_mw, most_mw = view.baseline_range_mw
    assert least_mw <= view.baseline_mw <= most_mw
    assert least_mw * (1 - METERS) <= truth_mw <= most_mw * (1 + METERS)


def with_a_silent_server(job_ends):
    live = LiveSite(20)
    silent = live.cluster.servers[3]
    live.cluster.network.cut.update([silent.name])
    live.wait(1)
    if job_ends:
        silent.agent.hardware.stop("done")
    live.wait(15)
    return live


def test_a_baseline_has_no_range_while_every_server_is_read():
    live = LiveSite(20)
    assert live.status().baseline_range_mw is None
    assert live.event("e", 10, drop_mw=0.001).baseline_range_mw is None


@pytest.mark.parametrize("job_ends", [True, False])
def test_the_range_holds_the_truth_whatever_became_of_a_silent_servers_job(job_ends):
    live = with_a_silent_server(job_ends)
    truth_mw = true_mw(live)
    for view in (live.status(), live.ask(api.GetOffer()), live.event("e", 10, drop_mw=0.001)):
        assert_inside(truth_mw, view)
        assert np.ptp(view.baseline_range_mw) <= WORK.busy_w * 1.02 / 1e6
    assert view.result == "accepted"


def test_a_new_leader_states_the_range_of_seconds_that_it_did_not_see():
    live = with_a_silent_server(job_ends=True)
    live.cluster.network.cut.clear()
    live.wait(1)
    live.cluster.leader().kill()
    live.wait(2)
    assert_inside(true_mw(live), live.event("e", 10, drop_mw=0.001))


def test_the_range_holds_the_truth_though_one_meter_has_frozen_at_a_low_reading():
    live = LiveSite(4)
    live.cluster.servers[0].agent.hardware.read_w = lambda: 1300.0
    live.wait(FROZEN_S / 2)
    assert_inside(4 * WORK.busy_w / 1e6, live.event("e", 10, drop_mw=0.001))


def test_a_report_gives_the_delivery_at_both_bounds():
    live = with_a_silent_server(job_ends=False)
    event = live.event("e", 10, hold_s=20, drop_mw=0.03)
    live.wait(45)
    report = EventReport(live.ask(api.GetTrace("e")))
    at_bounds = [(x - report.figures.mean_mw) / 0.03 for x in event.baseline_range_mw]
    assert report.delivery_range == pytest.approx(at_bounds)
    assert report.delivery_range[0] < report.figures.delivery < report.delivery_range[1]
    assert "delivery_least" in report.figures_csv()
    assert f"{report.delivery_range[0]:.1%} to" in report.page()


def test_no_drop_counts_from_a_baseline_that_is_mostly_guessed_while_servers_boot():
    live = LiveSite(20, server_types=(replace(GPU, boot_s=60),))
    for server in range(4, 20):
        live.cluster.plant.crash(server, live.world.now)
        live.cluster.plant.restore_power(server, live.world.now)
    live.cluster.follow_plant()
    for controller in live.cluster.controllers:
        controller.kill()
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(15)
    truth_mw, refusal = true_mw(live), live.event("drop", 10, drop_mw=0.005)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert "too many servers are unread" in refusal.reason
    assert_inside(truth_mw, refusal)
    assert {each.firm_mw for each in live.ask(api.GetOffer()).firm} == {0}
    assert live.event("limit", 10, limit_mw=0.2).result == "accepted"


def test_a_baseline_just_after_a_recovery_is_true_of_the_seconds_that_it_names():
    live = LiveSite(20, jobs=(JobGroup("work", 14),))
    live.take_offer("first", 10, hold_s=10)
    live.wait(15)
    for number in range(6):
        live.submit(f"new{number}")
    while live.leader.history.held.any():
        live.wait(0.1)
    live.wait(2)
    event = live.event("e", 10, drop_mw=0.001)
    now_s, calendar = live.world.t_s, live.world.calendar(0)
    spans_s = [
        [now_s + (at - calendar).total_seconds() for at in (each.since, each.until)]
        for each in live.ask(api.GetTrace("e")).baseline_periods
    ]
    assert len(spans_s) == 2
    means_mw = [true_mw(live, *span_s) for span_s in spans_s]
    truth_mw = np.average(means_mw, weights=np.ptp(spans_s, axis=1))
    assert event.baseline_mw == pytest.approx(truth_mw, rel=METERS)


@pytest.mark.parametrize("seed", range(3))
def test_an_outage_takes_switched_off_servers_away_once_though_a_relay_has_restarted(seed):
    live = LiveSite(24, seed=seed, jobs=(JobGroup("work", 4, pausable=False),))
    assert live.event("e", 10, hold_s=600, limit_mw=0.046).result == "accepted"
    live.wait(45)
    assert live.status().servers.off >= 10
    live.cluster.relays[seed % 2].kill()
    live.cluster.relays[seed % 2].revive()
    live.wait(22)
    since, since_s = live.world.calendar(0), live.world.t_s
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(10)
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(7)
    samples = live.ask(api.GetTrace("e")).samples
    said_mw = [x.power_mw for x in samples if 0 < (x.at - since).total_seconds() < 10]
    assert len(said_mw) >= 5
    assert np.mean(said_mw) == pytest.approx(true_mw(live, since_s, since_s + 10), rel=0.03)


def test_servers_that_are_off_now_count_in_full_in_the_seconds_when_they_were_on():
    live = LiveSite(24, jobs=(JobGroup("work", 4, pausable=False),))
    since_s = live.world.t_s
    assert live.event("e", 10, hold_s=600, limit_mw=0.046).result == "accepted"
    while live.leader.allocations.confirmed_off.sum() < 10:
        live.wait(0.5)
    for controller in live.cluster.controllers:
        controller.kill()
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(5)
    began_s = live.world.calendar(since_s - live.world.t_s).timestamp()
    said_w = [x.power_w[-1] for x in live.leader.history.seconds if x.calendar_s < began_s - 1]
    assert len(said_w) >= 2
    assert np.mean(said_w) / 1e6 == pytest.approx(true_mw(live, since_s - 5, since_s), rel=0.02)


def test_a_job_that_must_always_run_is_not_throttled_to_time_its_type():
    live = LiveSite(4, jobs=())
    live.submit("unbroken", pause="slice", least_run=1.0)
    for _ in range(40):
        live.wait(0.5)
        assert not live.leader.probes.throttles.throttled.any()
    assert live.state("unbroken") == "running" and live.status().steady


@pytest.mark.parametrize("ago_s", [0.6, 1.4, 5, 10.3])
def test_a_step_in_the_load_puts_no_baseline_out(ago_s):
    """Stray load ends by no order of the leader's, so only its meters show it."""
    stray = JobGroup("work", 8, registered=False, work_s=12)
    live = LiveSite(20, jobs=(JobGroup("work", 12), stray))
    live.wait(12 + ago_s)
    event = live.event("e", 10, drop_mw=0.001)
    [period] = live.ask(api.GetTrace("e")).baseline_periods
    least_mw, most_mw = event.baseline_range_mw or [event.baseline_mw] * 2
    assert event.result == "accepted"
    assert (period.until - period.since).total_seconds() == pytest.approx(10, abs=0.01)
    truth_mw = live.window_mw(period.since, period.until).mean()
    assert least_mw * (1 - METERS) <= truth_mw <= most_mw * (1 + METERS)
