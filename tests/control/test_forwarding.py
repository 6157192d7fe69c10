"""A request that a follower passes on runs once, whatever the network does."""

import pytest

from tests.control.simulated import Simulated
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.replication import wire
from wattlease.replication.forwarding import PIECE_BYTES, Answers
from wattlease_lab.backends.simulated.network import NetworkConditions

CHECKPOINT = api.CheckpointJob("job-1")


@pytest.fixture
def site():
    return Simulated()


def test_a_change_that_commits_slowly_is_logged_once(site):
    for controller in site.cluster.controllers:
        controller.slow_disk_s = 0.7
    server = site.cluster.site.servers[-1].name
    for request in (api.DrainNode(server), CHECKPOINT, api.DrainNode(server, drain=False)):
        site.ask(request, site.follower)
        site.world.run_for(3)
    assert site.audit() == ["server drained", "checkpoint asked", "server back in service"]


def test_a_lost_answer_is_sent_again_and_the_change_is_not_run_again(site):
    leader, follower = site.leader, site.follower
    site.cluster.network.blocked[leader.name, follower.name] = 1
    outcomes = site.send(CHECKPOINT, follower)
    site.world.run_for(0.1)
    site.cluster.network.blocked.clear()
    assert site.wait(outcomes)["id"] == "job-1"
    assert site.audit() == ["checkpoint asked"]


def test_late_copies_do_not_undo_a_later_change(site):
    server, follower = site.cluster.site.servers[-1].name, site.follower
    site.cluster.network.conditions.append(
        NetworkConditions(repeat=1, straggle=0.5, straggle_s=5, node=follower.name)
    )
    outcomes = [site.ask(api.DrainNode(server, turn % 2 == 0), follower) for turn in range(20)]
    site.world.run_for(10)
    assert [outcome["service"] for outcome in outcomes] == ["drained", "in service"] * 10
    assert site.audit() == ["server drained", "server back in service"] * 10


def test_a_change_is_not_passed_to_a_second_leader(site):
    leader, follower = site.leader, site.follower
    site.cluster.network.blocked[leader.name, follower.name] = 1
    outcomes = site.send(CHECKPOINT, follower)
    site.world.run_for(0.1)
    leader.kill()
    site.world.run_for(3)
    assert site.audit() == ["checkpoint asked"]
    assert site.wait(outcomes).code == "unavailable"


def test_a_change_that_a_client_repeats_is_logged_once(site):
    for request in (api.DrainNode(site.cluster.site.servers[-1].name), api.CancelJob("job-1")):
        site.ask(request)
        site.ask(request)
    assert site.audit() == ["server drained", "job cancelled"]


def test_a_large_answer_arrives_whole_through_a_follower(site):
    spec = JobSpec("work", ("x" * 15_000,), servers=4)
    for number in range(40):
        site.ask(api.SubmitJob(f"large-{number}", spec))
    site.cluster.network.conditions.append(NetworkConditions(loss=0.1, delay_s=0.01, repeat=0.2))
    page = site.ask(api.ListJobs(offset=5), site.follower)
    assert [job["spec"]["command"] for job in page["items"]] == [list(spec.command)] * 40


def test_large_answers_go_a_piece_at_a_time_and_small_ones_at_once():
    sent = []
    answers = Answers(boot=1, send=lambda _, message: sent.append(message))
    for number, size in enumerate((3 * PIECE_BYTES, PIECE_BYTES + 1, 10)):
        answers.give("c1", wire.ForwardedRequest(number, "reader", api.ListJobs()), bytes(size))
    assert [message.number for message in sent] == [2]
    for count in range(2, 7):
        answers.tick(max(answers.wake_at, 0))
        assert len(sent) == count
    assert [message.number for message in sent] == [2, 0, 1, 0, 1, 0]
