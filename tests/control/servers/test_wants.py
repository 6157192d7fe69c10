"""What a job is taken to want, from its servers' readings."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup, JobProfile


@pytest.mark.parametrize(
    ("period_s", "seen_w", "watched_s"),
    [(10, GPU.min_cap_w, 20), (50, 5400, 8)],
    ids=["its raise was ignored", "its agent restarted in a trough"],
)
def test_one_server_that_saw_less_does_not_lower_its_gang(period_s, seen_w, watched_s):
    work = JobProfile("work", GPU.name, 6000, 0.5, swing=0.1, swing_period_s=period_s)
    live = LiveSite(4, workloads=(work,), jobs=(JobGroup("work", 1, nodes=4),))
    snapshot = live.snapshot()
    readings = {
        name: np.array([first, rest, rest, rest], np.float32)
        for name, first, rest in (
            ("want_w", seen_w, 6000),
            ("peak_w", seen_w, 6600),
            ("watched_s", watched_s, 100),
        )
    }
    want_w = snapshot.profiles.want_w(snapshot.allocations, readings, np.ones(4, bool))
    assert want_w == pytest.approx([6000])


def test_a_job_that_nobody_has_watched_is_estimated_like_its_workload_and_bounded_as_declared():
    work = JobProfile("work", GPU.name, 7000, 0.5, true_busy_w=5400)
    live = LiveSite(6, workloads=(work,), jobs=(JobGroup("work", 5),))
    [new] = np.flatnonzero(~live.snapshot().has_job)
    live.send(api.SubmitJob("new", JobSpec("work")))
    estimates_w, tops_w = [], []
    for _ in range(100):
        live.wait(0.1)
        estimates_w.append((view := live.snapshot()).estimate_w[new])
        tops_w.append(view.top_w[new])
    assert max(estimates_w) == pytest.approx(work.true_busy_w, rel=0.04)
    assert max(tops_w) >= work.busy_w


@pytest.mark.parametrize("mean_w", [6400, 6250, 6100])
def test_a_crest_over_the_declared_one_counts_before_a_whole_swing_has_been_watched(mean_w):
    work = JobProfile("work", GPU.name, 6000, 0.5, swing=0.03, swing_period_s=16)
    live = LiveSite(4, workloads=(work,), jobs=(JobGroup("work", 1, nodes=4),))
    snapshot, seen = live.snapshot(), {"want_w": mean_w, "peak_w": 6400, "watched_s": 8}
    readings = {name: np.full(4, value, np.float32) for name, value in seen.items()}
    [want_w] = snapshot.profiles.want_w(snapshot.allocations, readings, np.ones(4, bool))
    assert want_w * (1 + work.swing) >= 6399
