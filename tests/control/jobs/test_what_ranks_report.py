"""The leader acts on what a rank says of its own saves, and `job show` passes that on."""

import pytest
from msgspec.structs import replace

from tests.control.events.test_reserves import take_offer
from tests.control.jobs.test_rehearsals import RULE, job, running
from tests.control.jobs.test_restored_promises import BackedUp
from tests.control.jobs.test_troubled_saves import fail_over
from tests.control.live import LiveSite
from wattlease.ledger.entries import Rehearsed
from wattlease.model import api
from wattlease.model.jobs import REHEARSAL_S, JobSpec
from wattlease.model.ports import SaveError
from wattlease.model.tasks import Failed, WantsSave
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.scenario.schema import JobGroup


@pytest.fixture
def says(monkeypatch):
    """Every rank reports the fields that are put in it."""
    fields, scan = {}, PlantServer.scan

    def scan_and_say(server):
        for name, value in fields.items() if (rank := scan(server)) else ():
            setattr(rank, name, value)
        return rank

    monkeypatch.setattr(PlantServer, "scan", scan_and_say)
    return fields


def rehearsed():
    live = running()
    live.wait(REHEARSAL_S + 5)
    assert "has passed" in job(live).rehearsal and not job(live).went_back
    return live


def test_work_that_an_order_has_cost_stays_on_show(says):
    live = rehearsed()
    says["went_back"] = "it saved nothing"
    live.ask(api.MoveJob("j"))
    live.wait(10)
    says.clear()
    fail_over(live)
    live.ask(api.CheckpointJob("j"))
    live.wait(10)
    assert job(live).went_back == "it saved nothing" and job(live).went_back_at


def test_so_does_work_that_a_failure_has_cost():
    live = running()
    server = live.cluster.site.index_of[job(live).servers[0]]
    failures, now = live.leader.jobs.instances.failures, live.snapshot().now
    failures.hear(server, Failed(job(live).token, 139, "it crashed"), now)
    failures.exited(live.leader.ledger.job_named["j"], [server], now)
    live.wait(REHEARSAL_S + 20)
    assert job(live).checkpoint and "139" in job(live).went_back


def test_a_job_that_cannot_be_told_says_why_and_backs_no_offer_to_park_it(says):
    live = rehearsed()
    says["unmovable"] = "it has no handler"
    for store in live.cluster.stores:
        store.kill()
    live.wait(8)
    assert live.leader.ledger.job_named["j"].saves_fail
    due = running()
    assert "cannot be moved or parked now: it has no handler" in job(due).why


def test_a_rank_that_has_finished_gets_a_checkpoint_at_once_and_not_one_a_second(says):
    live = rehearsed()
    first = job(live).checkpoint.number
    says["wants_save"] = True
    live.wait(5)
    assert job(live).checkpoint.number == first + 1
    live.wait(30)
    assert job(live).checkpoint.number == first + 1


def test_a_program_whose_slow_saves_fail_is_left_to_work_for_most_of_the_time(monkeypatch):
    live, began = rehearsed(), {}

    def fail_slowly(_, number):
        if live.world.now > began.setdefault(number, live.world.now) + 50:
            raise SaveError("the stores are out of reach")

    monkeypatch.setattr(PlantServer, "snapshot", fail_slowly)
    live.ask(api.CheckpointJob("j"))
    live.wait(380)
    assert len(began) == 2


def test_a_finished_rank_is_not_run_again_though_no_checkpoint_says_so(monkeypatch):
    def save_nothing(*_):
        raise SaveError("another rank's server is lost")

    live, rule = LiveSite(4, jobs=()), replace(RULE, independent=True)
    monkeypatch.setattr(PlantServer, "snapshot", save_nothing)
    live.ask(api.SubmitJob("j", JobSpec("work", servers=2, checkpoint="exit", on_exit=rule)))
    live.wait(5)
    lost, finished = (live.cluster.site.index_of[name] for name in job(live).servers)
    live.leader.jobs.hear(finished, WantsSave(job(live).token), live.snapshot().now)
    live.wait(1)
    fail_over(live)
    starts, launch = [], PlantServer.launch
    monkeypatch.setattr(PlantServer, "launch", lambda x, it: starts.append(it) or launch(x, it))
    failures = live.leader.jobs.instances.failures
    failures.exited(live.leader.ledger.job_named["j"], [lost], live.snapshot().now)
    live.wait(20)
    assert not job(live).checkpoint
    assert {start.rank: start.done for start in starts} == {0: False, 1: True}


def test_a_restore_learns_from_a_rank_that_it_was_started_as_finished():
    live, rule = BackedUp(4, jobs=()), replace(RULE, independent=True)
    live.ask(api.SubmitJob("j", JobSpec("work", servers=2, checkpoint="exit", on_exit=rule)))
    live.wait(5)
    live.back_up()
    first = job(live)
    lost, finished = (live.cluster.site.index_of[name] for name in first.servers)
    live.leader.jobs.hear(finished, WantsSave(first.token), live.snapshot().now)
    live.wait(1)
    failures = live.leader.jobs.instances.failures
    failures.exited(live.leader.ledger.job_named["j"], [lost], live.snapshot().now)
    live.wait(20)
    assert (token := job(live).token) > first.token
    live.restore()
    assert (job(live).token, live.leader.ledger.job_named["j"].done_ranks) == (token, (1,))


def test_a_restore_keeps_a_finished_rank_of_the_backup_whose_server_is_lost():
    live, rule = BackedUp(4, jobs=()), replace(RULE, independent=True)
    live.ask(api.SubmitJob("j", JobSpec("work", servers=2, checkpoint="exit", on_exit=rule)))
    live.wait(5)
    first = job(live)
    lost, finished = (live.cluster.site.index_of[name] for name in first.servers)
    live.leader.jobs.hear(finished, WantsSave(first.token), live.snapshot().now)
    live.wait(1)
    live.back_up()
    failures = live.leader.jobs.instances.failures
    failures.exited(live.leader.ledger.job_named["j"], [lost], live.snapshot().now)
    live.wait(20)
    live.cluster.network.cut[name := job(live).servers[1]] += 1
    live.restore()
    live.ask(api.DeclareDead(name))
    live.wait(8)
    assert "job adopted" in [line.action for line in live.leader.ledger.state.audit]
    assert live.leader.ledger.job_named["j"].done_ranks == (1,)


def test_a_restore_learns_from_a_rank_that_its_job_failed_its_rehearsal():
    live = BackedUp(4, jobs=())
    live.ask(api.SubmitJob("j", JobSpec("work", checkpoint="exit", on_exit=RULE)))
    live.wait(5)
    live.back_up()
    first, record = job(live), live.leader.ledger.job_named["j"]
    live.leader.jobs.instances.decisions.decide("j", Rehearsed(record.number, first.token, False))
    live.wait(1)
    server = live.cluster.site.index_of[first.servers[0]]
    live.leader.jobs.instances.failures.exited(record, [server], live.snapshot().now)
    live.wait(20)
    assert (token := job(live).token) > first.token
    live.restore()
    assert (job(live).token, live.leader.ledger.job_named["j"].is_never_told) == (token, True)


def test_a_job_that_a_reserve_keeps_on_a_drained_server_says_so():
    live = LiveSite(20, jobs=(JobGroup("work", 1, nodes=8),))
    take_offer(live, "r", 0.95, for_s=600, deadline_s=5)
    gang = live.ask(api.ListJobs()).items[0]
    live.ask(api.DrainNode(gang.servers[0]))
    live.wait(10)
    assert (stays := live.ask(api.GetJob(gang.id))).token == gang.token
    assert "drained server waits for a time when the reserves can spare its load" in stays.why
