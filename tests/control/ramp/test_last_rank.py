"""A gang's last paused rank claims the whole gang's rise, and must not be kept out for ever."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import site
from wattlease.control.servers.traits import has_slices
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


@pytest.mark.slow
def test_no_save_may_begin_while_its_resume_waits_for_a_moment_of_the_slices():
    gang = JobGroup("work", 1, nodes=14, weight=50, pause="default")
    jobs = gang, JobGroup("work", 2, pause="default")
    live = LiveSite(16, jobs=jobs, physics=PhysicsSettings(cap_stuck_share=0))
    book, saves_wait = live.leader.ramp.book, []
    for _ in range(3):
        for server in live.cluster.servers[13:]:
            server.agent.hardware.pause()  # As its guard would, with no lease.
        for _ in range(91):
            live.wait(0.2)
            view = live.leader.latest
            if live.leader.ramp.waiting and not view.run[13] and book.is_clear(view.now):
                saves_wait.append(book.is_held_up_by_overdue(view.now))
        assert view.running.all()
    assert saves_wait and all(saves_wait)


def test_a_large_job_has_slices_only_if_the_leader_could_use_them():
    slow, part = replace(site_of(site()), ramp_mw_per_s=1), JobSpec("work", servers=64)
    assert has_slices([part], slow) and not has_slices([part] * 2, slow)
    assert has_slices([part] * 2, replace(slow, ramp_mw_per_s=2))
