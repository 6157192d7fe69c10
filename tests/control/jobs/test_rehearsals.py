"""An unmodified program is moved or parked only once an order to save has passed its check."""

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_troubled_saves import fail_over, firm_mw
from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import offer, play, site
from wattlease.model import api
from wattlease.model.jobs import REHEARSAL_S, ExitCheckpoint, JobSpec
from wattlease.model.tasks import Failed, Saved
from wattlease_lab.plant.hardware import TOLD_VARIABLE
from wattlease_lab.scenario.schema import JobGroup

RULE = ExitCheckpoint(("state",), ("solver", "--resume"), "USR1", check=("check",))


def submit(live, name="j", told="saves", rule=RULE):
    spec = JobSpec("work", checkpoint="exit", on_exit=rule, env={TOLD_VARIABLE: told})
    return live.ask(api.SubmitJob(name, spec))


def running(told="saves", rule=RULE):
    live = LiveSite(3, jobs=())
    submit(live, told=told, rule=rule)
    live.wait(5)
    return live


def job(live):
    return live.ask(api.GetJob("j"))


def test_a_job_needs_a_check_and_has_no_saved_codes():
    live = LiveSite(2, jobs=())
    assert "needs on_exit.check" in submit(live, rule=replace(RULE, check=())).message
    assert "saved_codes has gone" in submit(live, rule=replace(RULE, saved_codes=(1,))).message


@pytest.mark.parametrize("limited", [False, True], ids=["freely", "under a limit"])
def test_the_first_order_comes_after_a_minute_and_the_next_after_a_period(limited):
    live = running()
    if limited:
        assert live.event("e", 10, 600, limit_mw=0.02).result == "accepted"
    live.wait(REHEARSAL_S - 10)
    assert job(live).checkpoint is None and "until an order" in job(live).rehearsal
    live.wait(10)
    first = job(live).checkpoint
    assert first and job(live).rehearsal == "an order to save has passed its check"
    live.wait(2 * REHEARSAL_S)
    assert job(live).checkpoint.number == first.number


@pytest.mark.parametrize("told", ["saves", "stalls"])
def test_parking_backs_an_offer_only_once_the_rehearsal_has_passed(told):
    live = LiveSite(6, jobs=())
    for number in range(6):
        submit(live, f"j{number}", told)
    live.wait(40)
    before_mw = firm_mw(live)
    live.wait(40)
    fail_over(live)
    assert (firm_mw(live) > before_mw + 0.002) == (told == "saves")


def test_a_drain_waits_for_the_rehearsal():
    live = running()
    first = job(live)
    live.ask(api.DrainNode(first.servers[0]))
    live.wait(REHEARSAL_S - 10)
    assert job(live).token == first.token
    live.wait(20)
    assert job(live).token > first.token and "has passed" in job(live).rehearsal


def test_a_move_by_hand_is_its_own_rehearsal():
    live = running()
    first = live.ask(api.MoveJob("j"))
    live.wait(10)
    assert job(live).token > first.token and "has passed" in job(live).rehearsal


def test_a_job_whose_order_brings_no_progress_stays_and_says_so():
    live = running("stalls")
    first = live.ask(api.MoveJob("j"))
    live.wait(2)
    assert job(live).state == "running"
    fail_over(live)
    live.ask(api.DrainNode(first.servers[0]))
    live.ask(api.CheckpointJob("j"))
    live.wait(2 * REHEARSAL_S)
    assert (job(live).token, job(live).state) == (first.token, "running") and job(live).checkpoint
    assert "never told to save, moved or parked" in job(live).rehearsal
    assert "may not move" in live.ask(api.MoveJob("j")).message
    assert live.leader.ledger.job_named["j"].rehearsal == "failed"


def test_a_job_that_names_no_signal_is_not_rehearsed_or_moved():
    live = running(rule=replace(RULE, signal=None))
    live.wait(2 * REHEARSAL_S)
    assert job(live).checkpoint is None and "names no signal" in job(live).rehearsal
    assert "may not move" in live.ask(api.MoveJob("j")).message


def test_a_job_of_an_earlier_release_goes_on_and_is_never_told(monkeypatch):
    monkeypatch.setattr("wattlease.control.jobs.handler.check_new_job", lambda *_: None)
    live = LiveSite(3, jobs=())
    live.submit("j", checkpoint="exit", on_exit=replace(RULE, check=()), checkpoint_every_s=10)
    live.wait(5)
    first = job(live)
    live.ask(api.DrainNode(first.servers[0]))
    live.wait(2 * REHEARSAL_S)
    assert (job(live).token, job(live).checkpoint) == (first.token, None)
    for request in (api.CheckpointJob("j"), api.MoveJob("j")):
        assert "no check" in live.ask(request).message


def test_a_check_that_needs_no_files_fails_the_job_at_its_first_try_and_blames_no_server():
    live = running()
    server = live.cluster.site.index_of[job(live).servers[0]]
    failures, said = live.leader.jobs.instances.failures, "its check prints 1 in an empty folder"
    failures.hear(server, Failed(job(live).token, 125, said, hopeless=True), live.snapshot().now)
    failures.exited(live.leader.ledger.job_named["j"], [server], live.snapshot().now)
    live.wait(10)
    assert (job(live).state, job(live).exit_code, job(live).restarts) == ("failed", 125, 0)
    assert not live.status().faulty_servers


def test_a_deep_offer_is_kept_among_programs_that_stall_and_fail_their_checks():
    jobs = tuple(
        JobGroup("work", n, told=x) for n, x in ((8, "saves"), (10, "stalls"), (2, "tears"))
    )
    figures = play(site(jobs=jobs, events=(offer("e", 90, 120, 10),)))
    assert figures.stops["crashed"] == 2 and 0 < figures.stops["parked"] <= 10


def test_a_rehearsal_whose_checkpoint_dies_with_the_leader_is_followed_by_another():
    live = running()
    live.wait(REHEARSAL_S - 10)
    first = job(live)
    late = Saved(first.token, 1, None, (), 0.0, rehearsal="passed")  # To the last leader's order.
    server = live.cluster.site.index_of[first.servers[0]]
    live.leader.jobs.checkpoints.saved(server, late, live.snapshot().now)
    live.wait(15)
    assert job(live).checkpoint and "has passed" in job(live).rehearsal


def test_a_rehearsal_does_not_wait_for_the_rest_of_the_site_to_ramp_back():
    live = LiveSite(21, jobs=(JobGroup("work", 20),), layout={"ramp_mw_per_s": 0.007})
    submit(live)
    live.wait(5)
    live.take_offer("e", 10, hold_s=REHEARSAL_S - 17)
    live.wait(REHEARSAL_S + 5)
    assert job(live).checkpoint
    assert live.status().work_share < 0.99


def test_slow_rehearsals_that_each_new_leader_begins_again_do_not_keep_out_a_quick_one():
    live = LiveSite(4, jobs=(), layout={"storage_gb_per_s": 100})
    slow = JobSpec("work", checkpoint="exit", on_exit=RULE, checkpoint_gb=3000)
    live.ask(api.SubmitJob("slow", slow))
    live.wait(2)
    submit(live)
    live.wait(REHEARSAL_S)
    asked = set()
    for _ in range(8):
        fail_over(live)
        asked |= {each.job.id for each in live.leader.jobs.checkpoints.attempts.values()}
    assert "j" in asked or job(live).checkpoint


def test_a_gang_that_is_never_told_again_goes_on_naming_the_variable_for_its_workers():
    live = LiveSite(3, jobs=())
    live.ask(api.SubmitJob("j", JobSpec("work", servers=2, checkpoint="exit", on_exit=RULE)))
    live.wait(5)
    server = live.cluster.site.index_of[job(live).servers[1]]
    refusal = Saved(job(live).token, 1, None, (), 0.0, rehearsal="failed")
    live.leader.jobs.hear(server, refusal, live.snapshot().now)
    live.wait(5)
    assert "WATTLEASE_SAVING_RANKS=N" in job(live).rehearsal
