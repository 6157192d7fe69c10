"""Cases in which the true power once left the bounds of the leader."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.jobs.test_shared_servers import amendment, shared_site
from tests.control.live import LiveSite
from tests.control.ramp.sites import jobs_of
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.readings import ReadTerms, witnessed
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup, JobProfile, PhysicsSettings


def test_the_bound_has_the_draw_of_tenants_that_are_never_throttled():
    live = shared_site(0.0)
    live.take_offer("all", 5, hold_s=60)
    live.wait(8)
    for job in jobs_of(live)[:8]:
        live.ask(amendment(live, job.id, left_alone=("service",), unsliced_share=0.5))
    live.wait(10)
    site = confirmed(view := live.snapshot(), view.now)[WHOLE_SITE]
    true_w = 1e6 * live.window_mw(live.world.calendar(-2), live.world.calendar(0))
    assert true_w == pytest.approx(site.levels_w, rel=0.01)


def test_a_job_at_the_bottom_of_its_swing_does_not_prove_a_cap_at_that_level():
    swinging = JobProfile("work", "gpu", 4600 / 0.8, 0.5, swing=0.2, swing_period_s=60)
    jobs, physics = (
        (JobGroup("work", 20, pausable=False),),
        PhysicsSettings(true_cap_stuck_share=0.3),
    )
    live = LiveSite(20, workloads=(swinging,), jobs=jobs, physics=physics)
    stuck, table = live.cluster.plant.stuck(), live.leader.server_table
    live.take_offer("e", 10, hold_s=200)
    looked_pinned = False
    for _ in range(70):
        live.wait(1)
        view, lowest = live.snapshot(), table.readings["cap_w"] == 4650
        trusted = (view.envelope.changes.proved_cap_w == 4650) & ~view.draws.capless
        looked_pinned |= (stuck & lowest & view.verified & ~view.draws.capless).any()
        assert not (trusted & stuck).any()
    assert looked_pinned and trusted.any()


def test_the_bound_follows_a_cap_whose_fall_begins_again_because_its_agent_has_restarted():
    """A new agent sets the lowest cap, and that may take its whole time from where the last was."""
    live = LiveSite(20, physics=PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0))
    assert live.event("e", 10, drop_mw=0.015).result == "accepted"
    live.wait(1)
    sessions = live.leader.server_table.readings["session"]
    before = sessions.copy()
    for server in live.cluster.servers:
        server.agent.kill()
        server.agent.revive()
    live.wait(0.1)
    assert (sessions != before).all()
    for _ in range(20):
        live.wait(0.1)
        terms = confirmed(view := live.snapshot(), view.now).terms
        assert (live.cluster.plant.draws() <= 1.01 * (terms.level_w + terms.outlook.late_w)).all()


def test_the_bound_from_readings_covers_two_failed_caps_among_three_that_are_new():
    """That happens about once in 300 such moments, which is too often to leave out."""
    live = LiveSite(3, jobs=(JobGroup("work", 3, pausable=False),))
    live.take_offer("e", 10)
    live.wait(1.9)
    view = live.snapshot()
    assert not view.verified.any() and (view.top_cap_w < 5900).all()
    assert witnessed(view, [WHOLE_SITE]).high_w[WHOLE_SITE] >= 2 * 6100 + view.top_cap_w.max()


def test_a_server_that_has_been_told_to_power_off_proves_no_draw():
    live = LiveSite(20, jobs=(JobGroup("work", 2),))
    live.take_offer("deep", 80)
    empty = ~live.snapshot().has_job
    while not (view := live.snapshot()).off[empty].all():
        assert live.world.t_s < 80
        low_w = ReadTerms(view).low_w()
        assert (low_w <= 1.1 * live.cluster.plant.draws())[empty].all()
        live.wait(0.1)


def test_a_server_that_was_raised_and_lapsed_while_silent_is_seen_to_be_falling():
    """It comes back with the cap that it last reported, so only its meter shows the change."""
    live = LiveSite(20, physics=PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0))
    live.cluster.network.cut.update([live.cluster.servers[0].name])
    live.wait(1)

    def level_after_a_report_w(draw_w):
        table, now = live.leader.server_table, live.snapshot().now
        for name, said in {"heard": now, "cap_w": 4650, "draw_w": draw_w}.items():
            table.readings[name][0] = said
        table.owed_since[0], table.rise_cap_w[0], table.obeyed_at[0] = np.inf, 0, now
        return confirmed(view := live.snapshot(), view.now).terms.level_w[0]

    level_after_a_report_w(4650)
    live.wait(8)
    assert live.snapshot().silent[0]
    assert level_after_a_report_w(5800) >= 0.99 * 5800


def test_a_save_is_in_the_bound_though_the_reports_of_it_are_lost():
    live = LiveSite(4, jobs=(JobGroup("work", 4, checkpoint_gb=500),))
    job, relays = live.cluster.genesis.running[0].id, live.cluster.site.relays
    [name] = live.leader.ledger.job_named[job].servers
    server, heard = live.cluster.site.index_of[name], live.leader.server_table.readings["heard"]
    before = heard[server]
    while heard[server] == before:
        live.wait(0.02)
    live.cluster.network.blocked.update((name, relay.name) for relay in relays)
    live.send(api.CheckpointJob(job))
    live.wait(0.9)
    level_w = confirmed(view := live.snapshot(), view.now).terms.level_w[server]
    assert view.responsive[server]
    assert 1.01 * level_w >= live.cluster.plant.draws()[server] > 1.05 * WORK.busy_w

    live.cluster.network.blocked.clear()
    while live.cluster.plant.physics.moving[server]:
        live.wait(0.1)
    live.wait(1.5)
    assert live.snapshot().top_w[server] < 1.02 * WORK.busy_w


def test_a_resume_that_is_soon_taken_back_is_in_the_bound_throughout():
    live = LiveSite(20)
    live.take_offer("e", 2)
    live.wait(6)
    table, clock = live.leader.server_table, live.cluster.leader().clock
    paused = np.flatnonzero(~live.snapshot().running)
    samples, most_w = live.cluster.samples, 0
    before_w = samples[-1].site_w
    floor_w = table.cap_w[paused]
    table.order_raise(paused, live.leader.inventory.knee_w[paused], clock.read())
    for _ in range(400):
        view, count = live.snapshot(), len(samples)
        if samples[-1].site_w > 1.1 * before_w and table.run[paused].any():
            table.order(paused, floor_w, np.zeros(len(paused), bool), clock.read())
        live.wait(0.002)
        if len(samples) > count:  # The plant moves in steps, and is out of date between them.
            most_w = max(most_w, samples[-1].site_w)
            assert confirmed(view, view.now)[WHOLE_SITE].high_w >= samples[-1].site_w
    assert most_w > 1.1 * before_w > samples[-1].site_w


def test_light_stray_load_stays_in_the_bound_of_a_server_that_is_given_a_job():
    light = replace(WORK, name="light", busy_w=1.45 * GPU.idle_w)
    jobs = JobGroup("work", 3), JobGroup("light", 1, registered=False)
    live = LiveSite(4, workloads=(WORK, light), jobs=jobs)
    [stray] = live.cluster.plant.unregistered()
    live.send(api.SubmitJob("new", JobSpec("work")))
    shares = []
    for _ in range(300):
        live.wait(0.05)
        view = live.leader.latest
        if view.allocations.number[stray] and live.cluster.plant.unregistered():
            high_w = confirmed(view, view.now).terms.level_w[stray]
            shares.append(live.cluster.plant.draws()[stray] / high_w)
    assert shares and max(shares) <= 1.02
