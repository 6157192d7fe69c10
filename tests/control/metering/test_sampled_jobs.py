"""An upgrade from a release that measured only a sample of the jobs keeps that release's events."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.ledger.migrations.old_entries import migrate_snapshot
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40
SAVE_S = 300


def site(pause, **more):
    """Its storage is too slow for parking to stand in for pauses."""
    jobs = (JobGroup("work", SERVERS, pause=pause, checkpoint_gb=100, **more),)
    return LiveSite(SERVERS, layout={"ramp_mw_per_s": 0.1, "storage_gb_per_s": 1}, jobs=jobs)


def upgrade_the_leader(live):
    """Every ledger becomes one that format 4 could have left, and another controller takes over."""
    for controller in live.cluster.controllers:
        state, allocations = controller.core.ledger.state, controller.core._allocations
        state.format, state.cap_speeds = 4, {}
        migrate_snapshot(state)
        for job in (job for job in state.jobs.values() if job.number % 10):
            job.stop = None
            allocations._own_stop[:, allocations.servers_of[job.number][0]] = np.nan
    (leader := live.cluster.leader()).kill()
    return leader


def most_mw(live, event):
    due_s = live.world.t_s + (event.due - live.world.calendar(0)).total_seconds()
    live.wait((event.end - live.world.calendar(0)).total_seconds() - 0.1)
    return max(x.site_w for x in live.cluster.samples if x.t_s > due_s) / 1e6


@pytest.mark.parametrize("pause", ["slice", "freeze"])
@pytest.mark.parametrize(("notice_s", "deadline_s", "after_s"), [(0, 1, 10), (40, 10, 5)])
def test_the_whole_one_second_offer_is_kept(pause, notice_s, deadline_s, after_s):
    live = site(pause)
    drop_mw = live.ask(api.GetOffer()).firm[0].firm_mw
    event = live.event("e", deadline_s, notice_s=notice_s, hold_s=45, drop_mw=drop_mw)
    assert event.result == "accepted"
    live.wait(after_s)
    upgrade_the_leader(live)
    assert most_mw(live, event) <= 1.03 * event.target_mw


@pytest.mark.parametrize(("every_s", "most_saving"), [(1800, 1), (1e6, 0)])
def test_those_jobs_are_then_measured_themselves(every_s, most_saving):
    live = site("slice", checkpoint_every_s=every_s)
    killed = upgrade_the_leader(live)
    live.wait(5)
    killed.revive()
    live.wait(5)
    live.settle()
    assert live.leader.ledger.state.last_sampled == SERVERS
    assert live.status().stops[0].jobs_measured >= SERVERS - most_saving
    for job in live.leader.ledger.state.jobs.values():
        assert job.stop or live.ask(api.GetJob(job.id)).action == "saving"
    live.wait(SAVE_S)  # One job at a time is saving, and is measured only after that.
    assert live.status().stops[0].jobs_measured == SERVERS
