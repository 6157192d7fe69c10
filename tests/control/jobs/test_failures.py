"""Jobs that fail, and servers that fail them."""

import pytest
from msgspec.structs import replace

from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease.model.privacy import HIDDEN
from wattlease_lab.scenario.schema import JobGroup

JOB = "job-1"


def small_site(servers=4, jobs=1):
    return LiveSite(servers, jobs=(JobGroup("work", jobs),))


def afflict(site, ailment, servers, begins=True):
    for index in servers:
        site.cluster.servers[index].files.afflict(ailment, begins)


def job(site, name=JOB):
    return site.ask(api.GetJob(name))


def faulty(site):
    return [site.cluster.site.index_of[each.name] for each in site.status().faulty_servers]


def copies(site):
    return sum(len(store.disk.blobs) for store in site.cluster.stores)


def failed_for_good():
    site = small_site(servers=6)
    afflict(site, "bad_server", range(6))
    site.ask(api.MoveJob(JOB))
    site.wait(15)
    return site


@pytest.mark.parametrize("ailment", ["bad_server", "full_disk"])
def test_a_job_that_is_moved_to_a_bad_server_runs_elsewhere_and_the_server_is_blamed(ailment):
    site = small_site()
    afflict(site, ailment, [1])
    site.ask(api.MoveJob(JOB))
    site.wait(8)
    view = job(site)
    assert (view.state, view.restarts, faulty(site)) == ("running", 1, [])
    site.wait(15)
    assert faulty(site) == [1] and JOB in site.status().faulty_servers[0].why
    site.world.skip(16 * 60)
    site.wait(5)
    assert faulty(site) == []


def test_a_job_that_fails_everywhere_is_tried_on_three_servers_and_keeps_its_checkpoint():
    site = failed_for_good()
    view = job(site)
    assert (view.state, view.restarts, view.exit_code) == ("failed", 2, 1)
    assert (view.checkpoint.copies, copies(site), faulty(site)) == (2, 2, [])
    afflict(site, "bad_server", range(6), begins=False)
    assert site.ask(api.RestartJob(JOB)).state == site.ask(api.RestartJob(JOB)).state != "failed"
    site.wait(5)
    rank = site.cluster.servers[site.cluster.site.index_of[job(site).servers[0]]].agent.hardware
    assert rank.scan().progress_s > view.checkpoint.progress_s > 0


def test_a_failed_jobs_checkpoint_goes_when_it_is_cancelled():
    site = failed_for_good()
    assert site.ask(api.CancelJob(JOB)).state == "cancelled"
    site.wait(2)
    assert (copies(site), site.ask(api.RestartJob(JOB)).code) == (0, "conflict")


def test_a_failed_jobs_checkpoint_goes_after_thirty_days_and_not_before():
    site = failed_for_good()
    for days, left in ((29.9, 2), (0.2, 0)):
        site.world.skip(days * DAY_S)
        site.wait(5)
        assert copies(site) == left
    assert (job(site).state, job(site).checkpoint) == ("failed", None)


def test_one_bad_server_fails_no_job_of_a_queue_that_has_nowhere_else_to_go():
    site = small_site(servers=3, jobs=2)
    afflict(site, "bad_server", [2])
    for number in range(6):
        site.submit(f"new-{number}", work_s=1)
    site.wait(60)
    assert faulty(site) == [2] and "failed" not in site.status().jobs
    assert "exit code 1" in job(site, "new-0").why
    site.end_jobs(1)
    site.wait(60)
    assert site.status().jobs["done"] == 6


def test_mistyped_commands_do_not_empty_the_site():
    site = small_site(servers=8)
    afflict(site, "bad_server", range(8))
    for number in range(20):
        site.submit(f"new-{number}")
    most = 0
    for _ in range(45):
        site.wait(2)
        most = max(most, len(faulty(site)))
    assert (site.status().jobs["failed"], faulty(site)) == (20, []) and most <= 1


def test_a_save_that_fails_is_shown_and_the_move_is_made_once_it_works():
    site = small_site()
    afflict(site, "failed_save", [0])
    before = site.ask(api.MoveJob(JOB))
    site.wait(2)
    view = job(site)
    assert "last checkpoint failed" in view.why and before.servers[0] in view.why
    assert view.cause == HIDDEN  # It holds the job's own words, and this client is no operator.
    assert "No space" in site.leader.jobs.requests.view(site.leader.ledger.job_named[JOB]).cause
    afflict(site, "failed_save", [0], begins=False)
    site.wait(8)
    view = job(site)
    assert (view.token, view.restarts, view.cause) == (before.token + 1, 0, "")


def test_a_restore_waits_in_place_and_says_why_while_the_stores_are_down():
    site = small_site()
    site.ask(api.MoveJob(JOB))
    while site.leader.ledger.job_named[JOB].state != "stopping":
        site.wait(0.005)
    for store in site.cluster.stores:
        store.kill()
    site.wait(30)
    view = job(site)
    assert (view.action, view.restarts) == ("starting", 0) and "restore" in view.why


def test_a_cancelled_job_is_given_grace():
    site, asked = small_site(), []
    site.cluster.servers[0].agent.hardware.wind_down = asked.append
    site.ask(api.CancelJob(JOB))
    site.wait(1)
    assert asked == [10]


def test_a_job_that_keeps_failing_on_the_only_free_server_is_given_up_in_the_end():
    site = small_site(servers=3, jobs=2)
    afflict(site, "bad_server", [2])
    site.submit("new")
    site.wait(60)
    assert job(site, "new").state != "failed"
    for _ in range(7):
        site.world.skip(300)
        site.wait(5)
    assert job(site, "new").state == "failed"


@pytest.mark.full
def test_a_job_that_always_fails_on_the_only_free_server_is_given_up_within_two_minutes():
    site = small_site(servers=3, jobs=2)
    afflict(site, "bad_server", [2])
    site.submit("new")
    site.wait(120)
    assert job(site, "new").restarts >= 3 and job(site, "new").state == "failed"
    site.submit("next", work_s=1)  # Now something speaks against the server, so this one waits.
    site.wait(120)
    assert job(site, "next").restarts >= 5 and job(site, "next").state != "failed"
    for _ in range(7):
        site.world.skip(300)
        site.wait(5)
    assert job(site, "next").state == "failed"


def test_a_job_that_is_done_keeps_no_copy_and_is_not_restarted():
    site = small_site()
    site.ask(api.CheckpointJob(JOB))
    site.wait(5)
    runner = site.cluster.servers[site.cluster.site.index_of[job(site).servers[0]]].agent.hardware
    scan = runner.scan
    runner.scan = lambda: (rank := scan()) and replace(rank, exit_code=0)
    site.wait(5)
    view, runner.scan = job(site), scan
    assert view.state == "done"
    assert copies(site) == 0
    site.ask(api.RestartJob(JOB))
    site.wait(5)
    assert job(site).state == "done"


def test_the_time_that_a_job_waits_to_start_elsewhere_is_no_proof_against_a_server():
    site = LiveSite(
        4, layout={"storage_gb_per_s": 2}, jobs=(JobGroup("work", 1, checkpoint_gb=20),)
    )
    afflict(site, "full_disk", [1])
    site.ask(api.MoveJob(JOB))
    for _ in range(400):
        site.wait(1)
        if (view := job(site)).restarts and view.speed > 0 and view.action == "none":
            break
    site.wait(3)
    assert (view.restarts, faulty(site)) == (1, [])
    site.wait(15)
    assert faulty(site) == [1]
