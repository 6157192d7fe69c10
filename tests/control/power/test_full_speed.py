"""A job at full speed counts at its servers' peak, and no event caps it."""

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def test_a_job_at_full_speed_is_never_capped_by_an_event():
    live = LiveSite(16, jobs=(JobGroup("work", 12, pausable=False),))
    live.submit("urgent", servers=4, full_speed=True)
    live.wait(15)
    urgent = live.snapshot().allocations.full_speed
    assert urgent.sum() == 4
    live.take_offer("e", 10, hold_s=30, notice_s=20)
    live.cluster.plant.physics.stuck[~urgent] = True
    live.wait(40)
    assert live.snapshot().cap_w[urgent].min() >= WORK.busy_w
    assert live.ask(api.GetEvent("e")).verdict == "missed"


def test_a_job_at_full_speed_may_grow_under_a_limit_that_is_far_over_the_load():
    live = LiveSite(1, jobs=(JobGroup("work", 0),))
    live.submit("urgent", full_speed=True)
    live.wait(25)
    assert live.event("e", 10, hold_s=60, limit_mw=1).result == "accepted", "it was refused"
    live.wait(12)
    live.cluster.plant.physics.load(0, replace(WORK, busy_w=GPU.peak_w), 0.0)
    live.wait(30)
    assert live.power_mw() * 1e6 > 0.95 * GPU.peak_w


def test_a_job_at_full_speed_is_not_capped_as_the_whole_offer_is_taken_with_no_fault():
    live = LiveSite(12, jobs=(JobGroup("work", 8, pause="default"),))
    live.submit("urgent", servers=4, full_speed=True)
    live.wait(15)
    urgent, caps_w = live.snapshot().allocations.full_speed, []
    assert urgent.sum() == 4
    live.take_offer("e", 3, hold_s=8)
    for _ in range(18):
        caps_w.append(live.snapshot().cap_w[urgent].min())
        live.wait(0.5)
    assert min(caps_w) > 0.99 * WORK.busy_w


def test_the_whole_offer_is_kept_though_a_job_at_full_speed_grows_to_its_peak():
    live = LiveSite(12, jobs=(JobGroup("work", 6),))
    live.submit("urgent", servers=6, full_speed=True)
    live.wait(25)
    urgent = np.flatnonzero(live.snapshot().allocations.full_speed)
    event = live.take_offer("e", 10, hold_s=30)
    live.wait(15)
    for server in urgent:
        live.cluster.plant.physics.load(server, replace(WORK, busy_w=GPU.peak_w), 0.0)
    live.wait(10)
    assert live.snapshot().estimate_w[urgent].min() > 0.97 * GPU.peak_w
    live.assert_kept(event)


def test_a_job_at_full_speed_is_let_in_only_if_a_booking_can_bear_its_peak():
    live = LiveSite(8, jobs=(JobGroup("work", 0),))
    between_mw = 8 * (WORK.busy_w + 0.7 * (GPU.peak_w - WORK.busy_w)) / 1e6
    assert live.event("e", 10, notice_s=600, limit_mw=between_mw).result == "accepted"
    live.submit("urgent", servers=8, full_speed=True)
    live.wait(15)
    assert live.state("urgent") == "queued"
    assert not live.status().at_risk
