"""Far more caps fail than the controller was told, and only the meters can show it."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.plan.raises import Raises
from wattlease.control.ramp.headroom import hidden_w
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import leases
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ScenarioEvent,
    ServerGroup,
    SiteLayout,
)

EVENT = ScenarioEvent("e", at_s=10, deadline_s=10, hold_s=25, drop_mw=0.06, expect="accept")
SCENARIO = Scenario(
    name="readback",
    seed=1,
    duration_s=46,
    server_types=(ServerGroup("gpu", 60, idle_w=1150, min_cap_w=4650, peak_w=7400),),
    site=SiteLayout(halls=1, controllers=3, stores=3, ramp_mw_per_s=0.04, byte_scale=1e-8),
    workloads=(JobProfile("work", "gpu", busy_w=6500, slowdown=0.3),),
    jobs=(JobGroup("work", 60),),
    events=(EVENT,),
)
SEEDS = [1, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(2, 11))]


def excess(seed, physics, from_boot=False):
    """Power over the target, as a share of it: just after the first caps settle, and when due."""
    run = Run(SimPlan(replace(SCENARIO, seed=seed, physics=physics)))
    stuck = run.cluster.plant.physics.stuck
    will_stick, stuck[:] = stuck.copy(), False
    board, will_ignore = run.cluster.board, run.cluster.board.cap_fail_rate

    def stick_once_warm():
        """Or the leader would have found them out as it first raised them, or timed their caps."""
        failing = from_boot or bool(run.world.zero)
        stuck[:], board.cap_fail_rate = will_stick & failing, will_ignore * failing
        run.world.after(1, stick_once_warm)

    stick_once_warm()
    outcome = run.play()
    t_s, site_w = np.array([sample.values()[:2] for sample in run.cluster.samples]).T
    (answer,) = (line for line in run.record.history if hasattr(line, "target_mw"))
    over = site_w / (answer.target_mw * 1e6) - 1
    due_s = EVENT.at_s + EVENT.deadline_s
    window = over[(t_s >= due_s) & (t_s <= due_s + EVENT.hold_s)]
    return outcome, over[np.searchsorted(t_s, EVENT.at_s + 2.3)], window


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "physics",
    [
        pytest.param(PhysicsSettings(true_cap_fail_rate=0.6), id="60% of commands ignored"),
        pytest.param(PhysicsSettings(true_cap_stuck_share=0.5), id="half of the servers stuck"),
    ],
)
def test_the_readback_closes_the_gap(physics, seed):
    outcome, first_shot, window = excess(seed, physics)
    assert first_shot > 0.03, "the first caps were enough, so the readback was not needed"
    assert window.max() <= 0.03
    assert window.mean() <= 0
    assert [each for each in outcome.violations if each.rule not in ("lease", "ramp")] == []


@pytest.mark.parametrize("seed", SEEDS)
def test_the_window_is_kept_with_half_of_the_servers_stuck_since_they_booted(seed):
    outcome, _, window = excess(seed, PhysicsSettings(true_cap_stuck_share=0.5), from_boot=True)
    assert window.mean() <= 0
    assert window.max() <= 0.03
    assert [each for each in outcome.violations if each.rule not in ("lease", "ramp")] == []


def test_stuck_servers_are_not_cleared_by_a_cap_at_what_their_jobs_want():
    live = LiveSite(8, jobs=(JobGroup("work", 8, pausable=False),))
    stuck = live.cluster.plant.physics.stuck
    stuck[:] = np.arange(8) < 2
    live.take_offer("finds them", 10, hold_s=5)
    live.wait(25)
    assert (live.snapshot().flags[stuck] & leases.STUCK).all()
    assert live.event("e", 10, drop_mw=0.003).result == "accepted"
    live.wait(10)
    assert (live.snapshot().flags[stuck] & leases.STUCK).all()


def test_a_resume_leaves_room_for_a_stuck_cap_on_a_job_that_then_writes_a_checkpoint():
    live = LiveSite()
    live.take_offer("e", 1)
    live.wait(5)
    snapshot = live.snapshot()
    paused = np.flatnonzero(~snapshot.run)[:1]
    raises = Raises(paused, np.array([GPU.min_cap_w]), *np.zeros((4, 1)))
    gap_w = WORK.busy_w + GPU.checkpoint_w - GPU.min_cap_w
    assert hidden_w(snapshot, raises, WHOLE_SITE) == pytest.approx([gap_w], rel=0.05)
