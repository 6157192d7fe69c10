"""A server's meter that freezes while its job draws little, as when it reads its input."""

import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.bounds.readings import witnessed
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.changes import FROZEN_S
from wattlease.model.tasks import Describe
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.scenario.schema import JobGroup, JobProfile


@pytest.mark.parametrize("frozen", [True, False])
def test_a_low_reading_bounds_a_running_job_only_while_it_moves(frozen, monkeypatch):
    live, read_w = LiveSite(4), PlantServer.read_w
    monkeypatch.setattr(PlantServer, "read_w", lambda x: 1300.0 if frozen else read_w(x) / 4)
    live.wait(FROZEN_S + 5)
    high_w = witnessed(live.snapshot(), []).high_w[WHOLE_SITE]
    assert (high_w >= live.power_mw() * 1e6) == frozen


def test_a_meter_that_repeats_itself_still_gives_the_baseline(monkeypatch):
    """One that reads in coarse steps does so under a job that waits."""
    live = LiveSite(4)
    monkeypatch.setattr(PlantServer, "read_w", lambda _: 1800.0)
    live.wait(FROZEN_S + 15)
    assert live.event("e", 10, drop_mw=0.001).baseline_mw == pytest.approx(4 * 0.0018, rel=0.01)


def test_an_answer_to_a_task_is_not_taken_for_a_meter_that_repeats_itself():
    work = JobProfile("work", GPU.name, 7000, 0.5, true_busy_w=5400)
    live = LiveSite(4, workloads=(work,), jobs=(JobGroup("work", 4),))
    for _ in range(20):
        for server in range(4):
            live.leader.grants.give(
                server, Describe(int(live.snapshot().allocations.token[server]))
            )
        live.wait(0.23)
        assert not live.snapshot().envelope.changes.unmoved.any()
