"""Another scheduler's job gives up its servers one at a time."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup


def register(live, id, *servers):
    spec = JobSpec("work", servers=len(servers), pause="freeze", external=f"slurm:{id}")
    return live.ask(api.SubmitJob(f"slurm-{id}", spec, servers))


@pytest.fixture
def live():
    live = LiveSite(6, jobs=(JobGroup("work", 0),))
    live.names = [server.name for server in live.cluster.site.servers]
    register(live, 1, *live.names[:4])
    live.wait(3)
    return live


def test_a_silent_server_keeps_no_other_from_the_next_job(live):
    first, second, *_ = live.names
    live.cluster.network.cut.update([first])
    live.ask(api.FinishJob("slurm-1"))
    live.wait(1.5)
    assert register(live, 2, second).id == "slurm-2"
    assert register(live, 3, first).code == "conflict"
    live.cluster.leader().kill()
    live.cluster.network.cut.clear()
    live.wait(5)
    assert (live.state("slurm-1"), live.state("slurm-2")) == ("done", "running")


@pytest.mark.parametrize("how", ["finished", "dead"])
def test_a_job_that_loses_a_server_in_an_event_stays_frozen_on_the_others(live, how):
    first, *others = live.names[:4]
    live.wait(15)
    live.take_offer("e", 10, hold_s=60)
    live.wait(10)
    if how == "dead":
        live.cluster.network.cut.update([first])
        live.wait(6)
    live.ask(api.DeclareDead(first) if how == "dead" else api.FinishJob("slurm-1", (first,)))
    live.wait(3)
    job = live.ask(api.GetJob("slurm-1"))
    assert (job.state, job.action, job.servers) == ("running", "paused", others)
    assert how == "dead" or register(live, 2, first).id == "slurm-2"


def test_a_job_that_is_over_on_all_of_its_servers_is_done(live):
    live.ask(api.FinishJob("slurm-1", tuple(live.names[:2])))
    live.ask(api.FinishJob("slurm-1", tuple(live.names[2:])))
    live.wait(1)
    assert live.state("slurm-1") == "done"


def test_a_server_that_was_declared_dead_and_is_back_ends_no_job(live):
    back, other = live.names[4:]
    live.cluster.network.cut.update([back])
    live.wait(6)
    assert not isinstance(live.ask(api.DeclareDead(back)), api.Problem)
    live.cluster.network.cut.clear()
    live.wait(3)
    register(live, 2, back, other)
    live.wait(2)
    job = live.ask(api.GetJob("slurm-2"))
    assert (job.state, job.servers) == ("running", [back, other])


def test_a_server_that_cannot_take_a_job_up_leaves_the_others_registered():
    live = LiveSite(6, jobs=(JobGroup("work", 0),))
    names = [server.name for server in live.cluster.site.servers]
    live.cluster.servers[0].files.afflict("full_disk", True)
    register(live, 1, *names[:4])
    live.wait(5)
    job = live.ask(api.GetJob("slurm-1"))
    assert (job.state, job.servers) == ("running", names[1:4])
