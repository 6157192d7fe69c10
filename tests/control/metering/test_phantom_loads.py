"""What a meter only seems to show is neither load nor a fall in load."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.load.readings import after_readings
from wattlease.control.load.rows import restored
from wattlease.ledger.loads import LoadRows
from wattlease.model import api
from wattlease.model.leases import Phase
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

JOB_W = WORK.busy_w - GPU.idle_w


def hold(live):
    assert live.event("first", 10, hold_s=40, drop_mw=0.001).result == "accepted"
    live.wait(3)


def change_leader(live):
    old = live.cluster.leader()
    old.kill()
    while not (live.cluster.leader() and live.leader and live.leader.ready):
        live.wait(0.05)
    old.revive()


def test_a_new_leader_does_not_take_the_fans_of_ended_jobs_for_stray_load():
    physics = PhysicsSettings(true_tail_share=0.1, true_tail_s=60)
    live = LiveSite(8, physics=physics)
    hold(live)
    live.end_jobs(6)
    live.wait(8)
    load_w = live.load_w()
    change_leader(live)
    live.wait(6)
    assert not live.snapshot().allocations.unregistered.any()
    assert live.load_w() == pytest.approx(load_w, rel=0.01)


def test_a_new_leader_counts_a_job_once_though_a_meter_still_shows_it_where_it_was():
    live = LiveSite(8, jobs=(JobGroup("work", 6),), physics=PhysicsSettings(meter_lag_s=2.0))
    name = live.cluster.genesis.running[0].id
    was_on = live.leader.ledger.job_named[name].servers
    live.ask(api.MoveJob(name))
    while live.leader.ledger.job_named[name].servers == was_on:
        live.wait(0.05)
    change_leader(live)
    snapshot = live.snapshot()
    readings = snapshot.envelope.server_table.readings
    assert readings["draw_w"][live.cluster.site.index_of[was_on[0]]] > 2 * GPU.idle_w
    load_w = live.leader.loads.by_scope_w(snapshot, live.leader.history.held)[-1]
    assert load_w < 1.02 * (8 * GPU.idle_w + 6 * JOB_W)
    assert not snapshot.allocations.unregistered.any()


def test_stray_load_on_a_silent_server_hides_no_fall():
    light = replace(WORK, name="light", busy_w=4700)
    jobs = JobGroup("work", 19), JobGroup("light", 1, registered=False)
    live = LiveSite(20, workloads=(WORK, light), jobs=jobs)
    live.cluster.network.cut.update(
        [live.cluster.servers[min(live.cluster.plant.unregistered())].name]
    )
    live.wait(2)
    change_leader(live)
    live.wait(20)
    hold(live)
    live.end_jobs(2)
    live.wait(5)
    assert live.fallen_mw() * 1e6 == pytest.approx(2 * JOB_W, rel=0.06)


def test_a_job_that_was_given_up_on_a_silent_server_is_a_fall_from_a_baseline_that_had_it():
    live = LiveSite(20)
    silent = live.cluster.servers[3]
    live.cluster.network.cut.update([silent.name])
    live.wait(15)
    live.ask(api.DeclareDead(silent.name))
    while live.leader.allocations.number[3]:
        live.wait(0.2)
    live.wait(8)
    hold(live)
    live.wait(15)
    assert live.leader.history.baseline_w(-1) > 19 * WORK.busy_w + 3 * GPU.idle_w
    assert live.load_w() < 1.005 * (19 * WORK.busy_w + GPU.idle_w)


def test_a_write_that_a_meter_still_shows_after_a_save_is_not_taken_at_once_for_load():
    live = LiveSite(8)
    live.wait(12)
    snapshot, held = live.snapshot(), live.leader.history.held
    table = restored(LoadRows(), snapshot, live.leader.ledger.state.jobs)
    table = after_readings(table, snapshot, held, 1.0)
    # It may be at an old cap, so that its reading is only a lower bound.
    writing = dataclasses.replace(snapshot, estimate_w=snapshot.estimate_w + GPU.checkpoint_w)
    table = dataclasses.replace(table, restrained_w=writing.estimate_w)
    rises_w = after_readings(table, writing, held, 1.0).load_w - table.load_w
    assert rises_w.max() < GPU.checkpoint_w / 2


@pytest.mark.parametrize("drop_kw", [6, 11])
def test_a_raise_that_the_hardware_ignores_is_no_fall_in_load(drop_kw):
    live = LiveSite(8)
    live.wait(12)
    assert live.event("first", 10, hold_s=5, drop_mw=drop_kw / 1e3).result == "accepted"
    live.wait(14)
    live.cluster.plant.physics.stuck[:] = True
    live.wait(20)
    table_w = live.leader.loads.by_scope_w(live.snapshot(), live.leader.history.held)[-1]
    assert live.power_mw() * 1e6 < 0.9 * 8 * WORK.busy_w
    assert table_w == pytest.approx(8 * WORK.busy_w, rel=0.01)


def test_a_short_first_guess_grows_though_the_job_is_never_read_at_ease():
    live = LiveSite(4)
    assert live.event("caps", 10, drop_mw=0.001).result == "accepted"
    snapshot, held = live.snapshot(), live.leader.history.held
    table = restored(LoadRows(), snapshot, live.leader.ledger.state.jobs)
    table = dataclasses.replace(table, load_w=table.load_w + 0.4 * JOB_W)
    assert not snapshot.verified.any()
    load_w = after_readings(table, snapshot, held, 1.0).load_w
    assert 0.85 * JOB_W < load_w.min() <= load_w.max() < JOB_W


def test_a_job_that_is_done_is_in_a_baselines_load_for_as_long_as_it_is_in_its_power():
    gang, physics = JobGroup("work", 1, nodes=4, work_s=5), PhysicsSettings(meter_lag_s=2.0)
    live = LiveSite(4, jobs=(gang,), physics=physics)
    while not ((snapshot := live.snapshot()).phase == Phase.DONE).any():
        assert live.world.t_s < 10
        live.wait(0.01)
    load_w = live.leader.loads.in_baseline_w(snapshot, live.leader.history.held)[-1]
    assert load_w == pytest.approx(snapshot.estimate_w.sum(), rel=0.05)
    assert snapshot.estimate_w.min() > 2 * GPU.idle_w


def test_a_cap_at_a_jobs_declared_draw_is_no_fall_if_the_table_knows_that_it_wants_more():
    """A new leader has the table from the log, but restarted agents can tell it no job's draw."""
    live = LiveSite(4)
    view, held = live.snapshot(), live.leader.history.held
    table = restored(LoadRows(), view, live.leader.ledger.state.jobs)
    table = dataclasses.replace(table, load_w=np.full(4, 1.15 * JOB_W), read=np.ones(4, bool))
    capped = dataclasses.replace(view, cap_w=view.draws.high_w)
    assert after_readings(table, capped, held, 1.0).load_w == pytest.approx(table.load_w)
    assert after_readings(table, view, held, 1.0).load_w.min() < 1.12 * JOB_W


def test_a_first_guess_that_is_only_a_jobs_cap_gives_way_to_its_workloads_usual_draw():
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),))
    live.take_offer("e", 10)
    live.wait(16)
    view, held = live.snapshot(), live.leader.history.held
    table = restored(LoadRows(), view, live.leader.ledger.state.jobs)
    new = np.arange(8) == np.argmin(view.estimate_w)
    view = dataclasses.replace(view, measured=~new)
    guessed_w = np.where(new, view.cap_w - GPU.idle_w, JOB_W)
    assert guessed_w.min() < 0.9 * JOB_W
    table = dataclasses.replace(table, load_w=guessed_w, read=~new)
    assert after_readings(table, view, held, 1.0).load_w[new] == pytest.approx(JOB_W, rel=0.02)


def test_stray_load_under_a_deep_cap_has_not_ended():
    kinds = (replace(GPU, count=20, min_cap_w=2000),)
    jobs = JobGroup("work", 10, pausable=False), JobGroup("work", 10, registered=False)
    live = LiveSite(20, server_types=kinds, jobs=jobs)
    live.wait(15)
    offer_mw = live.event("all", 10, hold_s=40, drop_mw=99).feasible_mw
    assert live.event("deep", 10, hold_s=40, drop_mw=offer_mw).result == "accepted"
    live.wait(20)
    assert live.fallen_mw() == 0


def test_stray_load_that_comes_back_under_a_cap_is_all_back():
    live = LiveSite(
        8, jobs=(JobGroup("work", 2, pausable=False), JobGroup("work", 6, registered=False))
    )
    live.wait(15)
    assert live.event("first", 10, hold_s=100, drop_mw=0.004).result == "accepted"
    live.wait(12)
    plant, before_w = live.cluster.plant, live.load_w()
    for busy_w, for_s in (GPU.idle_w, 2), (WORK.busy_w, 8):
        plant.physics.load(min(plant.unregistered()), replace(WORK, busy_w=busy_w), 0.0)
        live.wait(for_s)
    assert live.load_w() == pytest.approx(before_w, abs=200)
