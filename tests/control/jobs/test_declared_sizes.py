"""One job's declared size, which anybody can mistype, holds up no other job for long."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

HUGE_GB = 500_000


def site_with(**spec):
    live = LiveSite(6, jobs=(JobGroup("work", 2),))
    live.submit("other", checkpoint="api", checkpoint_gb=1, pause="freeze")
    live.submit("huge", checkpoint="api", pause="freeze", **spec)
    live.wait(15)
    return live


def saved(live, name, wait_s=10):
    live.ask(api.CheckpointJob(name))
    live.wait(wait_s)
    return live.leader.ledger.job_named[name].checkpoint


def test_a_save_that_never_ends_does_not_stop_the_others():
    live = site_with(checkpoint_gb=HUGE_GB)
    assert not saved(live, "huge")
    saved(live, "other", 55)
    # It cannot finish here, since the simulated stores are really sent that much.
    assert live.ask(api.GetJob("other")).action == "saving"


def test_saves_that_really_are_long_do_not_pile_up():
    live = site_with(checkpoint_gb=HUGE_GB)
    names = "huge", "second", "third"
    for name in names[1:]:
        live.submit(name, checkpoint="api", pause="freeze", checkpoint_gb=HUGE_GB)
    live.wait(15)
    for name in names:
        saved(live, name, 45)
    assert [live.ask(api.GetJob(name)).action for name in names].count("saving") == 2


def test_a_restore_that_is_over_does_not_keep_the_others_waiting():
    live = site_with(checkpoint_gb=1)
    assert saved(live, "huge") and saved(live, "other")
    huge, other = map(live.leader.ledger.job_named.get, ("huge", "other"))
    placement, restore_s = live.leader.jobs.placement, live.leader.jobs.placement._restore_s
    # A simulated checkpoint is as large as it is declared, so only the estimate is made wrong.
    placement._restore_s = lambda job: restore_s(job) * (HUGE_GB if job is huge else 1)
    for job in (huge, other):
        token = job.token
        live.ask(api.MoveJob(job.id))
        live.wait(30)
        assert job.state == "running" and job.token > token
