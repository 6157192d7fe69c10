"""The oracle catches a fall in load that is wrong by one job in twenty, either way."""

import pytest

from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import JOB_MW
from wattlease.control.metering.baselines import Baselines
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("moved", [0, 2])
@pytest.mark.parametrize(("wrong_jobs", "says"), [(-1, "are left"), (1, "said to have gone")])
def test_a_wrong_fall_is_caught(moved, wrong_jobs, says, monkeypatch):
    live = LiveSite(22, jobs=(JobGroup("work", 20),))
    for job in live.cluster.genesis.running[2 : 2 + moved]:
        live.ask(api.MoveJob(job.id))
    assert live.event("first", 5, hold_s=200, drop_mw=0.002).result == "accepted"
    live.wait(10)
    live.end_jobs(2)
    live.wait(60)
    assert live.status().servers.off == 4
    assert sum(job.why == "moved" for job in live.leader.ledger.state.jobs.values()) == moved
    assert live.cluster.load_oracle.findings == []

    true_w, error_w = Baselines.fallen_w, wrong_jobs * JOB_MW * 1e6
    monkeypatch.setattr(Baselines, "fallen_w", lambda *args: true_w(*args) + error_w)
    live.wait(3)
    assert [says in each.message for each in live.cluster.load_oracle.findings] == [True]
