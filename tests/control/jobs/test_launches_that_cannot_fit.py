"""A gang is launched under its lowest caps, so a limit may bear its floor and not its launch."""

import pytest

from tests.fleet.live import LiveFleet
from wattlease.model import api
from wattlease.model.jobs import JobSpec


@pytest.mark.parametrize(("after_s", "state"), [(5, "queued"), (0.5, "running")])
def test_such_a_gang_takes_no_power_from_a_job_that_fits(after_s, state):
    """Before the limit is due it is still given servers, on which it waits."""
    fleet = LiveFleet((1, 1), sizes=(5, 5), idle=4)
    event = fleet.ask(fleet.request(limit_mw=0.012, deadline_s=3, hold_s=3600), 0)
    assert event.result == "accepted"
    fleet.wait(after_s)
    fleet.ask(api.SubmitJob("late", JobSpec("work", servers=4, weight=1e-3)), 0)
    fleet.wait(15)
    jobs = {job.id: job for job in fleet.ask(api.ListJobs(), 0).items}
    assert jobs["job-1"].speed > 0.95
    assert jobs["late"].state == state
