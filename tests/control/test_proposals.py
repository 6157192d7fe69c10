"""No entry and no answer can stop the leader, and clients cannot fill the log."""

import pytest

from tests.control.simulated import Simulated
from wattlease.ledger import entries
from wattlease.model import api
from wattlease.model.jobs import MAX_SPEC_BYTES, JobSpec
from wattlease.replication.proposals import CLIENT_BYTES, ENTRY_BYTES, REQUEST_CRASHED


@pytest.fixture
def site():
    return Simulated()


def test_a_list_too_long_for_one_entry_is_logged_in_several(site):
    names, done = [f"{number:0200}" for number in range(2 * ENTRY_BYTES // 300)], []
    change = entries.SleepChanged(names, "off")
    assert site.leader.core._append(change, "", lambda: done.append(True))
    site.world.run_for(1)
    assert done == [True]
    assert site.follower.core.ledger.state.asleep.keys() >= set(names)


def test_any_other_entry_that_large_is_refused(site):
    leader = site.leader
    assert not leader.core._append(entries.Noted("x" * ENTRY_BYTES, ""), "", print)
    assert site.ask(api.GetStatus())["leader"] == leader.name


def test_an_error_in_an_answer_after_its_commit_is_only_logged(site):
    leader, logged = site.leader, []
    leader.log = lambda event, **_: logged.append(event)
    assert leader.core._append(entries.Noted("noted", ""), "client", lambda: 1 / 0)
    site.world.run_for(1)
    assert REQUEST_CRASHED in logged
    assert (site.leader, site.audit()) == (leader, ["noted"])


def test_little_of_a_flood_of_jobs_lies_in_the_log_ahead_of_an_event(site):
    leader, written = site.leader, []
    leader.on_entry = written.append
    for controller in site.cluster.controllers:
        controller.slow_disk_s = 1e6
    for number in range(300):
        site.send(api.SubmitJob(str(number), JobSpec("work", ("x" * 16_000,))))
    site.world.run_for(0.5)
    assert CLIENT_BYTES <= sum(map(len, written)) <= CLIENT_BYTES + 16 * MAX_SPEC_BYTES
    site.send(api.SubmitEvent(api.EventRequest("not-held-back", 3600, 60, limit_mw=1)))
    site.world.run_for(0.05)
    assert b"not-held-back" in written[-1]


@pytest.mark.parametrize(
    "address", ["10.0.0.1", "host:0", "host:65536", ":1", "a..b:1", "a b:1", f"{'a' * 64}:1"]
)
def test_a_bad_address_is_refused_before_anything_begins(site, address):
    members = site.leader.core.members
    assert site.ask(api.AddMember("new", address)).code == "invalid"
    assert site.leader.core.members == members


def test_a_new_member_needs_a_name_and_an_address_of_its_own(site):
    facts = site.cluster.site
    for name in (facts.relays[0].name, facts.stores[0].name, facts.servers[0].name):
        assert site.ask(api.AddMember(name, "new:1")).code == "invalid"
    assert site.ask(api.AddMember(site.follower.name, "elsewhere:1")).code == "conflict"


def test_jobs_are_refused_once_their_descriptions_fill_the_ledger(site):
    spec = JobSpec("work", ("x" * (MAX_SPEC_BYTES - 100),), servers=4)
    for batch in range(api.MAX_LIVE_SPEC_BYTES // MAX_SPEC_BYTES // 100 + 1):
        for outcomes in [site.send(api.SubmitJob(f"{batch}-{n}", spec)) for n in range(100)]:
            site.wait(outcomes)
    assert site.ask(api.SubmitJob("one more", spec)).code == "over_limit"


def test_an_event_that_the_log_cannot_hold_fails_only_its_own_request():
    site, notes = Simulated(), []
    controller, leader = site.leader, site.leader.core.leader
    controller.log = lambda event, **fields: notes.append(event)
    answers = []
    unreadable = api.EventRequest("x" * 5000, 10, 30, drop_mw=0.001)
    controller.call(
        controller.life, controller.request, api.SubmitEvent(unreadable), answers.append
    )
    site.world.run_for(2)
    assert [answer.code for answer in answers] == ["unavailable"]
    assert controller.core.leader is leader and not leader.commitments.any_open
    assert notes.count(REQUEST_CRASHED) == 1
