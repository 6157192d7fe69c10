"""What a job is taken to want, from its servers' readings."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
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
