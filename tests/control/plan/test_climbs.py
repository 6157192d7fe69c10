"""How soon power comes back after a limit has leapt up, or a firing's cover has proved needless."""

from dataclasses import replace

import numpy as np
import pytest

from tests.control.events.test_reserves import book as book_reserve
from tests.control.events.test_standing_limits import book, send
from tests.control.live import LiveSite
from tests.control.power.test_ramp import steepest_w
from wattlease.control.power.ladder import RUNGS, Ladder
from wattlease.control.ramp.swings import HeldSwings
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ServerGroup

pytestmark = pytest.mark.slow
WORKLOADS = (
    JobProfile("work", "gpu", 6100, 0.5),
    JobProfile("training", "gpu", 6500, 0.5, swing=0.05, swing_period_s=4),
)


def test_a_gang_is_held_at_its_light_phase_only_while_the_others_climb():
    jobs = JobGroup("training", 1, 8, weight=100), JobGroup("work", 104)
    live = LiveSite(
        112, jobs=jobs, workloads=WORKLOADS, layout={"ramp_mw_per_s": 0.025, "halls": 1}
    )
    live.wait(0.2)
    live.load_mw, gang = live.power_mw(), list(live.cluster.genesis.running[0].servers)
    book(live, 0.7), send(live, 1, 0.75), live.wait(8)
    assert live.snapshot().cap_w[gang].min() > 6700
    since_s = live.world.t_s
    send(live, 2, 1.1), live.wait(3)
    assert live.snapshot().cap_w[gang] == pytest.approx(0.95 * 6500, rel=0.04)
    live.wait(17)
    assert live.snapshot().cap_w[gang].min() > 6700
    assert steepest_w(live, since_s) <= 25_000


def test_a_firing_gives_its_cover_back_without_waiting_for_caps_that_never_moved():
    live = LiveSite(40, jobs=(JobGroup("work", 40, pause="default"),))
    live.wait(0.2)
    book_reserve(live, "r", 0.35 * live.power_mw()), live.wait(3)
    live.send(api.CallReserve("r", "call")), live.wait(0.35)
    throttled = np.count_nonzero(live.cluster.plant.physics.throttle < 1)
    live.wait(1.15)
    assert 0 < np.count_nonzero(live.snapshot().throttled) < throttled


def test_a_quick_swing_claims_less_of_the_ramp_while_its_job_is_throttled():
    live = LiveSite(20, jobs=(JobGroup("training", 20, pause="default"),), workloads=WORKLOADS)
    live.wait(0.2)
    book_reserve(live, "r", 0.3 * live.power_mw()), live.wait(3)
    free = HeldSwings(live.snapshot(), 0.0).claim
    live.send(api.CallReserve("r", "call")), live.wait(0.35)
    view = live.snapshot()
    claim, share = HeldSwings(view, 0.0).claim, view.draws.share(view.top_cap_w)
    assert np.mean(share < 1) > 0.4
    assert claim.total_w == pytest.approx(free.total_w * share.mean(), rel=0.05)
    assert claim.variance == pytest.approx(free.variance * np.mean(share**2), rel=0.15)


def test_a_trimmed_ladder_spares_small_jobs_at_a_gangs_rung_and_has_the_same_top():
    kinds = ServerGroup("gpu", 8, 1150, 4650, 7400), ServerGroup("tiny", 12, 20, 40, 60)
    workloads = WORKLOADS[0], JobProfile("small", "tiny", 50, 0.5)
    jobs = JobGroup("work", 2, 4, weight=1000), JobGroup("small", 12)
    live = LiveSite(
        jobs=jobs, workloads=workloads, server_types=kinds, layout={"halls": 1, "ramp_mw_per_s": 1}
    )
    ladder = Ladder(view := live.snapshot())
    rung = int(ladder.rungs[view.inventory.peak_w > 100, 0].min())
    trimmed = ladder.trimmed(rung, 340.0)
    before_w, after_w = (each.from_now(1.0).mean_w for each in (ladder, trimmed))
    assert 280 < before_w[rung] - after_w[rung] <= 340
    assert after_w[[rung + 1, RUNGS]] == pytest.approx(before_w[[rung + 1, RUNGS]])


def test_a_throttle_that_comes_too_late_does_not_hide_what_its_cap_gives():
    live = LiveSite(40, jobs=(JobGroup("work", 40, pause="step", pause_s=3),))
    only_capped = LiveSite(40, jobs=(JobGroup("work", 40, pausable=False),))
    view = live.snapshot()
    views = (
        replace(view, draws=replace(view.draws, lag_s=view.draws.lag_s + 3)),
        only_capped.snapshot(),
    )
    late_w, capped_w = (Ladder(each).from_now(2.0).mean_w[-1] for each in views)
    assert capped_w > 20_000 and late_w == pytest.approx(capped_w, rel=0.05)
