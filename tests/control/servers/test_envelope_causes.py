"""Moments at which the envelope is easily too narrow, held to the plant's true power."""

from dataclasses import replace as copy_with

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.agent.job_profiler import JobProfiler
from wattlease.control.arrays import LONG_AGO
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.readings import ReadTerms
from wattlease.control.frozen import thawed
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.changes import Changes
from wattlease.ledger.records import RollCall
from wattlease.model.leases import STUCK
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

SURE_CAPS = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0)


def test_after_a_restore_a_sliced_job_that_the_log_lacks_counts_at_its_cap():
    live = LiveSite(jobs=(JobGroup("work", 20, pause="slice"),))
    live.take_offer("e", 10)
    live.wait(15)
    server = int(np.flatnonzero(~live.snapshot().running)[0])
    live.leader.ledger.state.roll_call = RollCall(first_term=1, last_job=20)
    live.leader.allocations.token[server] += 100
    live.leader.allocations.layout += 1
    snapshot = live.snapshot()
    assert confirmed(snapshot, snapshot.now).terms.level_w[server] >= GPU.min_cap_w
    assert ReadTerms(snapshot, ()).level_w[server] >= GPU.min_cap_w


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


@pytest.mark.parametrize("seed", range(4))
def test_slices_that_are_only_beginning_are_not_taken_to_fill_the_gaps_of_others(seed):
    jobs = (JobGroup("work", 28, pause="slice"),)
    live = LiveSite(28, seed=seed, layout={"ramp_mw_per_s": 0.2}, jobs=jobs, physics=SURE_CAPS)
    assert live.event("first", 10, hold_s=60, drop_mw=0.06).result == "accepted"
    live.wait(20)
    before_w = live.snapshot().ripple_w(WHOLE_SITE)
    live.take_offer("deeper", 1)
    snapshot = live.snapshot()
    assert snapshot.envelope.newly_sliced.any()
    assert snapshot.ripple_now_w(WHOLE_SITE) >= 0.99 * before_w


def test_a_new_leaders_cap_falls_from_where_the_last_leaders_had_got_to():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    draw_w = live.leader.server_table.readings["draw_w"]
    for cap_w in (GPU.min_cap_w + 2, GPU.min_cap_w):
        standing = copy_with(snapshot.envelope.standing, cap_w=np.full(4, cap_w, np.float32))
        changes.note(standing, snapshot.draws, standing.cap_w, draw_w, np.full_like(draw_w, -1))
    assert changes.was_w.min() > 0.97 * WORK.busy_w


def test_a_server_that_took_the_last_leaders_raise_unheard_falls_from_its_reading():
    live = LiveSite(4, jobs=(JobGroup("work", 4, pausable=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    for cap_w, draw_w, silent in ((5000, 5000, True), (GPU.min_cap_w, WORK.busy_w, False)):
        caps_w, draws_w = np.full((4, 2), (cap_w, draw_w), np.float32).T
        standing = copy_with(snapshot.envelope.standing, cap_w=caps_w, silent=np.full(4, silent))
        changes.note(standing, snapshot.draws, caps_w, draws_w, np.full(4, -1))
    assert changes.was_w.min() > 0.97 * WORK.busy_w


def test_stray_load_that_a_new_leader_finds_falling_may_fall_from_its_peak():
    live = LiveSite(4, jobs=(JobGroup("work", 4, registered=False),), physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    draw_w = live.leader.server_table.readings["draw_w"]
    standing = copy_with(snapshot.envelope.standing, cap_w=np.full(4, GPU.min_cap_w, np.float32))
    changes.note(standing, snapshot.draws, standing.cap_w, draw_w, np.full_like(draw_w, -1))
    assert changes.was_w.min() == changes.from_w.min() == GPU.peak_w


@pytest.mark.parametrize(("low_share", "still_failing"), [(1.035, True), (1.1, False)])
def test_a_low_reading_at_the_bottom_of_a_swing_clears_no_stuck_cap(low_share, still_failing):
    live = LiveSite(4, physics=SURE_CAPS)
    snapshot, changes = live.snapshot(), Changes(live.leader.inventory)
    cap_w, unsliced = np.full(4, GPU.min_cap_w, np.float32), np.zeros(4, bool)
    capped = copy_with(snapshot.envelope.standing, cap_w=cap_w)
    changes.note(capped, snapshot.draws, cap_w, cap_w, np.full(4, -1))
    stuck = copy_with(capped, flags=capped.flags | STUCK)
    assert changes.failing(stuck, low_share * cap_w, unsliced, 1.5 * cap_w).all()
    later = copy_with(capped, now=capped.now + 5, heard=capped.heard + 5)
    failing = changes.failing(later, low_share * cap_w, unsliced, 1.025 * cap_w)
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
        changes.note(standing, snapshot.draws, standing.cap_w, draw_w, np.full(4, -1))
    assert changes.was_w.min() > 0.99 * WORK.busy_w


@pytest.mark.parametrize(("stopped_s", "proves"), [(-0.02, True), (0.12, False)])
def test_a_reading_at_the_cap_proves_it_on_a_slices_top_and_not_on_its_edge(stopped_s, proves):
    jobs = (JobGroup("work", 20, pause="slice"),)
    live = LiveSite(layout={"ramp_mw_per_s": 1}, jobs=jobs, physics=SURE_CAPS)
    live.take_offer("e", 5)
    live.wait(12)
    look = live.leader._observer.last_look()
    view, table, changes = look.view, look.table.frozen(), thawed(look.view.envelope.changes)
    sliced = view.draws.sliced & ~view.running & view.verified
    assert sliced.any()
    changes.proved_cap_w[:], changes._sampled_at[:] = GPU.peak_w, LONG_AGO
    look._known, table.readings = look._known._replace(changes=changes), thawed(table.readings)
    table.readings["draw_w"][sliced] = view.cap_w[sliced]
    table.readings["stopped_s"][sliced] = stopped_s + view.ratings.meter_lag_s
    proved_w = look.retaken(table, view.now).envelope.changes.proved_cap_w
    assert set(proved_w[sliced] < GPU.peak_w) == {proves}


def test_two_ignored_caps_under_one_slice_are_inside_it():
    jobs = (JobGroup("work", 4, nodes=2, pause="slice"),)
    physics = replace(SURE_CAPS, cap_stuck_share=0.05)
    live = LiveSite(8, layout={"ramp_mw_per_s": 1}, jobs=jobs, physics=physics)
    live.cluster.plant.physics.stuck[:] = False
    live.take_offer("e", 5, hold_s=60)
    while not (view := live.snapshot()).draws.sliced[~view.running].any():
        live.wait(0.05)
    live.wait(2.1)
    its = confirmed(view := live.snapshot(), view.now)[WHOLE_SITE]
    others_w = its.levels_w + its.offset_w + its.meters_w + its.swings_w + its.ripple_w + its.late_w
    assert its.high_w - others_w > 1.8 * (WORK.busy_w - GPU.min_cap_w)
