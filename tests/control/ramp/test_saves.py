"""The room that saves take: those of a gang that must be capped for them, and many brief ones."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_ramp import steepest_w
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.ramp.claims import Cause, Priority
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

LIMIT_W = 12_500


def test_a_gang_that_idles_in_its_save_comes_back_within_the_limit():
    jobs = (JobGroup("work", 1, nodes=3, checkpoint_every_s=1e6),)
    live = LiveSite(6, jobs=jobs, layout={"ramp_mw_per_s": LIMIT_W / 1e6})
    physics, gang = live.cluster.plant.physics, live.leader.allocations.servers_of[1]
    live.send(api.CheckpointJob(live.cluster.genesis.running[0].id))
    for _ in range(2000):
        live.wait(0.01)
        if physics.moving[gang].any():
            break
    assert physics.moving[gang].any(), "it never began to save"
    for profile in (replace(WORK, busy_w=GPU.idle_w), WORK):
        for column in gang:
            physics.load(column, profile, 0.0)
        live.wait(3)
    power_w = np.array([sample.site_w for sample in live.cluster.samples if sample.t_s > 0])
    assert (power_w[20:] - power_w[:-20]).max() <= LIMIT_W
    live.wait(10)
    assert live.power_mw() * 1e6 == pytest.approx(3 * WORK.busy_w + 3 * GPU.idle_w)


@pytest.mark.parametrize("idle_s", [0.1, 4])
def test_a_new_leader_keeps_the_cap_of_a_gang_that_has_yet_to_come_back(idle_s):
    """By the longer time the save is over, and only the log shows that there was one."""
    jobs = (JobGroup("work", 1, nodes=3, checkpoint_every_s=1e6),)
    live = LiveSite(6, jobs=jobs, layout={"ramp_mw_per_s": LIMIT_W / 1e6})
    physics, gang = live.cluster.plant.physics, live.leader.allocations.servers_of[1]
    live.wait(60)
    live.send(api.CheckpointJob(live.cluster.genesis.running[0].id))
    while not physics.moving[gang].any():
        live.wait(0.01)
    for column in gang:
        physics.load(column, replace(WORK, busy_w=GPU.idle_w), 0.0)
    live.wait(idle_s)
    live.cluster.leader().kill()
    live.wait(15)
    for column in gang:
        physics.load(column, WORK, 0.0)
    live.wait(20)
    assert steepest_w(live, 0) <= LIMIT_W
    assert live.power_mw() * 1e6 == pytest.approx(3 * WORK.busy_w + 3 * GPU.idle_w)


def test_a_gang_whose_caps_do_nothing_still_saves():
    jobs = (JobGroup("work", 1, nodes=3, checkpoint_every_s=1e6),)
    live = LiveSite(6, jobs=jobs, layout={"ramp_mw_per_s": LIMIT_W / 1e6})
    live.cluster.plant.physics.stuck[:] = True
    last = live.leader.ledger.state.jobs[1].checkpoint.number
    live.send(api.CheckpointJob(live.cluster.genesis.running[0].id))
    live.wait(15)
    assert live.leader.ledger.state.jobs[1].checkpoint.number > last


@pytest.mark.parametrize(("waits", "pressing", "begins"), [(0, 0, 1), (1, 0, 0), (1, 1, 1)])
def test_a_routine_save_takes_no_room_that_a_raise_is_waiting_for(waits, pressing, begins):
    live = LiveSite(2, jobs=(JobGroup("work", 2, checkpoint_every_s=1e6),))
    ramp, view = live.leader.ramp, live.snapshot()
    if waits:
        ramp.book.note_wait(Cause.RAISE, Priority.ORDINARY, view.now)
    assert len(ramp.claim_saves(view.units.heads[:1], view, np.array([pressing], bool))) == begins


BUSY_LIMIT_W = 40_000
"""It is eight servers' return from idle, and so half of it holds three saves."""


def busy_site(save_s):
    """Forty jobs, which would each save every five seconds."""
    return LiveSite(
        40,
        workloads=(replace(WORK, true_save_s=save_s),),
        jobs=(JobGroup("work", 40, checkpoint_gb=0.01, checkpoint_every_s=5),),
        layout={"ramp_mw_per_s": BUSY_LIMIT_W / 1e6},
    )


def saves_in(live, seconds):
    jobs = live.leader.ledger.state.jobs.values()
    numbers = {job.checkpoint.number for job in jobs}
    before = len(numbers)
    for _ in range(seconds):
        live.wait(1)
        numbers |= {job.checkpoint.number for job in jobs}
    return len(numbers) - before


def test_brief_saves_pass_their_room_on_to_each_other():
    live = busy_site(save_s=0.1)
    live.wait(15)
    assert saves_in(live, 10) >= 60
    assert steepest_w(live, 0) <= BUSY_LIMIT_W


@pytest.mark.parametrize("save_s", [0.3, 1.5, 4])
def test_the_limit_holds_when_leaders_die_among_saves_in_which_jobs_idle(save_s):
    live = busy_site(save_s)
    for wait_s in (15, 12.1, 9.3):
        live.wait(wait_s)
        while len(live.cluster.plant.physics.writing) < 3:
            live.wait(0.05)
        dead = live.cluster.leader()
        dead.kill()
        live.wait(3)
        dead.revive()
    assert steepest_w(live, 0) <= BUSY_LIMIT_W


def test_programs_that_stay_idle_after_their_saves_are_not_taken_at_their_word():
    """All that are idle come back at one moment, which is the worst that they can do."""
    live = busy_site(save_s=0.0)
    physics = live.cluster.plant.physics
    live.cluster.leader().kill()
    for _ in range(8):
        for _ in range(400):
            live.wait(0.01)
            for column in np.flatnonzero(physics.moving):
                physics.load(column, replace(WORK, busy_w=GPU.idle_w), 0.0)
        for column in range(40):
            physics.load(column, WORK, 0.0)
    live.wait(1)
    assert 2 * (WORK.busy_w - GPU.idle_w) < steepest_w(live, 0) <= BUSY_LIMIT_W
