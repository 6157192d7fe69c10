"""A hall that loses its power, and a whole site whose load sags for under a second."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.smoothing.test_smoothing import LIMIT_W, NODES, SOUND, SWINGS
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.plant.physics import Sag
from wattlease_lab.scenario.schema import JobGroup

SERVERS, HALL = 30, 10
JOBS = (JobGroup("work", SERVERS, pause="default"),)


def three_halls(**layout):
    kinds = (replace(GPU, count=SERVERS, boot_s=10),)
    return LiveSite(layout={"halls": 3, **layout}, server_types=kinds, jobs=JOBS)


def cut_power(live, for_s, meanwhile=lambda: None):
    """It comes back to every server of the first hall, though some had been switched off."""
    for server in range(HALL):
        live.cluster.plant.crash(server, live.world.now)
    live.cluster.follow_plant()
    live.wait(for_s / 2)
    answer = meanwhile()
    live.wait(for_s / 2)
    for server in range(HALL):
        live.cluster.plant.restore_power(server, live.world.now)
    live.cluster.follow_plant()
    return answer


@pytest.mark.parametrize(("for_s", "failover"), [(1, False), (25, False), (25, True)])
def test_a_hall_that_loses_power_in_a_window_and_boots_again_breaks_no_target(for_s, failover):
    live = three_halls()
    answer = live.take_offer("e", 10, hold_s=for_s + 40)
    live.wait(15)
    cut_power(live, for_s, lambda: failover and live.cluster.leader().kill())
    live.assert_kept(answer)
    assert live.status().jobs["running"] == SERVERS


def test_nor_does_one_that_was_dark_when_the_event_was_accepted():
    live = three_halls()
    live.assert_kept(cut_power(live, 40, lambda: live.take_offer("e", 10, hold_s=45)))


@pytest.mark.parametrize("share", [0.9, 1.0])
def test_a_budget_of_a_hall_has_room_for_its_switched_off_servers_to_boot(share):
    live = three_halls(fault_budget_hall=True)
    offer_mw = live.event("?", 120, drop_mw=99).feasible_mw
    answer = live.event("e", 120, hold_s=60, drop_mw=share * offer_mw)
    live.wait(135)
    assert live.cluster.plant.physics.off[:HALL].any()
    cut_power(live, 2)
    live.assert_kept(answer)


def sag(live, for_s):
    live.cluster.plant.physics.sag = Sag(live.world.now + for_s, share=0.2)


def assert_no_new_order(live, for_s):
    orders_w = live.leader.server_table.cap_w.copy()
    for _ in range(5 * for_s):
        live.wait(0.2)
        assert (live.leader.server_table.cap_w == orders_w).all()


def firm_mw(live):
    return live.ask(api.GetOffer(indicative=True)).firm[2].firm_mw


@pytest.mark.parametrize("for_s", [0.4, 0.95])
def test_a_baseline_leaves_a_sag_out_and_names_the_seconds_around_it(for_s):
    live = three_halls()
    before_mw = live.status().baseline_mw
    sag(live, for_s)
    assert_no_new_order(live, 4)
    answer = live.event("e", 10, drop_mw=0.01)
    assert answer.baseline_mw == pytest.approx(before_mw, rel=0.005) and not answer.fallen_mw
    periods = live.ask(api.GetTrace("e")).baseline_periods
    true_mw = np.concatenate([live.window_mw(each.since, each.until) for each in periods])
    assert answer.baseline_mw == pytest.approx(true_mw.mean(), rel=0.005)


def test_a_fall_that_lasts_is_in_the_baseline_from_its_start():
    live = three_halls()
    sag(live, 60)
    live.wait(6)
    answer = live.event("e", 10, limit_mw=1)
    [period] = live.ask(api.GetTrace("e")).baseline_periods
    true_mw = live.window_mw(period.since, period.until).mean()
    assert answer.baseline_range_mw[0] <= true_mw <= answer.baseline_range_mw[1]


@pytest.mark.parametrize("for_s", [0.4, 0.95])
@pytest.mark.parametrize("drop_mw", [0.03, 0.09], ids=["caps", "throttles"])
def test_a_sag_in_a_window_changes_no_order_and_is_no_fall_in_the_load(drop_mw, for_s):
    live = three_halls()
    live.event("e", 10, hold_s=200, drop_mw=drop_mw)
    live.wait(60)
    before_mw = firm_mw(live)
    sag(live, for_s)
    assert_no_new_order(live, 15)
    assert firm_mw(live) == pytest.approx(before_mw, rel=0.02)


@pytest.mark.parametrize("for_s", [0.4, 0.95])
def test_a_sag_is_no_new_trough_of_a_smoothed_job(for_s):
    large = JobGroup("swings", 1, NODES, weight=30, pause="default", spread=True)
    live = LiveSite(
        layout={"halls": 2, "smooth": True, "ramp_mw_per_s": LIMIT_W / 1e6},
        physics=SOUND,
        server_types=(replace(GPU, count=2 * NODES, min_cap_w=3000),),
        workloads=(WORK, SWINGS),
        jobs=(large, JobGroup("work", NODES)),
    )
    live.wait(30)
    [job] = live.leader.smoother.smoothed.values()
    trough_w = job.swing.trough_w
    sag(live, for_s)
    assert_no_new_order(live, 15)
    assert job.swing.trough_w == trough_w
