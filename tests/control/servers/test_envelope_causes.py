"""Moments at which the envelope is easily too narrow, held to the plant's true power."""

from dataclasses import replace as copy_with

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.agent.job_profiler import JobProfiler
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.readings import ReadTerms
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.changes import Changes
from wattlease.ledger.records import RollCall
from wattlease.model.leases import STUCK
from wattlease.model.lever import LEAST_RUN
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

SURE_CAPS = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0)


def test_after_a_restore_a_throttled_job_that_the_log_lacks_counts_at_no_less_than_it_draws():
    live = LiveSite(jobs=(JobGroup("work", 20, pause="default"),))
    live.take_offer("e", 10)
    live.wait(15)
    server = int(np.flatnonzero(live.snapshot().throttled)[0])
    live.leader.ledger.state.roll_call = RollCall(first_term=1, last_job=20)
    live.leader.allocations.token[server] += 100
    live.leader.allocations.layout += 1
    snapshot = live.snapshot()
    true_w = live.cluster.plant.draws()[server]
    assert confirmed(snapshot, snapshot.now).terms.level_w[server] >= true_w - 1
    assert ReadTerms(snapshot).level_w[server] >= 0.97 * true_w


def test_two_ignored_caps_of_three_are_inside_it():
    live = LiveSite(3, jobs=(JobGroup("work", 3, pausable=False),))
    live.take_offer("e", 10)
    live.wait(1.8)
    snapshot = live.snapshot()
    capped_w = snapshot.envelope.changes.falling_cap_w(np.arange(3), snapshot.now)
    assert capped_w.max() < 5300
    assert (
        confirmed(snapshot, snapshot.now)[WHOLE_SITE].mean_w
        >= capped_w.min() + 2 * WORK.busy_w * 0.99
    )


def test_a_cap_falls_from_what_the_meter_showed_though_the_job_has_yet_to_be_learned():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    for column in range(4):
        live.cluster.plant.physics.load(column, replace(WORK, busy_w=7200), 0.0)
    while live.leader.server_table.readings["draw_w"].min() < 7000:
        live.wait(0.05)
    live.snapshot()
    assert live.event("e", 10, limit_mw=0.0215).result == "accepted"
    assert live.snapshot().envelope.changes.was_w.min() > 7000


def test_a_new_leaders_cap_falls_from_where_the_last_leaders_had_got_to():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    draw_w = live.leader.server_table.readings["draw_w"]
    for cap_w in (GPU.min_cap_w + 2, GPU.min_cap_w):
        standing = copy_with(snapshot.envelope.standing, cap_w=np.full(4, cap_w, np.float32))
        changes.note(standing, snapshot.draws, standing.cap_w, draw_w)
    assert changes.was_w.min() > 0.97 * WORK.busy_w


def test_a_server_that_took_the_last_leaders_raise_unheard_falls_from_its_reading():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    for cap_w, draw_w, silent in ((5000, 5000, True), (GPU.min_cap_w, WORK.busy_w, False)):
        caps_w, draws_w = np.full((4, 2), (cap_w, draw_w), np.float32).T
        standing = copy_with(snapshot.envelope.standing, cap_w=caps_w, silent=np.full(4, silent))
        changes.note(standing, snapshot.draws, caps_w, draws_w)
    assert changes.was_w.min() > 0.97 * WORK.busy_w


def test_stray_load_that_a_new_leader_finds_falling_may_fall_from_its_peak():
    live = LiveSite(4, jobs=(JobGroup("work", 4, registered=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    draw_w = live.leader.server_table.readings["draw_w"]
    standing = copy_with(snapshot.envelope.standing, cap_w=np.full(4, GPU.min_cap_w, np.float32))
    changes.note(standing, snapshot.draws, standing.cap_w, draw_w)
    assert changes.was_w.min() == changes.from_w.min() == GPU.peak_w


@pytest.mark.parametrize(("low_share", "still_failing"), [(1.035, True), (1.1, False)])
def test_a_low_reading_at_the_bottom_of_a_swing_clears_no_stuck_cap(low_share, still_failing):
    live = LiveSite(4, physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    cap_w = np.full(4, GPU.min_cap_w, np.float32)
    capped = copy_with(snapshot.envelope.standing, cap_w=cap_w)
    changes.note(capped, snapshot.draws, cap_w, cap_w)
    stuck = copy_with(capped, flags=capped.flags | STUCK)
    assert changes.failing(stuck, low_share * cap_w, 1.5 * cap_w).all()
    later = copy_with(capped, now=capped.now + 5, heard=capped.heard + 5)
    failing = changes.failing(later, low_share * cap_w, 1.025 * cap_w)
    assert failing.tolist() == [still_failing] * 4


@pytest.mark.parametrize("stuck", [False, True], ids=["a loose cap", "a stuck cap"])
def test_a_job_that_its_agent_has_never_watched_counts_at_what_its_meter_shows(stuck, monkeypatch):
    """An agent watches a job only under no cap at all."""
    monkeypatch.setattr(JobProfiler, "observe", lambda *_: None)
    work = replace(WORK, busy_w=5200, true_busy_w=6300, swing=0.02, swing_period_s=6)
    jobs, physics = (JobGroup("work", 4, pausable=False),), replace(SURE_CAPS, meter_noise=0.002)
    live = LiveSite(4, workloads=(work,), jobs=jobs, physics=physics)
    if stuck:
        live.cluster.plant.physics.stuck[0] = True
        live.take_offer("e", 10, hold_s=60)
        live.wait(12)
    for _ in range(12):
        live.wait(0.5)
        view = live.snapshot()
        assert view.draws.capless[0] == stuck and not view.measured.any()
        level_w = confirmed(view, view.now).terms.level_w
        assert level_w[0] == pytest.approx(work.true_busy_w, rel=0.03)


def test_a_raise_that_is_taken_back_may_fall_from_its_top():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    first, draw_w = snapshot.envelope.standing, np.full(4, GPU.min_cap_w, np.float32)
    for after_s, cap_w in ((0, GPU.min_cap_w), (10, WORK.busy_w), (10.8, GPU.min_cap_w)):
        times = {"now": first.now + after_s, "heard": first.heard + after_s}
        standing = copy_with(first, cap_w=np.full(4, cap_w, np.float32), **times)
        changes.note(standing, snapshot.draws, standing.cap_w, draw_w)
    assert changes.was_w.min() > 0.99 * WORK.busy_w


def test_no_reading_under_a_throttle_proves_a_cap():
    """A job that wants no more than the lowest cap reads the same if that cap is stuck."""
    work, jobs = replace(WORK, true_busy_w=GPU.min_cap_w), (JobGroup("work", 20, pause="default"),)
    live = LiveSite(layout={"ramp_mw_per_s": 1}, workloads=(work,), jobs=jobs, physics=SURE_CAPS)
    live.take_offer("e", 1)
    live.wait(12)
    view = live.snapshot()
    throttled = view.throttled & view.verified
    assert throttled.any()
    assert (view.envelope.changes.proved_cap_w[throttled] > GPU.min_cap_w).all()


def test_two_ignored_caps_under_one_throttle_are_inside_it():
    jobs = (JobGroup("work", 4, nodes=2, pause="default"),)
    physics = replace(SURE_CAPS, cap_stuck_share=0.05)
    live = LiveSite(8, layout={"ramp_mw_per_s": 1}, jobs=jobs, physics=physics)
    live.cluster.plant.physics.stuck[:] = False
    live.take_offer("e", 5, hold_s=60)
    while not live.snapshot().throttled.any():
        live.wait(0.05)
    live.wait(2.1)
    its = confirmed(view := live.snapshot(), view.now)[WHOLE_SITE]
    others_w = its.levels_w + its.offset_w + its.meters_w + its.swings_w + its.late_w
    assert its.high_w - others_w > 1.8 * LEAST_RUN * (WORK.busy_w - GPU.min_cap_w)
