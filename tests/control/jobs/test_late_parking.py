"""Parking that has outlasted its event."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("notice_s", [None, 300, 86_400])
def test_a_save_that_was_cut_short_is_not_begun_again_to_park_a_job_for_no_event(notice_s):
    jobs = (JobGroup("work", 1, nodes=4, checkpoint_gb=40),)
    live = LiveSite(4, layout={"storage_gb_per_s": 2}, jobs=jobs)
    event = live.take_offer("e", 200)
    while live.state("job-1") != "leaving":
        live.wait(1)
    live.ask(api.CancelEvent(event.id))
    if notice_s:
        assert live.event("mild", 10, notice_s=notice_s, drop_mw=0.002).result == "accepted"
    live.cluster.leader().kill()
    live.wait(10)
    job = live.ask(api.GetJob("job-1"))
    assert (job.state, job.token, job.action) == ("running", 1, "none")
